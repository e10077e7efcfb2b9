package io.kestrel.server.ingress;

import io.kestrel.consensus.KeyCaps;
import io.kestrel.log.Bottleneck;
import io.kestrel.log.Ring;
import io.kestrel.server.link.LinkScheduler;
import io.kestrel.server.runtime.Leadership;
import io.kestrel.server.runtime.NodeContext;
import io.kestrel.server.runtime.SharedCaps;
import io.kestrel.transport.Key;
import io.kestrel.transport.Pipe;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Decides which of the lanes' envelopes the sequencer takes next, and which must wait. It belongs to the sequencer's thread.
 *
 * <p>A backlog is a burst until it has stood, as CoDel has it. A burst is served oldest first, straight from the lanes' pipes, and
 * costs nobody credit. Only while the commit window is full, when the sequencer has nothing else to do, are envelopes set aside in
 * the {@link BurstQueue}, so that light gateways can pass them. A backlog that has stood is overload, which the {@link FairQueue}
 * shares out. A capped key's envelopes always go through the fair queue.
 */
public final class IngressScheduler {
    private static final int LANE_BYTES_PER_CYCLE = 32 << 10;
    /** At four fifths of the cluster's capacity, the backlog of a stall of 40 ms takes 160 ms to drain. */
    private static final long STANDING_NS = TimeUnit.MILLISECONDS.toNanos(200);
    /** An envelope that has lain in its pipe for this long shows that the sequencer is short of time. */
    private static final long BEHIND_NS = TimeUnit.MICROSECONDS.toNanos(100);
    /** For so long, whatever last stopped the sequencer is taken to be the limit. */
    private static final long HELD_NS = TimeUnit.MILLISECONDS.toNanos(200);

    /** The sequencer, as the scheduler sees it. */
    public interface Sink {
        /** The end of the log, with the batch that is being made. */
        long position();

        /** False if the envelope is to be dropped unanswered. */
        boolean isCurrent(int lane, Ring in, long envelope);

        /** Returns false, having done nothing, if the lane has no room for as many replies as the envelope may need. */
        boolean answer(int lane, Ring in, long envelope);
    }

    private final SequencerPipe[] pipes;
    private final Sink sink;
    private final Leadership leadership;
    private final LinkScheduler link;
    private final CommitWindow window = new CommitWindow();
    private final BurstQueue burstQueue = new BurstQueue();
    private final FairQueue fairQueue;
    private final Key nodeKey;
    private final Map<Long, Long> capsOfFile;
    private KeyCaps.Table capsOfLog;

    private boolean isSharingFairly;
    /** When the present backlog will have stood, or {@link Long#MAX_VALUE} if the last cycle left none. */
    private long standsAtNs = Long.MAX_VALUE;

    private Bottleneck heldBy = Bottleneck.NONE;
    private long heldUntilNs = Long.MIN_VALUE;
    private int firstLane;

    // These describe the cycle that is under way.
    private long nowNs;
    private long commit;
    private long roomLimit;
    private long limit;
    private long windowLimit;
    private boolean isPipeBacklogged;
    private boolean isBehind;

    @SuppressWarnings("UnusedVariable")
    private int prefetched;

    public IngressScheduler(NodeContext node, SequencerPipe[] pipes, Leadership leadership, Sink sink) {
        this.pipes = pipes;
        this.sink = sink;
        this.leadership = leadership;
        this.link = node.link();
        this.nodeKey = node.key();
        this.capsOfFile = node.settings().keyBytesPerSecond();
        this.nowNs = node.nowNs();
        this.fairQueue = new FairQueue(nodeKey::newestIdOf);
    }

    /** Call this before each poll. It is cheap to pass the same table again. */
    @SuppressWarnings("ReferenceEquality")
    public void setCaps(KeyCaps.Table logged) {
        if (logged != capsOfLog) {
            capsOfLog = logged;
            leadership.caps = new SharedCaps(nodeKey, logged).byNewestId(capsOfFile);
            fairQueue.setCaps(leadership.caps, nowNs);
            // A newly capped session may wait in the burst queue, and no session may be in both queues.
            burstQueue.moveTo(fairQueue, nowNs);
            isSharingFairly = true;
        }
    }

    /**
     * Gives the sink one batch's envelopes, and returns how many it has handled.
     *
     * @param bufferLimit the position from which nothing more fits the term buffers
     * @param roomEnd the position from which requests must wait for room on the disks
     */
    public int poll(long commitPosition, long bufferLimit, long roomEnd, long atNs) {
        nowNs = atNs;
        commit = commitPosition;
        roomLimit = roomEnd;
        limit = Math.min(bufferLimit, roomLimit);
        windowLimit = Math.min(limit, window.limit(commit));
        fairQueue.poll(window, leadership, nowNs >= standsAtNs, nowNs);
        limitFollowers();
        isSharingFairly = nowNs >= standsAtNs
                || window.isNarrow()
                || fairQueue.isOverloaded(nowNs)
                || (isSharingFairly && !fairQueue.isEmpty());
        int envelopes;
        if (isSharingFairly) {
            burstQueue.moveTo(fairQueue, nowNs);
            envelopes = drainLanes() + serve(fairQueue);
        } else {
            envelopes = serve(fairQueue) + serve(burstQueue) + drainLanes();
        }
        noteBacklog();
        return envelopes;
    }

    public void onAppended(long end, long commitPosition, long atNs) {
        window.onAppended(end, commitPosition, atNs);
    }

    /** Returns how long the batch took that was being timed, or a negative if this commit has not reached it. */
    public long onCommitted(long commitPosition, long atNs) {
        return window.onCommitted(commitPosition, link.isFull(atNs), atNs);
    }

