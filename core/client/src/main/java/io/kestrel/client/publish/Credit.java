package io.kestrel.client.publish;

import io.kestrel.transport.Request;
import java.util.concurrent.TimeUnit;

/**
 * Decides which of a connection's offers are accepted: as many as the leader's credit allows, shared equally by bytes among
 * the publishers that want more. Nothing waits here, as a caller that is pushed back keeps its message.
 *
 * <p>This is start-time fair queueing without the queues. Each publisher has a tag that grows by the bytes it sends, and may
 * send while its tag has not passed the virtual time. The virtual time advances only when there is credit to spare. A
 * publisher that sends less than its share stays behind it, and so is never pushed back for another's sake.
 */
public final class Credit {
    /** A publisher that was pushed back keeps its place for this long, however seldom it offers. */
    private static final long BACKLOGGED_NS = TimeUnit.SECONDS.toNanos(1);
    /** A publisher that was idle may send one part in this many of the credit at once. */
    private static final int BURST_DIVISOR = 4;

    /** A leader needs about this long to tell an overload from a burst. */
    private static final long DOUBLING_NS = TimeUnit.MILLISECONDS.toNanos(500);

    /** One publisher's account. */
    public static final class Share {
        private long tag;
        private long backloggedUntilNs = Long.MIN_VALUE;
        private long refusedInRound = -1;

        /** When the last offer was refused, or {@link Long#MAX_VALUE} if it was accepted. */
        private long refusedNs = Long.MAX_VALUE;

        private long heldBackNs;
        private int heldBackPercent;

        /** For how much of the last period the publisher waited, from each refused offer to its next offer. */
        public int heldBackPercent() {
            return heldBackPercent;
        }

        /** Ends a period that has lasted so long. */
        public void endPeriod(long periodNs) {
            heldBackPercent = (int) Math.min(100, 100 * heldBackNs / periodNs);
            heldBackNs = 0;
        }

        private void endWait(long nowNs) {
            heldBackNs += nowNs > refusedNs ? nowNs - refusedNs : 0;
            refusedNs = Long.MAX_VALUE;
        }
    }

    private final int maxPayloadBytes;
    private long grantedBytes = Request.FIRST_CREDIT_BYTES;
    private long limitBytes = Long.MAX_VALUE;
    /** What is left of an earlier session's cut, and when that next doubles. */
    private long inheritedBytes = Long.MAX_VALUE;

    private long doublesAtNs = Long.MAX_VALUE;
    private long creditBytes = grantedBytes;
    private boolean isOverdue;
    private long unansweredBytes;
    private long virtualTime;
    /** A round lasts from one poll to the next. */
    private long round;

    private int refused;
    private long lowestRefusedTag;
    private boolean wasContended;
    /** The largest message whose turn had come when the outbox had no room for it, and until when room is kept for it. */
    private int awaitedBytes;

    private long awaitedUntilNs;

    public Credit(int maxPayloadBytes) {
        this.maxPayloadBytes = maxPayloadBytes;
    }

    /** What the leader last granted, unless the connection's own link, an earlier session's cut or a timeout allows less. */
    public long bytes() {
        return creditBytes;
    }

    public void onGranted(long bytes) {
        grantedBytes = bytes;
        limitTo(limitBytes);
    }

    /**
     * A leader's cut ends with its session, and the cuts have kept the queue short. So new sessions would all get
     * full credit at once, and more would be accepted than drains within the timeout. So a cut ends by steps.
     */
    public void onNewSession(long nowNs) {
        inherit(Math.min(grantedBytes, inheritedBytes), nowNs);
    }

    /** Takes the next such step when it is due, unless the oldest request has been queued for so long that more credit could only lengthen the queue. */
    public void relaxCut(long queuedNs, long nowNs) {
        if (nowNs >= doublesAtNs) {
            inherit(2 * queuedNs < DOUBLING_NS ? 2 * inheritedBytes : inheritedBytes, nowNs);
        }
    }

