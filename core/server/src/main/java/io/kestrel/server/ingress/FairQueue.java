package io.kestrel.server.ingress;

import io.kestrel.log.Ring;
import io.kestrel.server.runtime.Leadership;
import io.kestrel.transport.Request;
import io.kestrel.transport.TokenBucket;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.LongUnaryOperator;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * Shares the sequencer by bytes, first among keys and then among each key's client IDs, with start-time fair queueing.
 * Each flow has a tag that grows by the bytes it is served, and the lowest tag goes next. The virtual time is the highest
 * tag served so far; a flow that was idle starts a little behind it, so a light gateway overtakes every busy one.
 *
 * <p>Envelopes are counted here only if their key is capped, or a backlog has stood. It belongs to the sequencer's thread.
 */
final class FairQueue implements EnvelopeQueue {
    private static final long MIN_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(10);
    private static final long MIN_TARGET_WAIT_NS = TimeUnit.MILLISECONDS.toNanos(1);
    /** While others are held back, a gateway that wakes up may send this much of a fair share at once. */
    private static final long BURST_NS = TimeUnit.MILLISECONDS.toNanos(100);

    /**
     * No cut leaves a session less than the whole cluster commits in this time. Less would mean small datagrams and envelopes,
     * whose fixed costs lower the rate just when it is needed most.
     */
    private static final long MIN_CREDIT_NS = TimeUnit.MICROSECONDS.toNanos(100);

    /**
     * A session's round trip also has waits at its lane and its client, which the leader does not see. More would cover longer ones,
     * but a gateway that had a slow cluster to itself would then accept more than it can finish once others join.
     */
    private static final int HORIZONS_EARNED = 2;

    private static final int MIN_BURST_BYTES = 16 << 10;
    /** Keys are remembered for their tags, which matter only while they are busy. */
    private static final int MAX_IDLE_KEYS = 8192;

    /** The sessions of one key that have something waiting. */
    static final class KeyQueue {
        private final long newestId;

        /** Null unless the operator has capped the key's rate. */
        private TokenBucket cap;

        /** Once it has had a cap, its envelopes keep coming here, so that its sessions' credit grows back. */
        private boolean wasCapped;

        private long capBytesPerSecond;
        private final Queue<SessionQueue> sessions = new PriorityQueue<>(Comparator.comparingLong(it -> it.startTag));
        private long startTag;
        /** The tag by which it is sorted among the ready keys. It is out of date if envelopes have passed since. */
        private long rank;

        private long virtualTime;

        private KeyQueue(long newestId) {
            this.newestId = newestId;
        }

        private void setCap(long bytesPerSecond, long nowNs) {
            if (bytesPerSecond == capBytesPerSecond) {
                return;
            }
            capBytesPerSecond = bytesPerSecond;
            wasCapped = true;
            int burstBytes = burstBytes((double) capBurstBytes());

            cap = capBytesPerSecond == 0 ? null : new TokenBucket(capBytesPerSecond, burstBytes, nowNs);
        }

        /** A flow that made up for its lag at such a rate would starve the others for seconds. So its sessions take plain turns by bytes. */
        private boolean hasSmallCap() {
            return cap != null && capBurstBytes() < MIN_BURST_BYTES;
        }

        private long capBurstBytes() {
            return (long) (capBytesPerSecond / 1e9 * BURST_NS);
        }

        /** The sessions that wait divide what the cap lets through in {@link #BURST_NS}, so that nothing they accept runs out of time. */
        int maxCreditBytes() {
            return cap == null
                    ? SessionAccount.UNLIMITED
                    : Math.clamp(
                            capBurstBytes() / Math.max(1, sessions.size()),
                            Request.costBytes(1),
                            SessionAccount.UNLIMITED);
        }
    }

    private final LongUnaryOperator newestIdOf;
    private final Long2ObjectHashMap<KeyQueue> keys = new Long2ObjectHashMap<>();
    private final Queue<KeyQueue> ready = new PriorityQueue<>(Comparator.comparingLong(it -> it.rank));
    private final List<KeyQueue> overCap = new ArrayList<>();
    private final List<SessionQueue> measured = new ArrayList<>();
    private long virtualTime;
    private boolean hasCaps;
    private long intervalEndNs = Long.MIN_VALUE;

    private long overloadedUntilNs = Long.MIN_VALUE;
    private long floorBytes;
    private int burstBytes = MIN_BURST_BYTES;

    /** @param newestIdOf gives the ID under which a key and its renewal share one queue, and so one share and one cap */
    FairQueue(LongUnaryOperator newestIdOf) {
        this.newestIdOf = newestIdOf;
    }

    /** Replaces all caps, which are in bytes a second by newest ID. What waits keeps its place. */
    void setCaps(Map<Long, Long> capsByKey, long nowNs) {
        hasCaps |= !capsByKey.isEmpty();
        keys.forEach((_, key) -> key.setCap(capsByKey.getOrDefault(key.newestId, 0L), nowNs));
        capsByKey.forEach((id, cap) -> keyOf(id).setCap(cap, nowNs));
    }

