package io.kestrel.archive;

import io.kestrel.log.Geometry;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListSet;

/**
 * Withholds from readers the segments that this process has not written and that have no {@link StrideHashes}, as after an upgrade or a change of key, and passes them to
 * the thread that proves them. Any thread may use it.
 */
public final class Unproven {
    private final StrideHashes hashes;
    private final Geometry geometry;
    private final NavigableSet<Long> wanted = new ConcurrentSkipListSet<>();
    private final NavigableSet<Long> waived = new ConcurrentSkipListSet<>();
    private final Queue<HashedSegment> hashed = new ConcurrentLinkedQueue<>();

    /** Null if there is no prover, in which case nothing is withheld. */
    private Runnable wakeProver;

    Unproven(StrideHashes hashes, Geometry geometry) {
        this.hashes = hashes;
        this.geometry = geometry;
    }

    /** Before any thread reads. */
    public void setProver(Runnable wake) {
        wakeProver = wake;
    }

    /** A segment that a reader needs or will soon need, or null. It may be proven already, or not be full. */
    public Long nextWanted() {
        return wanted.pollFirst();
    }

    /** A segment that a {@link DigestVerifier} has hashed, and whose digest the peers have yet to confirm; or null. */
    public HashedSegment nextHashed() {
        return hashed.poll();
    }

    /** Its digest is the true one, so its strides may be served. */
    public void accept(HashedSegment proven) {
        long segment = proven.segment();
        if (hashes.historyAt(segment + geometry.segmentBytes() - 1) == proven.history()) {
            hashes.put(segment, proven.strideHashes(), proven.version());
        }
    }

    /** The stride may be served on its checksums, though its segment is unproven. */
    public void waive(long stride) {
        waived.add(stride);
    }

    public boolean isWaived(long stride) {
        return waived.contains(stride);
    }

    public void endWaivers(long from, long end) {
        waived.subSet(from, end).clear();
    }

    /** Whether the stride must not be served yet. The next segment is asked for too, so that a replay waits only for its first. */
    boolean withholds(long stride) {
        if (wakeProver == null) {
            return false;
        }
        long segment = geometry.segmentStart(stride);
        boolean isWithheld = !hashes.isFresh(segment) && !hashes.has(segment) && !isWaived(stride);
        if (isWithheld && wanted.add(segment)) {
            wakeProver.run();
        }
        long next = segment + geometry.segmentBytes();
        if (stride == segment && !hashes.isFresh(next) && wanted.add(next)) {
            wakeProver.run();
        }
        return isWithheld;
    }

    void onHashed(HashedSegment segment) {
        if (wakeProver != null && !hashes.has(segment.segment())) {
            hashed.add(segment);
            wakeProver.run();
        }
    }
}
