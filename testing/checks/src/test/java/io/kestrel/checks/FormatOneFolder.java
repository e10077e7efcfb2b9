package io.kestrel.checks;

import io.kestrel.archive.Checksum;
import io.kestrel.archive.Fields;
import io.kestrel.archive.Slot;
import io.kestrel.consensus.HardState;
import io.kestrel.server.replica.HardStateFile;
import io.kestrel.sim.world.Drive;
import io.kestrel.sim.world.Folder;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.agrona.concurrent.UnsafeBuffer;

/** Turns a stopped node's simulated folder into what a release of file format 1 would have left. */
final class FormatOneFolder {
    private static final int SLOT_BYTES = Drive.SECTOR_BYTES;
    private static final int FIRST_BALLOT_VALUES = 7;
    private static final int BALLOT_VALUES = 51;
    private static final String LOG_FILES = ".*\\.(segment|imprints|aside|partial)";
    private static final String SMALL_FILES =
            "ballot|start|expired|committed|given-up|founders|store|retention|size-limits|scrubbed";

    private static final int MOST_NODES = 5;

    private FormatOneFolder() {}

    /** As the last release of that format would have left it. */
    static void downgrade(Folder folder) {
        downgrade(folder, SMALL_FILES + "|tail|last-seals", BALLOT_VALUES);
    }

    /** As the first release would have left it without a cold tier: with a shorter ballot, and no other small file but the start. */
    static void downgradeToFirstRelease(Folder folder) {
        downgrade(folder, "ballot|start", FIRST_BALLOT_VALUES);
    }

    /** A slot of format 1. */
    static byte[] slot(long serial, long... values) {
        UnsafeBuffer block = new UnsafeBuffer(new byte[SLOT_BYTES]);
        Fields out = new Fields(block).putLong(Slot.MAGIC).putLong(serial);
        Arrays.stream(values).forEach(out::putLong);
        new Checksum().append(block, 0, out.written().length);
        return block.byteArray();
    }

    private static void downgrade(Folder folder, String kept, int ballotValues) {
        folder.losePower();
        for (String name : folder.names()) {
            if (!name.matches(kept + "|" + LOG_FILES)) {
                folder.lose(name);
            } else if (name.matches(SMALL_FILES)) {
                downgradeFile(folder, name, ballotValues);
            }
        }
    }

    private static void downgradeFile(Folder folder, String name, int ballotValues) {
        for (int at = 0; at < 2 * SLOT_BYTES; at += SLOT_BYTES) {
            Slot slot = Slot.parse(new UnsafeBuffer(folder.syncedBytes(name), at, SLOT_BYTES));
            if (slot != null) {
                folder.overwrite(name, at, slot(slot.serial(), values(slot, ballotValues)));
            }
        }
    }

    private static long[] values(Slot slot, int ballotValues) {
        Fields in = new Fields(slot.body());
        return switch (slot.name()) {
            case "ballot" ->
                Arrays.copyOf(ballot(slot, HardStateFile.TYPE.reader().apply(in)), ballotValues);
            case "size-limits" -> Arrays.copyOf(in.nextLongs(), MOST_NODES);
            case "retention" -> new long[] {in.nextLong(), 0, 0};
            case "store" ->
                LongStream.iterate(in.nextLong(), value -> ~value).limit(2).toArray();
            case "committed" -> LongStream.generate(in::nextLong).limit(3).toArray();
            case "founders" -> LongStream.generate(in::nextLong).limit(7).toArray();
            default -> new long[] {in.nextLong()};
        };
    }

    private static long[] ballot(Slot slot, HardStateFile.Contents contents) {
        HardState state = contents.state();
        LongStream first = LongStream.of(
                slot.owner().clusterId(),
                slot.owner().node(),
                contents.segmentBytes(),
                state.disk().ordinal(),
                state.ballot().epoch(),
                state.ballot().votedFor(),
                state.ballot().votedIncarnation(),
                contents.members());
        LongStream admissions = IntStream.range(0, 5).mapToLong(state.admissions()::of);
        return Stream.of(first, admissions, Arrays.stream(state.history().toWords()))
                .flatMapToLong(values -> values)
                .toArray();
    }
}
