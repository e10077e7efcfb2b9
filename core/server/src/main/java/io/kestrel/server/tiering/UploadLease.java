package io.kestrel.server.tiering;

import io.kestrel.archive.cold.ColdTier;
import io.kestrel.consensus.Membership;
import io.kestrel.log.Counter;
import io.kestrel.server.retention.ArchiveStatus;
import io.kestrel.server.retention.PeerArchives;
import io.kestrel.server.runtime.NodeContext;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Decides whether this node is the one that uploads. The holder keeps the lease for as long as it answers its peers and
 * is fit to upload, whoever leads; a vacant lease goes to the first fit follower, and to the leader only if there is none.
 * Every upload is read back, so a node that reads from the store far more slowly than another fit node is passed over.
 * The holder's own path to the store may be what is slow. So while room is short, the other nodes now and then time an {@link
 * UploadSpeedProbe}, and one whose single stream would outrun all the holder's takes the lease. So each change is for the better.
 *
 * <p>The lease is renewed by the accounts that nodes exchange anyway, so it needs no room in the log. It is no lock: two
 * holders only do some work twice, until the one with the lower lease number hears of the other. For any thread.
 */
public final class UploadLease {
    /** The duration of a trial that did not succeed. */
    static final long FAILED = Long.MAX_VALUE;

    /** In place of a lease's number: see {@link #number()}. */
    private static final long DEAF = -1;

    /** Two rounds of accounts, so that a node which has just woken or started hears of the holder before it claims. */
    private static final int TICKS_BEFORE_CLAIM = 6;

    private static final int TICKS_UNTIL_CUT_OFF = 5;
    private static final int TICKS_UNFIT_AFTER_FAILURE = 300;
    /** Far longer than an upload should take, and soon enough for the next holder to store each message within a minute. */
    private static final long HUNG_NS = TimeUnit.SECONDS.toNanos(30);

    /** The holder also expires and surveys, so a node is unfit once its listings have failed for this long, with or without uploads. */
    private static final long LISTINGS_FAIL_NS = TimeUnit.SECONDS.toNanos(5);
    /** Likewise if none has ended for this long, which allows for a round of deletions in a slow store. */
    private static final long LISTINGS_HANG_NS = TimeUnit.MINUTES.toNanos(10);

    private static final long PACE_WINDOW_NS = TimeUnit.SECONDS.toNanos(10);
    /** Uploads end in bursts, so fewer than this say little of their pace. */
    private static final int PACE_WINDOW_SEGMENTS = 8;

    /** A change of holder repeats the uploads that are under way, so it must gain this factor. */
    private static final double LEAST_GAIN = 1.25;

    /** Readings on like paths vary, so a node is passed over only if its own take this many times as long as another's. */
    private static final int SLOW_READ_FACTOR = 4;

    /** A node's trials are as far apart as the holder takes for this many segments, so they cost a slow store little. */
    private static final int SEGMENTS_BETWEEN_TRIALS = 50;

    private static final long MIN_TRIAL_GAP_NS = TimeUnit.SECONDS.toNanos(30);
    private static final long MAX_TRIAL_GAP_NS = TimeUnit.MINUTES.toNanos(10);

    /** How long a leader keeps a lease that it has taken from a slow follower, before it passes the lease on again. */
    private static final long RELIEF_NS = TimeUnit.MINUTES.toNanos(10);

    private static final long NO_TRIAL = 0;
    private static final long UNDER_WAY = -1;

    private static final int MAX_SEGMENTS_BEHIND = ColdTier.WINDOW_SEGMENTS / 4;

    private final NodeContext node;
    private final PeerArchives peers;
    private final BooleanSupplier roomIsShort;
    private final BooleanSupplier isUploading;

    /** 0 unless this node holds the lease. No two nodes use the same number. */
    private volatile long number;

    private volatile boolean isFit;
    private volatile boolean mayUpload;
    private volatile long failedUntilNs = Long.MIN_VALUE;
    private volatile long writtenNs = Long.MIN_VALUE;
    private volatile long mustListByNs = Long.MAX_VALUE;
    private long highestNumber;
    private long claimDueNs = Long.MAX_VALUE;
    /** The lease whose holder is being timed. */
    private long timedNumber;

    private long windowBeganNs;
    private long windowBeganAt;
    /** How long the holder has lately taken for each segment, at least; 0 unless it has had a backlog for a whole window. */
    private long holderNs;

    /** {@link #NO_TRIAL}, {@link #UNDER_WAY}, or a duration that has yet to be judged. */
    private volatile long trialNs;

    private long trialDueNs = Long.MIN_VALUE;
    private long lastTrialNs = FAILED;