    private void inherit(long bytes, long nowNs) {
        boolean isCut = bytes < Request.FIRST_CREDIT_BYTES;
        inheritedBytes = isCut ? bytes : Long.MAX_VALUE;
        doublesAtNs = isCut ? nowNs + DOUBLING_NS : Long.MAX_VALUE;
        limitTo(limitBytes);
    }

    /** From the {@link UplinkLimit}. */
    public void limitTo(long bytes) {
        limitBytes = bytes;
        creditBytes = Math.min(Math.min(grantedBytes, inheritedBytes), bytes);
        creditBytes = isOverdue ? Math.min(creditBytes, Request.FIRST_CREDIT_BYTES) : creditBytes;
    }

    /**
     * A grant stands for a cluster that answers. While the oldest request has timed out, more messages would probably time out
     * too, and then have to be sequenced all the same, ahead of those that somebody still awaits.
     */
    public void setOverdue(boolean hasTimedOut) {
        isOverdue = hasTimedOut;
        limitTo(limitBytes);
    }

    /** How much more is unanswered than the credit allows. */
    public long overdrawnBytes() {
        return Math.max(0, unansweredBytes - creditBytes);
    }

    /** Returns whether the message is accepted. {@code roomBytes} is the largest payload that the outbox has room for. */
    public boolean tryAcquire(Share share, int payloadBytes, int roomBytes, long nowNs) {
        long lagBytes = creditBytes / BURST_DIVISOR;
        if (nowNs < share.backloggedUntilNs) {
            lagBytes = creditBytes + maxPayloadBytes;
            share.endWait(nowNs);
        }
        share.tag = Math.max(share.tag, virtualTime - lagBytes);
        boolean fits = payloadBytes <= roomBytes;
        if (share.tag > virtualTime && fits && !wasContended && refused == 0 && spareBytes(roomBytes, nowNs) > 0) {
            virtualTime = share.tag;
        }
        if (share.tag <= virtualTime && fits) {
            share.tag += Request.costBytes(payloadBytes);
            unansweredBytes += Request.costBytes(payloadBytes);
            awaitedBytes = payloadBytes >= awaitedBytes ? 0 : awaitedBytes;
            return true;
        }
        if (share.tag <= virtualTime && payloadBytes >= awaitedBytes) {
            awaitedBytes = payloadBytes;
            awaitedUntilNs = nowNs + BACKLOGGED_NS;
        }
        share.backloggedUntilNs = nowNs + BACKLOGGED_NS;
        share.refusedNs = nowNs;
        if (share.refusedInRound != round) {
            share.refusedInRound = round;
            lowestRefusedTag = refused++ == 0 ? share.tag : Math.min(lowestRefusedTag, share.tag);
        }
        return false;
    }

    /** Accepts a message out of turn. Its publisher pays for it later. */
    public void overdraw(Share share, int payloadBytes) {
        share.tag += Request.costBytes(payloadBytes);
        unansweredBytes += Request.costBytes(payloadBytes);
    }

    public void release(int payloadBytes) {
        unansweredBytes -= Request.costBytes(payloadBytes);
    }

    /** Divides the spare credit among the publishers that were pushed back since the last call. Returns whether there was any. */
    public boolean endRound(int roomBytes, long nowNs) {
        wasContended = refused > 1;
        boolean advances = refused > 0 && spareBytes(roomBytes, nowNs) > 0;
        if (advances) {
            virtualTime = Math.max(virtualTime, lowestRefusedTag) + spareBytes(roomBytes, nowNs) / refused;
        }
        refused = 0;
        round++;
        return advances;
    }

    private long spareBytes(int roomBytes, long nowNs) {
        awaitedBytes = nowNs < awaitedUntilNs ? awaitedBytes : 0;
        return Math.min(creditBytes - unansweredBytes, roomBytes - awaitedBytes);
    }
}
