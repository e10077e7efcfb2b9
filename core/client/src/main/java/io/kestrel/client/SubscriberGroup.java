package io.kestrel.client;

import io.kestrel.log.Filter;
import io.kestrel.log.From;
import io.kestrel.log.History;
import io.kestrel.log.Ring;
import io.kestrel.transport.CloseGuard;
import io.kestrel.transport.Host;
import io.kestrel.transport.Key;
import io.kestrel.transport.Network;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.agrona.concurrent.NanoClock;

/**
 * Many subscribers on one thread, which share one copy of the stream and its check. A member with a filter costs only its own messages. The caller
 * polls, so a handler that blocks holds up the rest; a {@link SubscriptionGroup} has threads that prevent that.
 *
 * <pre>{@code
 * SubscriberGroup group = new SubscriberGroup(host, network, cluster, key, Subscriber.Options.DEFAULTS);
 * traders.forEach(trader -> group.join(From.LIVE, Filter.ofTopics(trader.symbols()), trader::onMessage));
 * while (running) {
 *     if (group.poll() == 0) {
 *         network.await(group.patienceNs());
 *     }
 * }
 * }</pre>
 *
 * <p>Members that arrive with the same place get a {@link Subscriber}, which finds and checks that place. Readers then merge:
 * the members of one move to another that is not ahead of them. So late members end up on one replay, and that on the live reader.
 * See journal/groups.md.
 */
public final class SubscriberGroup implements AutoCloseable {
    /** Each holds a socket and a stride of memory. */
    private static final int MAX_SEARCHES = 16;
    /** For so long a late member may be made to wait for an earlier one. After that it only goes forward, so that no arrivals can starve it. */
    private static final long GATHERING_NS = TimeUnit.SECONDS.toNanos(2);
    /** It waits only for a replay that is at most some seconds of reading behind it, and not many times its own way to the end. */
    private static final long GATHERING_BYTES = 4L << 30;

    private static final int GATHERING_RATIO = 8;
    /** Readers that are so close have met. A live reader that is further from the end leaves no time to replays. */
    private static final long NEAR_BYTES = 1 << 20;

    private static final long TIDYING_NS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final long MAX_SLEEP_NS = TimeUnit.MILLISECONDS.toNanos(20);
    /** A member that has been set aside returns once it is live, but no sooner than this. */
    private static final long ASIDE_NS = TimeUnit.SECONDS.toNanos(5);

    /** What members have in common that start on one reader. Each that is set aside has its own. */
    private sealed interface Start {}

    private record Search(From from, Bookmark bookmark, GroupMember aside) implements Start {}

    /** For members that have been on another reader, and so need no search. */
    private record Move(long streamId, History history, long stride, boolean isLive, GroupMember aside)
            implements Start {}

    final Turns turns;

    private final Host host;
    private final Network network;
    private final Cluster cluster;
    private final Key key;
    private final Subscriber.Options options;
    private final long trustedRelay;
    private final Consumer<GroupMember> elsewhere;
    private final long harmfulLagNs;
    private final NanoClock tick;
    private final CloseGuard guard;

    private final Queue<GroupMember> arrivals = new ConcurrentLinkedQueue<>();
    private final Map<Start, List<GroupMember>> unstarted = new LinkedHashMap<>();
    /** Oldest first. */
    private final List<GroupReader> readers = new ArrayList<>();

    private final Queue<GroupMember> failed = new ArrayDeque<>();
    private final Queue<Ring> spareRings = new ArrayDeque<>();

    private int backgroundTurn;
    private long tidyDueNs = Long.MIN_VALUE;
    private boolean isPolling;
    private volatile boolean isClosed;

    /** The options' filter is not used, as each member has its own. */
    public SubscriberGroup(Host host, Network network, Cluster cluster, Key key, Subscriber.Options options) {
        this(host, network, cluster, key, options, 0, new Turns(() -> {}), null);
    }

