package io.kestrel.feeds;

import io.kestrel.client.Cluster;
import io.kestrel.client.KestrelException;
import io.kestrel.client.Subscriber;
import io.kestrel.client.Via;
import io.kestrel.client.os.Hosts;
import io.kestrel.client.subscribe.ExpiredException;
import io.kestrel.client.subscribe.NotYetSequencedException;
import io.kestrel.log.Filter;
import io.kestrel.log.From;
import io.kestrel.transport.Host;
import io.kestrel.transport.Key;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.agrona.collections.MutableLong;

/**
 * Opens readers of one feed. Each call waits for the cluster, and throws a {@link KestrelException} if one of its questions
 * has no answer in 5 s, or if the key may not read all of that client's messages.
 */
public final class FeedSource {
    /** Old numbers may be in the cold tier, so the search for the last one passes over them in large steps. */
    private static final int GALLOP_FACTOR = 64;

    private final Host host;
    private final Cluster cluster;
    private final Key key;
    private final Subscriber.Options options;
    private final Feed feed;
    private final int maxMessageBytes;

    private Optional<String> session = Optional.empty();

    /** @param maxMessageBytes a longer message, without its trailer if that is stripped, ends the session */
    public FeedSource(Cluster cluster, Key key, Via via, Feed feed, int maxMessageBytes) {
        this.host = Hosts.of(cluster);
        this.cluster = cluster;
        this.key = key;
        this.options = new Subscriber.Options(via, List.of()).with(Filter.client(feed.client()));
        this.feed = feed;
        this.maxMessageBytes = maxMessageBytes;
    }

    /**
     * From now on, an opening throws a {@link SessionEndedException} unless that is the present session. This comes before any complaint
     * that a number is past the end, as the numbers of another session say nothing of this one.
     */
    public void requireSession(String name) {
        session = Optional.of(name);
    }

    /** Starts at a message that is kept, as a replay, or live at the next to come. */
    public FeedReader openAt(long number) {
        return openAt(number, Long.MAX_VALUE);
    }

    /** Starts live, after every message that was acknowledged before this call. */
    public FeedReader openAtNext() {
        long next = lastNumber() + 1;
        return openAt(next, next);
    }

    /** Starts at the newest message, or after it if it has expired, and is live from the next. */
    public FeedReader openAtNewest() {
        long last = lastNumber();
        try {
            return last == 0 ? openAt(1, 1) : reader(locate(From.seq(feed.client(), last)), last, last + 1);
        } catch (ExpiredException _) {
            return openAt(last + 1, last + 1);
        }
    }

    static KestrelException expired(Feed feed, long number, ExpiredException cause) {
        return new KestrelException(
                "Message " + number + " of client " + feed.client() + " has expired, or the place before it has;"
                        + " `kestrel sub --from start --client " + feed.client() + "` shows the oldest that is kept.",
                cause);
    }

    private FeedReader openAt(long number, long firstLive) {
        try {
            return find(number)
                    .map(found -> reader(found, number, firstLive))
                    .orElseGet(() -> reader(awaitAtEnd(number), number, number));
        } catch (ExpiredException e) {
            throw expired(feed, number, e);
        }
    }

    /** The message may have come before the live subscriber's start, so it is looked for once more. */
    private LocatedSubscriber awaitAtEnd(long number) {
        LocatedSubscriber live = locate(From.LIVE);
        try {
            Optional<LocatedSubscriber> found = find(number);
            if (found.isEmpty() && number > 1 && !isUsedByNow(number - 1)) {
                throw new KestrelException("Message " + number + " of client " + feed.client()
                        + " is past the end of its feed; start at or before the next to come.");
            }
            found.ifPresent(_ -> live.close());
            return found.orElse(live);
        } catch (RuntimeException e) {
            live.close();
            throw e;
        }
    }

    private long lastNumber() {
        return askForLastNumber().orElseGet(this::searchForLastNumber);
    }

    private boolean isUsedByNow(long number) {
        OptionalLong last = askForLastNumber();
        return last.isPresent() ? number <= last.getAsLong() : isUsed(number);
    }

    /** A node answers a search beyond any feed's end with the last number, and reads only the newest segment for that. */
    private OptionalLong askForLastNumber() {
        try {
            locate(From.seq(feed.client(), Long.MAX_VALUE)).close();
            return OptionalLong.empty();
        } catch (NotYetSequencedException e) {
            return e.lastSeq();
        }
    }

    /**
     * For nodes of 0.3.0, which do not tell the last number. This is an exponential search and a bisection over whether numbers
     * are used. A live message gives the answer at once, so only a quiet feed is searched to the end. See journal/feeds.md.
     */
    private long searchForLastNumber() {
        try (LocatedSubscriber live = locate(From.LIVE)) {
            MutableLong firstLive = new MutableLong();
            Subscriber.Handler noter = message -> firstLive.set(firstLive.get() == 0 ? message.seq() : firstLive.get());
            long used = 0;
            long unused = Long.MAX_VALUE;
            KestrelException failure = null;
            while (used + 1 < unused) {
                while (firstLive.get() == 0 && live.subscriber.poll(noter) > 0 && live.subscriber.lagBytes() > 0) {}
                if (firstLive.get() != 0) {
                    return firstLive.get() - 1;
                }
                if (failure != null) {
                    throw failure;
                }
                long guess = unused == Long.MAX_VALUE ? used * GALLOP_FACTOR + 1 : used + (unused - used) / 2;
                try {
                    boolean isUsed = isUsed(guess);
                    used = isUsed ? guess : used;
                    unused = isUsed ? unused : guess;
                } catch (KestrelException e) {
                    failure = e;
                }
            }
            return used;
        }
    }

    private boolean isUsed(long number) {
        try {
            Optional<LocatedSubscriber> found = find(number);
            found.ifPresent(LocatedSubscriber::close);
            return found.isPresent();
        } catch (ExpiredException _) {
            return true;
        }
    }

    private Optional<LocatedSubscriber> find(long number) {
        try {
            return Optional.of(locate(From.seq(feed.client(), number)));
        } catch (NotYetSequencedException _) {
            return Optional.empty();
        }
    }

    private LocatedSubscriber locate(From from) {
        LocatedSubscriber located = new LocatedSubscriber(
                host, (lender, network) -> new Subscriber(lender, network, cluster, key, from, options));
        String present = feed.sessionIn(located.subscriber.streamId(), located.subscriber.historyStart());
        if (!session.orElse(present).equals(present)) {
            located.close();
            throw new SessionEndedException(
                    "That session has ended, as the cluster has accepted a loss or been formatted"
                            + " again; reconcile what you have read, then log in to the feed anew.");
        }
        return located;
    }

    private FeedReader reader(LocatedSubscriber located, long first, long firstLive) {
        return new FeedReader(
                located, feed, first, firstLive, cluster.settings().behindAfterNs(), maxMessageBytes);
    }
}
