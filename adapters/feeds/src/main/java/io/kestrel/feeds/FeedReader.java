package io.kestrel.feeds;

import io.kestrel.client.KestrelException;
import io.kestrel.client.Message;
import io.kestrel.client.Subscriber;
import io.kestrel.client.subscribe.ExpiredException;
import io.kestrel.client.subscribe.LostException;
import io.kestrel.service.Output;
import io.kestrel.transport.Network;
import org.agrona.DirectBuffer;

/**
 * One session of a feed, for one thread. It hands over every number once and in order, each with at least one byte and no more than the protocol
 * can carry, and all from one history. Where any of that would fail, the session ends, unless the handler passes over the message.
 */
public final class FeedReader implements AutoCloseable {
    /** Is called from within {@link #poll}. */
    public interface Handler {
        /**
         * The bytes are valid only during the call.
         *
         * @param startsBatch whether it is the feed's first message in its batch of the log. A poll never ends inside a batch, so
         *     packets that are cut there and by size are the same on every relay.
         */
        void onMessage(long number, boolean startsBatch, DirectBuffer buffer, int offset, int length);

        /** The message is empty, or too long. Returns true to go on with the next, and false to end the session. */
        default boolean onUnsendable(long number, String why) {
            return false;
        }

        /** The reader was live, and what follows is stale or it has no source. Nothing is skipped. */
        default void onFellBehind(String why) {}

        default void onCaughtUp() {}
    }

    private final LocatedSubscriber located;
    private final Subscriber subscriber;
    private final Feed feed;
    private final long first;
    /** The first number that came after the opening. From there on, the reader is owed a notice before any stale message. */
    private final long firstLive;

    private final long behindAfterNs;
    private final int trailerBytes;
    private final int maxMessageBytes;
    private final long history;
    private final String session;
    private final Subscriber.Handler checker = new Checker();

    private Handler handler;
    private long next;
    private long lastEnd;
    private long lastTimeNs;
    private boolean isStale;
    private boolean lacksSource;
    private boolean isToldBehind;
    private SessionEndedException end;

    FeedReader(
            LocatedSubscriber located, Feed feed, long first, long firstLive, long behindAfterNs, int maxMessageBytes) {
        this.firstLive = firstLive;
        this.behindAfterNs = behindAfterNs;
        this.located = located;
        this.subscriber = located.subscriber;
        this.feed = feed;
        this.first = first;
        this.next = first;
        this.trailerBytes = feed.stripsTrailer() ? Output.TRAILER_BYTES : 0;
        this.maxMessageBytes = maxMessageBytes;
        this.history = subscriber.historyStart();
        this.session = feed.sessionIn(subscriber.streamId(), history);
    }

    /** Has {@link Feed#SESSION_CHARACTERS} letters and digits. */
    public String session() {
        return session;
    }

    public long nextNumber() {
        return next;
    }

    /** Whether, for {@code behind_after}, no source has been in touch with a leader. The feed may then have gone on unseen. */
    public boolean lacksSource() {
        return subscriber.lacksSource();
    }

    /** The owner sleeps here, and may open sockets of its own here. They close with the reader. */
    public Network network() {
        return located.network;
    }

    /** How long the owner may sleep after a poll that returned 0. */
    public long patienceNs() {
        return subscriber.patienceNs();
    }

    /**
     * Hands over a bounded number of messages, and returns 0 if there was nothing to do.
     *
     * @throws SessionEndedException once all before the end has been handed over, and from then on
     * @throws KestrelException if only this reader cannot go on, as when its key is revoked or its place has expired
     */
    public int poll(Handler to) {
        handler = to;
        try {
            int work = end == null ? subscriber.poll(checker) : 0;
            if (isStale && subscriber.isLive()) {
                checker.onCaughtUp(subscriber.position());
            }
            if (isOfOwnHistory() && work == 0) {
                located.requireKey();
                if (lacksSource && subscriber.lagBytes() == 0 && !subscriber.lacksSource()) {
                    lacksSource = false;
                    tell("");
                }
            }
            if (end == null) {
                return work;
            }
        } catch (LostException _) {
            endAtLoss();
        } catch (ExpiredException e) {
            throw FeedSource.expired(feed, next, e);
        }
        throw end;
    }

    @Override
    public void close() {
        located.close();
    }

    private boolean isOfOwnHistory() {
        if (end == null && subscriber.historyStart() != history) {
            endAtLoss();
        }
        return end == null;
    }

    private void endAtLoss() {
        end = new SessionEndedException("lost " + next + ": the cluster has accepted a loss, so client " + feed.client()
                + "'s numbers may be used again; reconcile what you have read, then start a new session.");
    }

    private void onUnsendable(String kind, Message message, String why) {
        String sentence = kind + " " + next + ": " + why + "; read it with `kestrel sub --from " + message.position()
                + "`, and go on at number " + (next + 1) + ".";
        if (handler.onUnsendable(next, sentence)) {
            next++;
        } else {
            end = new SessionEndedException(sentence);
        }
    }

    private void tell(String why) {
        if (isToldBehind != (isStale || lacksSource)) {
            isToldBehind = !isToldBehind;
            if (isToldBehind) {
                handler.onFellBehind(why);
            } else {
                handler.onCaughtUp();
            }
        }
    }

    /** A batch's header lies between two batches' frames, and its messages share one time. Only a bookmark settles what those leave open. */
    private boolean startsBatch(Message message) {
        return message.position() != lastEnd
                && (message.timeNs() != lastTimeNs
                        || subscriber.bookmark().orElseThrow().batchPosition() >= lastEnd);
    }

    private final class Checker implements Subscriber.Handler {
        @Override
        public void onMessage(Message message) {
            boolean startsBatch = startsBatch(message);
            lastEnd = message.nextPosition();
            lastTimeNs = message.timeNs();
            if (end != null || (startsBatch && !isOfOwnHistory()) || (message.seq() < first && next == first)) {
                return;
            }
            // A subscriber that starts at a number judges ages only once it has been level, which a slow reader never
            // is.
            if (!subscriber.isLive() && !isStale && next >= firstLive && subscriber.entryAgeNs() > behindAfterNs) {
                onFellBehind(message.position());
            }
            int length = message.length() - trailerBytes;
            if (message.seq() != next) {
                end = new SessionEndedException("The stream has number " + message.seq() + " of client " + feed.client()
                        + " where " + next + " is due; check it with `kestrel verify`.");
            } else if (length <= 0) {
                onUnsendable(
                        "empty", message, "this message has no bytes" + (trailerBytes > 0 ? " before a trailer" : ""));
            } else if (length > maxMessageBytes) {
                onUnsendable(
                        "oversize",
                        message,
                        "this message has " + length + " bytes, and only " + maxMessageBytes + " fit");
            } else {
                handler.onMessage(next++, startsBatch, message.buffer(), message.offset(), length);
            }
        }

        @Override
        public void onFellBehind(long position) {
            isStale = true;
            tell("What follows is stale, but nothing is skipped.");
        }

        @Override
        public void onCaughtUp(long position) {
            isStale = false;
            lacksSource &= subscriber.lacksSource();
            tell("");
        }

        /** A reader has not caught up merely because it has found a source again, so {@link #poll} ends this once it is level. */
        @Override
        public void onSourceLost(long position) {
            lacksSource = true;
            tell(subscriber.whyNoSource());
        }
    }
}
