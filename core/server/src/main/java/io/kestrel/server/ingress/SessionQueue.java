package io.kestrel.server.ingress;

import io.kestrel.log.Memory;
import io.kestrel.log.Ring;
import io.kestrel.transport.Request;
import java.util.concurrent.atomic.AtomicLong;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Where one session's envelopes wait while the sequencer has more than it can take, and that session's credit. It belongs
 * to a lane's slot, and outlives sessions and epochs. The lane forwards no more than it holds, so the sequencer can always
 * move an envelope out of the way of other sessions. All but the first five methods are for the sequencer's thread.
 */
public final class SessionQueue {
    static final int UNLIMITED = 1 << 30;
    static final int MIN_CREDIT_BYTES = 2 << 10;

    private static final int SMOOTHING_INTERVALS = 4;
    /**
     * A key may name any number of client IDs, so they are hashed into a fixed table, as in stochastic fair queueing. IDs
     * that collide have one share between them. It is a prime, so that evenly spaced IDs do not.
     */
    private static final int CLIENT_TAGS = 1021;

    /** The key whose session's envelopes it holds or last held. */
    FairQueue.KeyQueue key;
    /** The virtual time, within its key, at which its next envelope starts. */
    long startTag;

    boolean isMeasured;

    private final int lane;
    private final Ring ring;
    private final UnsafeBuffer clientTags;
    private final AtomicLong takenBytes = new AtomicLong();
    private volatile int creditBytes = UNLIMITED;
    /** How much had been forwarded when the last session ended. */
    private volatile long abandonedBytes;

    private long forwardedBytes;
    private long knownTakenBytes;
    private long head;
    private long tail;
    /** It starts so far ahead that an unused tag trails it by any lag. */
    private long topClientTag = Integer.MAX_VALUE;

    private long servedBytes;
    private long servedSinceNs;
    private long leastWaitNs = Long.MAX_VALUE;
    private double bytesPerNs;
    private boolean hadStandingQueue;

    SessionQueue(int lane, Memory memory, int queueBytes) {
        this.lane = lane;
        this.ring = new Ring(memory.allocate(queueBytes));
        this.clientTags = memory.allocate(CLIENT_TAGS * Long.BYTES);
    }

    /** For the lane: whether it may forward an envelope of that size. */
    boolean hasRoomFor(int bytes) {
        // The sequencer's counter is read only when it matters, as reading it costs both threads a cache miss.
        if (forwardedBytes + bytes - knownTakenBytes > ring.capacity()) {
            knownTakenBytes = takenBytes.get();
        }
        return forwardedBytes + bytes - knownTakenBytes <= ring.capacity();
    }

    /** For the lane. */
    void onForwarded(int bytes) {
        forwardedBytes += bytes;
    }

    /** For the lane. Nobody waits for what is left, and the slot's next session would wait behind it. */
    void onSessionEnded() {
        abandonedBytes = forwardedBytes;
    }

    /** For the lane, when the slot gets a new session. */
    void liftCredit() {
        creditBytes = UNLIMITED;
    }

    /** For the lane: how much the session should have unanswered, as {@link Request#costBytes} counts. */
    int creditBytes() {
        return creditBytes;
    }

    public int lane() {
        return lane;
    }

    public Ring ring() {
        return ring;
    }

    /** Where the oldest envelope is. */
    public long head() {
        return head;
    }

    /** The sequencer has done with an envelope of that size. */
    public void onTaken(int bytes) {
        takenBytes.setRelease(takenBytes.getPlain() + bytes);
    }

    /** Drops what an earlier session or epoch left. To a client, that is the same as a loss on the network. */
    public void clear() {
        onTaken((int) (tail - head));
        head = tail;
        key = null;
        startTag = 0;
    }

    /** Drops what ended sessions left, and returns whether that has emptied the queue. */
    boolean dropAbandoned() {
        boolean wasEmpty = isEmpty();
        while (!isEmpty() && takenBytes.getPlain() < abandonedBytes) {
            int bytes = Envelope.bytes(ring, head);
            head += bytes;
            onTaken(bytes);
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
     * Removes the oldest envelope, and returns its cost. The session's own tag advances only as far as that of its busiest
     * client ID, so a session that carries four busy gateways gets four shares of its key.
     *
     * @param lagBytes how far a client ID may trail the busiest and still make up for it
     */
    int remove(long lagBytes, long nowNs) {
        int bytes = Envelope.bytes(ring, head);
        long topBefore = topClientTag;
        int cost = 0;
        for (long at = head + Envelope.HEADER_BYTES; at < head + bytes; ) {
            int client = Request.client(ring, at);
            int tagOffset = Math.floorMod(client, CLIENT_TAGS) * Long.BYTES;
            long tag = Math.max(clientTags.getLong(tagOffset), topClientTag - lagBytes);
            do {
                int payloadBytes = Request.payloadBytes(ring, at);
                tag += Request.costBytes(payloadBytes);
                cost += Request.costBytes(payloadBytes);
                at += Request.bytes(payloadBytes);
            } while (at < head + bytes && Request.client(ring, at) == client);
            clientTags.putLong(tagOffset, tag);
            topClientTag = Math.max(topClientTag, tag);
        }
        startTag += topClientTag - topBefore;
        servedBytes += cost;
        leastWaitNs = Math.min(leastWaitNs, nowNs - Envelope.forwardedNs(ring, head));
        head += bytes;
        onTaken(bytes);
        return cost;
    }

    void startMeasuring(long nowNs) {
        isMeasured = true;
        servedBytes = 0;
        servedSinceNs = nowNs;
        leastWaitNs = Long.MAX_VALUE;
        hadStandingQueue = false;
    }

    void limitCredit(int maxBytes) {
        if (creditBytes > maxBytes) {
            creditBytes = maxBytes;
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
    boolean adjustCredit(long targetNs, long horizonNs, boolean isBelowShare, boolean isOverloaded, long nowNs) {
        int maxBytes = key.maxCreditBytes;
        if (servedBytes == 0 && !isEmpty()) {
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
            creditBytes = Math.clamp(bytes, MIN_CREDIT_BYTES, maxBytes);
        } else if (!hasStandingQueue) {
            creditBytes = Math.min(maxBytes, creditBytes + creditBytes / (isBelowShare || !isOverloaded ? 4 : 16));
        }
        startMeasuring(nowNs);
        hadStandingQueue = hasStandingQueue;
        isMeasured = !isEmpty() || hasStandingQueue || creditBytes < maxBytes;
        return isBacklogged;
    }
}
