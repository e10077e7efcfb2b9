package io.kestrel.server;

import io.kestrel.archive.DiskWriter;
import io.kestrel.archive.Retention;
import io.kestrel.archive.Spares;
import io.kestrel.transport.Network;
import io.kestrel.transport.Worker;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.NanoClock;

/** The thread for disk work that no message waits for: retention, spare segments, scrubbing and repair. */
final class Housekeeping implements Worker {
    private static final long REVIEW_NS = TimeUnit.MILLISECONDS.toNanos(20);

    private final NanoClock clock;
    private final Network network;
    private final DiskWriter writer;
    private final Retention retention;
    private final Spares spares;
    private final Mender mender;

    private long reviewDueNs = Long.MIN_VALUE;
    private long dueNs;

    Housekeeping(
            NanoClock clock, Network network, DiskWriter writer, Retention retention, Spares spares, Mender mender) {
        this.clock = clock;
        this.network = network;
        this.writer = writer;
        this.retention = retention;
        this.spares = spares;
        this.mender = mender;
    }

    @Override
    public String name() {
        return "disk-housekeeping";
    }

    @Override
    public int doWork() {
        long nowNs = clock.nanoTime();
        long durable = writer.durable();
        if (nowNs >= reviewDueNs) {
            reviewDueNs = retention.review(durable, nowNs) ? nowNs : nowNs + REVIEW_NS;
        }
        dueNs = Math.min(reviewDueNs, Math.min(spares.prepare(durable, nowNs), mender.poll(durable, nowNs)));
        return 0;
    }

    @Override
    public Network network() {
        return network;
    }

    @Override
    public long patienceNs() {
        long nowNs = clock.nanoTime();
        return dueNs <= nowNs ? 0 : dueNs - nowNs;
    }

    @Override
    public boolean latencyMatters() {
        return false;
    }
}
