package io.kestrel.client;

import io.kestrel.client.MemberQueue.Rank;
import io.kestrel.log.Filter;
import io.kestrel.log.From;
import io.kestrel.log.Ring;
import io.kestrel.transport.CloseGuard;
import io.kestrel.transport.Host;
import io.kestrel.transport.Key;
import io.kestrel.transport.Network;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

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
 * See journal/groups.md, and {@link GroupMember.State} for how long a member may wait.
 */
public final class SubscriberGroup implements AutoCloseable {
    private static final long TIDYING_NS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final long MAX_SLEEP_NS = TimeUnit.MILLISECONDS.toNanos(20);
    /** A member that has been set aside returns once it is live, but no sooner than this. */
    private static final long ASIDE_NS = TimeUnit.SECONDS.toNanos(5);
    /** The members that are overdue on one replay go to at most so many new ones. Those that still wait there are split again. */
    private static final int SPLIT_WAYS = 4;

    /**
     * What the groups of a {@link SubscriptionGroup}'s threads have in common.
     *
     * @param elsewhere takes the members that need another reader; null to keep them in this group
     */
    record Family(long trustedRelay, AtomicLong pass, Runnable clearInterrupt, Consumer<GroupMember> elsewhere) {}

    final Turns turns;

    private final Host host;
    private final Network network;
    private final Cluster cluster;
    private final Key key;
    private final Subscriber.Options options;
    private final long trustedRelay;
    private final Consumer<GroupMember> elsewhere;
    private final GroupReader.Context context;
    private final CloseGuard guard;

    private final Queue<GroupMember> arrivals = new ConcurrentLinkedQueue<>();
    private final MemberQueue queue;
    private final GroupReaders readers;
    private final Queue<GroupMember> failed = new ArrayDeque<>();
    private final Queue<Ring> spareRings = new ArrayDeque<>();

    private long tidyDueNs = Long.MIN_VALUE;
    private long reviewDueNs = Long.MIN_VALUE;
    /** Once for each review, so that live members which take all the time cannot starve the others. */
    private boolean owesReplaysATurn;

    private int evacuations;
    private boolean isPolling;
    private volatile boolean isClosed;

    /** The options' filter is not used, as each member has its own. The thread that polls is the caller's, and so are its interrupts. */
    public SubscriberGroup(Host host, Network network, Cluster cluster, Key key, Subscriber.Options options) {
        this(host, network, cluster, key, options, new Family(0, new AtomicLong(), () -> {}, null));
    }

    SubscriberGroup(Host host, Network network, Cluster cluster, Key key, Subscriber.Options options, Family family) {
        this.host = host;
        this.network = network;
        this.cluster = cluster;
        this.key = key;
        this.options = options;
        this.trustedRelay = family.trustedRelay;
        this.turns = new Turns(family.clearInterrupt);
        this.elsewhere = family.elsewhere == null ? this::accept : family.elsewhere;
        this.context = new GroupReader.Context(
                cluster,
                host.clock(),
                host.ticks().get(),
                turns,
                family.pass,
                filter -> readable(filter, From.LIVE),
                this::onLeft);
        this.queue = new MemberQueue(cluster.settings().geometry());
        this.readers = new GroupReaders(cluster, reader -> spareRings.add(reader.subscriber.sources.ring));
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
        for (int i = 0; i < readers.all.size(); i++) {
            patienceNs = Math.min(patienceNs, readers.all.get(i).subscriber.patienceNs());
        }
        return patienceNs;
    }

    /** How many copies of the stream it is reading. That is one while all its members keep up. */
    public int readers() {
        return readers.all.size();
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
        return readers.all.isEmpty() && arrivals.isEmpty() && queue.isEmpty() && failed.isEmpty();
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
        GroupMember member = new GroupMember(
                new MemberPlace(from, bookmark),
                readable(filter, from),
                handler,
                host.clock().nanoTime());
        accept(member);
        return member;
    }

