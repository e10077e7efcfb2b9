package io.kestrel.server.ingress;

import io.kestrel.log.Ring;
import io.kestrel.transport.Request;
import io.kestrel.transport.TokenBucket;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.agrona.BitUtil;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * Shares the sequencer by bytes, first among keys and then among each key's client IDs, with start-time fair queueing.
 * Each flow has a tag that grows by the bytes it is served, and the lowest tag goes next. The virtual time is the highest
 * tag served so far; a flow that was idle starts a little behind it, so a light gateway overtakes every busy one.
 *
 * <p>Envelopes come here only when the sequencer cannot take them at once. It belongs to the sequencer's thread.
 */
public final class FairQueue {
    private static final long MIN_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(10);
    private static final long MIN_TARGET_WAIT_NS = TimeUnit.MILLISECONDS.toNanos(1);
    /** While others are held back, a gateway that wakes up may send this much of a fair share at once. */
    private static final long BURST_NS = TimeUnit.MILLISECONDS.toNanos(100);

    private static final int MIN_BURST_BYTES = 16 << 10;
    /** A session may start at this rate, however slow commits are, before the cluster has shown what it can take. */
    private static final double IDLE_BYTES_PER_NS = 256e6 / 1e9;

    private static final int MAX_IDLE_CREDIT_BYTES = 1 << 20;
    /** Keys are remembered for their tags, which matter only while they are busy. */
    private static final int MAX_IDLE_KEYS = 8192;

    /** The sessions of one key that have something waiting. */
    static final class KeyQueue {

        /** Null unless the operator has capped the key's rate. */
        private final TokenBucket cap;

        final int maxCreditBytes;
        private final Queue<SessionQueue> sessions = new PriorityQueue<>(Comparator.comparingLong(it -> it.startTag));
        private long startTag;
        private long virtualTime;

        private KeyQueue(long capBytesPerSecond, long nowNs) {
            int burstBytes = burstBytes(capBytesPerSecond / 1e9 * BURST_NS);

            this.cap = capBytesPerSecond == 0 ? null : new TokenBucket(capBytesPerSecond, burstBytes, nowNs);
            this.maxCreditBytes = cap == null ? SessionQueue.UNLIMITED : burstBytes;
        }
    }

    private final boolean hasCaps;
    private final int maxPayloadBytes;
    private final Long2ObjectHashMap<KeyQueue> keys = new Long2ObjectHashMap<>();
    private final Queue<KeyQueue> ready = new PriorityQueue<>(Comparator.comparingLong(it -> it.startTag));
    private final List<KeyQueue> overCap = new ArrayList<>();
    private final List<SessionQueue> measured = new ArrayList<>();
    private long virtualTime;
    private long intervalEndNs = Long.MIN_VALUE;

    private long overloadedUntilNs = Long.MIN_VALUE;
    private int burstBytes = MIN_BURST_BYTES;
    private int ceilingBytes = Request.FIRST_CREDIT_BYTES;

    /** @param capsByKey bytes a second, for the keys that have a cap */
    public FairQueue(Map<Long, Long> capsByKey, int maxPayloadBytes, long nowNs) {
        this.hasCaps = !capsByKey.isEmpty();
        this.maxPayloadBytes = maxPayloadBytes;
        capsByKey.forEach((id, cap) -> keys.put((long) id, new KeyQueue(cap, nowNs)));
    }

    /** Whether nothing waits, but for keys that are over their caps. */
    public boolean isEmpty() {
        return ready.isEmpty();
    }

    /** Whether an envelope of that key may be sequenced without queueing, as it would overtake nobody. */
    public boolean mayBypass(SessionQueue session, long keyId, long nowNs) {
        // A slot that was a capped key's keeps that key's credit until an envelope of its next session has been queued.
        return ready.isEmpty()
                && (session.key == null || session.key.cap == null)
                && !isOverloaded(nowNs)
                && (!hasCaps || !keys.containsKey(keyId) || keys.get(keyId).cap == null);
    }

    /** Whether some session has lately wanted more than the cluster could give it. A key's own cap does not count. */
    public boolean isOverloaded(long nowNs) {
        return nowNs < overloadedUntilNs;
    }

    /** The most credit that any session should have. */
    public int ceilingBytes() {
        return ceilingBytes;
    }

    /** Copies the envelope into its session's queue. */
    public void add(SessionQueue session, Ring from, long envelope, long nowNs) {
        KeyQueue key = keyOf(Envelope.keyId(from, envelope), nowNs);
        if (session.key != key) {
            evict(session);
            session.key = key;
        }
        if (session.isEmpty()) {
            if (key.sessions.isEmpty()) {
                enter(key, nowNs);
            }
            session.startTag = Math.max(session.startTag, key.virtualTime - burstBytes);
            key.sessions.add(session);
        }
        session.add(from, envelope);
        session.limitCredit(key.maxCreditBytes);
        if (!session.isMeasured) {
            session.startMeasuring(nowNs);
            measured.add(session);
        }
    }

