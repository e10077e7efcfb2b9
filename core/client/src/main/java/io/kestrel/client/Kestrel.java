package io.kestrel.client;

import io.kestrel.client.os.ClusterFile;
import io.kestrel.client.os.Hosts;
import io.kestrel.client.os.KeyFile;
import io.kestrel.client.os.MemberWatch;
import io.kestrel.log.Filter;
import io.kestrel.log.From;
import io.kestrel.log.StreamId;
import io.kestrel.transport.Host;
import io.kestrel.transport.Key;
import io.kestrel.transport.Open;
import io.kestrel.transport.os.WorkerThread;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * The plain form of the client, for ordinary threaded code. Its gateways share one connection and one thread.
 * It finds the leader, resends after a fail-over and resumes subscriptions by itself.
 *
 * <pre>{@code
 * try (Kestrel kestrel = Kestrel.connect(Path.of("cluster.toml"))) {
 *     Outcome outcome = kestrel.gateway(12).publish("buy 100".getBytes(UTF_8));
 *     for (Delivery message : kestrel.subscribe(From.START)) {
 *         System.out.println(message.position() + " " + new String(message.bytes(), UTF_8));
 *     }
 * }
 * }</pre>
 *
 * <p>The JVM needs {@code --add-opens java.base/jdk.internal.misc=ALL-UNNAMED}, {@code --add-opens
 * java.base/java.util.zip=ALL-UNNAMED} and {@code --enable-native-access=ALL-UNNAMED}.
 */
public final class Kestrel implements AutoCloseable {
    /** @param timeout how long a message may wait for its outcome, and a subscription for its starting place */
    public record Options(Via via, Duration timeout) {
        public static final Options DEFAULTS = new Options(Via.AUTO, Duration.ofSeconds(5));

        long timeoutNs() {
            return Math.min(TimeUnit.NANOSECONDS.convert(timeout), Long.MAX_VALUE / 4);
        }
    }

    private record Running(GatewayWorker gatewayWorker, WorkerThread thread) {}

    private static final long SECOND_CLOSE_PATIENCE_NS = TimeUnit.SECONDS.toNanos(5);

    private final Cluster cluster;
    private final Key key;
    private final Options options;
    private final Host host;
    private final MemberWatch memberWatch;
    private final List<Subscription> subscriptions = new ArrayList<>();
    private final List<SubscriptionGroup> groups = new ArrayList<>();
    /** Twins have their own, as a leader ends a connection's attempt to hold a twin's later messages back. */
    private final Map<Boolean, Running> byTwinship = new ConcurrentHashMap<>();

    private final Set<Thread> owners = ConcurrentHashMap.newKeySet();
    private final CompletableFuture<Void> allEnded = new CompletableFuture<>();
    private long ownRelay;
    private boolean closed;

    private Kestrel(Cluster cluster, Key key, Options options) {
        this.cluster = cluster;
        this.key = key;
        this.options = options;
        this.host = Hosts.of(cluster);
        this.memberWatch = new MemberWatch(host, cluster, key, this::checkIsIdle);
    }

    /** Connects with the operator's key, which lies beside the cluster file. */
    public static Kestrel connect(Path clusterFile) {
        return connect(clusterFile, clusterFile.resolveSibling(KeyFile.OPERATOR));
    }

    public static Kestrel connect(Path clusterFile, Path keyFile) {
        return connect(ClusterFile.read(clusterFile), KeyFile.read(keyFile), Options.DEFAULTS);
    }

    /** Returns at once: the cluster need not be up yet. */
    public static Kestrel connect(Cluster cluster, Key key, Options options) {
        if (key.clusterId() != cluster.id()) {
            throw new KestrelException("This key is another cluster's; use one that was made for this cluster.");
        }
        Kestrel kestrel = new Kestrel(cluster, key, options);
        kestrel.memberWatch.start();
        return kestrel;
    }

    /**
     * Takes over a client ID. Any earlier gateway of it, in any process, is fenced; if a later one has it by then, this one
     * is. If the cluster cannot do that within the timeout, the gateway tries again only when it is next used. Keep and reuse
     * the gateway, as this client holds on to each until it has ended.
     */
    public Gateway gateway(int client) {
        return open(client, false, 0);
    }

    /**
     * As {@link #gateway(int)}, for a caller that will go on from that number. If the number skips ahead, nobody is fenced,
     * and {@link Gateway#lastSequenced} throws.
     */
    public Gateway gateway(int client, long firstSeq) {
        return open(client, false, firstSeq);
    }