    /** @param elsewhere takes the members that need another reader; null to keep them in this group */
    SubscriberGroup(
            Host host,
            Network network,
            Cluster cluster,
            Key key,
            Subscriber.Options options,
            long trustedRelay,
            Turns turns,
            Consumer<GroupMember> elsewhere) {
        this.host = host;
        this.network = network;
        this.cluster = cluster;
        this.key = key;
        this.options = options;
        this.trustedRelay = trustedRelay;
        this.turns = turns;
        this.elsewhere = elsewhere == null ? this::accept : elsewhere;
        this.harmfulLagNs = harmfulLagNs(cluster);
        this.tick = host.ticks().get();
        this.guard = network.closeGuard(this::release);
    }

    /**
     * Adds a member, and returns at once. Any thread may call this.
     *
     * @param handler may be a {@link GroupMember.BlockHandler}, if the filter is {@link Filter#ALL}
     * @throws KestrelException if the group's key may not read that
     */
    public GroupMember join(From from, Filter filter, GroupMember.Handler handler) {
        return join(from, null, filter, handler);
    }

    /** Adds a member that resumes after the bookmark's message or event. It fails if the stream does not contain that. */
    public GroupMember join(Bookmark bookmark, Filter filter, GroupMember.Handler handler) {
        return join(bookmark.from(), bookmark, filter, handler);
    }

    /**
     * Delivers a bounded number of messages, and returns 0 if there was nothing to do.
     *
     * @throws RuntimeException whatever {@link GroupMember.Handler#onFailure} throws; the group can be polled again
     */
    public int poll() {
        CloseGuard.Entry entry = guard.enter();
        try {
            return entry == CloseGuard.Entry.REFUSED || isClosed ? 0 : pollGuarded();
        } finally {
            guard.exit(entry);
        }
    }

    /** How long the owner may sleep in {@link Network#await}. */
    public long patienceNs() {
        long patienceNs = MAX_SLEEP_NS;
        for (int i = 0; i < readers.size(); i++) {
            patienceNs = Math.min(patienceNs, readers.get(i).subscriber.patienceNs());
        }
        return patienceNs;
    }

    /** How many copies of the stream it is reading. That is one while all its members keep up. */
    public int readers() {
        return readers.size();
    }

    /** Closes every member too. Any thread may call this, as with {@link Subscriber#close}. */
    @Override
    public void close() {
        guard.close();
    }

    /** How long one member may hold up the others. It leaves them time to move to another reader before they are late. */
    static long harmfulLagNs(Cluster cluster) {
        return cluster.settings().behindAfterNs() / 8;
    }

    boolean isEmpty() {
        return readers.isEmpty() && arrivals.isEmpty() && unstarted.isEmpty() && failed.isEmpty();
    }

    /** For any thread. */
    void accept(GroupMember member) {
        arrivals.add(member);
        network.wake();
    }

    private GroupMember join(From from, Bookmark bookmark, Filter filter, GroupMember.Handler handler) {
        if (isClosed) {
            throw new IllegalStateException("This group is closed.");
        }
        GroupMember member = new GroupMember(from, bookmark, readable(filter, from), handler);
        accept(member);
        return member;
    }

    /** For another thread, {@linkplain Turns#runDuring during} a call: sets that member aside here, and sends all the others elsewhere. */
    void evacuate(GroupMember callee) {
        for (GroupReader reader : readers) {
            for (GroupMember member : reader.members()) {
                if (member == callee) {
                    member.isAside = true;
                    reader.isAside = true;
                    reader.sinceNs = host.clock().nanoTime();
                } else {
                    reader.leave(member, null);
                }
            }
        }
        takeArrivals();
        unstarted.values().forEach(members -> members.forEach(elsewhere));
        unstarted.clear();
    }

    private int pollGuarded() {
        if (isPolling) {
            throw new IllegalStateException("A handler may not poll its own group; return from it first.");
        }
        isPolling = true;
        try {
            int work = startReaders() + pollReaders();
            if (!isClosed) {
                long nowNs = host.clock().nanoTime();
                boolean isTidying = nowNs >= tidyDueNs;
                if (isTidying) {
                    tidy(nowNs);
                }
                work += merge(isTidying, nowNs);
            }
            return work + reportFailures() + (arrivals.isEmpty() ? 0 : 1);
        } finally {
            isPolling = false;
        }
    }

