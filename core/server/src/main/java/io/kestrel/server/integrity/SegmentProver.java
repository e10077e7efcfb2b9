package io.kestrel.server.integrity;

import io.kestrel.archive.DigestVerifier;
import io.kestrel.archive.ReadGate;
import io.kestrel.archive.SegmentDigester;
import io.kestrel.archive.Segments;
import io.kestrel.archive.StreamReader;
import io.kestrel.archive.Unproven;
import io.kestrel.log.TermBuffers;
import io.kestrel.server.disk.DiskScheduler;
import io.kestrel.server.disk.ReadClass;
import io.kestrel.server.replica.NodeStorage;
import io.kestrel.server.runtime.NodeContext;
import io.kestrel.server.tiering.StoredRanges;
import io.kestrel.transport.AbstractWorker;
import io.kestrel.transport.Network;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The thread that proves the {@link Unproven} segments which readers ask for. It hashes each whole, as fast as the disk allows, and
 * puts the digest to a {@link DigestVote}. Meanwhile readers are told to try another source. It also runs the {@link TailCheck}.
 */
public final class SegmentProver extends AbstractWorker {
    private static final long RETRY_NS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final long TAIL_LOOK_NS = TimeUnit.MILLISECONDS.toNanos(1);
    private static final long IDLE_NS = TimeUnit.SECONDS.toNanos(1);

    /** A damaged segment cannot be hashed whole. If it is not repaired in this time, the rest of it goes to the {@link StrideCheck}. */
    private static final long REPAIR_PATIENCE_NS = TimeUnit.SECONDS.toNanos(3);

    private static final long UNDAMAGED = Long.MAX_VALUE;

    private static final class Job {
        final long segment;
        long position;
        long dueNs = Long.MIN_VALUE;
        long repairDueNs = UNDAMAGED;
        /** Whether the segment's damage has lasted, so that its strides are checked one by one. */
        boolean goesByStride;
        /** Whether a reader has asked since the last such pass began. */
        boolean isWanted;

        Job(long segment) {
            this.segment = segment;
            this.position = segment;
        }
    }

    private final NodeContext node;
    private final Segments segments;
    private final Unproven unproven;
    private final ReadGate gate;
    private final StreamReader reader;
    private final DigestVerifier digestVerifier;
    private final DigestVote vote;
    private final RangeVote rangeVote;
    private final TailCheck tailCheck;
    private final StrideCheck strideCheck;
    private final TermBuffers terms;
    private final UnsafeBuffer stride;
    /** By segment, in the order in which they were asked for. */
    private final SequencedMap<Long, Job> jobs = new LinkedHashMap<>();

    private Job current;

    /** @param leader as for {@link SilenceRule} */
    public SegmentProver(
            NodeContext node,
            Network network,
            NodeStorage storage,
            SegmentDigester digester,
            StoredRanges storedRanges,
            IntSupplier leader) {
        super("disk-prover", network);
        this.node = node;
        this.segments = storage.segments;
        this.unproven = segments.unproven();
        this.gate = storage.scheduler.gate(ReadClass.LOOKUP, network);
        this.reader = storage.ownReader(ReadGate.OPEN);
        this.digestVerifier = new DigestVerifier(segments, digester, node.host().memory(), network::giveWay);
        SilenceRule silence = new SilenceRule(node, leader);
        this.rangeVote = new RangeVote(node, network, storage, silence, storedRanges);
        this.vote = new DigestVote(node, network, storage, digester, jobs::containsKey, silence, storedRanges);
        this.tailCheck = new TailCheck(node, storage, rangeVote);
        this.strideCheck = new StrideCheck(storage, rangeVote);
        this.terms = storage.terms;
        this.stride = node.host().memory().allocate(node.geometry().strideBytes());
        unproven.setProver(network::wake);
    }

    @Override
    public int doWork() {
        long nowNs = node.nowNs();
        rangeVote.poll(nowNs);
        boolean tailAdvanced = tailCheck.poll();
        strideCheck.poll();
        vote.poll(nowNs);
        for (Long segment; (segment = unproven.nextWanted()) != null; ) {
            jobs.computeIfAbsent(segment, Job::new).isWanted = true;
        }
        if (current == null && !jobs.isEmpty()) {
            current = nextJob(nowNs);
        }
        boolean jobAdvanced = current != null && (current.goesByStride ? compareStride(nowNs) : hashStride(nowNs));
        return tailAdvanced || jobAdvanced ? 1 : 0;
    }

    @Override
    public long patienceNs() {
        if (current != null || rangeVote.awaitsAnswers()) {
            return DiskScheduler.RETRY_NS;
        }
        if (!tailCheck.isIdle()) {
            return TAIL_LOOK_NS;
        }
        return jobs.isEmpty() && vote.isIdle() ? IDLE_NS : RETRY_NS;
    }

    @Override
    public boolean worksInBulk() {
        return true;
    }

    /** Round robin among the jobs that can be hashed now; null if there is none. */
    private Job nextJob(long nowNs) {
        for (int left = jobs.size(); left > 0; left--) {
            Job job = jobs.pollFirstEntry().getValue();
            if (!needsProof(job.segment)) {
                strideCheck.forget(job.segment, end(job.segment));
                continue;
            }
            jobs.put(job.segment, job);
            if (!vote.isOpenOn(job.segment) && !awaitsRepair(job, nowNs) && nowNs >= job.dueNs) {
                job.position = job.segment;
                job.isWanted &= !job.goesByStride;
                return job;
            }
        }
        return null;
    }

    private boolean needsProof(long segment) {
        return segment >= segments.oldest()
                && end(segment) <= reader.commit()
                && !segments.strideHashes().has(segment);
    }

    private boolean awaitsRepair(Job job, long nowNs) {
        Long damaged = segments.damaged().ceiling(job.segment);
        boolean isDamaged = damaged != null && damaged < end(job.segment);
        job.repairDueNs = isDamaged ? Math.min(job.repairDueNs, nowNs + REPAIR_PATIENCE_NS) : UNDAMAGED;
        job.goesByStride = isDamaged && (nowNs >= job.repairDueNs || segments.isMissing(damaged));
        return isDamaged && !(job.goesByStride && job.isWanted);
    }

    /** Returns false if the peers have yet to answer for the last stride, or the disk has no time. Memory is the tail check's. */
    private boolean compareStride(long nowNs) {
        if (rangeVote.awaitsAnswers() || gate.enter() == 0) {
            return false;
        }
        if (current.position < terms.floor()) {
            strideCheck.begin(current.position);
        }
        gate.leave();
        current.position += stride.capacity();
        if (current.position == end(current.segment)) {
            endPass(nowNs);
        }
        return true;
    }

    /** Returns false if the disk has no time for it now. */
    private boolean hashStride(long nowNs) {
        if (gate.enter() == 0) {
            return false;
        }
        int resets = segments.resets();
        boolean isRead = reader.read(current.position, stride) == stride.capacity();
        gate.leave();
        if (isRead) {
            digestVerifier.onIntact(current.position, stride, resets);
            current.position += stride.capacity();
        }
        if (!isRead || current.position == end(current.segment)) {
            endPass(nowNs);
        }
        return true;
    }

    private void endPass(long nowNs) {
        current.dueNs = nowNs + RETRY_NS;
        current = null;
    }

    private long end(long segment) {
        return segment + node.geometry().segmentBytes();
    }
}