    /**
     * Asks the leader who has a client ID, and changes nothing. The key must allow publishing as that client.
     *
     * @throws KestrelException if no leader answers within the timeout
     */
    public Holder holder(int client) {
        return tenure(client).holder();
    }

    /** As {@link #holder}, with what a relay needs besides. */
    public Tenure tenure(int client) {
        return workerFor(client, false).tenure(client);
    }

    /**
     * As {@link #gateway(int, long)}, but only from that holder. If the client ID has been opened since, this gateway fences nobody,
     * and ends as {@link Failure#FENCED}. If the cluster has lost part of the stream since, it ends as
     * {@link Failure#LOST}. It counts as having begun when the holder was asked for.
     */
    public Gateway takeOver(Holder from, long firstSeq) {
        return open(from.client(), false, FenceRequest.takingOver(from, firstSeq));
    }

    /**
     * As {@link #takeOver}, but in that gateway's place: a standby that began to open after that one still counts as
     * newer. {@link Gateway#lastSequenced} throws {@link NotResumedException} if the ID is no longer that gateway's. If the holder is twins, it joins them.
     *
     * <p>Of several that resume from one holder, one wins and the rest are fenced, whichever answers are lost. Until the cluster's
     * version is 10, a leader may be unable to say which has won. The gateway then ends as {@link Failure#OPEN_AGAIN}; ask for the holder again.
     */
    public Gateway resume(Holder holder, long firstSeq) {
        long nowNs = host.clock().nanoTime();
        return open(
                holder.client(),
                holder.isTwins(),
                FenceRequest.succeeding(holder, firstSeq, nowNs, Open.Resumer.SUCCESSOR));
    }

    /** As {@link #resume(Holder, long)}, for a relay that publishes for another program. It never joins twins. */
    public Gateway resume(Holder holder, long firstSeq, Open.Resumer resumer) {
        return open(
                holder.client(),
                false,
                FenceRequest.resuming(holder, firstSeq, host.clock().nanoTime(), resumer));
    }

    /**
     * Shares a client ID with twins that publish the same bytes under the same explicit numbers, so that the stream
     * holds one of each for as long as any twin lives. The first copy of a number wins, right or wrong: a twin that sends other
     * bytes is refused and {@linkplain Gateway#hasEnded ends}, and nothing that it sent later gets in.
     * This client's twins share a second connection and thread.
     */
    public Gateway twin(int client) {
        return open(client, true, 0);
    }

    /**
     * Only for code that runs inside the relay with that address: later subscriptions go on believing it when no node
     * vouches for it. Any other program would be misled by whoever holds that relay's key after it is revoked. So it is
     * off by default. See journal/switches.md.
     */
    public synchronized void trustOwnRelay(long address) {
        ownRelay = address;
    }

    /**
     * Waits until the starting place has been found.
     *
     * @throws KestrelException if it is not in the stream, or nothing answers within the timeout
     */
    public Subscription subscribe(From from) {
        return subscribe(from, StreamId.UNKNOWN);
    }

    /**
     * As {@link #subscribe(From)}, for a place that was saved together with its {@link Subscription#streamId}.
     *
     * @throws KestrelException also if the cluster has been formatted again since then
     */
    public Subscription subscribe(From from, long streamId) {
        return subscribe(from, streamId, Filter.ALL);
    }

    /** As {@link #subscribe(From)}, for some topics or client IDs only, or with events. */
    public Subscription subscribe(From from, Filter filter) {
        return subscribe(from, StreamId.UNKNOWN, filter);
    }

    /** As {@link #subscribe(From, long)}, with a filter. */
    public Subscription subscribe(From from, long streamId, Filter filter) {
        Subscription subscription = newSubscription(from, streamId, filter);
        subscription.locate();
        return subscription;
    }

    /**
     * Resumes where {@link Subscription#bookmark} said.
     *
     * @throws UnmatchedBookmarkException if the stream does not contain what was read before that
     */
    public Subscription subscribe(Bookmark bookmark) {
        return subscribe(bookmark, Filter.ALL);
    }

    /** As {@link #subscribe(Bookmark)}, with a filter that passes the message or event that was read last. */
    public Subscription subscribe(Bookmark bookmark, Filter filter) {
        Subscription subscription = newSubscription(bookmark.from(), bookmark.streamId(), filter);
        subscription.expect(bookmark);
        subscription.locate();
        return subscription;
    }

    /** Starts a thread on which any number of subscribers share one reader. It ends with this client. */
    public SubscriptionGroup group() {
        return group(new Subscriber.Options(options.via(), List.of()));
    }