    private void takeArrivals() {
        for (GroupMember member; (member = arrivals.poll()) != null; ) {
            unstarted.computeIfAbsent(startOf(member), _ -> new ArrayList<>()).add(member);
        }
    }

    private Start startOf(GroupMember member) {
        GroupMember aside = member.isAside ? member : null;
        if (member.position == GroupMember.UNPLACED) {
            return new Search(member.from, member.resumedFrom, aside);
        }
        long stride = cluster.settings().geometry().strideStart(member.history.offsetOf(member.position));
        return new Move(member.streamId, member.history, stride, member.isLive, aside);
    }

    /**
     * New members share a search only if it begins after they have joined. Those that start live have places of their own.
     * A poll begins one search at most, since each holds the live members up for a millisecond or so.
     */
    private int startReaders() {
        takeArrivals();
        if (unstarted.isEmpty()) {
            return 0;
        }
        int before = readers.size();
        long searches = readers.stream()
                .filter(reader -> !reader.subscriber.isLocated())
                .count();
        boolean hasStartedOne = false;
        for (var each = unstarted.entrySet().iterator(); each.hasNext(); ) {
            Map.Entry<Start, List<GroupMember>> next = each.next();
            if (next.getKey() instanceof Search search) {
                if (hasStartedOne || searches >= (search.from.equals(From.LIVE) ? 2 * MAX_SEARCHES : MAX_SEARCHES)) {
                    continue;
                }
                hasStartedOne = true;
            }
            try {
                startReader(next.getKey(), next.getValue());
            } catch (RuntimeException | OutOfMemoryError e) {
                KestrelException why = new KestrelException("The group cannot start a reader: " + e + ".", e);
                next.getValue().forEach(member -> member.failure = why);
                failed.addAll(next.getValue());
            }
            each.remove();
        }
        return readers.size() - before;
    }

    private void startReader(Start start, List<GroupMember> members) {
        GroupMember first = Collections.min(members, Comparator.comparingLong(member -> member.position));
        From from = start instanceof Search ? first.from : From.position(first.position);
        Ring ring = spareRings.isEmpty() ? Subscriber.newRing(host, cluster) : spareRings.remove();
        Subscriber subscriber = new Subscriber(host, network, cluster, key, from, options.with(Filter.ALL), ring);
        subscriber.trustRelay(trustedRelay);
        if (start instanceof Move move) {
            subscriber.keepToStream(move.streamId);
            subscriber.place.goOnFrom(move.history, move.stride, first.position, move.isLive);
            long reached =
                    members.stream().mapToLong(member -> member.position).max().orElseThrow();
            long waitedNs =
                    members.stream().mapToLong(member -> member.waitedNs).max().orElseThrow();
            subscriber.sourceWatch.goOnFrom(
                    move.history.offsetOf(reached), waitedNs, host.clock().nanoTime());
        } else if (first.resumedFrom != null) {
            subscriber.place.expect(first.resumedFrom);
        }

        GroupReader reader = new GroupReader(subscriber, from, turns, tick, cluster, this::onLeft);
        reader.isAside = first.isAside;
        reader.sinceNs = host.clock().nanoTime();
        members.forEach(reader::add);
        askForUnion(reader);
        readers.add(reader);
    }

    /** Strict priority for the live readers. The others take turns in the time that is left, for at most one of the kernel's ticks each. */
    private int pollReaders() {
        int work = 0;
        boolean hasTimeToSpare = true;
        for (int i = 0; i < readers.size() && !isClosed; i++) {
            GroupReader reader = readers.get(i);
            if (reader.isUrgent() && reader.poll() > 0) {
                work++;
                hasTimeToSpare &= readers.size() == 1 || reader.subscriber.lagBytes() < NEAR_BYTES;
            }
        }
        for (int i = 0; i < readers.size() && hasTimeToSpare && !isClosed; i++) {
            backgroundTurn = (backgroundTurn + 1) % readers.size();
            GroupReader reader = readers.get(backgroundTurn);
            if (!reader.isUrgent() && reader.poll() > 0) {
                return work + 1;
            }
        }
        return work;
    }

