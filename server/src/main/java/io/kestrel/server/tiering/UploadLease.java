package io.kestrel.server.tiering;

import io.kestrel.archive.cold.ColdTier;
import io.kestrel.log.Counter;
import io.kestrel.server.Account;
import io.kestrel.server.Context;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Decides whether this node is the one that uploads. The holder keeps the lease for as long as it answers its peers and
 * is fit to upload, whoever leads; a vacant lease goes to the first fit follower, and to the leader only if there is none.
 * The holder's own path to the store may be what is slow, so when a shortage of room has halved the stream's pace, each other follower tries once, or the leader if there is none.
 *
 * <p>The lease is renewed by the accounts that nodes exchange anyway, so it needs no room in the log. It is no lock: two
 * holders only do some work twice, until the one with the lower lease number hears of the other. For any thread.
 */
public final class UploadLease {
    /** Two rounds of accounts, so that a node which has just woken or started hears of the holder before it claims. */
    private static final int TIMEOUTS_BEFORE_CLAIM = 6;

    private static final int TIMEOUTS_UNTIL_CUT_OFF = 5;
    private static final int TIMEOUTS_UNFIT_AFTER_FAILURE = 300;
    /** Far longer than an upload should take. */
    private static final int TIMEOUTS_UNTIL_HUNG = 1000;

    private static final long PACE_WINDOW_NS = TimeUnit.SECONDS.toNanos(10);
    /** How long a leader keeps a lease that it has taken from a slow follower, before that one is tried again. */
    private static final long RELIEF_NS = TimeUnit.MINUTES.toNanos(10);

    private static final int MAX_SEGMENTS_BEHIND = ColdTier.WINDOW_SEGMENTS / 4;

    private final Context node;
    private final PeerArchives peers;
    private final BooleanSupplier roomIsShort;
    private final BooleanSupplier isUploading;

    /** 0 unless this node holds the lease. No two nodes use the same number. */
    private volatile long number;

    private volatile boolean isFit;
    private volatile boolean mayUpload;
    private volatile long failedUntilNs = Long.MIN_VALUE;
    private long highestNumber;
    private long claimDueNs = Long.MAX_VALUE;
    private long windowBeganNs;
    private long windowBeganAt;
    /** The most that the stream has grown in one window since this node last had its turn, or as leader left that to a follower. */
    private long bestPaceBytes;

    private long relievesUntilNs = Long.MIN_VALUE;
    private boolean isHung;
    private long storedNs;
    private long keptUpNs;
    private long lastStoredEnd;
    private long lastAgreedEnd;

    public UploadLease(Context node, PeerArchives peers, BooleanSupplier roomIsShort, BooleanSupplier isUploading) {
        this.node = node;
        this.peers = peers;
        this.roomIsShort = roomIsShort;
        this.isUploading = isUploading;
    }

    public long number() {
        return number;
    }

    public boolean isFit() {
        return isFit;
    }

    /** If no node is fit, all of them try, as any may be the first to reach the store again. */
    boolean mayUpload() {
        return mayUpload;
    }

    void onUpload(boolean succeeded) {
        failedUntilNs = succeeded ? Long.MIN_VALUE : node.nowNs() + timeoutsNs(TIMEOUTS_UNFIT_AFTER_FAILURE);
    }