    /** As {@link #group()}, with a choice of sources. */
    public synchronized SubscriptionGroup group(Subscriber.Options sources) {
        requireOpen();
        groups.removeIf(SubscriptionGroup::isClosed);
        groups.add(new SubscriptionGroup(host, cluster, key, sources, ownRelay));
        return groups.getLast();
    }

    private Subscription newSubscription(From from, long streamId, Filter filter) {
        Subscription subscription;
        synchronized (this) {
            requireOpen();
            subscriptions.removeIf(Subscription::isClosed);
            subscription = new Subscription(host, cluster, key, from, streamId, filter, options);
            subscription.trustRelay(ownRelay);
            subscriptions.add(subscription);
        }
        return subscription;
    }

    /**
     * How many messages the stream has had, counting all that were acknowledged or delivered before this call. {@link
     * From#number} of one more is then the next to come.
     *
     * @throws KestrelException if nothing answers within the timeout
     */
    public long messageCount() {
        long end;
        long historyStart;
        try (Subscription live = subscribe(From.LIVE)) {
            end = live.position();
            historyStart = live.historyStart();
        }
        // Only a batch holds the count, and the last stride starts with one, as does a new history.
        try (Subscription tail = subscribe(From.position(
                Math.max(historyStart, cluster.settings().geometry().strideStart(end - 1))))) {
            return tail.countThrough(end);
        }
    }

    /**
     * Ends every gateway and subscription without waiting for the cluster. Whatever is unanswered is reported as unknown, or as refused if it never had a
     * number. That has been done when any call of this returns, except a callback's. A call that finds another under way waits for
     * that for 5 s at most, since a callback may be waiting for the caller, as {@link System#exit} waits for a shutdown hook.
     */
    @Override
    public void close() {
        if (beginClosing()) {
            endAll();
        } else if (!owners.contains(Thread.currentThread())) {
            allEnded.copy()
                    .completeOnTimeout(null, SECOND_CLOSE_PATIENCE_NS, TimeUnit.NANOSECONDS)
                    .join();
        }
    }

    /** Returns false if another call has begun it. */
    private synchronized boolean beginClosing() {
        if (closed) {
            return false;
        }
        byTwinship.values().forEach(running -> running.gatewayWorker.requireMayBlock());
        closed = true;
        memberWatch.stop();
        return true;
    }

    private void endAll() {
        // The futures are now completed on this thread, so it must not be held either.
        owners.add(Thread.currentThread());
        try {
            subscriptions.forEach(Subscription::close);
            groups.forEach(SubscriptionGroup::close);
            for (Running running : byTwinship.values()) {
                running.thread.close();
                running.gatewayWorker.end(Failure.CLOSED.reason());
            }
        } finally {
            owners.remove(Thread.currentThread());
            allEnded.complete(null);
        }
    }

    private Gateway open(int client, boolean twin, long firstSeq) {
        return open(client, twin, new FenceRequest(host.clock().nanoTime(), firstSeq));
    }

    private synchronized Gateway open(int client, boolean twin, FenceRequest fenceRequest) {
        GatewayWorker gatewayWorker = workerFor(client, twin);
        return new Gateway(gatewayWorker, gatewayWorker.open(client, twin, fenceRequest));
    }

    private synchronized GatewayWorker workerFor(int client, boolean twin) {
        requireOpen();
        RequestTracker.requireMayPublish(key.grant(), client);
        return byTwinship.computeIfAbsent(twin, this::start).gatewayWorker;
    }

    private Running start(boolean twins) {
        GatewayWorker started = new GatewayWorker(host, cluster, key, options, owners);
        started.onEachOpening(holder -> Optional.ofNullable(byTwinship.get(!twins))
                .ifPresent(other -> other.gatewayWorker.onOpenedElsewhere(holder)));
        Consumer<Throwable> onFailure = e -> started.end("the client failed (" + e + "); connect again");
        try {
            return new Running(started, WorkerThread.start(started, 0, onFailure));
        } catch (OutOfMemoryError noThread) {
            onFailure.accept(noThread);
            throw noThread;
        }
    }

    /** Whether nothing has talked to the nodes since the last call. A subscription does so only while it is read. */
    private synchronized boolean checkIsIdle() {
        boolean isIdle = byTwinship.isEmpty();
        for (Subscription subscription : subscriptions) {
            isIdle &= !subscription.wasPolled;
            subscription.wasPolled = false;
        }
        return isIdle;
    }

    private void requireOpen() {
        if (closed) {
            throw new IllegalStateException("this client is closed");
        }
    }
}
