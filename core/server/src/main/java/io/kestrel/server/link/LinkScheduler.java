package io.kestrel.server.link;

import io.kestrel.log.Counter;
import io.kestrel.log.Counters;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Shares a node's link by strict priority, for any thread. Every byte that leaves the host is paid for from one token bucket
 * that fills at the {@link LinkRate}. Urgent traffic is sent whatever the bucket holds, and a {@link TrafficClass} gets
 * tokens only while none before it is waiting. Each
 * also has a small floor, so that none stops.
 *
 * <p>Cuts that do not shorten the delay are undone: see {@link NonCongestiveDelay}, and likewise {@link NonCongestiveLoss}.
 */
public final class LinkScheduler {
    /** Of a datagram's Ethernet, IP and UDP headers. */
    private static final int HEADER_BYTES = 42;

    private static final long ROUND_NS = TimeUnit.MILLISECONDS.toNanos(10);
    /** A thread that wakes late makes up for so much. The burst is a queue of that length, for whatever is sent next. */
    private static final long BURST_NS = TimeUnit.MICROSECONDS.toNanos(400);

    private static final double NARROW_BURST_DATAGRAMS = 1.5;
    /** As TCP's initial window. */
    private static final double FIRST_BURST_DATAGRAMS = 10;

    private static final long MAX_DEBT_NS = TimeUnit.MILLISECONDS.toNanos(5);
    /** A thread that waits for the link looks again well within this time. */
    private static final long WAITING_NS = TimeUnit.MILLISECONDS.toNanos(2);

    private static final double FLOOR_SHARE = 1.0 / 64;
    private static final double MIN_FLOOR_BYTES_PER_NS = (16 << 10) / 1e9;
    /** All that a class gets during a trial: enough to go on timing round trips. */
    private static final double TRIAL_BYTES_PER_NS = (64 << 10) / 1e9;
    /** A copy that gets less than the stream's own rate never ends. */
    private static final double FAVOURED_CATCH_UP_SHARE = 1.0 / 2;

    /** A queue that lasts for so many rounds, though little is sent that could wait, marks the link as full for a while. */
    private static final int FULL_ROUNDS = 4;

    private static final long FULL_NS = TimeUnit.SECONDS.toNanos(2);
    /** Longer than the rate rests between two probes. */
    private static final long PEERS_WORD_NS = TimeUnit.SECONDS.toNanos(20);

    /** A round waits so long for word from the other nodes, before it goes by readers alone. */
    private static final long PEER_SILENCE_NS = TimeUnit.MILLISECONDS.toNanos(100);

    private static final long NONE = Long.MAX_VALUE;
    private static final int CLASSES = TrafficClass.values().length;

    /** Set while a feed has this object's monitor, which has no tryLock. */
    final AtomicBoolean isLocked = new AtomicBoolean();

    private final Jitter jitter = new Jitter();
    private final LinkRate rate = new LinkRate(jitter);
    private final ReaderDelay readers = new ReaderDelay(jitter);
    private final NonCongestiveDelay toPeers = new NonCongestiveDelay();
    private final NonCongestiveDelay toReaders = new NonCongestiveDelay();
    private final NonCongestiveLoss losses = new NonCongestiveLoss();
    private final AtomicLong sentBytes = new AtomicLong();
    private final Counters counters;
    private final int datagramBytes;
    private final boolean favoursCatchUp;

    private final double[] floorBytes = new double[CLASSES];
    private final long[] waitingUntilNs = new long[CLASSES];
    private volatile long fullUntilNs = Long.MIN_VALUE;
    /** The delay whose cause is being sought; null unless a trial is under way. */
    private NonCongestiveDelay onTrial;

    private double tokens;
    private long paidBytes;
    private long refilledNs;
    private long roundStartNs;
    private long roundStartBytes;
    private long roundPacedBytes;
    private boolean wasLimited;
    private volatile boolean isNarrow;
    private volatile boolean arePublishersHeld;
    private int queuedRounds;
    private long peersSawQueueUntilNs = Long.MIN_VALUE;
    private long peerQueueNs = NONE;
    private long latestPeerQueueNs;
    private long peersHeardUntilNs = Long.MIN_VALUE;

