package io.kestrel.client;

import io.kestrel.client.feed.LocalStream;
import io.kestrel.client.feed.Upstream;
import io.kestrel.client.subscribe.NapPolicy;
import io.kestrel.client.subscribe.StalenessTracker;
import io.kestrel.log.Filter;
import io.kestrel.log.From;
import io.kestrel.log.Marker;
import io.kestrel.log.Ring;
import io.kestrel.log.StreamId;
import io.kestrel.transport.CloseGuard;
import io.kestrel.transport.Host;
import io.kestrel.transport.Key;
import io.kestrel.transport.Network;
import io.kestrel.transport.Rejection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.NanoClock;

/**
 * Reads the stream, with no gap, repeat or reordering: from shared memory when a node or relay on this host has what
 * comes next, and otherwise over UDP, from memory or from the archive. It never slows a publisher.
 *
 * <pre>{@code
 * Subscriber subscriber = new Subscriber(host, network, cluster, key, From.START, Subscriber.Options.DEFAULTS);
 * while (running) {
 *     if (subscriber.poll(message -> handle(message.position(), message.bytes())) == 0) {
 *         network.await(subscriber.patienceNs());
 *     }
 * }
 * }</pre>
 */
public final class Subscriber implements AutoCloseable {

    private static final long MAX_SLEEP_NS = TimeUnit.MILLISECONDS.toNanos(20);

    /** Called from within {@link #poll}. It may close the subscriber, after which it is called no more, but not poll. */
    @FunctionalInterface
    public interface Handler {
        void onMessage(Message message);

        /** Called only if the subscriber's filter {@linkplain Filter#withEvents asks for events}. */
        default void onEvent(Event event) {}

        /**
         * The subscriber was live, and its next message or event has been committed for longer than {@code behind_after}, or has
         * left memory and will come from the archive. This comes before that message, and nothing is skipped.
         * {@link Subscriber#lagBytes} and {@link Subscriber#lagNs} say how far behind it is.
         */
        default void onFellBehind(long position) {}

        /** After falling behind, the subscriber has read all there is, or is within half of {@code behind_after}. */
        default void onCaughtUp(long position) {}

        /**
         * For {@code behind_after}, nothing has come, and no source has both been in touch with a leader and had this subscriber's place,
         * or its source speaks of more than arrives.
         * The subscriber keeps trying, and {@link Subscriber#whyNoSource} has the reason. The position means nothing until it {@linkplain Subscriber#isLocated is located}.
         */
        default void onSourceLost(long position) {}

        /** After {@link #onSourceLost}, the subscriber is served again. */
        default void onSourceFound(long position) {}
    }

    /**
     * @param feeds where to read, such as {@link Cluster#feedAddress}, in order of preference; if empty, anywhere in
     *     the cluster. Relays have no archive, so if only relays are named, the nodes stand in for them whenever they
     *     cannot serve. If only one relay is named, the cluster's other relays are tried before the nodes.
     * @param needsFirstFeed the others then supply only what is too old for the first, and only while it answers and is current.
     *     That shows a dead feed. It is off because the subscriber then cannot fail over. Turn it on to probe one feed. See
     *     journal/bugs/wrong-17-all-is-well-when-it-is-not.md.
     */
    public record Options(Via via, List<Long> feeds, boolean needsFirstFeed, Filter filter) {
        public static final Options DEFAULTS = new Options(Via.AUTO, List.of());

        public Options(Via via, List<Long> feeds) {
            this(via, feeds, false);
        }

        public Options(Via via, List<Long> feeds, boolean needsFirstFeed) {
            this(via, feeds, needsFirstFeed, Filter.ALL);
        }

        /** Over UDP the source applies the filter, and sends nothing else. */
        public Options with(Filter newFilter) {
            return new Options(via, feeds, needsFirstFeed, newFilter);
        }
    }

    final Cursor cursor;
    final SubscriberSources sources;
    final SubscriberPlace place;
    final SourceWatch sourceWatch;
    final BatchReader reader;

    private final CloseGuard guard;
    private final NanoClock clock;
    private final LocalStream local;
    private final ReaderPauses pauses;
    private final NapPolicy naps = new NapPolicy();
    private final StalenessTracker backlog;

    private boolean polling;

