package io.kestrel.client;

import io.kestrel.client.Subscriber.Handler;
import io.kestrel.client.members.MemberDirectory;
import io.kestrel.client.subscribe.StalenessTracker;
import io.kestrel.log.Batch;
import io.kestrel.log.Filter;
import io.kestrel.log.Frame;
import io.kestrel.log.From;
import io.kestrel.log.History;
import io.kestrel.log.MemberList;
import io.kestrel.log.UnknownFormatException;
import org.agrona.concurrent.NanoClock;

/**
 * How far a {@link Subscriber}'s handler has got, wherever the bytes come from. Every call of the handler is made here,
 * after the state has moved on, because the handler may throw or close the subscriber.
 */
final class Cursor {
    private final Batch batch;
    private final From from;
    private final Filter filter;
    private final Message message;
    private final StalenessTracker backlog;
    private final NanoClock clock;

    /** Everything before this has been handled or was not wanted. */
    private long position;

    private History history = History.ORIGINAL;
    private long countedEnd;
    private long countedNumber;
    private MemberDirectory directory;
    private boolean inBatch;
    /** The batch's current frame is a message that has been counted, and waits while the handler is told it is late. */
    private boolean heldBack;

    private boolean live;
    private boolean behind;
    private long liveAt = Long.MAX_VALUE;
    private boolean closed;

    /** Set at a mandatory record of a later release. Every later poll throws it again, so that none goes on past that record. */
    private KestrelException unreadable;

    /** {@code batch} is the view that the subscriber's chain moves to each batch that it has verified. */
    Cursor(Batch batch, From from, Filter filter, StalenessTracker backlog, NanoClock clock) {
        this.clock = clock;
        this.backlog = backlog;
        this.batch = batch;
        this.from = from;
        this.filter = filter;
        this.message = new Message(batch);
    }

    void startAt(long start) {
        live = from.kind() == From.Kind.LIVE;
        position = start;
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
        return position >= countedEnd ? Math.max(message.number, countedNumber) : message.number;
    }

    /** The source has vouched that nothing before that offset passes the filter. */
    void skipTo(long offset) {
        position = Math.max(position, offset);
    }

    /** The source has said how many messages the stream has before that offset, including those that it has left out. */
    void setCountAt(long offset, long messages) {
        countedEnd = offset;
        countedNumber = messages + history.shiftAt(offset - 1);
    }

    /** Whether the handler broke off a batch, whose rest {@link #deliver} must hand over before the chain moves. */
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

    void beginBatch(Handler handler) {
        message.shift = history.shiftAt(batch.position());
        message.number = batch.messagesBefore() + message.shift;
        message.isTimeUncertain = false;
        inBatch = true;
        deliver(handler);
    }

    void deliver(Handler handler) {
        if (unreadable != null) {
            throw unreadable;
        }
        Batch frames = batch;
        boolean tooEarly = from.kind() == From.Kind.TIME && frames.timeNs() < from.value();
        while (!closed && (heldBack || frames.nextFrame())) {
            if (frames.isMessage()) {
                message.number += heldBack ? 0 : 1;
                if (frames.framePosition() >= position
                        && !tooEarly
                        && (filter.passesAllMessages() || filter.passes(frames.client(), frames.topic()))) {
                    heldBack = live && backlog.isStale(frames.position());
                    if (heldBack) {
                        fallBehind(handler);
                        continue;
                    }
                    position = frames.frameEnd();
                    handler.onMessage(message);
                }
            } else if (frames.type() == Frame.SKIPPED) {
                message.number += frames.client();
                message.isTimeUncertain |= frames.seq() != 0;
            } else {
                requireReadable(frames);
                if (frames.type() == Frame.MEMBERS) {
                    directory.learn(MemberList.read(frames.buffer(), frames.payloadOffset(), frames.payloadBytes()));
                }
                message.isTimeUncertain |= frames.type() == Frame.UNCERTAIN_TIMESTAMP;
                if (filter.passesEvents()
                        && Frame.isEvent(frames.type())
                        && frames.framePosition() >= position
                        && !tooEarly) {
                    position = frames.frameEnd();
                    handler.onEvent(Event.of(frames, message.shift));
                }
            }
        }
        if (!closed) {
            inBatch = false;
            position = Math.max(position, frames.end());
        }
    }

    private void requireReadable(Batch record) {
        try {
            Frame.requireReadable(record);
        } catch (UnknownFormatException e) {
            unreadable = new KestrelException(e.getMessage(), e);
            throw unreadable;
        }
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
    void noteProgress(Handler handler, long commit, long endAskedNs) {
        if (live || closed) {
            return;
        }
        liveAt = Math.min(liveAt, commit);
        if (position >= liveAt && backlog.isLevel(position, endAskedNs, clock.nanoTime())) {
            live = true;
            if (behind) {
                behind = false;
                handler.onCaughtUp(position());
            }
        }
    }
}
