package io.kestrel.server.integrity;

import io.kestrel.archive.DigestVerifier;
import io.kestrel.archive.Disk;
import io.kestrel.archive.DiskWriter;
import io.kestrel.archive.HintFile;
import io.kestrel.archive.ReadGate;
import io.kestrel.archive.RecordType;
import io.kestrel.archive.RepairCheck;
import io.kestrel.archive.SegmentDigester;
import io.kestrel.archive.Segments;
import io.kestrel.archive.StreamReader;
import io.kestrel.archive.StrideSet;
import io.kestrel.client.feed.Upstream;
import io.kestrel.log.Geometry;
import io.kestrel.log.Ring;
import io.kestrel.log.TermBuffers;
import io.kestrel.server.disk.ReadClass;
import io.kestrel.server.replica.NodeStorage;
import io.kestrel.server.runtime.NodeContext;
import io.kestrel.transport.Host;
import io.kestrel.transport.Network;
import java.util.concurrent.TimeUnit;
import org.agrona.BitUtil;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Finds rot by re-reading the archive as fast as the operator and the {@link io.kestrel.server.disk.DiskScheduler} allow, and replaces damaged strides with a peer's.
 * It keeps its place across restarts. A start reads only the log's end, and a disk is likeliest to have changed while its node was down, so the
 * first round is hurried.
 */
public final class Scrubber {
    private static final long PATIENCE_NS = TimeUnit.SECONDS.toNanos(2);
    private static final long RETRY_NS = TimeUnit.MILLISECONDS.toNanos(10);
    /** A small archive is not worth reading over and over. */
    private static final int MIN_ROUND_STRIDES = 1024;
    /** One stride of memory is checked this often at the most, and never more often than one of the disk. */
    private static final long MEMORY_GAP_NS = TimeUnit.MILLISECONDS.toNanos(50);

    /** The least pace of the first round, if the disk has nothing more urgent to do. */
    private static final long HURRIED_BYTES_PER_SECOND = 128 << 20;

    private static final long SAVE_GAP_NS = TimeUnit.SECONDS.toNanos(2);

    private final NodeContext node;
    private final Network network;
    private final DiskWriter writer;
    private final ReadGate scrubGate;
    private final ReadGate rereadGate;
    private final DiskRereads rereads;
    private final Segments segments;
    private final TermBuffers terms;
    private final DigestVerifier digestVerifier;
    private final RepairCheck repairCheck;
    private final StreamReader reader;
    private final Geometry geometry;
    private final Ring ring;
    private final UnsafeBuffer scrubbed;
    private final long scrubGapNs;
    private final long hurriedGapNs;
    private final HintFile<Long> hintFile;

    private ReadGate entered;
    private int pieceBytes;
    /** Where the reading for an audit has come to, or -1; and where it ends. */
    private long rereadAt = -1;

    private long rereadEnd;
    private long scrubAt;
    /** How much is left of the first round. */
    private long hurriedBytes;

    private long saveDueNs;
    private long memoryAt;
    private long memoryDueNs = Long.MIN_VALUE;
    private long settledEnd;
    private long scrubDueNs;
    private long roundStartedNs;
    private Upstream upstream;
    private long stride = -1;
    private int resets;
    private long deadlineNs;
    /** A repair has failed since there was last no damage. */
    private boolean hasAskedInVain;
    /** The last that was asked for out of turn, as the newest damage. */
    private long newestAsked = -1;

