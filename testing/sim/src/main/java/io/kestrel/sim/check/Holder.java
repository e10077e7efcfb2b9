package io.kestrel.sim.check;

import io.kestrel.sim.world.Drive;
import io.kestrel.sim.world.Folder;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;

/** One node's disk, and what it held before the simulator damaged it: a node is not to blame for losing that. */
public final class Holder {
    private final Drive drive;
    private final List<Folder> beforeDamage = new ArrayList<>();

    /** For each of those copies that an earlier process's life gave, the folder as the next process found it. */
    private final List<Folder> endsOfLives = new ArrayList<>();

    /** How many of those copies were made before the present process started. */
    private int earlierCopies;

    private boolean counts;
    private boolean mayBeStale;

    public Holder(Drive drive) {
        this.drive = drive;
    }

    public static String segmentName(long position) {
        return HexFormat.of().toHexDigits(position) + ".segment";
    }

    /** To be called just before any damage is done. */
    public void willBeDamaged() {
        beforeDamage.add(drive.folder().copyBeforeDamage());
    }

    /** The damage may bring back batches that the node has truncated, and so no longer vouches for. */
    public void mayHoldStaleBatches() {
        mayBeStale = true;
    }

    /** Whether the node, in its present life, has acted as one in good standing. */
    public boolean counts() {
        return counts;
    }

    public void setCounts(boolean nowCounts) {
        counts = nowCounts;
    }

    public void onRestart() {
        counts = false;
        if (beforeDamage.size() > earlierCopies) {
            endsOfLives.addAll(Collections.nCopies(
                    beforeDamage.size() - earlierCopies, drive.folder().copy()));
        }
        earlierCopies = beforeDamage.size();
    }

    public void hasHealed() {
        beforeDamage.clear();
        endsOfLives.clear();
        earlierCopies = 0;
        mayBeStale = false;
    }

    public boolean isFaulty() {
        return !beforeDamage.isEmpty();
    }

    Folder folder() {
        return drive.folder();
    }

    List<Folder> beforeDamage() {
        return beforeDamage;
    }

    /** What a damaged node copies while it recovers may come from a deposed leader, and decides nothing. */
    boolean vouchesFor(StoredBatch batch) {
        return (counts || !isFaulty()) && !mayBeStale && batch.isIn(drive.folder());
    }

    /** Whether the present process has it. Only damage done under that process excuses a disk that lacks it. */
    boolean holdsInThisLife(StoredBatch batch) {
        return batch.isIn(drive.folder()) || wasRobbedOf(batch, earlierCopies);
    }

    boolean holdsOrWasRobbedOf(StoredBatch batch) {
        return batch.isIn(drive.folder()) || wasRobbedOf(batch, 0);
    }

    /**
     * Whether the node synced every byte of the batch, as the copies from that one on show. A batch may be written in two parts
     * that meet at a sector's end, and the first may be damaged before the second is written. Both must come from one
     * process, as a start cuts off a batch that is not whole.
     */
    private boolean wasRobbedOf(StoredBatch batch, int firstCopy) {
        for (int i = firstCopy; i < beforeDamage.size(); i++) {
            if (batch.isIn(beforeDamage.get(i))) {
                return true;
            }
            int front = batch.frontIn(beforeDamage.get(i));
            if (front > 0 && laterInTheSameLife(i).anyMatch(later -> batch.isRestIn(later, front))) {
                return true;
            }
        }
        return false;
    }

    private Stream<Folder> laterInTheSameLife(int copy) {
        Folder last = copy < earlierCopies ? endsOfLives.get(copy) : drive.folder();
        int end = copy < earlierCopies ? endsOfLives.lastIndexOf(last) + 1 : beforeDamage.size();
        return Stream.concat(beforeDamage.subList(copy + 1, end).stream(), Stream.of(last));
    }
}
