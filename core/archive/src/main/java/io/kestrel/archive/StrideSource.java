package io.kestrel.archive;

import io.kestrel.log.Geometry;
import org.agrona.concurrent.UnsafeBuffer;

/** Where the strides that have left memory are kept. Any thread may use it, and may be blocked by it. */
public interface StrideSource {
    /** From {@link #epochAt}: this stride source holds only what was checked against its hash, so epochs need no check. */
    int ANY_EPOCH = 0;

    /** From {@link #epochAt}: it cannot be told at present. */
    int UNKNOWN_EPOCH = -1;

    /** A relay's: it keeps nothing. */
    StrideSource NONE = new StrideSource() {
        @Override
        public long oldest() {
            return Long.MAX_VALUE;
        }

        @Override
        public boolean read(long stride, UnsafeBuffer into, int pieceBytes) {
            return false;
        }

        @Override
        public void onDamage(long stride) {}
    };

    /** The start of the oldest segment that is kept. It does not block. */
    long oldest();

    /**
     * Fills the buffer with whole strides of one segment, unverified, in reads of at most that size. False if the file is missing,
     * short or unreadable, all of which are damage.
     *
     * @throws Disk.CannotOpen if nothing could be learned about the file
     */
    boolean read(long stride, UnsafeBuffer into, int pieceBytes);

    /** False if those bytes, read from here, pass their checksums but are known not to be the ones that were sealed. */
    default boolean admits(long stride, UnsafeBuffer bytes) {
        return true;
    }

    /** Whether the stride must not be served yet, as nothing shows so far that its segment is the one that was sealed. */
    default boolean withholds(long stride) {
        return false;
    }

    /** Changes whenever what {@link #withholds} and {@link #admits} go by is given up. Their answers count only if it has not changed since before both. */
    default int proofVersion() {
        return 0;
    }

    /** The stride should have been here and intact, but was not. */
    void onDamage(long stride);

    /** Just after a read of that stride has failed: whether no sound copy is within reach, from which it could be put back. */
    default boolean isMissing(long stride) {
        return false;
    }

    /** The first stride after that missing one which may be here. */
    default long nextAfterMissing(long stride, Geometry geometry) {
        return stride + geometry.strideBytes();
    }

    /** The stride's copy in the term buffers did not verify. */
    default void onDamageInMemory(long stride) {}

    /** The epoch that the committed byte at that position must be of, or one of the constants. */
    default int epochAt(long position) {
        return ANY_EPOCH;
    }
}