    public Subscriber(Host host, Network network, Cluster cluster, Key key, From from, Options asked) {
        this(host, network, cluster, key, from, asked, newRing(host, cluster));
    }

    /** The ring may be one that a closed subscriber has used. */
    Subscriber(Host host, Network network, Cluster cluster, Key key, From from, Options asked, Ring ring) {
        Options options = ReadRights.narrow(asked, from, key.grant());
        this.guard = network.closeGuard(this::release);
        this.clock = host.clock();
        NanoClock tick = host.ticks().get();
        long createdNs = clock.nanoTime();
        long behindAfterNs = cluster.settings().behindAfterNs();
        this.pauses = new ReaderPauses(createdNs);
        this.backlog = new StalenessTracker(host.bootClock(), tick, behindAfterNs);
        this.cursor = new Cursor(from, options.filter(), backlog);
        this.sources = new SubscriberSources(host, network, cluster, key, options, cursor, ring);
        this.local = sources.local;
        this.place = new SubscriberPlace(from, sources, clock);
        this.sourceWatch = new SourceWatch(sources, place, behindAfterNs);
        this.reader = new BatchReader(sources, place, tick, createdNs);
    }

    /** Resumes after the bookmark's message or event. A poll fails if the stream does not contain that. */
    public Subscriber(Host host, Network network, Cluster cluster, Key key, Bookmark bookmark, Options asked) {
        this(host, network, cluster, key, bookmark.from(), asked);
        place.expect(bookmark);
    }

    static Ring newRing(Host host, Cluster cluster) {
        return new Ring(host.memory().allocate(cluster.settings().geometry().strideBytes()));
    }

    /**
     * Delivers a bounded number of messages, and returns 0 if there was nothing to do. If the handler throws, the next
     * poll goes on with the message after.
     *
     * @throws KestrelException if the starting place is not in the stream, or the next position is no longer kept or was lost, or
     *     if the cluster serves another stream than the one that this has read, or if every node that it may use has left the cluster
     */
    public int poll(Handler handler) {
        CloseGuard.Entry entry = guard.enter();
        try {
            return entry == CloseGuard.Entry.REFUSED ? 0 : pollGuarded(handler);
        } finally {
            guard.exit(entry);
        }
    }

    private int pollGuarded(Handler handler) {
        if (polling) {
            throw new IllegalStateException("A handler may not poll its own subscriber; return from it first.");
        }
        polling = true;
        try {
            return cursor.isClosed() ? 0 : cycle(handler, clock.nanoTime());
        } finally {
            polling = false;
            // The source may have changed, and the lag may be asked for before the next poll.
            if (place.isFound() && !cursor.isClosed() && !sources.isAdrift()) {
                backlog.readFrom(
                        local.terms() != null
                                ? local.terms().commitTimes()
                                : sources.upstream().commitTimes());
            }
        }
    }

    private int cycle(Handler handler, long nowNs) {
        naps.onPoll(nowNs);
        backlog.onPoll();
        reader.beginPoll();
        Upstream upstream = sources.upstream();
        if (upstream != null) {
            upstream.diagnosis().requireSameStrides();
            if (upstream.otherStream() != StreamId.UNKNOWN) {
                place.turnToStream(upstream.otherStream());
            }
        }
        int work;
        if (!cursor.isInBatch() && place.followHistory(nowNs)) {
            work = 1;
        } else if (!place.isFound()) {
            work = place.poll(nowNs);
        } else if (cursor.isInBatch()) {
            cursor.deliver(handler);
            work = 1;
        } else if (sources.isAdrift()) {
            sources.leaveMemory(nowNs);
            work = 1;
        } else if (local.terms() != null) {
            sources.keepInTouch(pauses.sincePollNs(nowNs), nowNs);
            work = reader.pollMemory(handler, nowNs);
        } else {
            work = sources.pollSuccessor(nowNs) ? 1 : reader.pollUpstream(handler, nowNs);
        }
        reader.endPoll(work, nowNs);
        if (!cursor.isClosed()) {
            sourceWatch.poll(handler, reader.isRiding(), nowNs);
        }
        boolean needsAnswer = !cursor.isLive()
                && backlog.isPause(pauses.sincePollNs(nowNs))
                && place.isFound()
                && via() == Via.UDP
                && !lacksSource();
        return pauses.isReturning(
                        cursor.isClosed() ? null : sources.upstream(),
                        place.isFound() ? sources.chain.position() : -1,
                        needsAnswer,
                        nowNs)
                ? Math.max(1, work)
                : work;
    }