    /** Whether nothing waits, but for keys that are over their caps. */
    @Override
    public boolean isEmpty() {
        return ready.isEmpty();
    }

    /** A slot that was a capped key's keeps that key's credit until an envelope of its next session has come here. */
    boolean isCapped(SessionQueue session, long keyId) {
        return hasCaps && (isCapped(session.key) || isCapped(keyOf(keyId)));
    }

    /**
     * Whether the envelope of a session that has nothing waiting may be sequenced without being copied here: it overtakes
     * nobody, or its session is below its share.
     * That holds for nearly all the small envelopes of light gateways, and leaves the queue with the large ones of the busiest.
     *
     * @param isLanesTurn false if other lanes have yet to be looked at, so that only a session below its share may pass
     */
    boolean mayPass(SessionQueue session, long keyId, boolean isLanesTurn, long nowNs) {
        KeyQueue key = bind(session, keyId, nowNs);
        long keyTag = Math.max(key.startTag, virtualTime - burstBytes);
        boolean isKeyBelowShare = keyTag < virtualTime;
        boolean isBelowShare = session.startTag < key.virtualTime;
        return key.cap == null
                && (isLanesTurn || isKeyBelowShare || isBelowShare)
                && (ready.isEmpty() || isKeyBelowShare || keyTag <= ready.element().startTag + floorBytes)
                && (key.sessions.isEmpty() || isBelowShare);
    }

    /** An envelope that {@link #mayPass} has been sequenced. */
    void onPassed(SessionQueue session, Ring in, long envelope) {
        KeyQueue key = session.key;
        key.startTag = Math.max(key.startTag, virtualTime - burstBytes);
        // A key that passes may be a little ahead of one that waits, and must not drag the virtual time along.
        virtualTime = ready.isEmpty() ? Math.max(virtualTime, key.startTag) : virtualTime;
        charge(session, in, envelope, 0);
    }

    /** Whether some session has lately wanted more than the cluster could give it. A key's own cap does not count. */
    boolean isOverloaded(long nowNs) {
        return nowNs < overloadedUntilNs;
    }

    @Override
    public void add(SessionQueue session, Ring from, long envelope, long nowNs) {
        boolean wasEmpty = session.isEmpty();
        session.add(from, envelope);
        if (wasEmpty) {
            adopt(session, nowNs);
        }
    }

    /** Gives a place to a session that has envelopes waiting, and is in no queue. */
    void adopt(SessionQueue session, long nowNs) {
        KeyQueue key = bind(session, session.keyId(), nowNs);
        if (key.sessions.isEmpty()) {
            enter(key, nowNs);
        }
        session.queuedSinceNs = nowNs;
        key.sessions.add(session);
        session.limitCredit(key.maxCreditBytes());
    }

    /**
     * The further a key is behind the virtual time, the more of the window's
     * reserve it may use, so a light one finds room that the busy ones have left. A light session of a busy key may use half.
     */
    @Override
    public SessionQueue next(double reserveUsed) {
        KeyQueue key;
        while ((key = ready.peek()) != null && key.rank != key.startTag) {
            ready.remove().rank = key.startTag;
            ready.add(key);
        }
        if (key == null) {
            return null;
        }
        SessionQueue session = key.sessions.element();
        long lagBytes =
                Math.max(virtualTime - key.startTag, Math.min(burstBytes, key.virtualTime - session.startTag) / 2);
        return reserveUsed < 0 || reserveUsed * burstBytes < Math.min(burstBytes, lagBytes) ? session : null;
    }

    @Override
    public void onServed(long nowNs) {
        KeyQueue key = ready.remove();
        SessionQueue session = key.sessions.remove();
        virtualTime = Math.max(virtualTime, key.startTag);
        charge(session, session.ring(), session.head(), session.waitedNs(nowNs));
        session.dropOldest();
        if (!session.isEmpty()) {
            key.sessions.add(session);
        }
        if (!key.sessions.isEmpty()) {
            enter(key, nowNs);
        }
    }

    /**
     * Takes back the keys whose caps allow more, and at the end of each interval adjusts the sessions' credit.
     *
     * @param hasStood false while the backlog is still a burst, which begins no cut
     */
    void poll(CommitWindow window, Leadership leadership, boolean hasStood, long nowNs) {
        for (int i = overCap.size() - 1; i >= 0; i--) {
            if (overCap.get(i).cap == null || overCap.get(i).cap.available(nowNs) > 0) {
                enter(overCap.remove(i), nowNs);
            }
        }
        if (nowNs >= intervalEndNs) {
            intervalEndNs = nowNs + Math.max(MIN_INTERVAL_NS, 2 * window.commitNs());
            adjustCredit(window, leadership, hasStood || isOverloaded(nowNs), nowNs);
        }
    }

    @Override
    public void close() {
        for (SessionQueue session : measured) {
            session.dropAll();
            session.key = null;
            session.account.setCredit(SessionAccount.UNLIMITED);
            session.isMeasured = false;
        }
    }

