package io.kestrel.client;

import io.kestrel.client.Subscriber.Handler;
import io.kestrel.client.feed.ExtractReceiver;
import io.kestrel.client.feed.LocalStream;
import io.kestrel.client.feed.SourceDiagnosis;
import io.kestrel.client.feed.Upstream;
import io.kestrel.client.subscribe.ContinuityCheck;
import io.kestrel.client.subscribe.ExpiredException;
import io.kestrel.client.subscribe.StartLocator;
import io.kestrel.log.Chain;
import io.kestrel.log.CommitTimes;
import io.kestrel.log.MessagePicker;
import io.kestrel.log.Ring;
import io.kestrel.log.TermBuffers;
import java.util.concurrent.TimeUnit;
import org.agrona.BitUtil;
import org.agrona.concurrent.NanoClock;

/**
 * Takes a {@link Subscriber}'s next batches from its present source, verifies that each continues the {@link Chain}, and gives
 * them to the {@link Cursor}. It leaves a source that cannot supply them, and throws if no source ever will.
 */
final class BatchReader {
    private static final int POLL_BYTES = 256 << 10;
    /** A batch of a filtered stream counts for so much, however far on it lies. */
    private static final int EXTRACT_BYTES = 256;
    /** A poll begins no further batch after this long, so that a slow handler stays in touch with its source. */
    private static final long POLL_NS = TimeUnit.SECONDS.toNanos(1);
    /** A node that is not current but still moves is given this long, as all its readers would otherwise cross the network for a hiccup. */
    private static final long TRAILING_NS = TimeUnit.MILLISECONDS.toNanos(700);

    private final SubscriberSources sources;
    private final LocalStream local;
    private final Chain chain;
    private final Cursor cursor;
    private final NanoClock tick;
    private final SubscriberPlace place;
    private final ContinuityCheck continuityCheck = new ContinuityCheck();

    /** What a sweep held there did not verify, so the reader must get past that by itself. */
    private long sweepFailedAt = -1;

    private final CommitTimes.Sample sample = new CommitTimes.Sample();

    /** The upstream that was last polled, and where the reader was when it first was. */
    private Upstream polled;

    private long polledFrom;
    private boolean isRiding;
    private long pollTickNs;
    private long busyNs;

    BatchReader(SubscriberSources sources, SubscriberPlace place, NanoClock tick, long nowNs) {
        this.sources = sources;
        this.local = sources.local;
        this.chain = sources.chain;
        this.cursor = sources.cursor;
        this.place = place;
        this.tick = tick;
        this.busyNs = nowNs;
    }

    /** How long ago a poll last had something to do. */
    long idleNs(long nowNs) {
        return nowNs - busyNs;
    }

    /** Whether the last poll was one of a sweep. */
    boolean isRiding() {
        return isRiding;
    }

    /** For how long the bytes at that offset, which the reader has yet to hand over, have been committed. */
    long ageNs(long offset) {
        Upstream upstream = sources.upstream();
        boolean isAwaited = !cursor.isLive()
                && local.terms() == null
                && upstream != null
                && offset >= Math.max(chain.position(), upstream.received());
        boolean hasRead = upstream == polled && chain.position() > polledFrom;
        return isAwaited
                ? cursor.backlog.ageOfAwaitedNs(offset, hasRead ? chain.position() - 1 : -1)
                : cursor.backlog.ageNs(offset);
    }

    void beginPoll() {
        isRiding = false;
        pollTickNs = tick.nanoTime();
    }

    void endPoll(int work, long nowNs) {
        busyNs = work > 0 ? nowNs : busyNs;
    }

    int pollMemory(Handler handler, long nowNs) {
        TermBuffers terms = local.terms();
        long start = chain.position();
        long commit = terms.commit();
        boolean standsStill = commit <= start && idleNs(nowNs) >= sources.standstillNs;
        boolean hasStopped = commit <= start && local.checkWriterHasStopped(nowNs);
        if (!terms.hasLapped(start) && (hasStopped || local.untendedNs(nowNs) > (standsStill ? 0 : TRAILING_NS))) {
            // Its writer is dead, cut off or trailing, and another source may be current.
            sources.leaveMemory(nowNs);
            return 0;
        }
        if (commit <= start) {
            if (terms.hasLapped(start)) {
                // A relay that starts again further on has nothing to publish until the stream moves.
                sources.leaveMemory(nowNs);
                cursor.fallBehind(handler);
            } else {
                long confirmedNs = terms.confirmedNs();
                if (terms.confirmedEnd() < start && continuityCheck.endsBefore(start, confirmedNs, nowNs)) {
                    throw ContinuityCheck.failure(cursor.position());
                }
                noteProgressIn(terms, handler, commit, nowNs);
            }
            return 0;
        }
        while (chain.position() < commit && mayGoOnFrom(start)) {
            if (!pickAndDeliver(handler, commit) && !copyAndDeliver(handler, terms, commit)) {
                boolean lapped = terms.hasLapped(chain.position());
                if (!lapped) {
                    local.distrust(chain.position());
                }
                sources.leaveMemory(nowNs);
                if (lapped) {
                    cursor.fallBehind(handler);
                }
                return 1;
            }
        }
        noteProgressIn(terms, handler, commit, nowNs);
        return 1;
    }