    /** For another thread, {@linkplain Turns#runDuring during} a call: sets that member aside here, and sends all the others elsewhere. */
    void evacuate(GroupMember callee) {
        evacuations++;
        callee.setAside(host.clock().nanoTime());
        for (GroupReader reader : readers.all) {
            reader.isAside = true;
            reader.members().stream().filter(member -> member != callee).forEach(member -> reader.leave(member, null));
        }
        takeArrivals();
        queue.dropEnded();
        for (GroupMember member : queue.drain()) {
            if (member == callee) {
                queue.add(member);
            } else {
                elsewhere.accept(member);
            }
        }
        failed.forEach(elsewhere);
        failed.clear();
    }

    private int pollGuarded() {
        if (isPolling) {
            throw new IllegalStateException("A handler may not poll its own group; return from it first.");
        }
        isPolling = true;
        try {
            int work = startReaders() + readers.poll(owesReplaysATurn);
            long nowNs = host.clock().nanoTime();
            review(nowNs);
            if (!isClosed) {
                boolean isTidying = nowNs >= tidyDueNs;
                if (isTidying) {
                    tidy(nowNs);
                }
                work += readers.merge(isTidying, nowNs);
            }
            return work + reportFailures() + (arrivals.isEmpty() ? 0 : 1);
        } finally {
            isPolling = false;
        }
    }

    private void takeArrivals() {
        for (GroupMember member; (member = arrivals.poll()) != null; ) {
            if (member.failure != null) {
                failed.add(member);
            } else {
                queue.add(member);
            }
        }
    }

    /**
     * New members share a search only if it begins after they have joined. Those that start live have places of their own.
     * A poll begins one search at most, since each holds the live members up for a millisecond or so.
     */
    private int startReaders() {
        takeArrivals();
        if (queue.isEmpty()) {
            return 0;
        }
        int started = 0;
        for (Rank rank : Rank.ALL) {
            GroupMember next;
            while ((next = queue.peek(rank)) != null
                    && readers.makeRoomFor(next, rank, host.clock().nanoTime())) {
                boolean isSearch = !next.place.isFound();
                startReader(queue.take(rank), Long.MIN_VALUE);
                started++;
                if (isSearch) {
                    return started;
                }
            }
        }
        return started;
    }

    /** @param aloneUntilNs as {@link GroupReader#aloneUntilNs} */
    private void startReader(List<GroupMember> crowd, long aloneUntilNs) {
        List<GroupMember> members =
                crowd.stream().filter(member -> !member.hasEnded()).toList();
        if (members.isEmpty()) {
            return;
        }
        MemberPlace first = Collections.min(members, Comparator.comparingLong(member -> member.place.position)).place;
        try {
            Ring ring = spareRings.isEmpty() ? Subscriber.newRing(host, cluster) : spareRings.remove();
            Subscriber subscriber =
                    new Subscriber(host, network, cluster, key, first.from(), options.with(Filter.ALL), ring);
            subscriber.trustRelay(trustedRelay);
            first.begin(subscriber, context.pass().get(), cluster.settings().geometry());
            takeOverWait(subscriber, members);
            readers.all.add(new GroupReader(context, subscriber, members));
            readers.all.getLast().aloneUntilNs = aloneUntilNs;
        } catch (RuntimeException | OutOfMemoryError e) {
            KestrelException why = new KestrelException("The group cannot start a reader: " + e + ".", e);
            members.forEach(member -> member.end(why));
            failed.addAll(members);
        }
    }

    /** A member that has been told of a loss must not be told the opposite merely because its reader is new, or reads its stride again. */
    private void takeOverWait(Subscriber subscriber, List<GroupMember> members) {
        long strideEnd = cluster.settings().geometry().strideEnd(subscriber.cursor.offset());
        long reached = 0;
        long waitedNs = 0;
        for (GroupMember member : members) {
            long offset = member.place.isFound() ? member.place.offset() : 0;
            reached = offset < strideEnd ? Math.max(reached, offset) : reached;
            waitedNs =
                    Math.max(waitedNs, member.lacksSource ? cluster.settings().behindAfterNs() : member.place.waitedNs);
        }
        subscriber.sourceWatch.goOnFrom(reached, waitedNs, host.clock().nanoTime());
    }

