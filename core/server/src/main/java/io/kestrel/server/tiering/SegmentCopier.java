package io.kestrel.server.tiering;

import io.kestrel.archive.SegmentDigest;
import io.kestrel.archive.cold.ColdReader;
import io.kestrel.archive.cold.Failover;
import io.kestrel.archive.cold.Index;
import io.kestrel.archive.cold.Packer;
import io.kestrel.archive.cold.StoreReader;
import io.kestrel.log.Counter;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Gives every store of the cold tier a sound copy of one segment at a time, from another store or from this node's disk. It
 * throws what the stores do, and belongs to one thread.
 */
final class SegmentCopier {
    private final ColdJob job;
    private final ColdServices parts;
    private final ColdReader cold;
    private final Failover<StoreReader> stores;
    private final Packer packer;
    private final Runnable onStored;

    private int lastObjectBytes;

    private enum Condition {
        SOUND,
        /** Missing, unreadable, or not what its index says. */
        DAMAGED,
        /** Its index bears another seal, so it has been forged, or is of another stream. */
        FOREIGN
    }

    /** What one store has of the segment. The index may be null. */
    private record Found(StoreReader store, Index index, Condition condition) {}

    /** @param onStored is run each time that the stores have been given all that they lacked of a segment */
    SegmentCopier(ColdJob job, Runnable onStored) {
        this.job = job;
        this.parts = job.parts;
        this.cold = job.cold;
        this.packer = job.packer;
        this.stores = new Failover<>(cold.copies());
        this.onStored = onStored;
    }

    /**
     * Uploads a segment of this node's disk to each store that lacks its index or its object, and returns whether all now have it.
     *
     * @param wasStored some node has found it there before, so a store that lacks it may be another than that one
     */
    boolean upload(long segment, boolean wasStored, Runnable onWritten) {
        List<Boolean> uploads = new ArrayList<>();
        stores.each(store -> {
            Index existing = store.index(segment);
            if (!store.hasObject(existing)) {
                if (wasStored) {
                    job.guard.confirm();
                }
                SegmentDigest seal = job.ownSeal(segment);
                boolean isPacked = !leaveToVoters(segment, false)
                        && ((!uploads.isEmpty() && packer.holds(seal)) || packFromDisk(seal));
                if (isPacked) {
                    store(store, existing, onWritten);
                }
                uploads.add(isPacked);
            }
        });
        boolean isStored = !uploads.contains(false);
        if (isStored && !uploads.isEmpty()) {
            job.node.counters().increment(Counter.SEGMENTS_OFFLOADED);
            onStored.run();
        }
        return isStored;
    }

    /** Reads each store's copy in full, and replaces those that are not sound. Returns whether every store now has a sound one. */
    boolean scrub(long segment) {
        SegmentDigest seal = sealIfReadable(segment);
        List<Found> copies = new ArrayList<>();
        for (StoreReader store : cold.copies()) {
            copies.add(examineTwice(store, segment, seal));
            if (copies.getLast().condition != Condition.SOUND) {
                parts.scrub.onSuspect(segment);
                parts.schedule.damage.onFound(segment, store.store().location());
            }
        }
        Found sound = copies.stream()
                .filter(copy -> copy.condition == Condition.SOUND)
                .findFirst()
                .orElse(null);
        copies.removeIf(copy -> copy.condition == Condition.SOUND);
        // A store that has come back empty must not pass for the cluster's, whether it is written to or relied on.
        job.guard.confirm();
        if (!copies.isEmpty() && !mend(segment, seal, copies, sound)) {
            return false;
        }
        parts.scrub.onSound(segment);
        parts.schedule.damage.onSound(segment);
        return true;
    }

    /** A node that lacks the seal takes it from an index. If that is what fails, the examination must still come to report it. */
    private SegmentDigest sealIfReadable(long segment) {
        try {
            return cold.seal(segment);
        } catch (UncheckedIOException e) {
            try {
                Index _ = cold.index(segment);
            } catch (UncheckedIOException _) {
                return null;
            }
            throw e;
        }
    }

