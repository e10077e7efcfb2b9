package io.kestrel.archive;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.log.Geometry;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The writer's ways of writing, on real files. A torn write leaves garbage in every block that it covers. */
class TornWriteTest {
    private static final Geometry GEOMETRY = Geometry.of(1 << 20);
    private static final int BLOCK = 4096;

    private record Write(String file, long offset, int length) {}

    private final List<Write> writes = new ArrayList<>();

    @TempDir
    Path folder;

    @Test
    void busyLogWritesNoBlockTwiceAndMakesNoCopy() {
        try (Archive archive = open(false)) {
            for (int round = 0; round < 10; round++) {
                append(archive, 10);
                archive.writer.doWork();
                archive.writer.doWork();
            }

            assertThat(writes).hasSize(10).allMatch(write -> write.file.equals(Segments.name(0)));
            assertThat(writes.stream().mapToLong(Write::length).sum()).isEqualTo(archive.end() & -BLOCK);
        }
    }

    @Test
    void batchThatALongWriteCutsBecomesDurableThoughNothingFollowsIt() {
        try (Archive archive = open(false)) {
            List<Long> batches = append(archive, 10);
            archive.writer.doWork();
            archive.writer.doWork();
            assertThat(archive.writer.durable()).isIn(batches.subList(8, 10));

            archive.sync();

            assertThat(archive.writer.durable()).isEqualTo(archive.end());
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void noTornWriteTakesDurableBytesWithIt(boolean polls, @TempDir Path afterPowerLoss) throws IOException {
        SplittableRandom random = new SplittableRandom(polls ? 1 : 2);
        try (Archive archive = open(polls)) {
            while (archive.end() < 3L * GEOMETRY.segmentBytes() / 2) {
                List<Long> batches = append(archive, random.nextInt(1, 16));
                for (int left = random.nextInt(1, 3); left > 0; left--) {
                    writeOnceAndTear(archive, afterPowerLoss, random);
                }
                if (random.nextInt(4) == 0 && batches.size() > 1) {
                    archive.truncateTo(batches.get(random.nextInt(1, batches.size())));
                    archive.writer.doWork();
                }
            }
        }
    }

    @Test
    void noTornWriteTakesDurableBytesWhileTheWriterMakesSomeCopiesItself(@TempDir Path afterPowerLoss)
            throws IOException {
        SplittableRandom random = new SplittableRandom(3);
        try (Archive archive = open(false)) {
            while (archive.end() < GEOMETRY.segmentBytes() / 3) {
                archive.tickNs = random.nextInt(4) == 0 ? 100_000 : 0;
                List<Long> batches = append(archive, random.nextInt(8) == 0 ? 10 : random.nextInt(1, 3));
                writeOnceAndTear(archive, afterPowerLoss, random);
                if (random.nextInt(4) == 0 && batches.size() > 1) {
                    archive.truncateTo(batches.getLast());
                    archive.sync();
                    writes.clear();
                }
            }
        }
    }

    @Test
    void onAQuickDiskTheCopyComesAfterItsWriteIsDurableAndBeforeTheNext() {
        try (Archive archive = open(false)) {
            archive.tickNs = 0;
            archive.append();
            archive.sync();
            writes.clear();

            archive.append();
            archive.writer.doWork();
            archive.writer.doWork();
            assertThat(archive.writer.durable()).isEqualTo(archive.end());
            assertThat(writes).extracting(Write::file).containsExactly(Segments.name(0));

            archive.append();
            archive.sync();
            assertThat(writes)
                    .extracting(Write::file)
                    .containsExactly(Segments.name(0), TailCopy.FILE, Segments.name(0), TailCopy.FILE);
        }
    }

    /** Takes the writer through its next write, and at each step recovers a copy of the folder in which that step is torn. */
    private void writeOnceAndTear(Archive archive, Path copy, SplittableRandom random) throws IOException {
        long durable = archive.writer.durable();
        while (archive.writer.durable() == durable && archive.writer.doWork() > 0) {
            for (String name : archive.disk.list()) {
                Files.write(copy.resolve(name), Files.readAllBytes(folder.resolve(name)));
            }
            for (Write write : writes) {
                byte[] garbage = new byte[write.length];
                random.nextBytes(garbage);
                try (RandomAccessFile file =
                        new RandomAccessFile(copy.resolve(write.file).toFile(), "rw")) {
                    file.seek(write.offset);
                    file.write(garbage);
                }
            }
            writes.clear();
            try (Archive recovered = new Archive(copy, 42, GEOMETRY)) {
                assertThat(recovered.end()).isGreaterThanOrEqualTo(archive.writer.durable());
            }
        }
    }

    private static List<Long> append(Archive archive, int count) {
        List<Long> batches = new ArrayList<>();
        while (batches.size() < count) {
            batches.add(archive.append());
        }
        return batches;
    }

    private Archive open(boolean polls) {
        Archive archive = new Archive(
                folder, 42, GEOMETRY, disk -> watched(Disk.class, polls ? disk.pollingWhile(() -> true) : disk, ""));
        writes.clear();
        return archive;
    }

    /** The same disk or file, whose writes are also noted in {@link #writes}. */
    private <T> T watched(Class<T> type, T real, String name) {
        return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, (_, method, args) -> {
            if (method.getName().startsWith("write")) {
                writes.add(new Write(name, (long) args[0], (int) args[3]));
            }
            Object result = method.invoke(real, args);
            return result instanceof Disk.File file ? watched(Disk.File.class, file, (String) args[0]) : result;
        }));
    }
}
