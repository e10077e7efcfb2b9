package io.kestrel.server;

import io.kestrel.archive.StreamReader;
import io.kestrel.consensus.Ledger;
import io.kestrel.log.Batch;
import io.kestrel.log.Frame;
import io.kestrel.log.Geometry;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.LongArrayList;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * What the archive holds for a run of one client's numbers: copies of their frames, or that they are older than all that
 * this node has. The frames have consecutive numbers, so one is found by its distance from the first.
 */
final class Recall {
    static final Recall NOTHING = new Recall(-1, 0);

    private static final int MAX_BYTES = 256 << 10;
    private static final long PEERS_NS = TimeUnit.SECONDS.toNanos(2);

    private final int client;
    private final long firstSeq;
    private final LongArrayList positions = new LongArrayList();
    private final IntArrayList offsets = new IntArrayList();
    private final ExpandableArrayBuffer frames = new ExpandableArrayBuffer();

    /** Where the searched archive started, and the client's last number before that. */
    private long oldest;

    private long lastSeqBefore;
    private long peersAwaitedUntilNs = Long.MIN_VALUE;
    private int bytes;

    private Recall(int client, long firstSeq) {
        this.client = client;
        this.firstSeq = firstSeq;
    }

    /**
     * Bisects over the checkpoints, then reads on from the segment that holds the number. It may find nothing. A probe that
     * lands in a hole in the cold tier gallops on, so that only the numbers inside the hole are out of reach.
     */
    static Recall search(StreamReader reader, UnsafeBuffer stride, int client, long seq) {
        Recall recall = new Recall(client, seq);
        Geometry geometry = reader.geometry();
        long low = reader.oldest();
        long high = geometry.segmentStart(reader.commit() - 1);
        long before = lastSeqAt(reader, stride, low, client);
        recall.oldest = low;
        recall.lastSeqBefore = before;
        while (mayGoOn(before) && !recall.lacks(seq) && low < high) {
            long middle = geometry.segmentStart(low + (high - low - 1) / 2) + geometry.segmentBytes();
            long probe = middle;
            before = lastSeqAt(reader, stride, probe, client);
            for (long step = geometry.segmentBytes(); before == StreamReader.MISSING && probe < high; step *= 2) {
                probe = Math.min(high, probe + step);
                before = lastSeqAt(reader, stride, probe, client);
            }
            if (before >= 0 && before < seq) {
                low = probe;
            } else {
                high = (before < 0 ? middle : probe) - geometry.segmentBytes();
            }
        }
        boolean more = mayGoOn(before) && !recall.lacks(seq);
        for (long at = low; more && at < low + geometry.segmentBytes(); at += geometry.strideBytes()) {
            // A short stride ended at the commit position, which may have moved on to the next by the time that is
            // read.
            int strideBytes = reader.read(at, stride);
            more = recall.collect(stride, strideBytes) && strideBytes == geometry.strideBytes();
        }
        return recall;
    }

    /** That a number is too old holds only until the archive reaches further back, as when its store returns. */
    boolean covers(int id, long seq, long oldestNow) {
        return id == client
                && (lacks(seq) ? oldest <= oldestNow : seq >= firstSeq && seq < firstSeq + positions.size());
    }

    /** Whether the number's message lies before {@link #oldest}. */
    boolean lacks(long seq) {
        return seq <= lastSeqBefore;
    }

    long lastSeqBefore() {
        return lastSeqBefore;
    }

    /**
     * Nodes expire a segment moments apart, and hear of it later still. So what a peer seems to keep is not called missing
     * until this long after that was first asked.
     */
    boolean awaitsPeers(long nowNs) {
        peersAwaitedUntilNs = peersAwaitedUntilNs == Long.MIN_VALUE ? nowNs + PEERS_NS : peersAwaitedUntilNs;
        return nowNs < peersAwaitedUntilNs;
    }

    long oldest() {
        return oldest;
    }

    DirectBuffer frames() {
        return frames;
    }

    int offsetOf(long seq) {
        return offsets.getInt((int) (seq - firstSeq));
    }

    long positionOf(long seq) {
        return positions.getLong((int) (seq - firstSeq));
    }

    private static boolean mayGoOn(long lastSeq) {
        return lastSeq >= 0 || lastSeq == StreamReader.MISSING;
    }

    /** Or one of the {@link StreamReader}'s negative constants. */
    private static long lastSeqAt(StreamReader reader, UnsafeBuffer stride, long segment, int client) {
        int bytes = reader.read(segment, stride);
        if (bytes < 0) {
            return bytes;
        }
        Batch batch = new Batch().wrap(stride, 0);
        return batch.nextFrame() ? Ledger.lastSeqAt(stride, batch.payloadOffset(), client) : StreamReader.UNREADABLE;
    }

    /** Returns whether the run may go on in the next stride. */
    private boolean collect(DirectBuffer stride, int strideBytes) {
        Batch batch = new Batch();
        for (int offset = 0; offset < strideBytes; offset += batch.length()) {
            batch.wrap(stride, offset);
            while (batch.nextFrame() && bytes < MAX_BYTES) {
                if (batch.type() == Frame.MESSAGE && batch.client() == client && batch.seq() >= firstSeq) {
                    if (batch.seq() != firstSeq + positions.size()) {
                        return false;
                    }
                    int frameBytes = Frame.bytes(batch.payloadBytes());
                    positions.addLong(batch.framePosition());
                    offsets.addInt(bytes);
                    frames.putBytes(bytes, stride, batch.payloadOffset() - Frame.HEADER_BYTES, frameBytes);
                    bytes += frameBytes;
                }
            }
        }
        return bytes < MAX_BYTES;
    }
}
