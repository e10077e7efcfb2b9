package io.kestrel.archive;

import io.kestrel.log.Batch;
import io.kestrel.log.Memory;
import io.kestrel.log.TermBuffers;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Decides whether a stride from a peer or a store may overwrite a damaged one, most of whose batches are usually sound.
 * Its checksums and its epoch do not show that, as a fork's stride has the right ones too. So this node's own disk must
 * vouch for it: by its keyed hash, or by the next stride, which names the checksum that it must end with. It belongs to
 * one thread.
 */
public final class RepairCheck {
    private final Segments segments;
    private final TermBuffers terms;
    private final UnsafeBuffer nextBlock;
    private final Batch batch = new Batch();

    public RepairCheck(Segments segments, TermBuffers terms, Memory memory) {
        this.segments = segments;
        this.terms = terms;
        this.nextBlock = memory.allocate(segments.disk().blockBytes());
    }

    /**
     * Whether those are this log's bytes at that position. They must be a whole stride of batches that have verified.
     */
    public boolean isOfThisLog(long stride, UnsafeBuffer bytes) {
        return segments.strideHashes().vouchesFor(stride, bytes) || isNamedByNext(stride, bytes);
    }

    /** The next stride may be damaged too. A header that names the right checksum can hardly do so by chance. */
    private boolean isNamedByNext(long stride, UnsafeBuffer bytes) {
        long next = stride + bytes.capacity();
        int checksum = batch.wrapHolding(bytes, next - 1).crc();
        return readHeader(next) && batch.wrap(nextBlock, 0).position() == next && batch.previousCrc() == checksum;
    }

    private boolean readHeader(long position) {
        try {
            return terms.copy(position, nextBlock, 0, Batch.HEADER_BYTES)
                    || segments.io().read(position, nextBlock, nextBlock.capacity());
        } catch (Disk.CannotOpen _) {
            return false;
        }
    }
}
