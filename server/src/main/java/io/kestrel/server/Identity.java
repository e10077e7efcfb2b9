package io.kestrel.server;

import io.kestrel.archive.Disk;
import io.kestrel.archive.Slots;
import io.kestrel.client.Cluster;
import io.kestrel.client.KestrelException;
import io.kestrel.consensus.Ballot;
import io.kestrel.log.Memory;

/** The {@code ballot} file: whose folder this is, and the node's epoch and vote. */
public final class Identity {
    public static final String FILE = "ballot";

    private final Slots slots;
    private final long clusterId;
    private final int id;
    private final int segmentBytes;

    private boolean founder;
    private Ballot found;

    Identity(Cluster cluster, int id, Disk disk, Memory memory) {
        this.slots = slots(disk, memory);
        this.clusterId = cluster.id();
        this.id = id;
        this.segmentBytes = cluster.settings().segmentBytes();
        long[] values = slots.read();
        if (values == null) {
            return;
        }
        if (values[0] != clusterId) {
            throw new KestrelException(
                    "The data folder belongs to another cluster; pass this node's own, or an empty one.");
        }
        if (values[1] != id) {
            throw new KestrelException(
                    "The data folder belongs to node " + values[1] + "; pass this node's own, or an empty one.");
        }
        if (values[2] != segmentBytes) {
            throw new KestrelException("The data folder has segments of " + values[2]
                    + " bytes; put that size back in the cluster file, as it cannot change.");
        }
        founder = values[3] != 0;
        found = new Ballot((int) values[4], (int) values[5], values[6]);
    }

    /** The size of the segments in a folder whose cluster file is not at hand; 0 if the file does not say. */
    public static int segmentBytes(Disk disk, Memory memory) {
        long[] values = slots(disk, memory).read();
        return values == null ? 0 : (int) values[2];
    }

    public static Slots slots(Disk disk, Memory memory) {
        return new Slots(disk, memory, FILE, 7);
    }

    /** What the file held at the start; null if it was missing or damaged. */
    Ballot found() {
        return found;
    }

    boolean isFounder() {
        return founder;
    }

    void format() {
        founder = true;
        save(Ballot.blank(0));
    }

    void save(Ballot ballot) {
        slots.write(
                clusterId,
                id,
                segmentBytes,
                founder ? 1 : 0,
                ballot.epoch(),
                ballot.votedFor(),
                ballot.votedIncarnation());
    }
}