    /** Whether the starting place has been found, so that {@link #position} means something. */
    public boolean isLocated() {
        return place.isFixed();
    }

    /** Every message before this has been delivered. A new subscriber can resume here. */
    public long position() {
        return cursor.position();
    }

    /**
     * Where to resume after the last message or event that the handler was given, which may ask. Unlike {@link
     * #position}, it is checked at the resume. Empty until there has been one, or a resume has passed its check.
     */
    public Optional<Bookmark> bookmark() {
        return cursor.lastEntry.bookmark(streamId());
    }

    /** For a handler that passes messages on and must not allocate: the {@link Bookmark#batchPosition} of {@link #bookmark}. */
    public long bookmarkBatchPosition() {
        return cursor.lastEntry.batchPosition();
    }

    /** As {@link #bookmarkBatchPosition}, for {@link Bookmark#checksum}. */
    public long bookmarkChecksum() {
        return cursor.lastEntry.checksum();
    }

    /** Only for the handler: as {@link #lagNs}, but of the message or event that it is being given. */
    public long entryAgeNs() {
        return backlog.ageNs(cursor.lastEntry.batchOffset());
    }

    /**
     * How many bytes of the stream are known to be committed beyond {@link #position}. Over UDP that is as of the
     * last poll, and may be too low just after a pause. For the thread that polls, which may ask from its handler.
     */
    public long lagBytes() {
        CloseGuard.Entry entry = guard.enter();
        try {
            return entry == CloseGuard.Entry.REFUSED || !mayHaveMessageWaiting() ? 0 : backlog.bytes(cursor.offset());
        } finally {
            guard.exit(entry);
        }
    }

    /**
     * For how long the bytes at {@link #position} have been committed, or 0 if nothing is known to be waiting. The answer
     * may be too high by the delay of a question to the source, and by that one's drift since. What a new leader
     * inherits counts from its append, and what has no known age counts as stale. What a replay has yet to
     * receive counts as being as old as what it read last. It may be low by an eighth for each
     * hop, and a node knows only of the last eight minutes. For the thread that polls, which may ask from its
     * handler; it takes up to a microsecond.
     */
    public long lagNs() {
        CloseGuard.Entry entry = guard.enter();
        try {
            return entry == CloseGuard.Entry.REFUSED || !mayHaveMessageWaiting() ? 0 : reader.ageNs(cursor.offset());
        } finally {
            guard.exit(entry);
        }
    }

    /** A marker follows the last commit, and a reader that has every message does not lag for want of that. */
    private boolean mayHaveMessageWaiting() {
        boolean isAtBatchStart = !cursor.isInBatch() && cursor.offset() == sources.chain.position();
        return place.isFound() && !(isAtBatchStart && backlog.bytes(cursor.offset()) <= Marker.BATCH_BYTES);
    }

    /** Whether it has been level, and has not fallen behind since. */
    public boolean isLive() {
        return cursor.isLive();
    }

    /** Before the first poll: as {@link Kestrel#trustOwnRelay}. */
    void trustRelay(long address) {
        sources.trustRelay(address);
    }

    /** Once it has read a batch: the {@link Message#number} of the last message before {@link #position}. */
    long lastNumber() {
        return cursor.lastNumber();
    }

    /** The latest timestamp that it has read, which may be that of a leader's own record; 0 before the first. */
    public long lastTimeNs() {
        return sources.chain.timeNs();
    }

    /** The position at which the latest history that it knows of starts; 0 unless a loss has been accepted. */
    public long historyStart() {
        return cursor.history().id();
    }

    /** How the stream is being read at present. */
    public Via via() {
        return place.isFound() && local.terms() != null ? Via.SHM : Via.UDP;
    }

    /** What a source has claimed to be wrong with this subscriber, if any has: a hint for an error message. */
    public Optional<Rejection> rejection() {
        return Optional.ofNullable(sources.upstream())
                .flatMap(upstream -> upstream.diagnosis().rejection());
    }

