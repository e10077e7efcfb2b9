package io.kestrel.server;

import io.kestrel.archive.StreamReader;
import io.kestrel.consensus.Ledger;
import io.kestrel.log.Batch;
import io.kestrel.log.Frame;
import io.kestrel.log.Geometry;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.LongArrayList;
import org.agrona.concurrent.UnsafeBuffer;

/** What the archive holds for a run of one client's numbers: copies of their frames, or that they have expired. */
final class Recall {
    static final Recall NOTHING = new Recall(-1, 0);

    private static final int MAX_BYTES = 256 << 10;

    private final int client;
    private final long firstSeq;
    private final LongArrayList positions = new LongArrayList();
    private final IntArrayList offsets = new IntArrayList();
    private final ExpandableArrayBuffer frames = new ExpandableArrayBuffer();

    private long expiredThrough;
    private int bytes;

    private Recall(int client, long firstSeq) {
        this.client = client;
        this.firstSeq = firstSeq;
    }

    /** Bisects over the checkpoints, then reads on from the segment that holds the number. It may find nothing. */
    static Recall search(StreamReader reader, UnsafeBuffer stride, int client, long seq) {
        Recall recall = new Recall(client, seq);
        Geometry geometry = reader.geometry();
        long low = reader.oldest();
        long high = geometry.segmentStart(reader.commit() - 1);
        long before = lastSeqAt(reader, stride, low, client);
        recall.expiredThrough = before;
        while (before >= 0 && !recall.hasExpired(seq) && low < high) {
            long middle = geometry.segmentStart(low + (high - low - 1) / 2) + geometry.segmentBytes();
            before = lastSeqAt(reader, stride, middle, client);
            low = before < seq ? middle : low;
            high = before < seq ? high : middle - geometry.segmentBytes();
        }
        boolean more = before >= 0 && !recall.hasExpired(seq);
        for (long at = low; more && at < low + geometry.segmentBytes(); at += geometry.strideBytes()) {
            more = recall.collect(stride, reader.read(at, stride));
        }
        return recall;
    }

    /** For when what is before the searched archive has only gone cold. */
    Recall withoutExpiry() {
        expiredThrough = 0;
        return this;
    }

    boolean covers(int id, long seq) {
        return id == client && (hasExpired(seq) || (seq >= firstSeq && seq < firstSeq + positions.size()));
    }

    boolean hasExpired(long seq) {
        return seq <= expiredThrough;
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

    private static long lastSeqAt(StreamReader reader, UnsafeBuffer stride, long segment, int client) {
        if (reader.read(segment, stride) < 0) {
            return -1;
        }
        Batch batch = new Batch().wrap(stride, 0);
        return batch.nextFrame() ? Ledger.lastSeqAt(stride, batch.payloadOffset(), client) : -1;
    }

    private boolean collect(DirectBuffer stride, int strideBytes) {
        Batch batch = new Batch();
        for (int offset = 0; offset < strideBytes; offset += batch.length()) {
            batch.wrap(stride, offset);
            while (batch.nextFrame() && bytes < MAX_BYTES) {
                if (batch.type() == Frame.MESSAGE && batch.client() == client && batch.seq() >= firstSeq) {
                    int frameBytes = Frame.bytes(batch.payloadBytes());
                    positions.addLong(batch.framePosition());
                    offsets.addInt(bytes);
                    frames.putBytes(bytes, stride, batch.payloadOffset() - Frame.HEADER_BYTES, frameBytes);
                    bytes += frameBytes;
                }
            }
        }
        return strideBytes > 0 && bytes < MAX_BYTES;
    }
}