    private int merge(boolean isTidying, long nowNs) {
        int closed = 0;
        for (int i = readers.size() - 1; i >= 0; i--) {
            GroupReader reader = readers.get(i);
            GroupReader target = readers.size() > 1 && reader.mayMerge() ? targetFor(i, isTidying, nowNs) : null;
            if (target != null) {
                for (GroupMember member : reader.members()) {
                    reader.remove(member);
                    target.add(member);
                }
                target.sinceNs = Math.min(target.sinceNs, reader.sinceNs);
                if (!covers(target.subscriber.sources.filter(), reader.subscriber.sources.filter())) {
                    askForUnion(target);
                }
            }
            if (reader.isEmpty()) {
                readers.remove(i).subscriber.close();
                spareRings.add(reader.subscriber.sources.ring);
                closed++;
            }
        }
        return closed;
    }

    /**
     * A live reader joins a live one, and a replay a replay. So only a reader that has itself proved level tells its members so. The newer
     * of two live ones moves, as it has fewer members. But its source may always trail a little, so now and then the older may move instead.
     * Nobody waits for a replay that has yet to read anything, as its place may have expired.
     */
    private GroupReader targetFor(int index, boolean isTidying, long nowNs) {
        Subscriber own = readers.get(index).subscriber;
        boolean isGathering = !own.isLive() && nowNs - readers.get(index).sinceNs < GATHERING_NS;
        long reachBytes = NEAR_BYTES + (isGathering ? Math.min(GATHERING_BYTES, GATHERING_RATIO * own.lagBytes()) : 0);
        for (int i = 0; i < (own.isLive() && !isTidying ? index : readers.size()); i++) {
            Subscriber other = readers.get(i).subscriber;
            long gapBytes = own.cursor.offset() - other.cursor.offset();
            if (i != index
                    && readers.get(i).mayMerge()
                    && (other.isLive() || other.place.hasBegun())
                    && gapBytes >= 0
                    && gapBytes <= reachBytes
                    && other.isLive() == own.isLive()
                    && other.lacksSource() == own.lacksSource()
                    && other.streamId() == own.streamId()
                    && other.historyStart() == own.historyStart()
                    && (!own.isLive() || other.lagNs() - own.lagNs() <= harmfulLagNs)) {
                return readers.get(i);
            }
        }
        return null;
    }

    /** Drops the members that were closed, and brings back those that have recovered. */
    private void tidy(long nowNs) {
        tidyDueNs = nowNs + TIDYING_NS;
        for (GroupReader reader : readers) {
            boolean hasRecovered = reader.isAside && nowNs - reader.sinceNs > ASIDE_NS && reader.isLevel();
            for (GroupMember member : reader.members()) {
                if (member.isClosed || hasRecovered) {
                    member.isAside = false;
                    reader.leave(member, null);
                }
            }
            if (reader.hasShrunk && reader.mayMerge()) {
                askForUnion(reader);
            }
        }
    }

    private void askForUnion(GroupReader reader) {
        Filter union = Filter.covering(
                reader.members().stream().map(member -> member.filter).toList());
        reader.subscriber.sources.askFor(readable(union, From.LIVE));
        reader.hasShrunk = false;
    }

    private static boolean covers(Filter wide, Filter narrow) {
        return wide.covers(narrow) && (wide.passesEvents() || !narrow.passesEvents());
    }

    private Filter readable(Filter filter, From from) {
        return ReadRights.narrow(options.with(filter), from, key.grant()).filter();
    }

    private void onLeft(GroupMember member) {
        if (member.failure != null) {
            failed.add(member);
        } else if (!member.isClosed) {
            elsewhere.accept(member);
        }
    }

    private int reportFailures() {
        int count = failed.size();
        for (GroupMember member; !isClosed && (member = failed.poll()) != null; ) {
            member.close();
            switch (turns.call(member, GroupMember.Handler::onFailure, member.failure)) {
                case null -> {}
                case Error e -> throw e;
                case Throwable e -> throw GroupMember.asFailure(e);
            }
        }
        return count;
    }

    private void release() {
        isClosed = true;
        for (GroupReader reader : readers) {
            reader.members().forEach(GroupMember::close);
            reader.subscriber.close();
        }
    }
}
