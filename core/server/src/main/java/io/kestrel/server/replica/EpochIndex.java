package io.kestrel.server.replica;

import io.kestrel.archive.Disk;
import io.kestrel.archive.ReadGate;
import io.kestrel.archive.Segments;
import io.kestrel.archive.StrideSource;
import io.kestrel.consensus.EpochTable;
import io.kestrel.consensus.Epochs;
import io.kestrel.consensus.ReplicatedState;
import io.kestrel.log.Batch;
import io.kestrel.log.Chain;
import io.kestrel.log.Geometry;
import io.kestrel.log.Memory;
import io.kestrel.log.TermBuffers;
import java.util.function.LongSupplier;
import java.util.function.LongToIntFunction;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The epoch of each committed byte on this node's disk, for any thread that may wait for that disk.
 *
 * <p>A stride that still holds a truncated tail has the right positions and checksums, and only its epoch gives it
 * away. The replicated state remembers a bounded number of epochs. Earlier ones are in earlier checkpoints, but those could be
 * stale too. So this walks back from the oldest known epoch to its segment's checkpoint, believing each stride only if
 * the one after it names its checksum. That reads at most one segment for each thousand or so elections.
 */
final class EpochIndex implements LongToIntFunction {
    /** What was read from the disk: it is true from its table's start to {@code end}, until the log is dropped. */
    private record Older(EpochTable table, long end, int resets) {}

    private final Epochs recent;
    private final Segments segments;
    private final TermBuffers terms;
    private final LongSupplier commit;
    private final Memory memory;
    private final Geometry geometry;

    private volatile Older older = new Older(EpochTable.EMPTY, 0, -1);
    private volatile long damagedStride = -1;

    EpochIndex(Epochs recent, Segments segments, TermBuffers terms, LongSupplier commit, Memory memory) {
        this.commit = commit;
        this.recent = recent;
        this.segments = segments;
        this.terms = terms;
        this.memory = memory;
        this.geometry = segments.geometry();
    }

    /** Returns {@link StrideSource#UNKNOWN_EPOCH} while a stride on the way back awaits repair. */
    @Override
    public int applyAsInt(long position) {
        int resets = segments.resets();
        EpochTable known = recent.table();
        Older read = older;
        if (position >= known.start()) {
            return known.at(position);
        }
        if (read.resets == resets && read.end >= known.start()) {
            known = known.after(read.table);
        }
        while (position < known.start()) {
            EpochTable longer = known.isEmpty() || segments.damaged().contains(damagedStride) ? known : extend(known);
            if (longer.start() >= known.start()) {
                return StrideSource.UNKNOWN_EPOCH;
            }
            known = longer;
            older = new Older(known, known.lastStartBefore(commit.getAsLong()), resets);
        }
        return known.at(position);
    }

    /** Returns the same table if it cannot. */
    private EpochTable extend(EpochTable known) {
        UnsafeBuffer buffer = memory.allocate(geometry.strideBytes());
        Chain chain = new Chain(geometry);
        Batch batch = chain.batch();
        EpochTable table = known;
        long first = geometry.strideStart(known.start());
        int expectedCrc = 0;
        for (long stride = first; stride >= segments.oldest(); stride -= geometry.strideBytes()) {
            int bytes = Math.clamp(commit.getAsLong() - stride, 0, geometry.strideBytes());
            if (stride == first && stride + bytes <= known.start()) {
                break;
            }
            boolean isRead;
            try {
                isRead = terms.copy(stride, buffer, 0, bytes)
                        || segments.read(stride, buffer, ReadGate.USUAL_PIECE_BYTES);
            } catch (Disk.CannotOpen _) {
                break;
            }
            EpochTable within = EpochTable.EMPTY;
            chain.startAt(stride);
            for (int at = 0;
                    isRead && chain.extend(buffer, at, bytes - at) == Chain.Link.JOINED;
                    at += batch.length()) {
                within = within.then(batch.epoch(), batch.position());
            }
            boolean isTrue = bytes > 0
                    && chain.position() == stride + bytes
                    && (stride == first ? batch.epoch() == known.at(batch.position()) : batch.crc() == expectedCrc);
            if (!isTrue) {
                onDamage(stride);
                break;
            }
            table = table.after(within);
            expectedCrc = batch.wrap(buffer, 0).previousCrc();
            if (stride == geometry.segmentStart(stride) && batch.nextFrame()) {
                return table.after(ReplicatedState.epochsAt(batch));
            }
        }
        return known;
    }

    private void onDamage(long stride) {
        if (stride >= segments.oldest() && stride < Math.min(terms.floor(), commit.getAsLong())) {
            damagedStride = stride;
            segments.onDamage(stride);
        }
    }
}
