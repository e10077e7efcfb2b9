package io.kestrel.client;

import io.kestrel.log.Filter;
import io.kestrel.log.From;
import io.kestrel.transport.Host;
import io.kestrel.transport.Key;
import io.kestrel.transport.Network;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;

/**
 * A {@link SubscriberGroup} with a thread of its own, on which the handlers are called. If one blocks for an eighth of {@code behind_after},
 * it keeps that thread and the bytes that it was given, and a spare thread takes over its neighbours. One that is merely slow is moved to
 * a thread of its own. Either comes back when it has caught up. Any thread may use this class.
 *
 * <pre>{@code
 * SubscriptionGroup group = kestrel.group();
 * GroupMember desk = group.join(From.LIVE, Filter.ofTopics(7, 12), message -> show(message.bytes()));
 * }</pre>
 */
public final class SubscriptionGroup implements AutoCloseable {
    /** The watcher counts its own looks, so that a pause of the whole process is not taken for a blocked handler. */
    private static final int LOOKS_PER_BLOCK = 4;

    private static final long MIN_LOOK_NS = TimeUnit.MILLISECONDS.toNanos(1);

    private record Shift(SubscriberGroup group, Network network) {}

    private final Host host;
    private final Function<Network, SubscriberGroup> groups;
    private final List<Shift> shifts = new CopyOnWriteArrayList<>();
    /** Has all the members but those that are set aside. It changes under this object's lock, as do {@link #shifts}. */
    private volatile Shift main;

    private volatile boolean isClosed;

    /** The options' filter is not used, as each member has its own. */
    public SubscriptionGroup(Host host, Cluster cluster, Key key, Subscriber.Options options) {
        this(host, cluster, key, options, 0);
    }

    SubscriptionGroup(Host host, Cluster cluster, Key key, Subscriber.Options options, long trustedRelay) {
        this.host = host;
        SubscriberGroup.Family family = new SubscriberGroup.Family(
                trustedRelay, new AtomicLong(), SubscriptionGroup::clearInterrupt, this::place);
        this.groups = network -> new SubscriberGroup(host, network, cluster, key, options, family);
        synchronized (this) {
            this.main = startShift();
        }
        long lookNs = Math.max(MIN_LOOK_NS, SubscriberGroup.harmfulLagNs(cluster) / LOOKS_PER_BLOCK);
        Thread.ofPlatform().name("kestrel-group-watch").daemon().start(() -> watch(lookNs));
    }

    /** As {@link SubscriberGroup#join(From, Filter, GroupMember.Handler)}. */
    public synchronized GroupMember join(From from, Filter filter, GroupMember.Handler handler) {
        return main.group.join(from, filter, handler);
    }

    /** As {@link SubscriberGroup#join(Bookmark, Filter, GroupMember.Handler)}. */
    public synchronized GroupMember join(Bookmark bookmark, Filter filter, GroupMember.Handler handler) {
        return main.group.join(bookmark, filter, handler);
    }

    /** How many threads call handlers at present: one, and one more for each member that blocks, and for up to 64 that are slow. */
    public int threads() {
        return shifts.size();
    }

    /** Closes every member too. It waits up to a second for each handler that is running on another thread. */
    @Override
    public void close() {
        synchronized (this) {
            isClosed = true;
        }
        for (Shift shift : shifts) {
            shift.network.wake();
            shift.group.close();
        }
    }

    boolean isClosed() {
        return isClosed;
    }

    /** Beyond the limit, or if the host has no thread to spare, a slow member is set aside within the main thread, and gets the time that is left. */
    private synchronized void place(GroupMember member) {
        Shift own = member.isAside && (member.expectsToBlock || shifts.size() <= GroupReaders.MAX_READERS)
                ? tryStartShift()
                : null;
        (own == null ? main : own).group.accept(member);
    }

    private Shift tryStartShift() {
        try {
            return isClosed ? null : startShift();
        } catch (OutOfMemoryError | UncheckedIOException _) {
            return null;
        }
    }

    private Shift startShift() {
        Network network = host.networks().get();
        try {
            Shift shift = new Shift(groups.apply(network), network);
            Thread.ofPlatform().name("kestrel-group").daemon(false).start(() -> run(shift));
            shifts.add(shift);
            return shift;
        } catch (RuntimeException | OutOfMemoryError e) {
            network.close();
            throw e;
        }
    }

    private void run(Shift shift) {
        try (Network network = shift.network;
                SubscriberGroup group = shift.group) {
            while (!isClosed && (shift == main || !group.isEmpty() || isStillNeeded(shift))) {
                try {
                    if (group.poll() == 0) {
                        network.await(group.patienceNs());
                    }
                } catch (Throwable e) {
                    Thread.currentThread().getUncaughtExceptionHandler().uncaughtException(Thread.currentThread(), e);
                }
                // An interrupt that came between two calls would keep the thread from sleeping.
                clearInterrupt();
            }
        } finally {
            shifts.remove(shift);
        }
    }

    /** A handler's interrupt is its own, and would end its neighbour's next blocking call. */
    private static void clearInterrupt() {
        boolean _ = Thread.interrupted();
    }

    /** A new shift is given its work under the lock. */
    private synchronized boolean isStillNeeded(Shift shift) {
        return shift == main || !shift.group.isEmpty();
    }

    private void watch(long lookNs) {
        long seen = Turns.NONE;
        for (int looks = 0; !isClosed; LockSupport.parkNanos(lookNs)) {
            long turn = main.group.turns.current();
            looks = turn == seen && turn != Turns.NONE ? looks + 1 : 0;
            seen = turn;
            if (looks >= LOOKS_PER_BLOCK) {
                looks = 0;
                takeOver(turn);
            }
        }
    }

    private synchronized void takeOver(long turn) {
        SubscriberGroup blocked = main.group;
        // Closing a shared arena is a handshake with every thread: the JVM's counterpart of membarrier(2).
        blocked.turns.runDuring(turn, () -> Arena.ofShared().close(), callee -> {
            Shift spare = tryStartShift();
            if (spare != null) {
                main = spare;
                blocked.evacuate(callee);
            }
        });
    }
}
