package io.kestrel.server.ingress;

import io.kestrel.log.Invariant;
import io.kestrel.log.Memory;
import io.kestrel.log.Ring;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongFieldUpdater;

/**
 * Where one session's envelopes wait while the sequencer has more than it can take, and that session's credit. It belongs
 * to a lane's slot, and outlives sessions and epochs. The lane forwards no more than it holds, so the sequencer can always
 * move an envelope out of the way of other sessions. The lane uses only its {@link #account}.
 */
final class SessionQueue {
    static final int MIN_CREDIT_BYTES = 2 << 10;

    /**
     * A session's own queue delays nobody else unless gateways share it. So a lone gateway keeps credit for this long at its rate,
     * which covers a round trip on a busy host, and keeps its envelopes large and cheap.
     */
    private static final long LONE_HORIZON_NS = TimeUnit.MILLISECONDS.toNanos(100);

    private static final int SMOOTHING_INTERVALS = 4;

    /** In a burst, a session counts as light while it sends no more than this in each {@link #LIGHT_INTERVAL_NS}. */
    private static final int LIGHT_BYTES = 2 << 10;

    private static final long LIGHT_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(10);

    private static final AtomicLongFieldUpdater<SessionQueue> TAKEN_BYTES =
            AtomicLongFieldUpdater.newUpdater(SessionQueue.class, "takenBytes");

    final SessionAccount account;

    /** Set by the lane before it forwards more than the usual ring holds. */
    volatile Ring overflow;

    /** The key whose session's envelopes it holds or last held. */
    FairQueue.KeyQueue key;
    /** The virtual time, within its key, at which its next envelope starts. */
    long startTag;

    /** When it last joined the fair queue. */
    long queuedSinceNs;

    boolean isMeasured;
    boolean isInBurst;
    /** Its place in the {@link BurstQueue}, lowest first. */
    long burstRank;

    private final int lane;
    private final Ring usualRing;

    private Ring ring;
    private long head;
    private long tail;
    private volatile long takenBytes;

    private long lightIntervalEndNs = Long.MIN_VALUE;
    private long lightBytes;

    private long servedBytes;
    private long servedSinceNs;
    private long leastWaitNs = Long.MAX_VALUE;
    private double bytesPerNs;
    private boolean hadStandingQueue;

    SessionQueue(int lane, Memory memory, int queueBytes) {
        this.lane = lane;
        this.usualRing = new Ring(memory.allocateForSession(queueBytes));
        this.ring = usualRing;
        // Made last, so that the ring's objects keep what the lane writes off this object's cache lines.
        this.account = new SessionAccount(this, queueBytes, new ClientTags(memory));
    }

    /** The sequencer has done with an envelope of that size, whether it waited here or not. */
    void onTaken(int bytes) {
        TAKEN_BYTES.lazySet(this, takenBytes + bytes);
    }

    /** For any thread. */
    long takenBytes() {
        return takenBytes;
    }

    int lane() {
        return lane;
    }

    Ring ring() {
        return ring;
    }

    /** Where the oldest envelope is. */
    long head() {
        return head;
    }

    /** Drops what an earlier session or epoch left. To a client, that is the same as a loss on the network. */
    void dropAll() {
        onTaken((int) (tail - head));
        head = tail;
        isInBurst = false;
    }

    void dropOldest() {
        int bytes = Envelope.bytes(ring, head);
        head += bytes;
        onTaken(bytes);
    }

    /** The key of the envelopes that wait. There must be one. */
    long keyId() {
        return Envelope.keyId(ring, head);
    }

    /** Counts an envelope of that size against a light session's allowance, and returns whether it is within it. */
    boolean tryOvertake(int bytes, long nowNs) {
        if (nowNs >= lightIntervalEndNs) {
            lightIntervalEndNs = nowNs + LIGHT_INTERVAL_NS;
            lightBytes = 0;
        }
        lightBytes += bytes;
        return lightBytes <= LIGHT_BYTES;
    }

