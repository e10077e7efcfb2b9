package io.kestrel.client;

import io.kestrel.client.feed.LocalStream;
import io.kestrel.client.feed.Upstream;
import io.kestrel.client.members.MemberDirectory;
import io.kestrel.client.status.StatusClient;
import io.kestrel.client.subscribe.FeedChoice;
import io.kestrel.log.Chain;
import io.kestrel.log.Filter;
import io.kestrel.log.From;
import io.kestrel.log.Geometry;
import io.kestrel.log.Ring;
import io.kestrel.log.StreamId;
import io.kestrel.transport.Host;
import io.kestrel.transport.Key;
import io.kestrel.transport.Network;
import java.io.UncheckedIOException;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * The two ways in which the stream reaches a {@link Subscriber}: shared memory, and an {@link Upstream} over UDP. The upstream is
 * opened and closed as needed, and each new one is given the stream, history and pass of the last.
 */
final class SubscriberSources implements AutoCloseable {
    /** A reader of shared memory asks for a pass for so long at a time, and rests in between, as it may be able to reach no node. */
    private static final long PASS_TRY_NS = TimeUnit.SECONDS.toNanos(2);

    private static final long PASS_REST_NS = TimeUnit.SECONDS.toNanos(30);
    /** A longer gap between polls is the caller's own, and does not count as asking. */
    private static final long PASS_STEP_NS = TimeUnit.MILLISECONDS.toNanos(20);

    final MemberDirectory directory;
    final Supplier<StatusClient> statusClients;
    final Via via;
    final Chain chain;
    final Cursor cursor;
    final LocalStream local;
    /** The upstream fills this. */
    final Ring ring;
    /** A source that has supplied nothing for this long is left if it is not current. */
    final long standstillNs;

    private final Supplier<Upstream> upstreams;
    private final Supplier<FeedChoice> choices;

    private Filter filter;
    private FeedChoice feeds;

    /** The version of the list of members from which {@link #feeds} were chosen. */
    private long feedsVersion;

    private Upstream upstream;
    private volatile long streamId = StreamId.UNKNOWN;
    /** As {@link Upstream#pass}, of the upstreams that have been closed. */
    private long pass;

    private long trustedRelay;
    private long reportDueNs = Long.MIN_VALUE;
    private long passAskedForNs;
    private long passDueNs = Long.MIN_VALUE;

    SubscriberSources(
            Host host,
            Network network,
            Cluster cluster,
            Key key,
            Subscriber.Options options,
            Cursor cursor,
            Ring ring) {
        this.directory = MemberDirectory.ofProgram(host, cluster);
        this.choices = () -> FeedChoice.of(directory.cluster(), options.feeds(), host.random());
        this.feeds = choices.get();
        this.feedsVersion = directory.committed().version();
        Geometry geometry = cluster.settings().geometry();
        this.standstillNs = 4 * cluster.settings().backgroundTickNs();
        this.via = options.via();
        this.filter = options.filter();
        this.upstreams = () -> new Upstream(
                host,
                network,
                cluster.settings(),
                key.asClient(),
                feeds().asked(),
                feeds().wantsRelay(),
                options.needsFirstFeed(),
                this::mapped);
        this.local = new LocalStream(
                host, this::mapped, geometry, standstillNs, key.grant().keyId());
        this.ring = ring;
        this.chain = new Chain(geometry);
        this.cursor = cursor;
        this.statusClients = () -> new StatusClient(host, network, directory.cluster(), key);
        cursor.tellMembersTo(directory);
    }

    /** Null unless one is open. */
    Upstream upstream() {
        return upstream;
    }

    /** For any thread. */
    long streamId() {
        return streamId;
    }

    /** Uses only sources of that stream, unless the subscriber has a stream already. */
    void keepToStream(long id) {
        streamId = streamId == StreamId.UNKNOWN ? id : streamId;
        local.keepToStream(streamId);
        if (upstream != null) {
            upstream.keepToStream(streamId);
        }
    }

    void keepToHistory(long id) {
        local.keepTo(id);
        if (upstream != null) {
            upstream.keepTo(id);
        }
    }

    Filter filter() {
        return filter;
    }

    /** A session keeps its filter, so this ends the present one. The next begins at the end of the last batch that was read. */
    void askFor(Filter wanted) {
        if (!wanted.equals(filter) && !(wanted.passesAllMessages() && filter.passesAllMessages())) {
            stopUpstream();
        }
        filter = wanted;
    }

    void trustRelay(long address) {
        trustedRelay = address;
    }