    /** @param favoursCatchUp whether a voter's catch-up may take from publishers on a link that cannot carry both */
    public LinkScheduler(int datagramBytes, boolean favoursCatchUp, Counters counters, long nowNs) {
        this.datagramBytes = datagramBytes;
        this.favoursCatchUp = favoursCatchUp;

        this.counters = counters;
        Arrays.fill(waitingUntilNs, Long.MIN_VALUE);
        this.refilledNs = nowNs;
        this.roundStartNs = nowNs;
    }

    /** Those datagrams, of any class or none, have left for other hosts. */
    void onSent(int datagrams, long bytes) {
        sentBytes.addAndGet(bytes + (long) datagrams * HEADER_BYTES);
    }

    /** How much that class may send now. The caller says with {@link #onServed} what it made of that. */
    public synchronized int available(TrafficClass traffic, long nowNs) {
        isLocked.setOpaque(true);
        int bytes = allowance(traffic, nowNs);
        isLocked.setOpaque(false);
        return bytes;
    }

    private int allowance(TrafficClass traffic, long nowNs) {
        refill(nowNs);
        if (traffic == TrafficClass.LIVE && !rate.limitsLive()) {
            return Integer.MAX_VALUE;
        }
        boolean isOutranked = false;
        for (int i = 0; i < traffic.ordinal(); i++) {
            isOutranked |= nowNs < waitingUntilNs[i];
        }
        double bytes = Math.max(isOutranked || onTrial != null ? 0 : tokens, floorBytes[traffic.ordinal()]);
        return bytes < datagramBytes ? 0 : (int) bytes;
    }

    /** @param wantsMore whether it stopped for lack of what was {@link #available} */
    public synchronized void onServed(TrafficClass traffic, int bytes, boolean wantsMore, long nowNs) {
        isLocked.setOpaque(true);
        waitingUntilNs[traffic.ordinal()] = wantsMore ? nowNs + WAITING_NS : Long.MIN_VALUE;
        floorBytes[traffic.ordinal()] = Math.max(0, floorBytes[traffic.ordinal()] - bytes);
        roundPacedBytes += bytes;
        // Until the link has been full, the rate is only that of the traffic which starts slowly, and the rest is free.
        if (traffic != TrafficClass.LIVE && !isNarrow) {
            tokens -= bytes;
        }
        wasLimited |= wantsMore;
        isLocked.setOpaque(false);
    }

    /** For an upload, which leaves by another way than the node's sockets: returns how much of that it may send now. */
    public synchronized int acquireForUpload(int wantedBytes, long nowNs) {
        // Readers that are merely slow can hold the rate down, and room depends on uploads, so these go by the peers'
        // word.
        boolean isPaced = nowNs < peersSawQueueUntilNs;
        int bytes = Math.min(wantedBytes, isPaced ? available(TrafficClass.BULK, nowNs) : wantedBytes);
        onServed(TrafficClass.BULK, bytes, bytes < wantedBytes, nowNs);
        onSent(2 * Math.ceilDiv(bytes, datagramBytes), bytes);
        return bytes;
    }

    /**
     * A datagram to another node waited that long in queues. A queue on this node's link delays them all, so the least counts.
     * The sample is dropped if a feed has the lock, as heartbeats must not wait for a thread that may have lost its core.
     */
    public void onPeerQueue(long queueNs, long nowNs) {
        if (isLocked.getOpaque()) {
            return;
        }
        synchronized (this) {
            peerQueueNs = Math.min(peerQueueNs, queueNs);
            latestPeerQueueNs = queueNs;
            peersHeardUntilNs = nowNs + PEER_SILENCE_NS;
            refill(nowNs);
        }
    }

