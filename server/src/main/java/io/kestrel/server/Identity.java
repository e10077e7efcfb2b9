package io.kestrel.server;

import io.kestrel.archive.Disk;
import io.kestrel.archive.Slots;
import io.kestrel.client.Cluster;
import io.kestrel.client.KestrelException;
import io.kestrel.consensus.Admissions;
import io.kestrel.consensus.Ballot;
import io.kestrel.consensus.HardState;
import io.kestrel.log.DiskState;
import io.kestrel.log.History;
import io.kestrel.log.Memory;
import java.util.Arrays;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/** The {@code ballot} file: whose folder this is, and the node's {@link HardState}. */
public final class Identity {
    public static final String FILE = "ballot";

    private static final int CLUSTER = 0;
    private static final int NODE = 1;
    private static final int SEGMENT_BYTES = 2;
    private static final int DISK = 3;
    private static final int EPOCH = 4;
    private static final int VOTED_FOR = 5;
    private static final int VOTED_INCARNATION = 6;
    /** The first release's file ends before this. */
    private static final int NODES = 7;

    private static final int ADMISSIONS = 8;
    private static final int HISTORY = ADMISSIONS + Admissions.MAX_NODES;
    private static final int VALUES = HISTORY + History.MAX_WORDS;

    private final Slots slots;
    private final Cluster cluster;
    private final int id;
    private final HardState found;

    private boolean hasFirstFormat;

    Identity(Cluster cluster, int id, Disk disk, Memory memory) {
        this.slots = slots(disk, memory);
        this.cluster = cluster;
        this.id = id;
        long[] values = unguarded(slots.readAndRepair());
        values = values != null ? values : readFirstFormat(disk, memory);
        if (values != null) {
            requireOwn(values);
        }
        this.found = values == null ? null : decode(values);
    }

    /** What it takes to read a folder whose cluster file is not at hand. */
    public record Layout(int segmentBytes, History history) {}

    /** Empty unless every bit of the file is as some release wrote it. Nothing is changed. */
    public static Optional<Layout> inspect(Disk disk, Memory memory) {
        return Stream.of(slots(disk, memory), new Slots(disk, memory, FILE, NODES))
                .filter(Slots::isUndamaged)
                .findFirst()
                .map(file -> unguarded(Arrays.copyOf(file.read(), VALUES)))
                .map(values ->
                        new Layout((int) values[SEGMENT_BYTES], decode(values).history()));
    }

    public static Slots slots(Disk disk, Memory memory) {
        return new Slots(disk, memory, FILE, VALUES);
    }

    /** What the file held at the start; null if it was missing or damaged. */
    HardState found() {
        return found;
    }

    void save(HardState state) {
        long[] values = new long[VALUES];
        values[CLUSTER] = cluster.id();
        values[NODE] = id;
        values[SEGMENT_BYTES] = cluster.settings().segmentBytes();
        values[DISK] = state.disk().ordinal();
        values[EPOCH] = state.ballot().epoch();
        values[VOTED_FOR] = state.ballot().votedFor();
        values[VOTED_INCARNATION] = state.ballot().votedIncarnation();
        values[NODES] = cluster.size();
        for (int node = 0; node < Admissions.MAX_NODES; node++) {
            values[ADMISSIONS + node] = state.admissions().of(node);
        }
        System.arraycopy(state.history().toWords(), 0, values, HISTORY, History.MAX_WORDS);
        write(values, state.history().id() != 0);
        if (hasFirstFormat) {
            // The first release would read its own slot, which is now out of date.
            hasFirstFormat = false;
            write(values, state.history().id() != 0);
        }
    }

    /**
     * The first release knows nothing of histories, and takes a slot of today's for damage. After a loss it would use lost
     * positions again, so the slot is then one that it can read, with a segment size that it refuses.
     */
    private void write(long[] values, boolean isAfterALoss) {
        if (isAfterALoss) {
            long[] guarded = values.clone();
            guarded[SEGMENT_BYTES] = -values[SEGMENT_BYTES];
            guarded[NODES] = values[NODES] << Integer.SIZE;
            slots.writeAlsoIntactAs(NODES, guarded);
        } else {
            slots.write(values);
        }
    }

    private static long[] unguarded(long[] values) {
        if (values != null && values[SEGMENT_BYTES] < 0) {
            values[SEGMENT_BYTES] = -values[SEGMENT_BYTES];
            values[NODES] >>>= Integer.SIZE;
        }
        return values;
    }

    private long[] readFirstFormat(Disk disk, Memory memory) {
        Slots first = new Slots(disk, memory, FILE, NODES);
        long[] old = first.read();
        // What has no possible size is a damaged slot of today's, or a misdirected one of another file with as many
        // values.
        if (old == null || old[SEGMENT_BYTES] < disk.blockBytes() || Long.bitCount(old[SEGMENT_BYTES]) != 1) {
            return null;
        }
        slots.continueAfter(first);
        hasFirstFormat = true;
        long[] values = Arrays.copyOf(old, VALUES);
        values[DISK] = old[EPOCH] > 0 ? DiskState.INTACT.ordinal() : old[DISK];
        values[NODES] = cluster.size();
        return values;
    }

    private void requireOwn(long[] values) {
        if (values[CLUSTER] != cluster.id()) {
            throw new KestrelException(
                    "The data folder belongs to another cluster; leave it as it is, and pass this node's own, or a new one.");
        }
        if (values[NODE] != id) {
            throw new KestrelException("The data folder belongs to node " + values[NODE]
                    + "; leave it as it is, and pass this node's own, or a new one.");
        }
        if (values[SEGMENT_BYTES] != cluster.settings().segmentBytes()) {
            throw new KestrelException("The data folder has segments of " + values[SEGMENT_BYTES]
                    + " bytes; put that size back in the cluster file, as it cannot change."
                    + (values[EPOCH] == 0
                            ? " If the other nodes have refused this one for that size, keep the folder aside and use a new one."
                            : ""));
        }
        if (values[NODES] != cluster.size()) {
            throw new KestrelException("The data folder belongs to a cluster of " + values[NODES] + " members, but the"
                    + " cluster file lists " + cluster.size()
                    + "; put the old list back, as two lists could each elect a"
                    + " leader and lose messages.");
        }
    }

    private static HardState decode(long[] values) {
        return new HardState(
                new Ballot((int) values[EPOCH], (int) values[VOTED_FOR], values[VOTED_INCARNATION]),
                Admissions.from(node -> values[ADMISSIONS + node]),
                DiskState.of(values[DISK]),
                Objects.requireNonNullElse(
                        History.fromWords(Arrays.copyOfRange(values, HISTORY, VALUES)), History.ORIGINAL));
    }
}