    public Scrubber(
            NodeContext node,
            Network network,
            NodeStorage storage,
            DiskWriter writer,
            SegmentDigester digester,
            DiskRereads rereads) {
        Host host = node.host();
        long bytesPerSecond = node.settings().scrubBytesPerSecond();
        this.node = node;
        this.network = network;
        this.writer = writer;
        this.rereads = rereads;
        this.segments = storage.segments;
        this.terms = storage.terms;
        this.scrubGate = storage.scheduler.gate(ReadClass.SCRUB, network);
        this.rereadGate = storage.scheduler.gate(ReadClass.REPLAY, network);
        this.digestVerifier = new DigestVerifier(segments, digester, host.memory(), network::giveWay);
        this.repairCheck = new RepairCheck(segments, terms, host.memory());
        this.geometry = segments.geometry();
        this.reader = storage.ownReader(ReadGate.OPEN);
        this.ring = new Ring(host.memory().allocate(geometry.strideBytes()));
        this.scrubbed = host.memory().allocate(geometry.strideBytes());
        this.scrubGapNs = bytesPerSecond == 0 ? 0 : (long) (1e9 * geometry.strideBytes() / bytesPerSecond);
        this.hurriedGapNs = Math.min(scrubGapNs, (long) (1e9 * geometry.strideBytes() / HURRIED_BYTES_PER_SECOND));
        this.hurriedBytes = geometry.strideStart(writer.durable()) - segments.oldest();
        this.hintFile = segments.hintFile(RecordType.ofLong("scrubbed"));
        // Files that are missing from the log's start are known at once, and need not wait for their turn.
        this.scrubAt = segments.firstFile() > segments.oldest() ? 0 : geometry.segmentStart(hintFile.get());
        this.roundStartedNs = host.clock().nanoTime();
        this.saveDueNs = roundStartedNs + SAVE_GAP_NS;
        this.scrubDueNs = bytesPerSecond == 0 ? Long.MAX_VALUE : roundStartedNs;
    }

    /** Returns when to come back at the latest. */
    public long poll(long durable, long nowNs) {
        long rereadDueNs = reread(durable, nowNs);
        if (nowNs >= scrubDueNs) {
            try {
                scrub(durable, nowNs);
            } catch (Disk.CannotOpen _) {
                skipSegment(durable, nowNs);
            }
            scrubMemory(nowNs);
        }
        if (upstream == null && !segments.damaged().isEmpty()) {
            upstream = node.peerUpstream(network);
            stride = -1;
            fetchNext(nowNs);
        }
        if (upstream != null) {
            mend(nowNs);
        }
        return Math.min(Math.min(scrubDueNs, rereadDueNs), upstream == null ? Long.MAX_VALUE : upstream.dueNs());
    }

    /** Only strides that are whole, committed and durable, which the writer will never touch again. */
    private void scrub(long durable, long nowNs) {
        scrubDueNs = nowNs + (hurriedBytes > 0 ? hurriedGapNs : scrubGapNs);
        scrubAt = Math.max(scrubAt, segments.oldest());
        int resetsBefore = segments.resets();
        long end = Math.min(durable, reader.commit());
        if (scrubAt + geometry.strideBytes() > end) {
            boolean isDue = (hurriedBytes > 0 && end >= segments.oldest() + hurriedBytes)
                    || nowNs - roundStartedNs >= MIN_ROUND_STRIDES * scrubGapNs;
            if (end > 0 && isDue && enter(nowNs)) {
                scrubTail(end);
                scrubAt = 0;
                roundStartedNs = nowNs;
            }
            return;
        }
        if (scrubAt >= settledEnd) {
            segments.io().settle(geometry.segmentStart(scrubAt));
            settledEnd = geometry.segmentStart(scrubAt) + geometry.segmentBytes();
        }
        if (!enter(nowNs)) {
            return;
        }
        if (isIntact(scrubAt, scrubbed.capacity())) {
            digestVerifier.onIntact(scrubAt, scrubbed, resetsBefore);
        } else if (scrubAt >= segments.oldest() && resetsBefore == segments.resets()) {
            segments.onDamage(scrubAt);
            scrubDueNs = nowNs;
        }
        scrubAt += geometry.strideBytes();
        hurriedBytes -= hurriedBytes > 0 ? geometry.strideBytes() : 0;
        if (scrubAt == geometry.segmentStart(scrubAt) && nowNs >= saveDueNs) {
            saveDueNs = nowNs + SAVE_GAP_NS;
            // Damage is known only in memory, so the next process must find again what is not yet repaired.
            // But if it began at a hole every time, it might never come to the rest.
            Long unrepaired = hasAskedInVain ? null : segments.damaged().ceiling(0);
            hintFile.save(unrepaired == null ? scrubAt : Math.min(scrubAt, unrepaired));
        }
    }