    /** The end of memory is the stream's end only if its writer is current. A closed subscriber must not touch that memory. */
    private void noteProgressIn(TermBuffers terms, Handler handler, long commit, long nowNs) {
        if (!cursor.isLive() && !cursor.isClosed()) {
            cursor.noteProgress(handler, commit, terms.isCurrent(nowNs) ? Long.MAX_VALUE : Long.MIN_VALUE, 0);
        }
    }

    int pollUpstream(Handler handler, long nowNs) {
        if (sources.tryEnterMemory(idleNs(nowNs), nowNs)) {
            return 1;
        }
        Upstream upstream = sources.upstream();
        Ring ring = sources.ring;
        long start = chain.position();
        polledFrom = upstream == polled ? polledFrom : start;
        polled = upstream;
        upstream.setReadPosition(start);
        upstream.setAwaitsLevel(!cursor.isLive());
        TermBuffers sweep = upstream.ride(ring, start, !cursor.isLive() && start > sweepFailedAt, nowNs);
        isRiding = sweep != null;
        if (isRiding) {
            int work = pollSweep(handler, sweep);
            if (!cursor.isClosed()) {
                upstream.poll(0, nowNs);
            }
            return work;
        }
        int work = upstream.poll(start + ring.capacity(), nowNs);
        int datagrams = work;
        ExtractReceiver extracts = upstream.extracts();
        while (chain.position() < (extracts == null ? upstream.received() : extracts.wholeEnd())
                && mayGoOnFrom(
                        extracts == null ? start : chain.position() - (long) (work - datagrams) * EXTRACT_BYTES)) {
            long at = chain.position();
            if (cursor.isLive() && upstream.cameFromArchive(at)) {
                cursor.fallBehind(handler);
                return 1;
            }
            if (extracts != null) {
                deliverExtract(handler, upstream, nowNs);
                work++;
                continue;
            }
            Chain.Link link = chain.extend(ring.buffer(), ring.offset(at), upstream.received() - at);
            if (link == Chain.Link.BROKEN) {
                place.onBatchBroken();
            }
            if (link != Chain.Link.JOINED && upstream.isBroken(link, at)) {
                upstream.distrust(at, nowNs);
                if (continuityCheck.neverJoins(at, nowNs)) {
                    throw ContinuityCheck.failure(cursor.position());
                }
            }
            if (link != Chain.Link.JOINED) {
                break;
            }
            place.onBatchJoined();
            joinRestOfRun(at, upstream.received());
            deliverFromRing(at, handler);
            work++;
        }
        if (!cursor.isClosed() && upstream.isCurrent() && !upstream.cameFromArchive(chain.position() - 1)) {
            cursor.noteProgress(handler, upstream.commit(), upstream.endProvenNs(), upstream.leastRoundTripNs());
        }
        boolean isStuck = work == 0 && !cursor.isClosed();
        SourceDiagnosis diagnosis = upstream.diagnosis();
        if (isStuck && cursor.isLive() && diagnosis.isOutOfReach()) {
            cursor.fallBehind(handler);
            return 1;
        } else if (!place.isFixed() && diagnosis.goneBefore() >= 0) {
            place.findAgain();
            return 1;
        } else if (isStuck && diagnosis.expiredBefore() >= 0) {
            throw new ExpiredException(cursor.history().positionOf(diagnosis.expiredBefore()), 0);
        } else if (isStuck && diagnosis.isMissing()) {
            throw StartLocator.missing("The stream after position " + cursor.position());
        } else if (isStuck && isServedAnotherStream(upstream, nowNs)) {
            throw ContinuityCheck.failure(cursor.position());
        }
        return work;
    }

