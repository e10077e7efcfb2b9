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
import java.util.concurrent.atomic.AtomicLong;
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

    /** What the present source passes. It becomes {@link #wanted} as soon as that costs no pause. */
    private Filter filter;

    private Filter wanted;
    /** Null unless the filter is being changed over UDP. */
    private UpstreamSuccessor successor;

    private long successorDueNs = Long.MIN_VALUE;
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
        this.wanted = filter;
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
        if (via != Via.UDP && options.feeds().isEmpty()) {
            local.useUnlistedRelays();
        }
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
        dropSuccessor();
        local.keepTo(id);
        if (upstream != null) {
            upstream.keepTo(id);
        }
    }

    Filter filter() {
        return filter;
    }

    Filter wanted() {
        return wanted;
    }

    /** Between two batches. A session that serves is replaced only by {@link #pollSuccessor}. */
    void askFor(Filter newFilter) {
        wanted = newFilter;
        if (successor == null && wanted.passesAllMessages() && filter.passesAllMessages()) {
            filter = wanted;
        } else if (!wanted.equals(filter) && (upstream == null || local.terms() != null)) {
            stopUpstream();
        }
    }

    /** Whether what that filter passes is supplied now, and will be after any change that is under way. */
    boolean keepsSupplying(Filter needed) {
        return covers(filter, needed)
                && covers(wanted, needed)
                && (successor == null || covers(successor.filter, needed));
    }

    static boolean covers(Filter wide, Filter narrow) {
        return wide.covers(narrow) && (wide.passesEvents() || !narrow.passesEvents());
    }

    /** For a reader over UDP, between two batches. Returns whether its upstream has just been replaced by one with another filter. */
    boolean pollSuccessor(long nowNs) {
        if (successor == null) {
            if (wanted != filter && nowNs >= successorDueNs) {
                startSuccessor(nowNs);
            }
            return false;
        }
        if (!successor.poll(upstream, chain.position(), cursor.isLive(), nowNs)) {
            if (successor.isOverdue(nowNs)) {
                dropSuccessor();
            }
            return false;
        }
        upstream.close();
        upstream = successor.upstream;
        filter = successor.filter;
        successor = null;
        return true;
    }

    private void startSuccessor(long nowNs) {
        if (wanted.equals(filter) || (wanted.passesAllMessages() && filter.passesAllMessages())) {
            filter = wanted;
            return;
        }
        try {
            successor = new UpstreamSuccessor(newUpstream(wanted), wanted, ring, chain.position(), nowNs);
        } catch (KestrelException noSocket) {
            successorDueNs = nowNs + standstillNs;
        }
    }

    private void dropSuccessor() {
        if (successor != null) {
            successor.upstream.close();
            successor = null;
        }
    }

    /** Before the first poll. */
    void showPass(long given) {
        pass = given;
    }

    /** Leaves its pass there, if it has one, for the other readers of its group. */
    void sharePass(AtomicLong ofGroup) {
        long own = pass();
        if (own != 0 && own != ofGroup.get()) {
            ofGroup.set(own);
        }
    }

    private long pass() {
        return upstream == null ? pass : upstream.pass();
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
        dropSuccessor();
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

    /** Whether that is because the place seems to have expired, and the other nodes have yet to have their say. */
    boolean awaitsVerdict() {
        return isUnsupplied() && upstream.diagnosis().seemsExpired();
    }

    /** Whether the nodes have long said that what comes next is missing. */
    boolean isMissing() {
        return local.terms() == null && upstream != null && upstream.diagnosis().isMissing();
    }

    /** Whether the source has spoken of more than has arrived. */
    boolean isOwedBytes() {
        return local.terms() == null && upstream != null && upstream.commit() > chain.position();
    }

    /** As {@link io.kestrel.log.TermBuffers#confirmedNs}, of the present source. */
    long confirmedNs() {
        return local.terms() != null
                ? local.terms().confirmedNs()
                : upstream == null ? Long.MIN_VALUE : upstream.confirmedNs();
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
            upstream = newUpstream(filter);
        }
        return upstream;
    }

    private Upstream newUpstream(Filter asked) {
        Upstream opened;
        try {
            opened = upstreams.get();
        } catch (UncheckedIOException e) {
            throw new KestrelException(
                    "This subscriber has no socket (" + e.getCause().getMessage()
                            + "); mend that, and it goes on when it is next polled.",
                    e);
        }
        if (feeds.mayUseAnyNode()) {
            opened.followMembers(directory);
        }
        opened.keepTo(cursor.history().id());
        opened.keepToStream(streamId);
        opened.showPass(pass());
        if (!asked.passesAllMessages()) {
            opened.askOnlyFor(asked);
        }
        opened.trustRelay(trustedRelay);
        return opened;
    }

    /** Closed rather than stopped: a socket that nobody reads would keep its thread awake. */
    void stopUpstream() {
        dropSuccessor();
        filter = wanted;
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
