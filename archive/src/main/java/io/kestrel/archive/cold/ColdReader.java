package io.kestrel.archive.cold;

import io.kestrel.archive.Imprint;
import io.kestrel.log.Geometry;
import io.kestrel.log.Memory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;

/** Reads indexes and single strides from the store, and throws what the store does. It belongs to one thread. */
public final class ColdReader {
    private static final int FIRST_NAMES = 16;
    private static final int NAMES_PER_PAGE = 64;

    private final Store store;
    private final Geometry geometry;
    private final int pieces;
    private final Codec codec = new Codec();
    private final UnsafeBuffer buffer;

    private Index latest;

    public ColdReader(Store store, Geometry geometry, Memory memory) {
        this.store = store;
        this.geometry = geometry;
        this.pieces = geometry.segmentBytes() / geometry.strideBytes();
        this.buffer = memory.allocate(Codec.bound(geometry.strideBytes()));
    }

    public Store store() {
        return store;
    }

    /**
     * The oldest segment that has an index; {@link Long#MAX_VALUE} if there is none. An object alone does not count: its
     * upload was cut short, and what follows it may have aged off every disk without ever being uploaded.
     */
    public long first() {
        return firstIn(oldestNames(FIRST_NAMES));
    }

    /** As {@link #first}, from what {@link #oldestNames} returned. */
    public static long firstIn(List<String> names) {
        return names.stream()
                .filter(Index::isName)
                .mapToLong(Index::segmentOf)
                .findFirst()
                .orElse(Long.MAX_VALUE);
    }

    /** Our names among the first {@code wanted} in the store, or among as many as it takes to reach an index. */
    public List<String> oldestNames(int wanted) {
        for (int limit = wanted; ; limit *= 2) {
            List<String> names = store.list(limit);
            if (names.size() < limit || names.stream().anyMatch(Index::isName)) {
                return names.stream()
                        .filter(name -> Index.segmentOf(name) >= 0)
                        .sorted()
                        .toList();
            }
        }
    }

    /** The size of the store's oldest segment, whatever this reader's geometry; 0 if there is none, or its imprint is damaged. */
    public long storedSegmentBytes() {
        long first = first();
        boolean isThere =
                first != Long.MAX_VALUE && store.get(Index.name(first), 0, buffer, Imprint.BYTES) == Imprint.BYTES;
        Imprint imprint = isThere ? Imprint.read(buffer, 0) : null;
        return imprint == null ? 0 : imprint.end() - imprint.segment();
    }

    /** Null if it is missing or damaged. */
    public Index index(long segment) {
        int length = store.get(Index.name(segment), 0, buffer, Index.bytes(pieces) + 1);
        Index index = Index.read(buffer, length, pieces, codec);
        latest = index != null && index.imprint().segment() == segment ? index : null;
        return latest;
    }

    /**
     * The first intact index at or after that segment, however wide a hole lies before it; null if there is none. It throws
     * if the store's segments are of another size, as none of its indexes would then seem intact.
     */
    public Index nextFrom(long segment) {
        for (long at = nextListed(segment); at >= 0; at = nextListed(at + 1)) {
            buffer.setMemory(0, Imprint.BYTES, (byte) 0);
            Index index = index(at);
            Imprint imprint = Imprint.read(buffer, 0);
            if (imprint != null && imprint.end() - imprint.segment() != geometry.segmentBytes()) {
                String message = "the cold tier has segments of " + (imprint.end() - imprint.segment())
                        + " bytes; put that size back in the cluster file, as it cannot change";
                throw new UncheckedIOException(message, new IOException(message));
            }
            if (index != null) {
                return index;
            }
        }
        return null;
    }

    /** The first segment at or after that position that has an index, intact or not; -1 if there is none. */
    long nextListed(long position) {
        for (String after = Index.stem(position); ; ) {
            List<String> names = store.list(after, NAMES_PER_PAGE);
            for (String name : names) {
                if (Index.isName(name)) {
                    return Index.segmentOf(name);
                }
            }
            if (names.size() < NAMES_PER_PAGE) {
                return -1;
            }
            after = names.getLast();
        }
    }

    /** As {@link #index}, but only if the object is still there too, at its full length. */
    public Index stored(long segment) {
        Index index = index(segment);
        return hasObject(index) ? index : null;
    }

    /** Whether the object that this index names is there, at its full length. The index may be null. */
    public boolean hasObject(Index index) {
        return index != null && store.get(index.objectName(), index.objectBytes() - 1, buffer, 2) == 1;
    }

    /** Fills the buffer with a whole stride. False if it is missing, or is not what was uploaded. */
    public boolean read(long stride, UnsafeBuffer into) {
        long segment = geometry.segmentStart(stride);
        Index index = latest != null && latest.imprint().segment() == segment ? latest : index(segment);
        if (index == null) {
            return false;
        }
        int piece = (int) (stride - segment) / geometry.strideBytes();
        int start = index.start(piece);
        int length = index.ends()[piece] - start;
        boolean intact = start >= 0
                && length > 0
                && length <= buffer.capacity()
                && store.get(index.objectName(), start, buffer, length) == length
                && codec.checksum(buffer, 0, length) == index.checksums()[piece]
                && codec.decompress(buffer, 0, length, into);
        latest = intact ? index : null;
        return intact;
    }
}
