package io.kestrel.client;

import io.kestrel.client.Subscriber.Handler;
import io.kestrel.client.members.MemberDirectory;
import io.kestrel.client.subscribe.StalenessTracker;
import io.kestrel.log.Batch;
import io.kestrel.log.BatchRun;
import io.kestrel.log.Filter;
import io.kestrel.log.Frame;
import io.kestrel.log.From;
import io.kestrel.log.History;
import io.kestrel.log.MemberList;
import io.kestrel.log.UnknownFormatException;
import org.agrona.DirectBuffer;

/**
 * How far a {@link Subscriber}'s handler has got, wherever the bytes come from. Every call of the handler is made here,
 * after the state has moved on, because the handler may throw or close the subscriber.
 */
final class Cursor {
    /** Is shown each run of verified batches, after the handler has had its entries. */
    @FunctionalInterface
    interface RunListener {
        void onRun(DirectBuffer buffer, int offset, int length);
    }

    final LastEntry lastEntry = new LastEntry();
    final StalenessTracker backlog;

    private final BatchRun frames = new BatchRun();
    private final Message message = new Message(frames);

    private long earliestNs;
    private Filter filter;
    private boolean isFiltered;
    /** Null unless the subscriber reads for a group. */
    private RunListener runListener;

    private int runOffset;
    private int runBytes;

    /** Everything before this has been handled or was not wanted. */
    private long position;

    private History history = History.ORIGINAL;
    private long countedNumber;
    private MemberDirectory directory;
    private boolean inBatch;
    /** The present batch is older than the time at which the subscriber starts. */
    private boolean tooEarly;
    /** A loss was accepted before the end of the present run of batches. */
    private boolean isShifted;
    /** The batch's current frame is an event, or a message that has been counted, and waits while the handler is told it is late. */
    private boolean heldBack;

    private boolean live;
    private boolean behind;
    private long liveAt = Long.MAX_VALUE;
    private boolean closed;

    /** The bookmark from which the subscriber resumes, until the first batch has been found to be its own. */
    private Bookmark unchecked;

    /** Why reading cannot go on. Every later poll throws it again. */
    private KestrelException failure;

    Cursor(From from, Filter filter, StalenessTracker backlog) {
        this.backlog = backlog;

        this.earliestNs = from.kind() == From.Kind.TIME ? from.value() : Long.MIN_VALUE;
        passOnly(filter);
    }

    void passOnly(Filter wanted) {
        filter = wanted;
        isFiltered = !wanted.passesAllMessages();
    }

    /** For a group's reader. It leaves a starting time to its members, as they come and go. */
    void tellRunsTo(RunListener listener) {
        earliestNs = Long.MIN_VALUE;
        runListener = listener;
    }

    void startAt(long start, boolean isLive) {
        live = isLive;
        position = unchecked == null ? start : start + unchecked.position() - unchecked.batchPosition();
    }

    /** Before {@link #startAt}, which is then given the start of the bookmark's batch. */
    void expect(Bookmark bookmark) {
        unchecked = bookmark;
    }

    boolean awaitsBookmark() {
        return unchecked != null;
    }

    /** As the handler knows it. */
    long position() {
        return history.positionOf(position);
    }

    /** The same place in the log's own terms. */
    long offset() {
        return position;
    }

    void forgetHistory() {
        history = History.ORIGINAL;
    }

    History history() {
        return history;
    }

    /** Moves to a later history, and returns false if what has been delivered is not all part of that. */
    boolean enter(History later) {
        boolean isKept = later.offsetOf(position()) == position;
        history = isKept ? later : history;
        return isKept;
    }

    long lastNumber() {
        return Math.max(message.number, countedNumber);
    }

    /** The source has vouched that nothing more before that offset passes the filter, and that the stream has so many messages before it. */
    void skipTo(long offset, long messages) {
        if (unchecked != null) {
            throw fail(new UnmatchedBookmarkException(unchecked.position()));
        }
        position = Math.max(position, offset);
        countedNumber = messages + history.shiftAt(offset - 1);
    }

    /** Whether the handler broke off a run of batches, whose rest {@link #deliver} must hand over before the chain moves. */
    boolean isInBatch() {
        return inBatch;
    }

    /** A reader of shared memory talks to no node, so it learns of new members from the stream itself. */
    void tellMembersTo(MemberDirectory listener) {
        directory = listener;
    }

    boolean isLive() {
        return live;
    }

    /** Whether the handler has been told that it fell behind, and not yet that it has caught up. */
    boolean isBehind() {
        return behind;
    }

    boolean isClosed() {
        return closed;
    }

    void close() {
        closed = true;
    }