    /** A queue that neither credit nor room explains is the sequencer's own. */
    public Bottleneck bottleneck(long atNs) {
        boolean isHeld = atNs < heldUntilNs;
        if (fairQueue.isOverloaded(atNs) || (isHeld && (window.isNarrow() || heldBy == Bottleneck.COLD_STORE))) {
            return isHeld ? heldBy : Bottleneck.PROCESSOR;
        }
        for (SequencerPipe pipe : pipes) {
            if (pipe.isLaneSaturated) {
                return Bottleneck.PROCESSOR;
            }
        }
        return Bottleneck.NONE;
    }

    public void close() {
        link.setPublishersHeld(false);
        burstQueue.close();
        fairQueue.close();
    }

    /** The field is written only when it changes, as the replicators read it all the time. */
    private void limitFollowers() {
        long inFlightBytes = window.maxInFlightBytes(sink.position() - commit);
        if (leadership.maxInFlightBytes != inFlightBytes) {
            link.setPublishersHeld(window.isNarrow());
            leadership.maxInFlightBytes = inFlightBytes;
        }
    }

    private void noteBacklog() {
        boolean isQueued = !fairQueue.isEmpty() || !burstQueue.isEmpty();
        standsAtNs = isQueued || isPipeBacklogged ? Math.min(standsAtNs, nowNs + STANDING_NS) : Long.MAX_VALUE;
        if (isQueued && sink.position() >= windowLimit) {
            Bottleneck ofCommits = link.isFull(nowNs) ? Bottleneck.LINK : Bottleneck.DISK;
            heldBy = sink.position() >= roomLimit ? Bottleneck.COLD_STORE : ofCommits;
            heldUntilNs = nowNs + HELD_NS;
        }
        isBehind |= isQueued;
        if (leadership.isSequencerBehind != isBehind) {
            leadership.isSequencerBehind = isBehind;
        }
    }

    private int drainLanes() {
        isPipeBacklogged = false;
        isBehind = false;
        int envelopes = 0;
        firstLane = nextLane(firstLane);
        for (int i = 0, lane = firstLane; i < pipes.length; i++, lane = nextLane(lane)) {
            envelopes += drain(lane);
        }
        return envelopes;
    }

    private int nextLane(int lane) {
        return lane + 1 == pipes.length ? 0 : lane + 1;
    }

    /** Fair shares need every session in view, so then it takes all that the lane has. */
    private int drain(int lane) {
        Pipe pipe = pipes[lane].sequencer;
        Ring in = pipe.in();
        int waitingBytes = pipe.readable();
        if (waitingBytes == 0) {
            return 0;
        }
        isBehind |= nowNs - Envelope.forwardedNs(in, pipe.consumed()) > BEHIND_NS;
        long end = pipe.consumed() + waitingBytes;
        long turnEnd = Math.min(end, pipe.consumed() + LANE_BYTES_PER_CYCLE);
        long prefetchedEnd = pipe.consumed();
        int envelopes = 0;
        for (; pipe.consumed() < (isSharingFairly ? end : turnEnd); envelopes++) {
            long envelope = pipe.consumed();
            if (envelope >= prefetchedEnd) {
                prefetchedEnd = Math.min(end, envelope + LANE_BYTES_PER_CYCLE);
                prefetched += in.prefetch(envelope, (int) (prefetchedEnd - envelope));
            }
            if (!take(lane, in, envelope, envelope < turnEnd)) {
                break;
            }
            pipe.consume(Envelope.bytes(in, envelope));
        }
        isPipeBacklogged |= pipe.consumed() < end;
        return envelopes;
    }

    /** Sequences the envelope where it lies, drops it, or copies it to a queue. Returns false if it stays in its pipe. */
    private boolean take(int lane, Ring in, long envelope, boolean isLanesTurn) {
        SessionQueue session = pipes[lane].queue(Envelope.slot(in, envelope));
        long keyId = Envelope.keyId(in, envelope);
        if (!sink.isCurrent(lane, in, envelope)) {
            session.onTaken(Envelope.bytes(in, envelope));
            return true;
        }
        if (!session.isEmpty() && session.keyId() != keyId) {
            burstQueue.evict(session);
            fairQueue.evict(session);
        }
        boolean isWindowOpen = sink.position() < windowLimit;
        if (isSharingFairly || fairQueue.isCapped(session, keyId)) {
            if (isWindowOpen
                    && session.isEmpty()
                    && fairQueue.mayPass(session, keyId, isLanesTurn, nowNs)
                    && sink.answer(lane, in, envelope)) {
                fairQueue.onPassed(session, in, envelope);
                session.onTaken(Envelope.bytes(in, envelope));
            } else {
                fairQueue.add(session, in, envelope, nowNs);
            }
        } else if (!isWindowOpen) {
            burstQueue.add(session, in, envelope, nowNs);
        } else if (burstQueue.isEmpty() && session.isEmpty() && sink.answer(lane, in, envelope)) {
            session.onTaken(Envelope.bytes(in, envelope));
        } else {
            return false;
        }
        return true;
    }

    private int serve(EnvelopeQueue queue) {
        int envelopes = 0;
        for (long leftBytes = (long) LANE_BYTES_PER_CYCLE * pipes.length;
                leftBytes > 0 && !queue.isEmpty() && sink.position() < limit;
                envelopes++) {
            SessionQueue session = queue.next(window.reserveUsed(sink.position(), commit));
            if (session == null) {
                break;
            }
            Ring in = session.ring();
            int bytes = Envelope.bytes(in, session.head());
            prefetched += in.prefetch(session.head(), bytes);
            if (sink.isCurrent(session.lane(), in, session.head())
                    && !sink.answer(session.lane(), in, session.head())) {
                break;
            }
            leftBytes -= bytes;
            queue.onServed(nowNs);
        }
        return envelopes;
    }
}