    /** Acts on the deadlines of the members that are queued or waiting. */
    private void review(long nowNs) {
        owesReplaysATurn = nowNs >= reviewDueNs;
        if (!owesReplaysATurn) {
            return;
        }
        reviewDueNs = nowNs + Math.min(TIDYING_NS, harmfulLagNs(cluster));
        for (int i = 0; i < readers.all.size() && !isClosed; i++) {
            GroupReader reader = readers.all.get(i);
            if (reader.subscriber.lacksSource()
                    && nowNs - reader.startedNs >= cluster.settings().behindAfterNs()) {
                reader.releaseThoseAhead(nowNs);
            } else if (reader.hasWaiting()) {
                split(reader, reader.tellOverdue(nowNs), nowNs);
            }
        }
        if (!queue.isEmpty() && !isClosed) {
            tellQueued(nowNs);
        }
    }

    /** Gives those members readers of their own, as far as there is room. Otherwise they go on waiting for that one, which does move. */
    private void split(GroupReader reader, List<GroupMember> overdue, long nowNs) {
        int ways = Math.min(Math.min(SPLIT_WAYS, overdue.size()), readers.roomForSplits());
        for (int way = 0; way < ways; way++) {
            List<GroupMember> crowd = overdue.subList(way * overdue.size() / ways, (way + 1) * overdue.size() / ways);
            for (GroupMember member : crowd) {
                reader.remove(member);
                member.waitsSinceNs = nowNs;
            }
            startReader(crowd, nowNs + GroupMember.PATIENCE_NS);
        }
    }

    /** A queue that moves is no outage, so only the deadline counts unless a reader that holds it up is stuck. */
    private void tellQueued(long nowNs) {
        queue.dropEnded();
        boolean isStuck = readers.all.stream().anyMatch(GroupReader::isStuck);
        int evacuationsBefore = evacuations;
        for (GroupMember member : queue.members()) {
            if (evacuations != evacuationsBefore) {
                return;
            }
            long waitedNs = nowNs - member.waitsSinceNs;
            if (waitedNs >= cluster.settings().behindAfterNs()
                    && (isStuck || member.isOverdue(nowNs))
                    && !member.lacksSource
                    && !member.hasEnded()) {
                member.lacksSource = true;
                Throwable thrown = turns.call(member, GroupMember.Handler::onSourceLost, member.position());
                if (thrown != null) {
                    member.end(GroupMember.asFailure(thrown));
                    failed.add(member);
                }
            }
        }
    }

    /** Drops the members that were closed, and brings back those that have recovered. */
    private void tidy(long nowNs) {
        tidyDueNs = nowNs + TIDYING_NS;
        for (GroupReader reader : readers.all) {
            for (GroupMember member : reader.members()) {
                if (member.isClosed || (member.isAside && nowNs - member.asideSinceNs > ASIDE_NS && reader.isLevel())) {
                    member.isAside = false;
                    member.expectsToBlock = false;
                    reader.leave(member, null);
                }
            }
            if (reader.filter.isDueForNarrowing(nowNs) && reader.mayMerge()) {
                reader.filter.narrowTo(reader.members(), nowNs);
            }
        }
    }

    private Filter readable(Filter filter, From from) {
        return ReadRights.narrow(options.with(filter), from, key.grant()).filter();
    }

    private void onLeft(GroupMember member) {
        if (member.failure != null) {
            failed.add(member);
        } else if (!member.hasEnded()) {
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
        queue.members().forEach(GroupMember::close);
        for (GroupReader reader : readers.all) {
            reader.members().forEach(GroupMember::close);
            reader.subscriber.close();
        }
    }
}