    /** Reads one stride for {@link DiskRereads}, and returns when to come back. Memory's floor only rises, so the feed reads all else. */
    private long reread(long durable, long nowNs) {
        if (rereadAt < 0) {
            if (!rereads.beginIfWanted()) {
                return Long.MAX_VALUE;
            }
            rereadAt = geometry.segmentStart(Math.max(0, terms.floor()));
            rereadEnd = Long.MAX_VALUE;
        }
        rereadAt = Math.max(rereadAt, segments.oldest());
        rereadEnd = Math.min(rereadEnd, Math.min(durable, reader.commit()));
        if (rereadAt >= rereadEnd) {
            rereadAt = -1;
            rereads.onEnded();
            return nowNs;
        }
        if (!enter(rereadGate)) {
            return nowNs + RETRY_NS;
        }
        int resetsBefore = segments.resets();
        try {
            if (rereadAt + geometry.strideBytes() > rereadEnd) {
                scrubTail(rereadEnd);
            } else if (isIntact(rereadAt, scrubbed.capacity())) {
                boolean _ = segments.admits(rereadAt, scrubbed);
            } else if (resetsBefore == segments.resets()) {
                segments.onDamage(rereadAt);
            }
        } catch (Disk.CannotOpen _) {
            return nowNs + RETRY_NS;
        }
        rereadAt += geometry.strideBytes();
        return nowNs;
    }

    /** A file that cannot be opened is tried again in the next round. */
    private void skipSegment(long durable, long nowNs) {
        long next = geometry.segmentStart(scrubAt) + geometry.segmentBytes();
        hurriedBytes -= next - scrubAt;
        scrubAt = next > durable ? 0 : next;
        roundStartedNs = next > durable ? nowNs : roundStartedNs;
    }

    /**
     * Feeds send from memory unchecked, and the writer rewrites a damaged tail from it. On a quiet stream a flipped bit
     * would stay there, so this reads the term buffers in rotation. The reader reports what does not verify.
     */
    private void scrubMemory(long nowNs) {
        if (nowNs >= memoryDueNs) {
            memoryDueNs = nowNs + MEMORY_GAP_NS;
            boolean isInMemory = memoryAt >= terms.floor() && memoryAt < reader.commit();
            memoryAt = isInMemory ? memoryAt : terms.floor();
            reader.read(memoryAt, scrubbed);
            memoryAt += geometry.strideBytes();
        }
    }

    /** On a quiet stream the last stride may stay unfinished for days. */
    private void scrubTail(long end) {
        long start = geometry.strideStart(end);
        int bytes = (int) (end - start);
        if (!isIntact(start, bytes)) {
            segments.damage().onDamagedTail(start);
            writer.rewriteTail();
        }
    }

    /** If this returns true, {@link #isIntact} must follow. */
    private boolean enter(long nowNs) {
        boolean isIn = enter(scrubGate);
        scrubDueNs = isIn ? scrubDueNs : Math.min(scrubDueNs, nowNs + RETRY_NS);
        return isIn;
    }

    private boolean enter(ReadGate gate) {
        entered = gate;
        pieceBytes = gate.enter();
        return pieceBytes > 0;
    }

    private boolean isIntact(long start, int bytes) {
        // The last file may have been cut short once, and grows again only with the log.
        int blocksBytes = BitUtil.align(bytes, segments.smallFiles().disk().blockBytes());
        UnsafeBuffer blocks =
                blocksBytes == scrubbed.capacity() ? scrubbed : new UnsafeBuffer(scrubbed, 0, blocksBytes);
        boolean isWhole;
        try {
            isWhole = bytes == 0 || segments.read(start, blocks, pieceBytes);
        } finally {
            entered.leave();
        }
        return isWhole && reader.verifies(start, scrubbed, bytes);
    }