    private long relievesUntilNs = Long.MIN_VALUE;
    private boolean isHung;
    private long storedNs;
    private long keptUpNs;
    private long lastStoredEnd;
    private long lastAgreedEnd;

    public UploadLease(NodeContext node, PeerArchives peers, BooleanSupplier roomIsShort, BooleanSupplier isUploading) {
        this.node = node;
        this.peers = peers;
        this.roomIsShort = roomIsShort;
        this.isUploading = isUploading;
    }

    /**
     * As the peers are told it. They may still hear a node that hears no majority. Such a node uploads what it has, but can agree on no
     * more seals and cannot tell that it is behind, so they must not count on it.
     */
    public long number() {
        return peers.majorityAnswers() ? number : DEAF;
    }

    public boolean isFit() {
        return isFit;
    }

    /** If no node is fit, all of them try, as any may be the first to reach the store again. */
    boolean mayUpload() {
        return mayUpload;
    }

    boolean wantsTrial() {
        return trialNs == UNDER_WAY;
    }

    void onTrial(long durationNs) {
        trialNs = Math.max(1, durationNs);
    }

    /** An object has been written, so this node's uploads do not hang, though none may have ended yet. */
    void onWritten() {
        writtenNs = node.nowNs();
    }

    /** For the thread of {@link ColdExpiry}, which lists the stores every few seconds. */
    void onListing(boolean succeeded) {
        mustListByNs =
                succeeded ? node.nowNs() + LISTINGS_HANG_NS : Math.min(mustListByNs, node.nowNs() + LISTINGS_FAIL_NS);
    }

    void onUpload(boolean succeeded) {
        failedUntilNs = succeeded ? Long.MIN_VALUE : node.nowNs() + ticksNs(TICKS_UNFIT_AFTER_FAILURE);
    }

    /**
     * For one thread, which must never wait for the store.
     *
     * @param agreedEnd how far this node has segments that it could upload
     * @param storedEnd how far it knows them to be stored; negative until the store has answered, and this node may write to it
     * @param objectReadNs as in this node's {@link ArchiveStatus}
     */
    public void review(boolean leads, long agreedEnd, long storedEnd, long objectReadNs) {
        long nowNs = node.nowNs();
        judgeFitness(agreedEnd, storedEnd, nowNs);
        long rival = peers.furthest(ArchiveStatus::uploadLease);
        timeHolder(leads, Math.max(number, rival), agreedEnd, Math.max(storedEnd, peers.storedEnd()), nowNs);
        highestNumber = Math.max(highestNumber, rival);
        long readLimitNs = readLimitNs(objectReadNs);
        boolean isCandidate = isFit && objectReadNs <= readLimitNs;
        boolean isFirst = true;
        int fitFollowers = 0;
        for (int id = 0; id < Membership.SLOTS; id++) {
            ArchiveStatus peer = peers.live(id);
            if (isFit(peer) && peer.objectReadNs() <= readLimitNs) {
                isFirst &= isCandidate && (peer.leads() == leads ? node.slot() < id : peer.leads());
                fitFollowers += peer.leads() ? 0 : 1;
            }
        }
        // A node that is slow to find what its peers have stored would do no better.
        boolean isInStep = isFit && storedEnd + node.geometry().segmentBytes() >= peers.storedEnd();
        boolean takesOver = winsTrial(number == 0 && isInStep, nowNs);
        relievesUntilNs = takesOver && leads ? nowNs + RELIEF_NS : relievesUntilNs;
        // Uploads cost a leader cores and bandwidth. It passes them on only when the store can afford the pause.
        boolean passesOn = leads && fitFollowers > 0 && !roomIsShort.getAsBoolean() && nowNs >= relievesUntilNs;
        if (number > 0 && (!isFit || rival > number || (passesOn && !isUploading.getAsBoolean()))) {
            hold(0);
        }
        boolean isNext = number == 0 && rival <= 0 && isFirst;
        claimDueNs = isNext && isFit
                ? Math.min(claimDueNs, nowNs + TICKS_BEFORE_CLAIM * ColdServices.tickNs(node))
                : Long.MAX_VALUE;
        if (nowNs >= claimDueNs || takesOver) {
            int nodes = Membership.SLOTS;
            highestNumber = (highestNumber / nodes + 1) * nodes + node.slot();
            hold(highestNumber);
        }
        boolean triesAnyway = isNext && node.isVoter() && storedEnd >= 0 && (mayUpload || !isFit);
        mayUpload = number > 0 ? !passesOn : triesAnyway || (rival <= 0 && standsIn(isFirst));
    }

    /**
     * Whether this node uploads while the lease is vacant. Publishers who are short of room must not wait for a claim, which starts over each time that
     * another node becomes first in line. So that node does not wait for it, and nor does the last holder.
     */
    private boolean standsIn(boolean isFirst) {
        boolean wasLastHolder = highestNumber > 0 && highestNumber % Membership.SLOTS == node.slot();
        return (isFirst || wasLastHolder) && isFit && roomIsShort.getAsBoolean() && peers.majorityAnswers();
    }

