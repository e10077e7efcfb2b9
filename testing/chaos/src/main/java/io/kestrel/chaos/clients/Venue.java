package io.kestrel.chaos.clients;

import io.kestrel.chaos.history.Diary;
import io.kestrel.client.Cluster;
import io.kestrel.client.os.Hosts;
import io.kestrel.transport.Host;
import io.kestrel.transport.Key;
import io.kestrel.transport.Network;
import java.nio.file.Path;
import java.util.List;
import java.util.NavigableSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;

/** What the clients of one run share: the way to the cluster, the folder of the record, and their threads. */
public final class Venue {
    public static final long TIMEOUT_NS = TimeUnit.SECONDS.toNanos(1);

    private static final long POLL_NS = TimeUnit.MILLISECONDS.toNanos(5);

    public final Cluster cluster;
    public final Key key;
    /** From which limited keys are made; null unless the cluster is the run's own. */
    final Key nodeKey;

    public final Host host;
    /** Some positions that publishers were told, from which a subscriber may therefore start. */
    public final NavigableSet<Long> landmarks = new ConcurrentSkipListSet<>();

    /** The highest position that any publisher was told. */
    public final AtomicLong newest = new AtomicLong();

    /** How often a connection has begun, and ceased, to publish through the relay. */
    public final AtomicLong movesOntoRelay = new AtomicLong();

    public final AtomicLong movesOffRelay = new AtomicLong();

    private final Path folder;
    private final AtomicInteger diaries = new AtomicInteger();
    private final List<Throwable> failures = new CopyOnWriteArrayList<>();

    public Venue(Cluster cluster, Key key, Path folder) {
        this(cluster, key, null, folder);
    }

    public Venue(Cluster cluster, Key key, Key nodeKey, Path folder) {
        this.nodeKey = nodeKey;
        this.cluster = cluster;
        this.key = key;
        this.host = Hosts.of(cluster);
        this.folder = folder;
    }

    /** Returns whether the condition came true in time. */
    public static boolean await(long limitNs, BooleanSupplier condition) {
        for (long endNs = System.nanoTime() + limitNs; !condition.getAsBoolean(); LockSupport.parkNanos(POLL_NS)) {
            if (System.nanoTime() - endNs > 0) {
                return false;
            }
        }
        return true;
    }

    public static void sleep(long ms) {
        long endNs = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(ms);
        for (long leftNs = endNs - System.nanoTime(); leftNs > 0; leftNs = endNs - System.nanoTime()) {
            LockSupport.parkNanos(leftNs);
        }
    }

    public Diary diary(String name) {
        return new Diary(folder, name + "-" + diaries.incrementAndGet());
    }

    /** Gives a client its own thread, network and file. The future never fails; see {@link #failures}. */
    public CompletableFuture<Void> start(String name, BiConsumer<Network, Diary> client) {
        return CompletableFuture.runAsync(
                () -> {
                    try (Network network = host.networks().get();
                            Diary diary = diary(name)) {
                        client.accept(network, diary);
                    } catch (RuntimeException | Error e) {
                        failures.add(e);
                    }
                },
                Thread.ofPlatform().name(name).daemon()::start);
    }

    /** Whatever ended a client's thread. */
    public List<Throwable> failures() {
        return List.copyOf(failures);
    }
}
