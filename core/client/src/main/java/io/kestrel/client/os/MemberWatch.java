package io.kestrel.client.os;

import io.kestrel.client.Cluster;
import io.kestrel.client.members.MemberDirectory;
import io.kestrel.client.status.StatusClient;
import io.kestrel.log.StreamId;
import io.kestrel.transport.Host;
import io.kestrel.transport.Key;
import io.kestrel.transport.Network;
import java.io.UncheckedIOException;
import java.lang.ref.WeakReference;
import java.util.Optional;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Asks for the members now and then on behalf of a client that has no gateway and reads nothing. Such a client hears of no change, and would find no
 * node once all that it knows of had been replaced. All watches share one thread, which ends with the last of them.
 */
public final class MemberWatch {
    private static final long GAP_NS = TimeUnit.SECONDS.toNanos(3);
    private static final long PATIENCE_NS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final ScheduledThreadPoolExecutor TIMER = new ScheduledThreadPoolExecutor(
            1, Thread.ofPlatform().name("member-watch").daemon().factory());

    static {
        TIMER.setKeepAliveTime(GAP_NS, TimeUnit.NANOSECONDS);
        TIMER.allowCoreThreadTimeOut(true);
    }

    private final Host host;
    private final Cluster given;
    private final Key key;
    private final BooleanSupplier isIdle;
    private long streamId = StreamId.UNKNOWN;
    private volatile boolean isStopped;

    public MemberWatch(Host host, Cluster given, Key key, BooleanSupplier isIdle) {
        this.host = host;
        this.given = given;
        this.key = key;
        this.isIdle = isIdle;
    }

    /** The timer's reference is weak, so a client that is dropped without being closed stops asking too. */
    public void start() {
        WeakReference<MemberWatch> watch = new WeakReference<>(this);
        try {
            var _ = TIMER.schedule(
                    () -> Optional.ofNullable(watch.get()).ifPresent(MemberWatch::tick), GAP_NS, TimeUnit.NANOSECONDS);
        } catch (OutOfMemoryError noThread) {
            // The task stays queued until a later client gets the thread.
        }
    }

    public void stop() {
        isStopped = true;
    }

    private void tick() {
        if (isStopped) {
            return;
        }
        start();
        if (isIdle.getAsBoolean()) {
            try (Network network = host.networks().get()) {
                ask(network, MemberDirectory.ofProgram(host, given));
            } catch (UncheckedIOException noSocket) {
                // The next tick tries again.
            }
        }
    }

    /** Only a confirmed leader shows that the answers are not those of a stream that was given up. */
    private void ask(Network network, MemberDirectory directory) {
        try (StatusClient client = new StatusClient(host, network, directory.cluster(), key)) {
            long deadlineNs = host.clock().nanoTime() + PATIENCE_NS;
            while (client.confirmedLeader().isEmpty() && host.clock().nanoTime() < deadlineNs) {
                if (client.poll() == 0) {
                    network.await(StatusClient.PATIENCE_NS);
                }
            }
            client.confirmedLeader().ifPresent(leader -> {
                if (StreamId.differ(streamId, leader.streamId())) {
                    directory.forget();
                } else {
                    directory.learn(client.cluster().memberList());
                }
                streamId = leader.streamId();
            });
        }
    }
}