    /** A sentence for an error message, if no source serves this subscriber and one speaks another wire version. */
    public Optional<String> versionMismatch() {
        return Optional.ofNullable(sources.upstream())
                .filter(_ -> !hasSource())
                .flatMap(upstream -> upstream.diagnosis().versionMismatch())
                .map(why -> "Cannot read the stream: " + why + ".");
    }

    /** A sentence for an error message, if it has not started only because it insists on shared memory. */
    public Optional<String> whyNoSharedMemory() {
        return !place.awaitsSharedMemory()
                ? Optional.empty()
                : Optional.of(
                        "This subscriber insists on shared memory, and no node or relay on this host shares a current"
                                + " stream with this user; check `kestrel status` and the shared_memory folder, or allow UDP.");
    }

    /** A sentence for an error message, if nodes answer, and none of them can supply its place. */
    public Optional<String> whyUnsupplied() {
        return sources.isUnsupplied()
                ? Optional.of(sources.upstream().diagnosis().whyUnsupplied())
                : Optional.empty();
    }

    /** Whether a node or relay is serving it, however quiet the stream. If none is, {@link #rejection} may say why. */
    public boolean hasSource() {
        Upstream upstream = sources.upstream();
        return local.terms() != null || (upstream != null && upstream.isServed());
    }

    /** Whether {@link Handler#onSourceLost} has been called, and {@link Handler#onSourceFound} not since. Any thread may ask. */
    public boolean lacksSource() {
        return sourceWatch.lacksSource();
    }

    /** A source that is cut off can supply old messages, but its end is not the stream's. */
    public boolean hasCurrentSource() {
        return !lacksSource() && sources.isCurrent(clock.nanoTime());
    }

    /** @throws TurnedAwayException if a source has said that the key has been revoked */
    void requireKey() {
        if (rejection().orElse(null) == Rejection.REVOKED) {
            throw turnedAway(Rejection.REVOKED);
        }
    }

    static KestrelException turnedAway(Rejection why) {
        return new TurnedAwayException("A node turned this subscriber away, as " + why.advice() + ".", why);
    }

    /** A sentence for when it {@linkplain #lacksSource lacks a source}. */
    public String whyNoSource() {
        return rejection()
                .map(why -> "Waiting for a source: one turned this subscriber away, as " + why.advice() + ".")
                .or(this::versionMismatch)
                .or(this::whyNoSharedMemory)
                .or(this::whyUnsupplied)
                .or(() -> pauses.whyTooSeldom().filter(_ -> !hasSource()))
                .orElse(
                        sources.isOwedBytes() && sources.isCurrent(clock.nanoTime())
                                ? "Waiting for a source: one answers, but its messages do not arrive; check its load, and the path's MTU."
                                : "Waiting for a source: none that is in touch with a leader answers; check `kestrel status`.");
    }

    /** How long the owner may sleep in {@link Network#await}. Nothing wakes a reader of shared memory, so it naps. */
    public long patienceNs() {
        long nowNs = clock.nanoTime();
        if (local.terms() != null) {
            return naps.napNs(local.terms().commit(), reader.idleNs(nowNs), nowNs);
        }
        Upstream upstream = sources.upstream();
        long dueNs = upstream == null ? Long.MAX_VALUE : upstream.dueNs();
        return dueNs <= nowNs ? 0 : Math.min(dueNs, nowNs + MAX_SLEEP_NS) - nowNs;
    }

    /** Any thread may call this, as a shutdown hook does. It waits up to a second for a poll on another thread, which finishes the closing. */
    @Override
    public void close() {
        guard.close();
    }

    private void release() {
        if (!cursor.isClosed()) {
            cursor.close();
            place.close();
            sourceWatch.close();
            sources.close();
        }
    }

    /** The {@link StreamId} that this subscriber's positions belong to, once it is located. Save it with them. */
    public long streamId() {
        return sources.streamId();
    }

    /**
     * Reads only the stream with that ID, and fails if the cluster serves another. Call it before the first poll, with the ID that
     * was saved with the starting position. Otherwise the subscriber keeps to the first stream that it finds. Once it has an ID,
     * that never changes.
     */
    public void keepToStream(long id) {
        sources.keepToStream(id);
    }
}