    /** Drops what ended sessions left, and returns whether that has emptied the queue. */
    boolean dropAbandoned() {
        boolean wasEmpty = isEmpty();
        while (!isEmpty() && account.isOldestAbandoned()) {
            dropOldest();
        }
        return isEmpty() && !wasEmpty;
    }

    boolean isEmpty() {
        return head == tail;
    }

    void add(Ring from, long envelope) {
        int bytes = Envelope.bytes(from, envelope);
        if (isEmpty()) {
            ring = usualRing;
            ring.rewindTo(tail);
        } else if (ring == usualRing && tail + bytes - head > ring.capacity()) {
            ring = overflow;
            ring.rewindTo(head);
            ring.put(head, usualRing, head, (int) (tail - head));
        }
        Invariant.requireAtMost(tail + bytes - head, ring.capacity(), "a session's queue holds all that was forwarded");
        ring.put(tail, from, envelope, bytes);
        tail += bytes;
    }

    /** Counts an envelope as served. */
    void charge(int costBytes, int shareBytes, long waitedNs) {
        startTag += shareBytes;
        servedBytes += costBytes;
        leastWaitNs = Math.min(leastWaitNs, waitedNs);
    }

    /** Of the oldest envelope. Every session spends the same time in the lane's pipe, however little it sends, so that does not count. */
    long waitedNs(long nowNs) {
        return nowNs - Math.max(queuedSinceNs, Envelope.forwardedNs(ring, head));
    }

    void startMeasuring(long nowNs) {
        isMeasured = true;
        servedBytes = 0;
        servedSinceNs = nowNs;
        leastWaitNs = Long.MAX_VALUE;
        hadStandingQueue = false;
    }

    void limitCredit(int maxBytes) {
        if (account.creditBytes() > maxBytes) {
            account.setCredit(maxBytes);
        }
    }

    /** How fast it was served in its last interval. */
    double bytesPerNs() {
        return bytesPerNs;
    }

    /**
     * Ends an interval, and returns whether the session's queue is a standing one, as CoDel defines it: even the quickest
     * envelope waited longer than the target. After two such intervals the credit becomes what the session was served in
     * {@code horizonNs}. Two, because a stall of the cluster makes one, and says nothing of the rate that will follow.
     */
    boolean adjustCredit(
            long targetNs, long horizonNs, long floorBytes, boolean isBelowShare, boolean isOverloaded, long nowNs) {
        int maxBytes = key.maxCreditBytes();
        int creditBytes = account.creditBytes();
        if (servedBytes == 0 && !isEmpty() && !isInBurst) {
            bytesPerNs = Math.min(bytesPerNs, (double) usualRing.capacity() / (nowNs - servedSinceNs + 1));
            return false;
        }
        double sample = (double) servedBytes / Math.max(1, nowNs - servedSinceNs);
        bytesPerNs = creditBytes == maxBytes ? sample : bytesPerNs + (sample - bytesPerNs) / SMOOTHING_INTERVALS;
        boolean hasStandingQueue = !isBelowShare && servedBytes > 0 && leastWaitNs > targetNs;
        boolean isBacklogged = hasStandingQueue && hadStandingQueue;
        if (isBacklogged) {
            // One interval's rate may be a stall's, and credit grows back slowly, so each cut is by half at most.
            long keptNs = account.clientTags.isShared() ? horizonNs : Math.max(horizonNs, LONE_HORIZON_NS);
            long bytes = Math.max((long) (bytesPerNs * keptNs), Math.min(creditBytes / 2, usualRing.capacity()));
            creditBytes = Math.clamp(Math.max(bytes, floorBytes), Math.min(MIN_CREDIT_BYTES, maxBytes), maxBytes);
        } else if (!hasStandingQueue) {
            creditBytes = Math.min(maxBytes, creditBytes + creditBytes / (isBelowShare || !isOverloaded ? 4 : 16));
        }
        account.setCredit(creditBytes);
        startMeasuring(nowNs);
        hadStandingQueue = hasStandingQueue;
        isMeasured = !isEmpty() || hasStandingQueue || creditBytes < maxBytes;
        return isBacklogged;
    }
}