    /**
     * For one thread, which must never wait for the store.
     *
     * @param agreedEnd how far this node has segments that it could upload
     * @param storedEnd how far it knows them to be stored; negative until the store has answered
     */
    public void review(boolean leads, long agreedEnd, long storedEnd) {
        long nowNs = node.nowNs();
        judgeFitness(agreedEnd, storedEnd, nowNs);
        long rival = peers.furthest(Account::uploadLease);
        boolean isHalved = hasPaceHalved(leads, rival, agreedEnd, nowNs);
        highestNumber = Math.max(highestNumber, rival);
        boolean isFirst = true;
        int fitFollowers = 0;
        for (int id = 0; id < node.cluster().size(); id++) {
            Account peer = peers.live(id);
            if (peer != null && peer.fitToUpload()) {
                isFirst &= isFit && (peer.leads() == leads ? node.id() < id : peer.leads());
                fitFollowers += peer.leads() ? 0 : 1;
            }
        }
        // A node that is slow to find what its peers have stored would do no better.
        boolean isInStep = isFit && storedEnd + node.geometry().segmentBytes() >= peers.storedEnd();
        boolean isHeldUp = isHalved && storedEnd < agreedEnd && roomIsShort.getAsBoolean();
        boolean takesOver = isHeldUp && isInStep && (!leads || fitFollowers <= 1);
        relievesUntilNs = takesOver && leads ? nowNs + RELIEF_NS : relievesUntilNs;
        // Uploads cost a leader cores and bandwidth. It passes them on only when the store can afford the pause.
        boolean passesOn = leads && fitFollowers > 0 && !roomIsShort.getAsBoolean() && nowNs >= relievesUntilNs;
        if (number > 0 && (!isFit || rival > number || (passesOn && !isUploading.getAsBoolean()))) {
            hold(0);
        }
        boolean isNext = number == 0 && rival <= 0 && isFirst;
        claimDueNs = isNext && isFit ? Math.min(claimDueNs, nowNs + timeoutsNs(TIMEOUTS_BEFORE_CLAIM)) : Long.MAX_VALUE;
        if (nowNs >= claimDueNs || takesOver) {
            int nodes = node.cluster().size();
            highestNumber = (highestNumber / nodes + 1) * nodes + node.id();
            hold(highestNumber);
        }
        mayUpload = number > 0 ? !passesOn : isNext && storedEnd >= 0 && (mayUpload || !isFit);
    }

    /** Each holder gets a whole window. The nodes' windows differ in length, so that one claims at a time. */
    private boolean hasPaceHalved(boolean leads, long rival, long agreedEnd, long nowNs) {
        long paceBytes = agreedEnd - windowBeganAt;
        boolean isOver = nowNs - windowBeganNs >= PACE_WINDOW_NS + timeoutsNs(node.id() * TIMEOUTS_BEFORE_CLAIM);
        boolean watches = number == 0 && !(leads && rival > highestNumber && roomIsShort.getAsBoolean());
        boolean restarts = !watches || !isFit || rival <= 0 || rival > highestNumber;
        if (isOver || restarts) {
            windowBeganNs = nowNs;
            windowBeganAt = agreedEnd;
            bestPaceBytes = !watches ? 0 : restarts ? bestPaceBytes : Math.max(bestPaceBytes, paceBytes);
        }
        // The stream is counted in whole segments.
        return isOver && !restarts && 2 * (paceBytes + node.geometry().segmentBytes()) <= bestPaceBytes;
    }

    /** A node is unfit if its uploads fail, if they hang, as on a mount that has lost its server, or if it lacks the stream. */
    private void judgeFitness(long agreedEnd, long storedEnd, long nowNs) {
        boolean hasWork = storedEnd < agreedEnd;
        if (storedEnd != lastStoredEnd || !hasWork || (number == 0 && !isHung)) {
            storedNs = nowNs;
        }
        isHung = nowNs - storedNs > timeoutsNs(TIMEOUTS_UNTIL_HUNG);
        long behindBytes = peers.furthest(Account::agreedEnd) - agreedEnd;
        boolean isNear =
                behindBytes <= (long) MAX_SEGMENTS_BEHIND * node.geometry().segmentBytes();
        if (behindBytes <= 0 || (isNear && (hasWork || agreedEnd > lastAgreedEnd))) {
            keptUpNs = nowNs;
        }
        boolean isCutOff = nowNs - keptUpNs > timeoutsNs(TIMEOUTS_UNTIL_CUT_OFF);
        isFit = storedEnd >= 0 && nowNs >= failedUntilNs && !isHung && !isCutOff;
        lastStoredEnd = storedEnd;
        lastAgreedEnd = agreedEnd;
    }

    private void hold(long newNumber) {
        number = newNumber;
        node.counters().set(Counter.UPLOAD_LEASE_HELD, Long.signum(newNumber));
    }

    private long timeoutsNs(int timeouts) {
        return timeouts * node.settings().electionTimeoutNs();
    }
}