    /** A reader that the sweep has lapped, or has yet to reach, waits. */
    private int pollSweep(Handler handler, TermBuffers sweep) {
        long start = chain.position();
        long restarts = sweep.restarts();
        long end = sweep.commit();
        // A sweep's bytes come without dates. The ring has those, but may be unmapped before an age is asked for.
        long reach = Math.min(end, start + POLL_BYTES + sources.ring.capacity());
        for (long at = start; at < reach && sweep.commitTimes().find(at, sample); at = sample.end) {
            polled.commitTimes().record(sample.end, sample.timeNs);
        }
        while (chain.position() < end && mayGoOnFrom(start)) {
            long at = chain.position();
            if (!copyAndDeliver(handler, sweep, end)) {
                boolean isStillThere = at >= sweep.floor() && at < sweep.commit() && sweep.restarts() == restarts;
                sweepFailedAt = isStillThere ? at : sweepFailedAt;
                break;
            }
        }
        return chain.position() > start ? 1 : 0;
    }

    /**
     * Moves past the next batch, if the source has sent it, and then past what the source has left out. An extract does not say how
     * many messages follow the last wanted one of its batch, so only then is the count known. A poll must not end between the two.
     */
    private void deliverExtract(Handler handler, Upstream upstream, long nowNs) {
        ExtractReceiver extracts = upstream.extracts();
        Ring ring = sources.ring;
        long at = chain.position();
        boolean hasBatch = extracts.hasBatchAt(ring, at);
        if (hasBatch
                && chain.extendWithExtract(ring.buffer(), ring.offset(at), extracts.wholeEnd() - at)
                        != Chain.Link.JOINED) {
            upstream.distrust(at, nowNs);
            return;
        }

        place.onBatchJoined();
        if (hasBatch) {
            deliverFromRing(at, handler);
        }
        if (!cursor.isClosed()) {
            skipLeftOut(handler, upstream);
        }
    }

    private void skipLeftOut(Handler handler, Upstream upstream) {
        long at = chain.position();
        long next = upstream.extracts().nextBatch(at);
        long messages = upstream.extracts().messagesBefore(next);
        if (next > at) {
            if (cursor.isLive() && upstream.cameFromArchive(at)) {
                cursor.fallBehind(handler);
            }
            chain.startAt(next);
        }
        cursor.skipTo(next, messages);
    }

    private boolean mayGoOnFrom(long pollStart) {
        return !cursor.isClosed()
                && chain.position() - pollStart < POLL_BYTES
                && tick.nanoTime() - pollTickNs < POLL_NS;
    }

    /** Returns false unless the host's index has spared it the messages that it does not want. */
    private boolean pickAndDeliver(Handler handler, long commit) {
        MessagePicker picker = sources.filter().passesAllMessages() ? null : local.picker();
        int bytes = picker == null ? 0 : picker.pick(chain, sources.filter(), commit);
        if (bytes == 0 || !local.isOfOwnHistory()) {
            return false;
        }
        picker.pass(chain);
        cursor.beginBatches(picker.run, 0, bytes, handler);
        return true;
    }

    /** Returns false if the next batch could not be copied whole and sound. */
    private boolean copyAndDeliver(Handler handler, TermBuffers terms, long end) {
        int bytes = local.copyNext(terms, chain, end);
        if (bytes == 0) {
            return false;
        }
        place.onBatchJoined();
        cursor.beginBatches(local.copy, 0, bytes, handler);
        return true;
    }

    /** Moves the chain past further sound batches, so that a run is as long as one from shared memory. It ends where the ring wraps. */
    private void joinRestOfRun(long start, long received) {
        Ring ring = sources.ring;
        long end = Math.min(received, start + Math.min(LocalStream.COPY_BYTES, ring.capacity() - ring.offset(start)));
        for (long at = start; chain.position() > at; ) {
            at = chain.position();
            Chain.Link _ = chain.extend(ring.buffer(), ring.offset(at), end - at);
        }
    }

    /**
     * Delivers what the chain has passed of the ring since that position. It goes through the array that shared memory's bytes do, or a
     * change of source would throw away the compiled code of all the handlers, just when the reader is late.
     */
    private void deliverFromRing(long start, Handler handler) {
        int bytes = (int) (chain.position() - start);
        if (bytes > local.copy.capacity()) {
            local.copy.wrap(new byte[BitUtil.findNextPositivePowerOfTwo(bytes)]);
        }
        sources.ring.get(start, local.copy, 0, bytes);
        cursor.beginBatches(local.copy, 0, bytes, handler);
    }

    private boolean isServedAnotherStream(Upstream upstream, long nowNs) {
        long at = chain.position();
        boolean hearsStrangers = cursor.history().id() != 0
                && !upstream.isCurrent()
                && upstream.diagnosis().hearsOfOtherHistory();
        return continuityCheck.hearsOnlyStrangers(at, hearsStrangers, nowNs)
                || (upstream.commit() < at
                        && upstream.isCurrent()
                        && continuityCheck.endsBefore(at, upstream.confirmedNs(), nowNs));
    }
}
