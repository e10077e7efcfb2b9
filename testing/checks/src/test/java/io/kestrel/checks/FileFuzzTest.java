package io.kestrel.checks;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.api.FuzzedDataProvider;
import com.code_intelligence.jazzer.junit.FuzzTest;
import io.kestrel.archive.Disk;
import io.kestrel.archive.Segments;
import io.kestrel.client.KestrelException;
import io.kestrel.client.os.ClusterFile;
import io.kestrel.client.os.KeyFile;
import io.kestrel.log.Batch;
import io.kestrel.log.Chain;
import io.kestrel.log.Checkpoint;
import io.kestrel.log.Geometry;
import io.kestrel.sim.world.Program;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.io.TempDir;

/** Everything that parses a file. verification/promises.md has the command that fuzzes for real. */
class FileFuzzTest {
    private static final Geometry GEOMETRY = Geometry.of(4096);

    @TempDir
    static Path folder;

    /** The checksum and the position are put right, so that the frames are reached. */
    @FuzzTest(maxDuration = "2m")
    void batchThatVerifiesKeepsEveryFrameInsideIt(byte[] input) {
        UnsafeBuffer bytes = new UnsafeBuffer(Arrays.copyOf(input, GEOMETRY.strideBytes()));
        int length = bytes.getInt(4);
        if (length > 4 && length <= bytes.capacity()) {
            CRC32C crc = new CRC32C();
            bytes.putLong(8, 0);
            crc.update(bytes.byteArray(), 4, length - 4);
            bytes.putInt(0, (int) crc.getValue());
        }
        Chain chain = new Chain(GEOMETRY);
        if (chain.extend(bytes, 0, Math.min(input.length, bytes.capacity())) == Chain.Link.JOINED) {
            Batch batch = chain.batch();
            Checkpoint _ = Checkpoint.of(new Batch().wrap(bytes, 0));
            while (batch.nextFrame()) {
                assertThat(batch.payloadOffset() + batch.payloadBytes()).isLessThanOrEqualTo(length);
            }
            assertThat(batch.end()).isLessThanOrEqualTo(input.length);
        }
    }

    /** Segments, the ballot and the start file: overwritten, cut short, lost, or given another's bytes. */
    @FuzzTest(maxDuration = "2m")
    void nodeWithDamagedFilesStartsRejoinsAndServesTheSameStream(FuzzedDataProvider data) {
        Rig rig = new Rig();
        Sender sender = new Sender(rig, rig.outside, 1).awaitOpen().publish(data.consumeInt(1, 100));
        int victim = rig.follower();
        rig.programs[victim].kill();
        Program vandal = rig.hosts.get(victim).start("vandal");
        Disk disk = rig.drives.get(victim).mount(vandal);
        for (int acts = 0; acts < 8 && data.remainingBytes() > 0 && !disk.list().isEmpty(); acts++) {
            damage(data, disk);
        }
        vandal.kill();

        rig.start(victim);
        sender.publish(1);
        rig.await("it has rejoined", () -> rig.hasStanding(victim));
        Receiver receiver = new Receiver(rig, List.of(rig.cluster.feedAddress(victim)));
        rig.await("it has served everything", () -> receiver.positions.size() >= sender.positions.size());

        assertThat(receiver.positions).isEqualTo(sender.positions);
    }

    @FuzzTest(maxDuration = "2m")
    void badClusterFileGetsAMessage(byte[] input) throws IOException {
        readOrComplain(input, ClusterFile::read);
    }

    @FuzzTest(maxDuration = "2m")
    void badKeyFileGetsAMessage(byte[] input) throws IOException {
        readOrComplain(input, KeyFile::read);
    }

    private static void readOrComplain(byte[] input, Consumer<Path> reader) throws IOException {
        Path file = Files.write(folder.resolve("fuzzed"), input);
        try {
            reader.accept(file);
        } catch (KestrelException e) {
            assertThat(e.getMessage()).contains(file.toString());
        }
    }

    private static void damage(FuzzedDataProvider data, Disk disk) {
        String name = data.pickValue(disk.list());
        UnsafeBuffer bytes = new UnsafeBuffer(new byte[Rig.SEGMENT_BYTES]);
        int length;
        try (Disk.File file = disk.open(name)) {
            length = file.read(0, bytes, 0, bytes.capacity());
        }
        int at = data.consumeInt(0, length);
        switch (data.consumeInt(0, 3)) {
            case 0 -> bytes.putBytes(at, data.consumeBytes(Math.min(16, length - at)));
            case 1 -> length = at & -disk.blockBytes();
            case 2 ->
                name = data.consumeBoolean()
                        ? data.pickValue(disk.list())
                        : Segments.name(data.consumeInt(0, 9) * (long) Rig.SEGMENT_BYTES);
            default -> length = -1;
        }
        disk.delete(name);
        if (length >= 0) {
            try (Disk.File file = disk.create(name, length)) {
                file.write(0, bytes, 0, length);
                file.sync();
            }
        }
        disk.syncFolder();
    }
}