    /** A node whose readings take longer than this is passed over. The quickest of the fit nodes never is. */
    private long readLimitNs(long ownReadNs) {
        long quickestNs = isFit ? ownReadNs : Long.MAX_VALUE / SLOW_READ_FACTOR;
        for (int id = 0; id < Membership.SLOTS; id++) {
            ArchiveStatus peer = peers.live(id);
            quickestNs = isFit(peer) ? Math.min(quickestNs, peer.objectReadNs()) : quickestNs;
        }
        return Math.max(ColdScrub.LAG_NS, SLOW_READ_FACTOR * quickestNs);
    }

    private static boolean isFit(ArchiveStatus peer) {
        return peer != null && peer.fitToUpload() && peer.uploadLease() != DEAF;
    }

    /** A holder without a backlog goes at the stream's pace, which says nothing of its own. */
    private void timeHolder(boolean leads, long lease, long agreedEnd, long storedEnd, long nowNs) {
        long elapsedNs = nowNs - windowBeganNs;
        long segments = (storedEnd - windowBeganAt) / node.geometry().segmentBytes();
        boolean isVoid = lease <= 0 || lease != timedNumber || storedEnd >= agreedEnd || segments < 0;
        // The nodes' windows differ in length, so that their trials do not begin together, and the leader comes last.
        boolean isLongEnough =
                elapsedNs >= (leads ? 2 : 1) * PACE_WINDOW_NS + ticksNs(node.slot() * TICKS_BEFORE_CLAIM);
        // The first uploads of all the holder's streams may be just about to end.
        long atMost = Math.max(segments + 1, node.settings().cold().streams());
        holderNs = isVoid ? 0 : isLongEnough ? elapsedNs / atMost : holderNs;
        if (isVoid || (isLongEnough && segments >= PACE_WINDOW_SEGMENTS)) {
            timedNumber = lease;
            windowBeganNs = nowNs;
            windowBeganAt = storedEnd;
        }
    }

    /** Starts a trial when one is due or the last would now win, and judges one that has ended. */
    private boolean winsTrial(boolean mayTry, long nowNs) {
        long durationNs = trialNs;
        boolean isDue = nowNs >= trialDueNs || wouldWin();
        if (durationNs == NO_TRIAL && mayTry && holderNs > 0 && isDue && roomIsShort.getAsBoolean()) {
            trialNs = UNDER_WAY;
        }
        if (durationNs <= 0) {
            return false;
        }
        trialNs = NO_TRIAL;
        trialDueNs = nowNs + Math.clamp(SEGMENTS_BETWEEN_TRIALS * holderNs, MIN_TRIAL_GAP_NS, MAX_TRIAL_GAP_NS);
        lastTrialNs = durationNs;
        return mayTry && wouldWin();
    }

    private boolean wouldWin() {
        return LEAST_GAIN * lastTrialNs < holderNs;
    }

    /** A node is unfit if its uploads fail, if they hang, as on a mount that has lost its server, or if it lacks the stream. */
    private void judgeFitness(long agreedEnd, long storedEnd, long nowNs) {
        boolean hasWork = storedEnd < agreedEnd;
        if (storedEnd != lastStoredEnd || !hasWork || (number == 0 && !isHung)) {
            storedNs = nowNs;
        }
        isHung = nowNs - Math.max(storedNs, writtenNs) > HUNG_NS;
        long behindBytes = peers.furthest(ArchiveStatus::agreedEnd) - agreedEnd;
        boolean isNear =
                behindBytes <= (long) MAX_SEGMENTS_BEHIND * node.geometry().segmentBytes();
        // A holder may finish what it has. Any other node would take the lease only to pass it on.
        if (behindBytes <= 0 || (isNear && ((hasWork && number > 0) || agreedEnd > lastAgreedEnd))) {
            keptUpNs = nowNs;
        }
        boolean isCutOff = nowNs - keptUpNs > ticksNs(TICKS_UNTIL_CUT_OFF);
        boolean reachesStore = storedEnd >= 0 && nowNs >= failedUntilNs && nowNs < mustListByNs;
        isFit = node.isVoter() && reachesStore && !isHung && !isCutOff;
        lastStoredEnd = storedEnd;
        lastAgreedEnd = agreedEnd;
    }

    private void hold(long newNumber) {
        number = newNumber;
        node.counters().set(Counter.UPLOAD_LEASE_HELD, Long.signum(newNumber));
    }

    private long ticksNs(int ticks) {
        return ticks * node.settings().backgroundTickNs();
    }
}