    /** Brings the key and the tag of a session that has been idle up to date. */
    private KeyQueue bind(SessionQueue session, long keyId, long nowNs) {
        KeyQueue key = keyOf(keyId);
        int lagBytes = key.hasSmallCap() ? 0 : burstBytes;
        session.startTag = Math.max(session.key == key ? session.startTag : 0, key.virtualTime - lagBytes);
        session.key = key;
        if (!session.isMeasured) {
            session.startMeasuring(nowNs);
            measured.add(session);
        }
        return key;
    }

    private void charge(SessionQueue session, Ring in, long envelope, long waitedNs) {
        KeyQueue key = session.key;
        key.virtualTime = Math.max(key.virtualTime, session.startTag);
        int costBytes = Envelope.costBytes(in, envelope);
        session.charge(costBytes, key.hasSmallCap() ? costBytes : Envelope.shareBytes(in, envelope), waitedNs);
        key.startTag += costBytes;
        if (key.cap != null) {
            key.cap.spend(costBytes);
        }
    }

    /** A busy session should have enough unanswered for one commit, and for a short wait in front of it. */
    private void adjustCredit(CommitWindow window, Leadership leadership, boolean mayCut, long nowNs) {
        long targetNs = Math.max(MIN_TARGET_WAIT_NS, window.commitNs() / 4);
        long horizonNs = window.commitNs() + 3 * targetNs;
        floorBytes = (long) (window.bytesPerNs() * MIN_CREDIT_NS);
        double topBytesPerNs = 0;
        int waiting = 0;
        int kept = 0;
        for (int i = 0; i < measured.size(); i++) {
            SessionQueue session = measured.get(i);
            if (!session.isInBurst && session.dropAbandoned()) {
                leave(session);
            }
            long lagBytes = Math.max(
                    session.key.cap == null ? virtualTime - session.key.startTag : 0,
                    session.key.virtualTime - session.startTag);
            boolean isInFirstBurst =
                    !mayCut && session.key.cap == null && session.account.creditBytes() == SessionAccount.UNLIMITED;
            boolean isSpared = isInFirstBurst || lagBytes > burstBytes / 2;
            boolean isBacklogged =
                    session.adjustCredit(targetNs, horizonNs, floorBytes, isSpared, isOverloaded(nowNs), nowNs);
            if (isBacklogged && session.key.cap == null) {
                overloadedUntilNs = nowNs + Math.max(2 * BURST_NS, 8 * horizonNs);
            }
            topBytesPerNs = Math.max(topBytesPerNs, session.bytesPerNs());
            waiting += session.isEmpty() || session.key.cap != null ? 0 : 1;
            if (session.isMeasured) {
                measured.set(kept++, session);
            }
        }
        while (measured.size() > kept) {
            measured.removeLast();
        }
        topBytesPerNs = Math.min(topBytesPerNs, window.bytesPerNs());
        // The top rate may be that of a burst, which must not earn the next burst.
        double fairBytesPerNs = Math.min(topBytesPerNs, window.bytesPerNs() / Math.max(1, waiting));
        burstBytes = burstBytes(fairBytesPerNs * Math.max(BURST_NS, 2 * horizonNs));
        int allBytes = burstBytes(2 * window.bytesPerNs() * horizonNs);
        int roomyBytes = Math.max(Request.FIRST_CREDIT_BYTES, allBytes);
        long grownBytes = (window.isNarrow() ? 1L : 2L) * leadership.creditCeilingBytes;
        long ceilingBytes = isOverloaded(nowNs) ? Math.max(burstBytes, floorBytes) : grownBytes;
        leadership.creditCeilingBytes = (int) Math.min(roomyBytes, ceilingBytes);
        leadership.earnedNs = HORIZONS_EARNED * horizonNs;
        leadership.shareLagBytes = burstBytes;
    }

    private static int burstBytes(double bytes) {
        return Math.clamp((long) bytes, MIN_BURST_BYTES, SessionAccount.UNLIMITED);
    }

    private void enter(KeyQueue key, long nowNs) {
        if (key.cap != null && key.cap.available(nowNs) == 0) {
            overCap.add(key);
        } else {
            key.startTag = Math.max(key.startTag, virtualTime - burstBytes);
            key.rank = key.startTag;
            ready.add(key);
        }
    }

    @Override
    public void evict(SessionQueue session) {
        if (!session.isEmpty()) {
            leave(session);
            session.dropAll();
        }
    }

    private static boolean isCapped(KeyQueue key) {
        return key != null && key.wasCapped;
    }

    private void leave(SessionQueue session) {
        KeyQueue key = session.key;
        if (key.sessions.remove(session) && key.sessions.isEmpty() && !ready.remove(key)) {
            overCap.remove(key);
        }
    }

    private KeyQueue keyOf(long id) {
        KeyQueue key = keys.get(id);
        if (key == null) {
            if (keys.size() >= MAX_IDLE_KEYS + measured.size()) {
                keys.values().removeIf(it -> it.sessions.isEmpty() && it.cap == null);
            }
            long newestId = newestIdOf.applyAsLong(id);
            key = newestId == id ? new KeyQueue(id) : keyOf(newestId);
            keys.put(id, key);
        }
        return key;
    }
}