    /**
     * The session whose oldest envelope is next, or null. The further a key is behind the virtual time, the more of the window's
     * reserve it may use, so a light one finds room that the busy ones have left. A light session of a busy key may use half.
     */
    public SessionQueue next(double reserveUsed) {
        KeyQueue key = ready.peek();
        if (key == null) {
            return null;
        }
        SessionQueue session = key.sessions.element();
        long lagBytes =
                Math.max(virtualTime - key.startTag, Math.min(burstBytes, key.virtualTime - session.startTag) / 2);
        return reserveUsed < 0 || reserveUsed * burstBytes < Math.min(burstBytes, lagBytes) ? session : null;
    }

    /** The envelope that {@link #next} pointed to has been sequenced. */
    public void onServed(long nowNs) {
        KeyQueue key = ready.remove();
        SessionQueue session = key.sessions.remove();
        virtualTime = Math.max(virtualTime, key.startTag);
        key.virtualTime = Math.max(key.virtualTime, session.startTag);
        int costBytes = session.remove(burstBytes + maxPayloadBytes, nowNs);
        key.startTag += costBytes;
        if (key.cap != null) {
            key.cap.spend(costBytes);
        }
        if (!session.isEmpty()) {
            key.sessions.add(session);
        }
        if (!key.sessions.isEmpty()) {
            enter(key, nowNs);
        }
    }

    /** Takes back the keys whose caps allow more, and at the end of each interval adjusts the sessions' credit. */
    public void poll(CommitWindow window, long nowNs) {
        for (int i = overCap.size() - 1; i >= 0; i--) {
            if (overCap.get(i).cap.available(nowNs) > 0) {
                enter(overCap.remove(i), nowNs);
            }
        }
        if (nowNs >= intervalEndNs) {
            intervalEndNs = nowNs + Math.max(MIN_INTERVAL_NS, 2 * window.commitNs());
            adjustCredit(window, nowNs);
        }
    }

    /** The epoch is over. */
    public void close() {
        for (SessionQueue session : measured) {
            session.clear();
            session.liftCredit();
            session.isMeasured = false;
        }
    }

    /** A busy session should have enough unanswered for one commit, and for a short wait in front of it. */
    private void adjustCredit(CommitWindow window, long nowNs) {
        long targetNs = Math.max(MIN_TARGET_WAIT_NS, window.commitNs() / 4);
        long horizonNs = window.commitNs() + 3 * targetNs;
        double topBytesPerNs = 0;
        int kept = 0;
        for (int i = 0; i < measured.size(); i++) {
            SessionQueue session = measured.get(i);
            if (session.dropAbandoned()) {
                leave(session);
            }
            long lagBytes = Math.max(
                    session.key.cap == null ? virtualTime - session.key.startTag : 0,
                    session.key.virtualTime - session.startTag);
            boolean isBacklogged =
                    session.adjustCredit(targetNs, horizonNs, lagBytes > burstBytes / 2, isOverloaded(nowNs), nowNs);
            if (isBacklogged && session.key.cap == null) {
                overloadedUntilNs = nowNs + Math.max(2 * BURST_NS, 8 * horizonNs);
            }
            topBytesPerNs = Math.max(topBytesPerNs, session.bytesPerNs());
            if (session.isMeasured) {
                measured.set(kept++, session);
            }
        }
        while (measured.size() > kept) {
            measured.removeLast();
        }
        burstBytes = burstBytes(Math.min(topBytesPerNs, window.bytesPerNs()) * Math.max(BURST_NS, 2 * horizonNs));
        double idleBytes = Math.min(MAX_IDLE_CREDIT_BYTES, IDLE_BYTES_PER_NS * window.baseNs());
        int allBytes = burstBytes(Math.max(idleBytes, 2 * window.bytesPerNs() * horizonNs));
        int roomyBytes = Math.max(Request.FIRST_CREDIT_BYTES, BitUtil.findNextPositivePowerOfTwo(allBytes));
        ceilingBytes = (int) Math.min(
                roomyBytes, isOverloaded(nowNs) ? burstBytes : window.isNarrow() ? ceilingBytes : 2L * ceilingBytes);
    }

    private static int burstBytes(double bytes) {
        return Math.clamp((long) bytes, MIN_BURST_BYTES, SessionQueue.UNLIMITED);
    }

    private void enter(KeyQueue key, long nowNs) {
        if (key.cap != null && key.cap.available(nowNs) == 0) {
            overCap.add(key);
        } else {
            key.startTag = Math.max(key.startTag, virtualTime - burstBytes);
            ready.add(key);
        }
    }

    /** The slot has passed to a session of another key. */
    private void evict(SessionQueue session) {
        if (!session.isEmpty()) {
            leave(session);
        }
        session.clear();
    }

    private void leave(SessionQueue session) {
        KeyQueue key = session.key;
        if (key.sessions.remove(session) && key.sessions.isEmpty() && !ready.remove(key)) {
            overCap.remove(key);
        }
    }

    private KeyQueue keyOf(long id, long nowNs) {
        KeyQueue key = keys.get(id);
        if (key == null) {
            if (keys.size() >= MAX_IDLE_KEYS + measured.size()) {
                keys.values().removeIf(it -> it.sessions.isEmpty() && it.cap == null);
            }
            key = new KeyQueue(0, nowNs);
            keys.put(id, key);
        }
        return key;
    }
}
