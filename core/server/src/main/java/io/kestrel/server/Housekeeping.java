package io.kestrel.server;

import io.kestrel.archive.DiskWriter;
import io.kestrel.archive.ReadGate;
import io.kestrel.archive.Retention;
import io.kestrel.archive.SegmentPreallocator;
import io.kestrel.archive.Segments;
import io.kestrel.archive.StreamReader;
import io.kestrel.client.KestrelException;
import io.kestrel.client.Settings;
import io.kestrel.log.DiskState;
import io.kestrel.log.Memory;
import io.kestrel.server.integrity.Backfill;
import io.kestrel.server.integrity.Scrubber;
import io.kestrel.server.replica.NodeStorage;
import io.kestrel.server.retention.ExpiryDelay;
import io.kestrel.server.retention.PeerArchives;
import io.kestrel.server.retention.RetentionGrace;
import io.kestrel.server.runtime.NodeContext;
import io.kestrel.server.runtime.Resources;
import io.kestrel.server.runtime.TimedWorker;
import java.util.concurrent.TimeUnit;

/** The thread for disk work that no message waits for: retention, spare segments, scrubbing, repair, and watching the witness. */
final class Housekeeping extends TimedWorker {
    private static final long REVIEW_NS = TimeUnit.MILLISECONDS.toNanos(20);
    private static final long WITNESS_GAP_NS = TimeUnit.MILLISECONDS.toNanos(250);

    final Retention retention;
    final TimedWorker sparesHelper;

    private final NodeStorage storage;
    private final DiskWriter writer;
    private final PeerArchives peers;
    private final ArchiveServices archive;
    private final ExpiryDelay delay;
    private final RetentionGrace grace;
    private final boolean hadLog;
    private final long historyAtStart;
    /** Null with a cold tier. */
    private final Backfill backfill;

    private final SegmentPreallocator preallocator;
    private final Scrubber scrubber;

    private long reviewDueNs = Long.MIN_VALUE;
    private long witnessDueNs = Long.MIN_VALUE;

    Housekeeping(
            NodeContext node,
            Resources resources,
            NodeStorage storage,
            DiskWriter writer,
            PeerArchives peers,
            ArchiveServices archive) {
        super("disk-housekeeping", node.host().clock(), resources.network());
        this.storage = storage;
        this.writer = writer;
        this.peers = peers;
        this.archive = archive;
        this.hadLog = storage.chain.timeNs() > 0;
        this.historyAtStart = storage.history().id();
        Segments segments = storage.segments;
        Settings settings = node.settings();
        Memory memory = node.host().memory();
        Retention.Policy policy = new Retention.Policy(
                settings.diskBudgetBytes(), settings.expireBySize() && storage.store == null, settings.spareSegments());
        StreamReader reader = storage.ownReader(ReadGate.OPEN);
        this.retention = new Retention(
                segments, policy, archive.cold, reader, memory, archive.expiryRule.forOwnDisk(), node.counters());
        // The builds that had no limit without a budget recorded none.
        if (!archive.start.hasRecordOfOwnLimit() && retention.isOverImpliedLimit(writer.durable(), node.nowNs())) {
            throw new KestrelException("With expire_by_size and no disk_budget, this build would at once delete the"
                    + " oldest messages beyond two thirds of the disk, which it has kept so far; set a disk_budget, or"
                    + " turn expire_by_size off.");
        }
        boolean isFounding = storage.state().disk() == DiskState.FORMATTED && writer.durable() == 0;
        this.delay = new ExpiryDelay(node, archive.expiryRule);
        this.grace = new RetentionGrace(node, archive.expiryRule.retention(), segments, isFounding);
        retention.review(writer.durable(), node.nowNs());
        reviewRecords();
        this.preallocator = new SegmentPreallocator(
                segments, policy, storage.scheduler::hasTimeToSpare, memory, writer.durable(), node.nowNs());
        resources.add(preallocator::close);
        if (isFounding) {
            preallocator.prepareFirst();
        }
        SegmentPreallocator helper = preallocator.helper();
        this.sparesHelper = new TimedWorker("disk-spares", clock, resources.network()) {
            @Override
            public int doWork() {
                dueNs = helper.prepare(writer.durable(), clock.nanoTime());
                return 0;
            }
        };
        resources.add(helper::close);
        this.scrubber = new Scrubber(node, network, storage, writer, archive.digester, archive.rereads);
        this.backfill = storage.store == null ? new Backfill(node, network, storage, retention, peers) : null;
        if (backfill != null) {
            resources.add(backfill::close);
        }
    }

    @Override
    public int doWork() {
        long nowNs = clock.nanoTime();
        long durable = writer.durable();
        if (nowNs >= witnessDueNs) {
            witnessDueNs = nowNs + WITNESS_GAP_NS;
            storage.witness.lookForFile();
        }
        if (nowNs >= reviewDueNs) {
            reviewRecords();
            reviewDueNs = retention.review(durable, nowNs) ? nowNs : nowNs + REVIEW_NS;
        }
        dueNs = Math.min(reviewDueNs, Math.min(preallocator.prepare(durable, nowNs), scrubber.poll(durable, nowNs)));
        dueNs = backfill == null ? dueNs : Math.min(dueNs, backfill.poll(durable, nowNs));
        return 0;
    }

    private void reviewRecords() {
        if (hadLog && storage.history().id() != historyAtStart) {
            peers.onLossAccepted();
        }
        if (storage.guard != null) {
            storage.guard.record();
        }
        delay.review(() -> archive.cold.secondSegmentStart(retention));
        grace.review();
        archive.start.onReview(retention);
    }
}
