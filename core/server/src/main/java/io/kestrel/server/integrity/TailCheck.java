package io.kestrel.server.integrity;

import io.kestrel.archive.LoadedLog;
import io.kestrel.archive.ReadGate;
import io.kestrel.archive.Segments;
import io.kestrel.archive.StreamReader;
import io.kestrel.client.KestrelException;
import io.kestrel.client.feed.Upstream;
import io.kestrel.log.Batch;
import io.kestrel.log.Ring;
import io.kestrel.server.replica.NodeStorage;
import io.kestrel.server.runtime.NodeContext;
import io.kestrel.transport.Network;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.UnsafeBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares with the peers what a start has loaded that no keyed hash covers. That is usually nothing, or the last 10 ms before a
 * crash. One peer with the same bytes confirms them. If a majority has others, the node stops, and its next start drops the segment.
 *
 * <p>If the hash of the last segment was missing altogether, as after an upgrade, a change of key or a forgery, those bytes do not leave
 * this node until the comparison is over or no peer has answered. It belongs to the prover's thread.
 */
final class TailCheck implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(TailCheck.class);
    private static final long PEER_PATIENCE_NS = TimeUnit.MILLISECONDS.toNanos(250);

    private final NodeContext node;
    private final Network network;
    private final NodeStorage storage;
    private final Segments segments;
    private final StreamReader reader;
    private final UnsafeBuffer ours;
    private final Ring theirs;
    private final long history;
    private final int resets;
    private final long end;
    /** The peers that have other bytes from {@link #position} on. */
    private final BitSet differing = new BitSet();

    private long position;
    /** The end of what the peer is being asked for. */
    private long limit;

    private boolean isWithholding;
    private Upstream upstream;
    private int peer;
    private int peersTried;
    private long received;
    private long deadlineNs = Long.MIN_VALUE;

    TailCheck(NodeContext node, Network network, NodeStorage storage) {
        this.node = node;
        this.network = network;
        this.storage = storage;
        this.segments = storage.segments;
        this.reader = storage.ownReader(ReadGate.OPEN);
        this.ours = node.host().memory().allocate(node.geometry().strideBytes());
        this.theirs = new Ring(node.host().memory().allocate(node.geometry().strideBytes()));
        this.history = storage.history().id();
        this.resets = segments.resets();
        this.peer = after(node.id());
        LoadedLog loaded = segments.loaded();
        this.position = loaded.provenEnd();
        this.end = loaded.end();
        withhold(!loaded.hasTailHash() && !isOver());
    }

    /** A log that has been set aside, or has entered another history, is no longer the one that was loaded. */
    boolean isOver() {
        return position >= end
                || peer == node.id()
                || position < reader.oldest()
                || segments.resets() != resets
                || storage.history().id() != history;
    }

    boolean isUrgent() {
        return upstream != null || storage.isWithheld();
    }

    void poll(long nowNs) {
        long commit = reader.commit();
        if (isOver()) {
            close();
            withhold(false);
        } else if (upstream != null) {
            receive(nowNs);
        } else if (commit > position && nowNs >= deadlineNs) {
            List<Long> feed = List.of(node.cluster().feedAddress(peer));
            upstream = new Upstream(node.host(), network, node.settings(), node.key(), feed, false);
            upstream.keepTo(history);
            upstream.keepToStream(storage.replicatedState.streamId());
            ask(nowNs);
        }
    }

    @Override
    public void close() {
        if (upstream != null) {
            upstream.close();
            upstream = null;
        }
    }

    private void ask(long nowNs) {
        limit = Math.min(Math.min(end, reader.commit()), node.geometry().strideEnd(position));
        received = position;
        deadlineNs = nowNs + PEER_PATIENCE_NS;
        if (limit > position) {
            upstream.follow(theirs, position, nowNs);
        } else {
            close();
        }
    }

    private void receive(long nowNs) {
        upstream.poll(limit, nowNs);
        deadlineNs = upstream.received() > received ? nowNs + PEER_PATIENCE_NS : deadlineNs;
        received = upstream.received();
        long stride = node.geometry().strideStart(position);
        if (received == limit && reader.read(stride, ours) >= limit - stride) {
            compare(stride, nowNs);
        } else if (nowNs >= deadlineNs) {
            tryNextPeer(nowNs);
        }
    }

    private void compare(long stride, long nowNs) {
        Batch batch = new Batch();
        while (position < limit) {
            int offset = (int) (position - stride);
            int bytes = (int) Math.min(batch.wrap(ours, offset).length(), limit - position);
            if (!new UnsafeBuffer(ours, offset, bytes).equals(new UnsafeBuffer(theirs.buffer(), offset, bytes))) {
                onDifference(
                        batch.crc() == new Batch().wrap(theirs.buffer(), offset).crc(), nowNs);
                return;
            }
            position += bytes;
            peersTried = 0;
            differing.clear();
        }
        withhold(isWithholding && !isOver());
        ask(nowNs);
    }

    /** Unless the checksums show both logs to be of one stream, the peers may be old copies that have gone on by themselves. */
    private void onDifference(boolean hasSameChecksum, long nowNs) {
        if (!differing.get(peer)) {
            LOG.warn(
                    "Node {} has other bytes at position {}; start every node, and run `kestrel verify`",
                    peer,
                    position);
            differing.set(peer);
        }
        if (differing.cardinality() >= node.members().majoritySize() && (hasSameChecksum || storage.hasJoined())) {
            segments.rejectAtNextStart(history, position);
            throw new KestrelException(
                    "The batch at position " + position + " was changed on this node's disk, as a"
                            + " majority has another; find out who can write there, and start the node again to copy it from them.");
        }
        tryNextPeer(nowNs);
    }

    private void tryNextPeer(long nowNs) {
        close();
        peer = after(peer);
        boolean endsRound = ++peersTried % (node.cluster().size() - 1) == 0;
        deadlineNs = endsRound ? nowNs + PEER_PATIENCE_NS : nowNs;
        if (endsRound && differing.isEmpty()) {
            withhold(false);
        }
    }

    private void withhold(boolean withholds) {
        isWithholding = withholds;
        storage.setServableEnd(withholds ? position : Long.MAX_VALUE);
    }

    private int after(int id) {
        int next = (id + 1) % node.cluster().size();
        return next == node.id() ? (next + 1) % node.cluster().size() : next;
    }
}