    private void mend(long nowNs) {
        if (stride >= Math.max(terms.floor(), segments.forgedInMemoryEnd())
                && reader.read(stride, scrubbed) == geometry.strideBytes()) {
            segments.repair(stride, scrubbed, resets);
            fetchNext(nowNs);
            return;
        }
        upstream.poll(stride + geometry.strideBytes(), nowNs);
        if (upstream.received() == stride + geometry.strideBytes()) {
            if (!reader.verifies(stride, ring.buffer(), geometry.strideBytes())) {
                upstream.distrust(stride, nowNs);
                return;
            }
            if (stride + geometry.strideBytes() > reader.commit()) {
                segments.damaged().remove(stride);
            } else if (repairCheck.isOfThisLog(stride, ring.buffer())) {
                segments.repair(stride, ring.buffer(), resets);
            } else {
                onUnproven(nowNs);
                return;
            }
        } else if (nowNs < deadlineNs && segments.damaged().contains(stride)) {
            return;
        } else if (upstream.diagnosis().isUnreadable()) {
            segments.damage().onDamageEverywhere(stride);
        }
        fetchNext(nowNs);
    }

    /**
     * Either the source has a fork, or the next stride is damaged too. A run of damage is then repaired from its end.
     */
    private void onUnproven(long nowNs) {
        long next = stride + geometry.strideBytes();
        // The reader reports any damage that it finds.
        reader.read(next, scrubbed);
        StrideSet.Run run = segments.damaged().runOf(next);
        if (run != null) {
            fetch(run.end() - geometry.strideBytes(), nowNs);
        } else if (nowNs < deadlineNs) {
            upstream.distrust(stride, nowNs);
        } else {
            fetchNext(nowNs);
        }
    }

    /** A stride that no peer can supply stays damaged until one can, or until it expires like any other. */
    private void fetchNext(long nowNs) {
        StrideSet damaged = segments.damaged();
        damaged.removeBefore(segments.oldest());
        boolean hasFailed = damaged.contains(stride);
        hasAskedInVain |= hasFailed;
        Long next = hasFailed ? nextAfterFailure(damaged) : nextAfterRepair(damaged);
        if (next == null) {
            hasAskedInVain = false;
            upstream.close();
            upstream = null;
            return;
        }
        fetch(next, nowNs);
    }

    private void fetch(long next, long nowNs) {
        stride = next;
        resets = segments.resets();
        deadlineNs = nowNs + PATIENCE_NS;
        upstream.keepTo(terms.historyId());
        upstream.keepToStream(terms.streamId());
        upstream.follow(ring, stride, nowNs);
    }

    /** A peer that had one stride probably has its neighbours. Null if no damage is left. */
    private Long nextAfterRepair(StrideSet damaged) {
        long before = stride - geometry.strideBytes();
        boolean goesBack = damaged.contains(before) && !damaged.contains(stride + geometry.strideBytes());
        Long next = damaged.ceiling(goesBack ? before : stride);
        return next != null ? next : damaged.ceiling(0);
    }

    /**
     * Each failure takes seconds, so a hole that is on every node must not be asked for stride by stride while other damage waits.
     * The newest damage goes first, and then the runs of damage take turns. What can be repaired of a run is likeliest to be at
     * one of its ends, so a turn goes with equal chances to its first stride, its last, or any.
     */
    private Long nextAfterFailure(StrideSet damaged) {
        long newest = segments.damage().lastDamaged();
        if (newest != newestAsked && newest != stride && damaged.contains(newest)) {
            newestAsked = newest;
            return newest;
        }
        StrideSet.Run run = damaged.runAfter(stride);
        if (run == null) {
            return null;
        }
        long bytes = run.end() - run.start();
        return geometry.strideStart(
                run.start() + Math.clamp(node.host().random().nextLong(-bytes, 2 * bytes), 0, bytes - 1));
    }
}