    /** A reader has acknowledged a turn, and may have chosen to wait for up to {@code heldNs} first. */
    public synchronized void onReaderRoundTrip(ReaderDelay.Path path, long roundTripNs, long heldNs, long nowNs) {
        isLocked.setOpaque(true);
        readers.onRoundTrip(path, roundTripNs, heldNs, nowNs);
        isLocked.setOpaque(false);
    }

    /** A reader has acknowledged a turn after a pause of its own. On a node that hears no peer, that must still end rounds. */
    public synchronized void onUntimedAnswer() {
        isLocked.setOpaque(true);
        readers.onUntimedAnswer();
        isLocked.setOpaque(false);
    }

    /** A reader has been sent that much again. */
    public synchronized void onReaderLoss(ReaderDelay.Path path, int bytes, long nowNs) {
        isLocked.setOpaque(true);
        readers.onLost(path, bytes, nowNs);
        isLocked.setOpaque(false);
    }

    /** That much has gone to a reader without being paced. Losses are a share of all that was sent, paced or not. */
    public synchronized void onRepairedOutOfTurn(int bytes) {
        isLocked.setOpaque(true);
        readers.onUnpaced(bytes);
        isLocked.setOpaque(false);
    }

    /** How fast the committed stream is growing. A link that carries one copy in is taken to carry one out. */
    public synchronized void onStreamRate(double bytesPerNs) {
        isLocked.setOpaque(true);
        rate.onStreamRate(bytesPerNs);
        isLocked.setOpaque(false);
    }

    /** While a leader holds publishers back for slow commits, a queue that stands is not to be learned as jitter. */
    public void setPublishersHeld(boolean areHeld) {
        arePublishersHeld = areHeld;
    }

    /** Whether traffic of any kind has lately filled the link. It takes no lock. */
    public boolean isNarrow() {
        return isNarrow;
    }

    /** Whether urgent traffic alone has lately filled the link. It takes no lock. */
    public boolean isFull(long nowNs) {
        return nowNs < fullUntilNs;
    }

    private double burstBytes() {
        return Math.max(
                (isNarrow ? NARROW_BURST_DATAGRAMS : FIRST_BURST_DATAGRAMS) * datagramBytes,
                rate.bytesPerNs() * BURST_NS);
    }

    private void refill(long nowNs) {
        long elapsedNs = Math.max(0, nowNs - refilledNs);
        long sent = sentBytes.get();
        double burstBytes = burstBytes();
        double leastTokens = -burstBytes - rate.bytesPerNs() * MAX_DEBT_NS;
        tokens = Math.clamp(
                tokens + elapsedNs * rate.bytesPerNs() - (isNarrow ? (double) (sent - paidBytes) : 0),
                leastTokens,
                burstBytes);
        paidBytes = sent;
        refilledNs += elapsedNs;
        for (int i = 0; i < CLASSES; i++) {
            double share =
                    i == TrafficClass.CATCH_UP.ordinal() && favoursCatchUp ? FAVOURED_CATCH_UP_SHARE : FLOOR_SHARE;
            double floorBytesPerNs =
                    onTrial != null ? TRIAL_BYTES_PER_NS : Math.max(MIN_FLOOR_BYTES_PER_NS, rate.bytesPerNs() * share);
            floorBytes[i] = Math.min(burstBytes, floorBytes[i] + elapsedNs * floorBytesPerNs);
        }
        if (nowNs - roundStartNs >= ROUND_NS
                && (peerQueueNs != NONE || (readers.hasSample() && nowNs >= peersHeardUntilNs))) {
            endRound(sent, nowNs);
        }
    }