    private boolean mend(long segment, SegmentDigest seal, List<Found> unsound, Found sound) {
        if (seal == null || unsound.stream().anyMatch(copy -> copy.condition == Condition.FOREIGN)) {
            parts.digester.doubt(segment);
        }
        if (leaveToVoters(segment, sound != null)) {
            return false;
        }
        List<Found> mended = new ArrayList<>();
        new Failover<>(unsound).each(copy -> {
            if (!mayReplace(copy, sound)) {
                job.tier.onFailure(RecyclingCheck.otherHash(segment));
            } else if (seal != null && (sound != null ? packer.fetch(sound.store, sound.index) : packFromDisk(seal))) {
                store(copy.store, copy.index, () -> {});
                parts.schedule.damage.onMended(segment, copy.store.store().location());
                mended.add(copy);
            }
        });
        if (mended.size() < unsound.size()) {
            return false;
        }
        onStored.run();
        job.guard.confirm();
        return true;
    }

    /** Returns whether it has. A standby's link may be long, so it uploads only a segment that no voter can, or does. */
    private boolean leaveToVoters(long segment, boolean isInAnotherStore) {
        return !job.node.isVoter()
                && (isInAnotherStore || job.peers.anyVoterHas(segment))
                && parts.schedule.refer(segment);
    }

    /**
     * An index with another seal may be all that is left of the true stream, as when the nodes run on old copies of their disks. It
     * is replaced only if another store bears this node out, and no node has signed it.
     */
    private boolean mayReplace(Found copy, Found sound) {
        return copy.condition == Condition.DAMAGED || (sound != null && !cold.isSigned(copy.index));
    }

    /** A copy that twice cannot be read, though its store answers a listing each time, may lie on a bad sector or have another owner, and counts as damaged. */
    private Found examineTwice(StoreReader store, long segment, SegmentDigest seal) {
        Index index = null;
        for (int attempt = 0; attempt < 2; attempt++) {
            try {
                index = store.index(segment);
                return new Found(store, index, condition(store, index, seal));

            } catch (UncheckedIOException _) {
                parts.scrub.onSuspect(segment);
                store.store().list(1);
            }
        }
        return new Found(store, index, Condition.DAMAGED);
    }

    private Condition condition(StoreReader store, Index index, SegmentDigest seal) {
        if (index == null) {
            return Condition.DAMAGED;
        }
        if (!index.imprint().equals(seal)) {
            return Condition.FOREIGN;
        }
        boolean isSound = packer.fetch(store, index);
        lastObjectBytes = index.objectBytes();
        job.node.counters().add(Counter.COLD_SCRUBBED_BYTES, lastObjectBytes);
        return isSound ? Condition.SOUND : Condition.DAMAGED;
    }

    /** The length of the object that was read last. */
    int lastObjectBytes() {
        return lastObjectBytes;
    }

    private void store(StoreReader store, Index existing, Runnable onWritten) {
        job.node.counters().add(Counter.COLD_BYTES_WRITTEN, packer.store(store.store(), existing, onWritten));
    }

    /** Only what a majority has sealed alike goes out, so one node's forgery never becomes the cluster's copy. */
    private boolean packFromDisk(SegmentDigest seal) {
        boolean mayPack = seal != null
                && seal.segment() >= job.segments.oldest()
                && seal.segment() < parts.agreedEnd()
                && !isBeforeAGap(seal.segment());
        if (mayPack) {
            packer.pack(seal, job.disk);
        }
        return mayPack;
    }

    /** The store has expired all that this node has, and more, while the node was down. Its log is about to be set aside. */
    private boolean isBeforeAGap(long segment) {
        long first = segment < job.segments.expiry().end() ? cold.first() : Long.MAX_VALUE;
        return first != Long.MAX_VALUE && first > parts.agreedEnd();
    }
}