    /** Delivers the verified batches that fill that part of the buffer, which must stay as it is while {@link #isInBatch}. */
    void beginBatches(DirectBuffer buffer, int offset, int length, Handler handler) {
        frames.wrap(buffer, offset, length);
        isShifted = history.shiftAt(frames.batchPosition() + length) != 0;
        runOffset = offset;
        runBytes = length;
        inBatch = true;
        deliver(handler);
    }

    /** For a cursor of its own, which tells of nothing else: hands over the messages of batches that another has passed, from that offset on. */
    void repeat(DirectBuffer batches, long start, History ofStream, Handler handler) {
        position = start;
        history = ofStream;
        beginBatches(batches, 0, batches.capacity(), handler);
    }

    void deliver(Handler handler) {
        if (failure != null) {
            throw failure;
        }
        if (heldBack) {
            handOverFrame(handler);
        }
        BatchRun run = frames;
        while (!closed) {
            if (run.nextFrame()) {
                if (Frame.isMessage(run.type())) {
                    onMessage(run, handler);
                } else {
                    onRecord(run.asBatch(), handler);
                }
            } else if (!nextBatch(run)) {
                inBatch = false;
                if (runListener != null) {
                    runListener.onRun(run.buffer(), runOffset, runBytes);
                }
                return;
            }
        }
    }

    private boolean nextBatch(BatchRun run) {
        position = Math.max(position, run.batchEnd());
        if (!run.nextBatch()) {
            return false;
        }
        message.shift = isShifted ? history.shiftAt(run.batchPosition()) : 0;
        message.number = run.messagesBefore() + message.shift;
        message.isTimeUncertain = false;
        tooEarly = run.timeNs() < earliestNs;
        if (unchecked != null) {
            if (!lastEntry.resumeAt(unchecked, run, message.shift)) {
                throw fail(new UnmatchedBookmarkException(unchecked.position()));
            }
            unchecked = null;
        }
        return true;
    }

    private void onMessage(BatchRun run, Handler handler) {
        Message next = message;
        next.number++;
        if (run.framePosition() < position || tooEarly || (isFiltered && !filter.passes(run.client(), run.topic()))) {
            return;
        }
        if (live && backlog.isStale(run.batchPosition())) {
            handOverLate(handler);
        } else {
            position = run.frameEnd();
            lastEntry.note(run, next.shift);
            handler.onMessage(next);
        }
    }

    private void handOverLate(Handler handler) {
        heldBack = true;
        fallBehind(handler);
        handOverFrame(handler);
    }

    private void handOverFrame(Handler handler) {
        if (!closed) {
            heldBack = false;
            position = frames.frameEnd();
            lastEntry.note(frames, message.shift);
            if (Frame.isMessage(frames.type())) {
                handler.onMessage(message);
            } else {
                handler.onEvent(Event.of(frames.asBatch(), message.shift));
            }
        }
    }

    private void onRecord(Batch record, Handler handler) {
        if (record.type() == Frame.SKIPPED) {
            message.number += record.client();
            message.isTimeUncertain |= record.seq() != 0;
            return;
        }
        requireReadable(record);
        if (record.type() == Frame.MEMBERS && directory != null) {
            MemberList list = MemberList.read(record.buffer(), record.payloadOffset(), record.payloadBytes());
            // A list from before an accepted loss may name the hosts of the cluster from which this one was restored.
            directory.learn(list != null && list.isMadeSince(history.id()) ? list : null);
        }
        message.isTimeUncertain |= record.type() == Frame.UNCERTAIN_TIMESTAMP;
        if (filter.passesEvents() && Frame.isEvent(record) && record.framePosition() >= position && !tooEarly) {
            if (live && backlog.isStale(frames.batchPosition())) {
                handOverLate(handler);
            } else {
                handOverFrame(handler);
            }
        }
    }

    private void requireReadable(Batch record) {
        try {
            Frame.requireReadable(record);
        } catch (UnknownFormatException e) {
            throw fail(new KestrelException(e.getMessage(), e));
        }
    }

    private KestrelException fail(KestrelException why) {
        failure = why;
        inBatch = true;
        return why;
    }

    void fallBehind(Handler handler) {
        live = false;
        liveAt = Long.MAX_VALUE;
        if (!behind) {
            behind = true;
            handler.onFellBehind(position());
        }
    }

    /**
     * It is live once it has read, from memory, all that was committed when it came back to memory, and is
     * {@linkplain StalenessTracker#isLevel level}.
     */
    void noteProgress(Handler handler, long commit, long endProvenNs, long roundTripNs) {
        if (live || closed) {
            return;
        }
        liveAt = Math.min(liveAt, commit);
        if (position >= liveAt && backlog.isLevel(position, endProvenNs, roundTripNs)) {
            live = true;
            if (behind) {
                behind = false;
                handler.onCaughtUp(position());
            }
        }
    }
}
