package io.kestrel.server.integrity;

import io.kestrel.archive.Disk;
import io.kestrel.archive.ReadGate;
import io.kestrel.archive.Retention;
import io.kestrel.archive.Segments;
import io.kestrel.archive.StreamReader;
import io.kestrel.archive.StrideSource;
import io.kestrel.client.feed.Upstream;
import io.kestrel.log.Batch;
import io.kestrel.log.Chain;
import io.kestrel.log.Geometry;
import io.kestrel.log.Ring;
import io.kestrel.log.TermBuffers;
import io.kestrel.server.replica.NodeStorage;
import io.kestrel.server.retention.PeerArchives;
import io.kestrel.server.runtime.NodeContext;
import io.kestrel.transport.Network;
import java.io.UncheckedIOException;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.UnsafeBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Extends the log backwards over what the node should keep but lacks, as when its copy began at the leader's start while
 * the peer that keeps more was down. Strides come from the files that were set aside, or else from a peer. A segment becomes
 * part of the log only once it is whole and the checksum chain joins it to the next, so no node claims what it lacks.
 *
 * <p>A node with a cold tier needs none of this, as whoever has a segment uploads it. It belongs to the housekeeping thread.
 */
public final class Backfill implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Backfill.class);
    private static final long LOOK_NS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long PATIENCE_NS = TimeUnit.SECONDS.toNanos(2);

    private final NodeContext node;
    private final Network network;
    private final TermBuffers terms;
    private final PeerArchives peers;
    private final Segments segments;
    private final Geometry geometry;
    private final Retention retention;
    private final StreamReader reader;
    private final Chain chain;
    private final Chain check;
    private final Ring ring;
    private final UnsafeBuffer stride;

    /** Null unless a segment is being filled. */
    private Disk.File file;

    private long segment = -1;
    private int resets;
    /** Null if no file of the segment was set aside. */
    private StrideSource aside;

    /** Null until a stride has to come from a peer. The rest of the segment then does too. */
    private Upstream upstream;

    /** The last segment that could not be completed. Its file aside may be why, so only a peer is tried again. */
    private long failed = -1;

    private long dueNs = Long.MIN_VALUE;
    private long deadlineNs;

    public Backfill(NodeContext node, Network network, NodeStorage storage, Retention retention, PeerArchives peers) {
        this.node = node;
        this.network = network;
        this.terms = storage.terms;
        this.peers = peers;
        this.segments = storage.segments;
        this.geometry = segments.geometry();
        this.retention = retention;
        this.reader = storage.ownReader(ReadGate.OPEN);
        this.chain = new Chain(geometry);
        this.check = new Chain(geometry);
        this.stride = node.host().memory().allocate(geometry.strideBytes());
        this.ring = new Ring(stride);
    }

    /** Takes a step, and returns when to come back at the latest. */
    public long poll(long durable, long nowNs) {
        boolean isWhole;
        try {
            if (file == null && (nowNs < dueNs || !begin(durable, nowNs))) {
                return dueNs;
            }
            isWhole = fill(nowNs);
        } catch (UncheckedIOException e) {
            LOG.warn("Cannot take back the segment at position {}: {}", segment, e.getMessage());
            close();
            dueNs = nowNs + PATIENCE_NS;
            return dueNs;
        }
        if (isWhole) {
            close();
            try {
                segments.installEarlier(segment, resets);
                dueNs = nowNs;
            } catch (Disk.NoRoom e) {
                dueNs = nowNs + PATIENCE_NS;
            }
        }
        return file == null ? dueNs : upstream == null ? nowNs : upstream.dueNs();
    }

    @Override
    public void close() {
        if (upstream != null) {
            upstream.close();
            upstream = null;
        }
        if (file != null) {
            file.close();
            file = null;
        }
    }

    private boolean begin(long durable, long nowNs) {
        dueNs = nowNs + LOOK_NS;
        resets = segments.resets();
        long oldest = segments.oldest();
        long wanted = oldest - geometry.segmentBytes();
        // A log that is still being copied may lack an order to expire that segment. The order would then take a file
        // that was set aside, by way of the log.
        if (wanted < 0
                || !reader.isCurrent(nowNs)
                || Math.min(durable, reader.commit()) < oldest + geometry.strideBytes()) {
            return false;
        }
        aside = wanted == failed ? null : segments.aside().strideSourceOf(wanted);
        boolean isAvailable = aside != null || (peers.anyHas(wanted) && retention.hasRoomToSpare(durable));
        file = isAvailable && retention.wouldKeepMore(durable) ? segments.createEarlier() : null;
        if (file != null && segment != oldest && segment != wanted) {
            LOG.info("Taking back the stream before position {}, which has not expired", oldest);
        }
        segment = file == null ? segment : wanted;
        chain.startAt(wanted);
        return file != null;
    }

    /** Adds a stride if there is one. Returns true once the file is whole, joins the log, and is synced. */
    private boolean fill(long nowNs) {
        long at = chain.position();
        if (!fetch(at, nowNs)) {
            return nowNs >= deadlineNs && giveUp(nowNs);
        }
        if (!chain.extendThrough(stride, 0, stride.capacity())) {
            return giveUp(nowNs);
        }
        file.write(at - segment, stride, 0, stride.capacity());
        deadlineNs = nowNs + PATIENCE_NS;
        long end = segment + geometry.segmentBytes();
        if (chain.position() < end) {
            return false;
        }
        int lastCrc = chain.batch().crc();
        if (reader.read(end, stride) <= 0 || new Batch().wrap(stride, 0).previousCrc() != lastCrc) {
            return giveUp(nowNs);
        }
        file.sync();
        return true;
    }

    /** Whether the buffer now holds that stride. */
    private boolean fetch(long at, long nowNs) {
        if (upstream == null) {
            check.startAt(at);
            if (aside != null
                    && aside.read(at, stride, stride.capacity())
                    && check.extendThrough(stride, 0, stride.capacity())) {
                return true;
            }
            upstream = node.peerUpstream(network);
            upstream.keepTo(terms.historyId());
            upstream.keepToStream(terms.streamId());
            upstream.follow(ring, at, nowNs);
            deadlineNs = nowNs + PATIENCE_NS;
        }
        upstream.poll(at + stride.capacity(), nowNs);
        return upstream.received() == at + stride.capacity();
    }

    private boolean giveUp(long nowNs) {
        close();
        segments.dropEarlier();
        failed = segment;
        dueNs = nowNs + LOOK_NS;
        return false;
    }
}