    private void endRound(long sent, long nowNs) {
        double roundNs = (double) (nowNs - roundStartNs);
        long roundBytes = sent - roundStartBytes;
        if (arePublishersHeld) {
            onTrial = null;
            toPeers.forgetIfJustFound(nowNs);
            toReaders.forgetIfJustFound(nowNs);
        }
        long peersDelayNs = peerQueueNs == NONE ? 0 : peerQueueNs;
        long readersDelayNs = readers.queueNs();
        long peersQueueNs = toPeers.ownNs(peersDelayNs, nowNs);
        // No trial can tell jitter from a link that replication fills, but a reader's datagrams would wait in that
        // queue too.
        long mostQueueNs = arePublishersHeld ? readers.mostQueueNs(nowNs) : Long.MAX_VALUE;
        long readersQueueNs = toReaders.ownNs(readersDelayNs, nowNs);
        long latestQueueNs = Math.max(
                Math.min(mostQueueNs, toPeers.ownNs(peerQueueNs == NONE ? 0 : latestPeerQueueNs, nowNs)),
                toReaders.ownNs(readers.latestQueueNs(), nowNs));
        long delayNs = Math.max(Math.min(mostQueueNs, peersQueueNs), readersQueueNs);
        long lossNs = readers.endRound(roundPacedBytes, losses, nowNs);
        long queueNs = Math.max(delayNs, lossNs);
        double offeredBytesPerNs =
                isNarrow && rate.limitsLive() ? rate.bytesPerNs() : Math.max(rate.bytesPerNs(), roundBytes / roundNs);

        if (lossNs > 0 && onTrial == null && !arePublishersHeld && losses.onLoss(offeredBytesPerNs, nowNs)) {
            rate.undoCuts();
        } else if (onTrial != null) {
            continueTrial(onTrial == toPeers ? peersDelayNs : readersDelayNs, nowNs);
        } else {
            rate.onRound(
                    queueNs,
                    latestQueueNs,
                    peersQueueNs,
                    roundBytes / roundNs,
                    (roundBytes - roundPacedBytes) / roundNs,
                    wasLimited,
                    nowNs);
            // A lower rate tolerates more delay. If that applied during a queue, a cut would seem to cure a steady
            // delay.
            if (!rate.isQueued()) {
                jitter.setDatagramNs(datagramBytes / Math.max(rate.lineBytesPerNs(), roundBytes / roundNs));
            }
            if (!arePublishersHeld && !(wasLimited && rate.isNearItsBest())) {
                jitter.onSample(queueNs);
            }
            if (rate.doubtsItsCuts() && queueNs == delayNs && !arePublishersHeld) {
                onTrial = peersQueueNs >= readersQueueNs ? toPeers : toReaders;
                onTrial.beginTrial(onTrial == toPeers ? peersDelayNs : readersDelayNs, rate.hasRelapsed(), nowNs);
            }
        }
        queuedRounds = peersQueueNs > jitter.toleratedNs() ? queuedRounds + 1 : 0;
        peersSawQueueUntilNs = queuedRounds > 1 ? nowNs + PEERS_WORD_NS : peersSawQueueUntilNs;
        fullUntilNs = queuedRounds >= FULL_ROUNDS && 2 * roundPacedBytes < roundBytes ? nowNs + FULL_NS : fullUntilNs;
        isNarrow = rate.isNarrow();
        counters.set(Counter.LINK_BYTES_PER_SECOND, isNarrow ? (long) (rate.bytesPerNs() * 1e9) : 0);
        counters.set(Counter.LINK_QUEUE_MICROSECONDS, TimeUnit.NANOSECONDS.toMicros(queueNs));
        counters.add(Counter.LINK_BYTES_SENT, roundBytes);

        roundStartNs = nowNs;
        roundStartBytes = sent;
        roundPacedBytes = 0;
        wasLimited = false;
        peerQueueNs = NONE;
    }

    private void continueTrial(long delayNs, long nowNs) {
        NonCongestiveDelay.Verdict verdict = onTrial.onTrialRound(delayNs, jitter.toleratedNs(), nowNs);
        switch (verdict) {
            case PENDING -> readers.believeAnyInNextRound();
            case OWN -> rate.keepCuts();
            case FOREIGN -> rate.undoCuts();
        }
        onTrial = verdict == NonCongestiveDelay.Verdict.PENDING ? onTrial : null;
    }
}
