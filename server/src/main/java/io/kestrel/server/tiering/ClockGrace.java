package io.kestrel.server.tiering;

import io.kestrel.archive.Bookmark;
import io.kestrel.archive.Disk;
import io.kestrel.archive.RecordType;
import io.kestrel.archive.Retention;
import io.kestrel.archive.Segments;
import io.kestrel.server.Context;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One bad time server can put every node's clock ahead at once, so expiry goes only by time that was seen to pass on the monotonic
 * clock. A step ahead is <i>in doubt</i>, and so is the time for which a host was off, which looks the same. The doubt ends when the
 * clock is set back, when a majority believes that time anyway, when the operator confirms it, or after a whole retention, by when
 * all that was dated before the step is too old in any case. A step back is followed, so the step that undoes it is doubted too:
 * dates stood still meanwhile. It belongs to the housekeeping thread.
 */
public final class ClockGrace {
    /** The operator puts a file of this name in the data folder. It is deleted within a second, needed or not. */
    public static final String CONFIRMATION = "clock.confirmed";

    private static final Logger LOG = LoggerFactory.getLogger(ClockGrace.class);

    /** A smaller step is followed. */
    private static final long TOLERANCE_NS = TimeUnit.SECONDS.toNanos(1);

    private static final long LOOK_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);

    /** Before any timestamp. Zero stands for a time that is unknown. */
    private static final long NO_TIME_NS = 1;

    /** The words of the record. The first three are the time that was believed, and when, by which boot's monotonic clock. */
    private static final int BELIEVED = 0;

    private static final int MONOTONIC = 1;
    private static final int BOOT = 2;
    private static final int DOUBT = 3;
    private static final int AWAITED = 4;
    private static final int WAITED = 5;
    private static final int SLOW = 6;
    private static final int WORDS = 7;

    /** In place of the time waited: the record is of a node that {@link #isBlank}. */
    private static final long BLANK = -1;

    private final Context node;
    private final PeerArchives peers;
    private final Disk disk;
    private final Bookmark<long[]> record;
    private final LongSupplier lastStampNs;
    private final long bootId;
    private final long recordIntervalNs;
    private final boolean isRestored;

    /** The wall clock less the monotonic one, as of the last step either way. */
    private long offsetNs;

    /** How far the wall clock is ahead of the time that is believed. */
    private long doubtNs;

    /** The part of the doubt that this process did not see arise. */
    private long inheritedNs;

    /** The part of the doubt that is older than {@link #awaitedSinceNs}. Later steps wait their turn, so none prolongs this wait. */
    private long awaitedNs;

    private long awaitedSinceNs;

    /** How far the clock was followed back. Nobody can confirm that this much has passed, as it never did. */
    private long slowNs;

    /** Believed before the clock went back, and no later than anything that has been dated since. */
    private long floorNs;

    /** The folder said nothing of the time, so the peers' doubts stand in until the node has run with a log for a while. */
    private boolean isBlank;

    private long blankUntilNs;
    private long nextLookNs;
    private long nextRecordNs;

    /**
     * @param lastStampNs the log's last timestamp, or 0
     * @param isFounding the node starts a new stream, in which nothing is older than its clock says
     * @param isRestored the log has come from the cold tier
     */
    public ClockGrace(
            Context node,
            PeerArchives peers,
            Segments segments,
            Disk disk,
            LongSupplier lastStampNs,
            boolean isFounding,
            boolean isRestored) {
        this.node = node;
        this.peers = peers;
        this.disk = disk;
        this.lastStampNs = lastStampNs;
        this.isRestored = isRestored;
        this.recordIntervalNs = Retention.recordIntervalNs(node.settings().retentionNs());
        this.bootId = node.host().memory().bootId();
        this.record = segments.bookmark(new RecordType<long[]>(
                "time", in -> Arrays.copyOf(in.nextLongs(), WORDS), (words, out) -> out.putLongs(words)));
        long nowNs = node.nowNs();
        long believedNs = record.get()[BELIEVED];
        boolean hasRecord = believedNs != 0;
        boolean wasBlank = record.get()[WAITED] == BLANK;
        if (!hasRecord) {
            // An earlier release recorded only a step, and the time that it believed then.
            Bookmark<long[]> earlier = segments.bookmark(new RecordType<long[]>(
                    "clock", in -> Arrays.copyOf(in.nextLongs(), 2), (words, out) -> out.putLongs(words)));
            believedNs = earlier.get()[0] > 0 ? earlier.get()[1] : lastStampNs.getAsLong();
        } else if (bootId != 0 && bootId == record.get()[BOOT]) {
            believedNs += Math.max(0, nowNs - record.get()[MONOTONIC]);
        }
        if (wasBlank && lastStampNs.getAsLong() > 0) {
            // The node may have heard from no peer.
            believedNs = Math.min(believedNs, lastStampNs.getAsLong());
        }
        if (isRestored && (!hasRecord || wasBlank)) {
            // Wrong clocks may have written the last stamp, and no node is left that knew. The cold tier has room to
            // wait.
            believedNs = NO_TIME_NS;
        }
        this.isBlank = (wasBlank || believedNs <= 0) && !isFounding;
        this.doubtNs = record.get()[DOUBT];
        this.awaitedNs = record.get()[AWAITED];
        this.awaitedSinceNs = nowNs - record.get()[WAITED];
        this.slowNs = record.get()[SLOW];
        this.offsetNs = (believedNs <= 0 ? wallNs() : believedNs + doubtNs) - nowNs;
        this.inheritedNs = Long.MAX_VALUE;
        this.blankUntilNs = nowNs + recordIntervalNs;
        this.nextLookNs = nowNs;
        this.nextRecordNs = nowNs + recordIntervalNs;
        review();
        if ((!hasRecord || wasBlank) && !isFounding) {
            // Timestamps stay ahead once clocks have been. So the last one excuses no later step, and no later start
            // goes by it.
            floorNs = 0;
            save(node.nowNs());
        }
    }

    public void review() {
        long earlierOffsetNs = offsetNs;
        long earlierDoubtNs = doubtNs;
        boolean wasBlank = isBlank;
        // The monotonic clock is read between two readings of the wall clock, so that a pause cannot pass for a step.
        long beforeNs = wallNs();
        long nowNs = node.nowNs();
        long aheadNs = beforeNs - nowNs - offsetNs;
        long backNs = nowNs + offsetNs - wallNs();
        if (aheadNs > TOLERANCE_NS) {
            onStepAhead(aheadNs, nowNs);
        } else if (backNs > TOLERANCE_NS) {
            onStepBack(backNs, nowNs);
        }
        if (isBlank) {
            takePeersDoubt(nowNs);
        }
        if (nowNs >= nextLookNs) {
            nextLookNs = nowNs + LOOK_INTERVAL_NS;
            lookForProof(nowNs);
        }
        doubtNs = doubtNs > TOLERANCE_NS ? doubtNs : 0;
        inheritedNs = Math.min(inheritedNs, doubtNs);
        awaitedSinceNs = awaitedNs > 0 ? awaitedSinceNs : nowNs;
        awaitedNs = awaitedNs > 0 ? Math.min(awaitedNs, doubtNs) : doubtNs;
        // What is gone already is explained by the clock that the node started with, as far as the log bears that out.
        peers.setClock(offsetNs - doubtNs + TOLERANCE_NS, inheritedNs, lastStampNs.getAsLong());
        report(earlierDoubtNs);
        if (offsetNs != earlierOffsetNs || doubtNs != earlierDoubtNs || isBlank != wasBlank || nowNs >= nextRecordNs) {
            save(nowNs);
        }
    }

    private void onStepAhead(long byNs, long nowNs) {
        long undoneNs = Math.clamp(floorNs - believedNs(nowNs), 0, byNs);
        offsetNs += byNs;
        doubtNs += byNs;
        believe(undoneNs);
        nextLookNs = nowNs;
    }

    private void onStepBack(long byNs, long nowNs) {
        if (byNs > doubtNs) {
            floorNs = Math.max(floorNs, Math.min(believedNs(nowNs), lastStampNs.getAsLong()));
            slowNs += byNs - doubtNs;
        }
        offsetNs -= byNs;
        doubtNs = Math.max(0, doubtNs - byNs);
    }

    /** This goes on until the node has had a log for a while, and so has heard from the peers that know the time. */
    private void takePeersDoubt(long nowNs) {
        long peersNs = peers.timeForNewcomerNs();
        if (peersNs > 0 && believedNs(nowNs) - peersNs > 2 * TOLERANCE_NS) {
            inheritedNs += believedNs(nowNs) - peersNs;
            doubtNs += believedNs(nowNs) - peersNs;
        }
        blankUntilNs = lastStampNs.getAsLong() > 0 ? blankUntilNs : nowNs + recordIntervalNs;
        isBlank = nowNs < blankUntilNs;
    }

    private void lookForProof(long nowNs) {
        if (takeConfirmation()) {
            if (doubtNs > 0 && slowNs > TOLERANCE_NS) {
                LOG.warn(
                        "{} does not count for the {} s by which the clock had gone back",
                        CONFIRMATION,
                        TimeUnit.NANOSECONDS.toSeconds(slowNs));
            }
            isBlank = false;
            awaitedNs = doubtNs > slowNs ? 0 : awaitedNs;
            doubtNs = Math.min(doubtNs, slowNs);
        }
        if (awaitedNs > 0 && nowNs - awaitedSinceNs >= peers.retentionInForceNs()) {
            believe(awaitedNs);
            // Or two new nodes would hand the doubt back and forth.
            isBlank &= lastStampNs.getAsLong() <= 0;
        }
        // A peer tells of a time up to the tolerance beyond what it believes. Nodes would otherwise talk each other up.
        long vouchedNs = doubtNs == 0 ? 0 : vouchedTimeNs() - believedNs(nowNs);
        if (vouchedNs > Math.min(2 * TOLERANCE_NS, doubtNs - TOLERANCE_NS)) {
            believe(doubtNs - vouchedNs < TOLERANCE_NS ? doubtNs : vouchedNs - TOLERANCE_NS);
        }
    }

    /** The peers of a restored node are empty, and go by their wall clocks until they have heard it. */
    private long vouchedTimeNs() {
        if (isBlank && isRestored) {
            return 0;
        }
        return Math.min(peers.vouchedTimeNs(), isBlank ? peers.timeForNewcomerNs() : Long.MAX_VALUE);
    }

    /** Ends that much of the doubt, oldest first. */
    private void believe(long byNs) {
        doubtNs = Math.max(0, doubtNs - byNs);
        awaitedNs = Math.max(0, awaitedNs - byNs);
        slowNs = Math.max(0, slowNs - byNs);
    }

    private void report(long earlierDoubtNs) {
        if (doubtNs > earlierDoubtNs) {
            LOG.warn(
                    "The wall clock has stepped {} s ahead of the time that this node has seen pass; in case that is a mistake, it keeps"
                            + " messages that much longer, unless a majority does not. If it has put a slow clock right, do nothing."
                            + " If the time has really passed, as while all hosts were off, touch {} in the data folder",
                    TimeUnit.NANOSECONDS.toSeconds(doubtNs),
                    CONFIRMATION);
        } else if (doubtNs == 0 && earlierDoubtNs > 0) {
            LOG.info("Expiry goes by the wall clock again");
        }
    }

    private void save(long nowNs) {
        nextRecordNs = nowNs + recordIntervalNs;
        long waitedNs = isBlank ? BLANK : nowNs - awaitedSinceNs;
        record.save(new long[] {believedNs(nowNs), nowNs, bootId, doubtNs, awaitedNs, waitedNs, slowNs});
    }

    private boolean takeConfirmation() {
        try {
            if (!disk.has(CONFIRMATION)) {
                return false;
            }
            disk.delete(CONFIRMATION);
        } catch (UncheckedIOException e) {
            LOG.debug("The file {} will be looked for again: {}", CONFIRMATION, e.getMessage());
            return false;
        }
        disk.syncFolder();
        return true;
    }

    private long believedNs(long nowNs) {
        return nowNs + offsetNs - doubtNs;
    }

    private long wallNs() {
        return node.host().wallClock().nanoTime();
    }
}
