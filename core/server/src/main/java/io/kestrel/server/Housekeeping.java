package io.kestrel.server;

import io.kestrel.archive.DiskWriter;
import io.kestrel.archive.Retention;
import io.kestrel.archive.SegmentPreallocator;
import io.kestrel.server.integrity.Backfill;
import io.kestrel.server.integrity.Scrubber;
import io.kestrel.server.replica.DurabilityMark;
import io.kestrel.server.runtime.TimedWorker;
import io.kestrel.transport.Network;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.NanoClock;

/** The thread for disk work that no message waits for: retention, spare segments, scrubbing, repair, and watching the witness. */
final class Housekeeping extends TimedWorker {
    private static final long REVIEW_NS = TimeUnit.MILLISECONDS.toNanos(20);
    private static final long WITNESS_GAP_NS = TimeUnit.MILLISECONDS.toNanos(250);

    private final DiskWriter writer;
    private final Retention retention;
    private final Runnable reviewRecords;
    /** Null with a cold tier. */
    private final Backfill backfill;

    private final SegmentPreallocator preallocator;
    private final Scrubber scrubber;
    private final DurabilityMark witness;

    private long reviewDueNs = Long.MIN_VALUE;
    private long witnessDueNs = Long.MIN_VALUE;

    Housekeeping(
            NanoClock clock,
            Network network,
            DiskWriter writer,
            Retention retention,
            Runnable reviewRecords,
            Backfill backfill,
            SegmentPreallocator preallocator,
            Scrubber scrubber,
            DurabilityMark witness) {
        super(clock, network);
        this.witness = witness;
        this.writer = writer;
        this.retention = retention;
        this.reviewRecords = reviewRecords;
        this.backfill = backfill;
        this.preallocator = preallocator;
        this.scrubber = scrubber;
    }

    @Override
    public String name() {
        return "disk-housekeeping";
    }

    @Override
    public int doWork() {
        long nowNs = clock.nanoTime();
        long durable = writer.durable();
        if (nowNs >= witnessDueNs) {
            witnessDueNs = nowNs + WITNESS_GAP_NS;
            witness.lookForFile();
        }
        if (nowNs >= reviewDueNs) {
            reviewRecords.run();
            reviewDueNs = retention.review(durable, nowNs) ? nowNs : nowNs + REVIEW_NS;
        }
        dueNs = Math.min(reviewDueNs, Math.min(preallocator.prepare(durable, nowNs), scrubber.poll(durable, nowNs)));
        dueNs = backfill == null ? dueNs : Math.min(dueNs, backfill.poll(durable, nowNs));
        return 0;
    }
}