    /** Changes from UDP to shared memory if that has what comes next, and returns whether it did. */
    boolean tryEnterMemory(long idleNs, long nowNs) {
        boolean isDesperate = idleNs >= standstillNs && !upstream.isServed();
        boolean isAttached = via != Via.UDP && local.tryAttach(chain.position(), isDesperate, nowNs);
        if (isAttached) {
            stopUpstream();
        }
        return isAttached;
    }

    /** For a reader of shared memory: says how far it has read, and does the little for which it still needs UDP. */
    void keepInTouch(long sincePollNs, long nowNs) {
        local.setReadPosition(chain.position(), nowNs);
        if (cursor.isBehind()) {
            reportPosition(nowNs);
        } else if (upstream != null && upstream.reportsPosition()) {
            stopUpstream();
        } else if (pass == 0 && nowNs >= passDueNs) {
            askForPass(sincePollNs, nowNs);
        }
    }

    @Override
    public void close() {
        cursor.backlog.leaveSource(cursor.offset());
        local.close();
        if (upstream != null) {
            upstream.close();
        }
    }

    /** Whether the present source is in touch with a leader. */
    boolean isCurrent(long nowNs) {
        return local.terms() != null ? local.terms().isCurrent(nowNs) : upstream != null && upstream.isCurrent();
    }

    /** Whether the nodes that answer cannot supply what comes next. */
    boolean isUnsupplied() {
        return local.terms() == null && upstream != null && upstream.diagnosis().isUnsupplied();
    }

    /** Whether a live reader's source has spoken of more than has arrived. A replay may rightly wait long for its bytes. */
    boolean isOwedBytes() {
        return cursor.isLive() && local.terms() == null && upstream != null && upstream.commit() > chain.position();
    }

    /** Whether it may use only the nodes that it has named. */
    boolean isTiedToNodes() {
        return !feeds.mayUseAnyNode() && !feeds.wantsRelay();
    }

    boolean mayUseAnyFeedOf(Cluster latest) {
        return !Collections.disjoint(feeds.asked(), latest.memberFeeds());
    }

    /** Whether the subscriber has left shared memory and could not open a socket. */
    boolean isAdrift() {
        return local.terms() == null && upstream == null;
    }

    void leaveMemory(long nowNs) {
        cursor.backlog.leaveSource(cursor.offset());
        local.close();
        if (!local.tryAttach(chain.position(), false, nowNs)) {
            openUpstream().follow(ring, chain.position(), nowNs);
        }
    }

    Upstream openUpstream() {
        if (upstream == null) {
            try {
                upstream = upstreams.get();
            } catch (UncheckedIOException e) {
                throw new KestrelException(
                        "This subscriber has no socket (" + e.getCause().getMessage()
                                + "); mend that, and it goes on when it is next polled.",
                        e);
            }
            if (feeds.mayUseAnyNode()) {
                upstream.followMembers(directory);
            }
            upstream.keepTo(cursor.history().id());
            upstream.keepToStream(streamId);
            upstream.showPass(pass);
            if (!filter.passesAllMessages()) {
                upstream.askOnlyFor(filter);
            }
            upstream.trustRelay(trustedRelay);
        }
        return upstream;
    }

    /** Closed rather than stopped: a socket that nobody reads would keep its thread awake. */
    void stopUpstream() {
        if (upstream != null) {
            pass = upstream.pass();
            upstream.close();
            upstream = null;
        }
    }

    private List<Long> mapped() {
        return via == Via.UDP ? List.of() : feeds().mapped();
    }

    private FeedChoice feeds() {
        if (feedsVersion != directory.committed().version() && feeds.mayUseAnyNode()) {
            feedsVersion = directory.committed().version();
            feeds = choices.get();
        }
        return feeds;
    }

    /** A feed's thread does not look at the readers of shared memory, so a reader that is behind there says so over UDP, for the operator's gauge. */
    private void reportPosition(long nowNs) {
        if (nowNs < reportDueNs) {
            return;
        }
        try {
            openUpstream().setReadPosition(chain.position());
        } catch (KestrelException noSocket) {
            reportDueNs = nowNs + PASS_REST_NS;
            return;
        }
        upstream.poll(0, nowNs);
    }

    /** A reader that has only ever used shared memory would be new to every node, should its own die with the majority. */
    private void askForPass(long sincePollNs, long nowNs) {
        if (upstream == null) {
            try {
                openUpstream().seek(From.LIVE, nowNs);
            } catch (KestrelException noSocket) {
                passDueNs = nowNs + PASS_REST_NS;
                return;
            }
        }
        upstream.poll(0, nowNs);
        passAskedForNs += Math.min(sincePollNs, PASS_STEP_NS);
        if (upstream.pass() != 0 || passAskedForNs >= PASS_TRY_NS) {
            stopUpstream();
            passAskedForNs = 0;
            passDueNs = nowNs + PASS_REST_NS;
        }
    }
}
