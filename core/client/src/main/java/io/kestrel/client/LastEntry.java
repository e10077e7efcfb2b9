package io.kestrel.client;

import io.kestrel.log.BatchRun;
import java.util.Optional;

/**
 * The message or event that a {@link Cursor} handed over last, as a {@link Bookmark} names it.
 *
 * <p>A bookmark's checksum has two halves. The lower is the batch's own, which is chained through all the stream before
 * it. A source withholds that from a reader whose messages it filters, so the upper half is a hash of what every reader
 * gets: the batch's timestamp in nanoseconds, its end and the count of messages before it. See journal/bookmarks.md.
 */
final class LastEntry {
    private static final int WITHHELD = 0;

    /** The multiplier of Fibonacci hashing. Users store the hash, so it must never change. */
    private static final long GOLDEN_RATIO = 0x9E37_79B9_7F4A_7C15L;

    private long batchOffset = -1;
    private long endOffset;
    private long shift;
    private long headerHash;
    private int crc;

    /** The run's present frame is about to be handed over. */
    void note(BatchRun run, long itsShift) {
        if (run.batchPosition() != batchOffset) {
            noteBatch(run, itsShift);
        }
        endOffset = run.frameEnd();
    }

    /** Returns whether the run's present batch is the bookmark's, whose entry is then the last. */
    boolean resumeAt(Bookmark bookmark, BatchRun run, long itsShift) {
        noteBatch(run, itsShift);
        endOffset = bookmark.position() - shift;
        long difference = checksum() ^ bookmark.checksum();
        boolean lacksCrc = crc == WITHHELD || (int) bookmark.checksum() == WITHHELD;
        boolean isSame = (lacksCrc ? difference >>> Integer.SIZE : difference) == 0;
        batchOffset = isSame ? batchOffset : -1;
        return isSame;
    }

    Optional<Bookmark> bookmark(long streamId) {
        return batchOffset < 0
                ? Optional.empty()
                : Optional.of(new Bookmark(position(), streamId, batchPosition(), checksum()));
    }

    /** Just after the entry. */
    long position() {
        return endOffset + shift;
    }

    long batchOffset() {
        return batchOffset;
    }

    long batchPosition() {
        return batchOffset + shift;
    }

    /** Never negative. It covers the entry's end too, so that a mistyped position is not taken. */
    long checksum() {
        long upper = (headerHash + endOffset) * GOLDEN_RATIO >>> (Integer.SIZE + 1);
        return upper << Integer.SIZE | Integer.toUnsignedLong(crc);
    }

    private void noteBatch(BatchRun run, long itsShift) {
        batchOffset = run.batchPosition();
        shift = itsShift;
        headerHash =
                ((run.timeNs() * GOLDEN_RATIO + run.messagesBefore()) * GOLDEN_RATIO + run.batchEnd()) * GOLDEN_RATIO;
        crc = run.crc();
    }
}
