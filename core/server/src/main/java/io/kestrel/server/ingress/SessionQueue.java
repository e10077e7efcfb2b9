package io.kestrel.server.ingress;

import io.kestrel.log.Memory;
import io.kestrel.log.Ring;
import io.kestrel.transport.Request;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Where one session's envelopes wait while the sequencer has more than it can take, and that session's credit. It belongs
 * to a lane's slot, and outlives sessions and epochs. The lane forwards no more than it holds, so the sequencer can always
 * move an envelope out of the way of other sessions. The lane uses only its {@link #account}.
 */
final class SessionQueue {
    static final int MIN_CREDIT_BYTES = 2 << 10;

    private static final int SMOOTHING_INTERVALS = 4;
    /**
     * A key may name any number of client IDs, so they are hashed into a fixed table, as in stochastic fair queueing. IDs
     * that collide have one share between them. It is a prime, so that evenly spaced IDs do not.
     */
    private static final int CLIENT_TAGS = 1021;

    /** In a burst, a session counts as light while it sends no more than this in each {@link #LIGHT_INTERVAL_NS}. */
    private static final int LIGHT_BYTES = 2 << 10;

    private static final long LIGHT_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(10);

    final SessionAccount account;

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
    private final Ring ring;
    private final UnsafeBuffer clientTags;

    private long head;
    private long tail;
    /** It starts so far ahead that an unused tag trails it by any lag. */
    private long topClientTag = Integer.MAX_VALUE;

    /** The latest client ID's tag is kept here, so a session with only one never touches the table. */
    private int lastClient;

    private long lastClientTag;

    private long lightIntervalEndNs = Long.MIN_VALUE;
    private long lightBytes;

    private long servedBytes;
    private long servedSinceNs;
    private long leastWaitNs = Long.MAX_VALUE;
    private double bytesPerNs;
    private boolean hadStandingQueue;

    SessionQueue(int lane, Memory memory, int queueBytes) {
        this.account = new SessionAccount(queueBytes);
        this.lane = lane;
        this.ring = new Ring(memory.allocate(queueBytes));
        this.clientTags = memory.allocate(CLIENT_TAGS * Long.BYTES);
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
        account.onTaken((int) (tail - head));
        head = tail;
        isInBurst = false;
    }

    void dropOldest() {
        int bytes = Envelope.bytes(ring, head);
        head += bytes;
        account.onTaken(bytes);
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
        if (isEmpty()) {
            ring.rewindTo(tail);
        }
        int bytes = Envelope.bytes(from, envelope);
        ring.put(tail, from, envelope, bytes);
        tail += bytes;
    }

    /**
     * Counts an envelope as served, and returns its cost. The session's own tag advances only as far as that of its busiest
     * client ID, so a session that carries four busy gateways gets four shares of its key.
     *
     * @param lagBytes how far a client ID may trail the busiest and still make up for it
     */
    int charge(Ring in, long envelope, long lagBytes, long waitedNs) {
        long end = envelope + Envelope.bytes(in, envelope);
        long topBefore = topClientTag;
        int cost = 0;
        for (long at = envelope + Envelope.HEADER_BYTES; at < end; ) {
            int client = Request.client(in, at);
            if (client != lastClient) {
                clientTags.putLong(tagOffset(lastClient), lastClientTag);
                lastClient = client;
                lastClientTag = clientTags.getLong(tagOffset(client));
            }
            int payloadBytes = Request.payloadBytes(in, at);
            lastClientTag = Math.max(lastClientTag, topClientTag - lagBytes) + Request.costBytes(payloadBytes);
            topClientTag = Math.max(topClientTag, lastClientTag);
            cost += Request.costBytes(payloadBytes);
            at += Request.bytes(payloadBytes);
        }
        startTag += topClientTag - topBefore;
        servedBytes += cost;
        leastWaitNs = Math.min(leastWaitNs, waitedNs);
        return cost;
    }

    /** Of the oldest envelope. Every session spends the same time in the lane's pipe, however little it sends, so that does not count. */
    long waitedNs(long nowNs) {
        return nowNs - Math.max(queuedSinceNs, Envelope.forwardedNs(ring, head));
    }

    private static int tagOffset(int client) {
        return Math.floorMod(client, CLIENT_TAGS) * Long.BYTES;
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
        int maxBytes = key.maxCreditBytes;
        int creditBytes = account.creditBytes();
        if (servedBytes == 0 && !isEmpty() && !isInBurst) {
            bytesPerNs = Math.min(bytesPerNs, (double) ring.capacity() / (nowNs - servedSinceNs + 1));
            return false;
        }
        double sample = (double) servedBytes / Math.max(1, nowNs - servedSinceNs);
        bytesPerNs = creditBytes == maxBytes ? sample : bytesPerNs + (sample - bytesPerNs) / SMOOTHING_INTERVALS;
        boolean hasStandingQueue = !isBelowShare && servedBytes > 0 && leastWaitNs > targetNs;
        boolean isBacklogged = hasStandingQueue && hadStandingQueue;
        if (isBacklogged) {
            // One interval's rate may be a stall's, and credit grows back slowly, so each cut is by half at most.
            long bytes = Math.max((long) (bytesPerNs * horizonNs), Math.min(creditBytes / 2, ring.capacity()));
            creditBytes = Math.clamp(Math.max(bytes, floorBytes), MIN_CREDIT_BYTES, maxBytes);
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
