package io.kestrel.server.replica;

import io.kestrel.archive.Checksum;
import io.kestrel.archive.Fields;
import io.kestrel.archive.RecordType;
import io.kestrel.archive.Slot;
import io.kestrel.archive.SmallFiles;
import io.kestrel.archive.SmallFiles.Owner;
import io.kestrel.consensus.Ballot;
import io.kestrel.consensus.CrashVector;
import io.kestrel.consensus.HardState;
import io.kestrel.log.DiskState;
import io.kestrel.log.History;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Reads a small file of file format 1 as if it were of the present format. Only the {@link Migration} and {@code verify} do so.
 *
 * <p>A slot of format 1 is a magic number, a serial number and some values, of 8 bytes each, and their CRC32C. It says neither how
 * many values it has nor what they are: that follows from the name of its file.
 */
final class FormatOne {
    /** A file, and the number of values with which some release wrote it. */
    private record Layout(String name, int values) {}

    /** A record is at most this much longer in the present format. */
    private static final int MAX_GROWTH_BYTES = 4 << 10;

    private static final int FIRST_BALLOT_VALUES = 7;
    private static final List<Layout> LAYOUTS = List.of(
            new Layout(HardStateFile.FILE, 51),
            new Layout(HardStateFile.FILE, FIRST_BALLOT_VALUES),
            new Layout("start", 1),
            new Layout("expired", 1),
            new Layout("committed", 3),
            new Layout("given-up", 1),
            new Layout("founders", 7),
            new Layout("store", 2),
            new Layout("retention", 3),
            new Layout("size-limits", 3),
            new Layout("size-limits", 5),
            new Layout("scrubbed", 1));

    private static final int SERIAL = 8;
    private static final int VALUES = 16;

    // The indexes of a ballot's values. The first release's ballot ends before MEMBERS.
    private static final int CLUSTER = 0;
    private static final int NODE = 1;
    private static final int SEGMENT_BYTES = 2;
    private static final int DISK = 3;
    private static final int EPOCH = 4;
    private static final int VOTED_FOR = 5;
    private static final int VOTED_INCARNATION = 6;
    private static final int MEMBERS = 7;
    private static final int ADMISSIONS = 8;
    private static final int ADMISSIONS_KEPT = 5;
    private static final int HISTORY = 13;

    private final Owner owner;
    private final int members;

    private FormatOne(Owner owner, int members) {
        this.owner = owner;
        this.members = members;
    }

    /**
     * The same files, with each slot read in whichever format it has. They are written in the present one.
     *
     * @param members the size of the cluster, which the first release did not record
     */
    static SmallFiles orPresent(SmallFiles files, int members) {
        FormatOne older = new FormatOne(files.owner(), members);
        return new SmallFiles(files.disk(), files.memory(), files.owner(), (name, block) -> {
            Slot present = Slot.parse(block);
            return present != null ? present : older.parse(name, block);
        });
    }

    /** The files that are carried into the present format, the ballot first. */
    static List<String> names() {
        return LAYOUTS.stream().map(Layout::name).distinct().toList();
    }

    private Slot parse(String name, DirectBuffer block) {
        for (Layout layout : LAYOUTS) {
            int length = VALUES + layout.values() * Long.BYTES;
            if (layout.name().equals(name)
                    && block.getLong(0) == Slot.MAGIC
                    && new Checksum().matches(block, 0, length)) {
                long[] values = new long[layout.values()];
                Arrays.setAll(values, i -> block.getLong(VALUES + i * Long.BYTES));
                return !isPossible(name, values, block.capacity())
                        ? null
                        : new Slot(
                                block.getLong(SERIAL),
                                name.equals(HardStateFile.FILE)
                                        ? new Owner(values[CLUSTER], (int) values[NODE])
                                        : owner,
                                name,
                                RecordType.FIRST_VERSION,
                                0,
                                new UnsafeBuffer(body(name, values)),
                                Slot.isZeroFrom(block, length + Checksum.BYTES));
            }
        }
        return null;
    }

    /** Rules out another file's slot where its values show that, and a longer slot that is damaged beyond its first checksum. */
    private static boolean isPossible(String name, long[] values, int blockBytes) {
        if (values.length == FIRST_BALLOT_VALUES) {
            long segmentBytes = values[SEGMENT_BYTES];
            return segmentBytes != Slot.HAS_HEADER
                    && (!name.equals(HardStateFile.FILE)
                            || (segmentBytes >= blockBytes && Long.bitCount(segmentBytes) == 1));
        }
        return !name.equals("store") || values[1] == ~values[0];
    }

    private byte[] body(String name, long[] values) {
        Fields out = new Fields(new UnsafeBuffer(new byte[values.length * Long.BYTES + MAX_GROWTH_BYTES]));
        switch (name) {
            case HardStateFile.FILE -> HardStateFile.TYPE.writer().accept(ballot(values), out);
            case "size-limits" -> out.putLongs(values);
            case "store", "retention" -> out.putLong(values[0]);
            default -> Arrays.stream(values).forEach(out::putLong);
        }
        return out.written();
    }

    private HardStateFile.Contents ballot(long[] values) {
        Ballot ballot = new Ballot((int) values[EPOCH], (int) values[VOTED_FOR], values[VOTED_INCARNATION]);
        DiskState disk = DiskState.of(values[DISK]);
        int segmentBytes = (int) Math.abs(values[SEGMENT_BYTES]);
        if (values.length == FIRST_BALLOT_VALUES) {
            HardState state = HardState.blank(ballot.epoch() > 0 ? DiskState.INTACT : disk);
            return new HardStateFile.Contents(segmentBytes, members, true, state.with(ballot), 0);
        }
        History history = History.fromWords(Arrays.copyOfRange(values, HISTORY, values.length));
        HardState state = new HardState(
                ballot,
                CrashVector.from(node -> node < ADMISSIONS_KEPT ? values[ADMISSIONS + node] : 0),
                disk,
                Objects.requireNonNullElse(history, History.ORIGINAL));
        // After an accepted loss the segment size was negated, and the number of members moved to its word's upper
        // half.
        long recordedMembers = values[SEGMENT_BYTES] < 0 ? values[MEMBERS] >>> Integer.SIZE : values[MEMBERS];
        return new HardStateFile.Contents(segmentBytes, (int) recordedMembers, true, state, 0);
    }
}
