package io.kestrel.archive;

import io.kestrel.log.Geometry;
import io.kestrel.log.Memory;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One thread's view of a node's imprints. Each has a fixed place in a file, so none is kept in memory or read at the
 * start. They outlive their segments, so that an old head can still be followed to the present one. Only the {@link
 * SegmentDigester} adds to it; a read that meets a write may find nothing, and is tried again like any other that does.
 */
public final class DigestCatalog {
    private static final Logger LOG = LoggerFactory.getLogger(DigestCatalog.class);
    private static final String SUFFIX = ".imprints";

    /** A doublewrite buffer: the block to which an imprint was last added. */
    private static final String COPY = "last-seals";

    private final Disk disk;
    private final int segmentBytes;
    private final int fileBytes;
    private final UnsafeBuffer block;
    private final UnsafeBuffer copied;

    private String syncedName = "";
    private boolean isCopyNamed;

    public DigestCatalog(Disk disk, Memory memory, Geometry geometry) {
        this.disk = disk;
        this.segmentBytes = geometry.segmentBytes();
        this.fileBytes = Math.max(disk.blockBytes(), geometry.strideBytes());
        this.block = memory.allocate(disk.blockBytes());
        this.copied = memory.allocate(disk.blockBytes());
    }

    /** Null if it is missing, damaged or unreadable. */
    public SegmentDigest get(long segment) {
        try (Disk.File file = segment < 0 ? null : disk.open(name(segment))) {
            return file == null ? null : imprintAt(load(file, segment), segment);
        } catch (UncheckedIOException e) {
            return null;
        }
    }

    /** As {@link #get}, for a caller that acts on an absence: an error that may pass is thrown. */
    public SegmentDigest read(long segment) {
        try (Disk.File file = segment < 0 ? null : disk.open(name(segment))) {
            return file != null && loadOrSpoil(file, segment, 0)
                    ? imprintAt(offset(segment) % block.capacity(), segment)
                    : null;
        }
    }

    /** The first segment whose record is neither intact nor blank. */
    public OptionalLong firstDamaged() {
        List<Long> damaged = new ArrayList<>();
        for (String name : disk.list(each -> each.endsWith(SUFFIX))) {
            long first = Segments.positionOf(name, SUFFIX);
            if (first >= 0) {
                for (long segment = first; segment < first + span() && damaged.isEmpty(); ) {
                    segment = review(segment, damaged::add);
                }
            }
        }
        return damaged.stream().mapToLong(Long::longValue).findFirst();
    }

    /** Reports the records that are neither intact nor blank in one block, and returns the first segment after it. */
    long review(long first, LongConsumer onDamaged) {
        try (Disk.File file = disk.open(name(first))) {
            if (file == null) {
                return fileEnd(first);
            }
            long segment = first;
            loadOrSpoil(file, first, Long.MAX_VALUE);
            for (int at = offset(first) % block.capacity();
                    at < block.capacity();
                    at += SegmentDigest.BYTES, segment += segmentBytes) {
                if (imprintAt(at, segment) == null && !isBlank(at)) {
                    onDamaged.accept(segment);
                }
            }
            return segment;
        }
    }

    /** The first segment after the file that has this one's record. */
    long fileEnd(long segment) {
        return segment - segment % span() + span();
    }

    /** A killed process may have left an imprint that can be read, but would not survive a power loss. */
    void settle(long segment) {
        disk.settle(name(segment));
    }

    /** Returns when it is durable. */
    public void put(SegmentDigest imprint) {
        put(imprint, imprint.end());
    }

    /**
     * A block that cannot be read is written afresh, with its other records before {@code sealedEnd} as damaged, so that a review
     * fetches them from the peers. Returns false if that was needed.
     */
    boolean put(SegmentDigest imprint, long sealedEnd) {
        boolean wasReadable;
        String name = name(imprint.segment());
        Disk.File existing = disk.open(name);
        syncedName = existing == null ? "" : syncedName;
        try (Disk.File file = existing != null ? existing : disk.create(name, fileBytes)) {
            int at = offset(imprint.segment()) % block.capacity();
            wasReadable = loadToRewrite(file, imprint.segment(), sealedEnd);
            imprint.write(block, at);
            copyBlock();
            file.write(offset(imprint.segment()) - at, block, 0, block.capacity());
            file.sync();
        }
        if (!name.equals(syncedName)) {
            disk.syncFolder();
            syncedName = name;
        }
        return wasReadable;
    }

    /**
     * All nodes write the same block at the same time, so one power loss may tear it on all of them. The imprints of segments that
     * have expired could not be computed again, and the chain would end there.
     */
    private void copyBlock() {
        try (Disk.File existing = disk.open(COPY);
                Disk.File created =
                        existing != null || !disk.canCreate(fileBytes) ? null : disk.create(COPY, block.capacity())) {
            Disk.File copy = existing != null ? existing : created;
            if (copy != null) {
                copy.write(0, block, 0, block.capacity());
                copy.sync();
                if (created != null || !isCopyNamed) {
                    disk.syncFolder();
                    isCopyNamed = true;
                }
            }
        } catch (UncheckedIOException e) {
            LOG.debug("Sealing goes on without the file {}: {}", COPY, e.getMessage());
        }
    }

    /** Puts back from the copy what a torn write has taken of the imprints before that segment. */
    void mendBefore(long oldest) {
        List<SegmentDigest> lost = new ArrayList<>();
        try (Disk.File copy = oldest == 0 ? null : disk.open(COPY)) {
            boolean isWhole = copy != null && BadSectors.readBlock(disk, copy, 0, block, 0) == block.capacity();
            for (int at = 0; isWhole && at < block.capacity(); at += SegmentDigest.BYTES) {
                lost.add(SegmentDigest.read(block, at));
            }
        }
        lost.removeIf(imprint -> imprint == null || imprint.segment() >= oldest || read(imprint.segment()) != null);
        try (Disk.File file =
                lost.isEmpty() ? null : disk.open(name(lost.getFirst().segment()))) {
            if (file != null) {
                long segment = lost.getFirst().segment();
                loadToRewrite(file, segment, oldest);
                lost.forEach(imprint -> imprint.write(block, offset(imprint.segment()) % block.capacity()));
                file.write(offset(segment) - offset(segment) % block.capacity(), block, 0, block.capacity());
                file.sync();
            }
        }
    }

    void blankIfDamaged(long segment, long sealedEnd) {
        try (Disk.File file = disk.open(name(segment))) {
            if (file == null) {
                return;
            }
            int at = offset(segment) % block.capacity();
            boolean isReadable = loadToRewrite(file, segment, sealedEnd);
            boolean isDamaged = imprintAt(at, segment) == null && !isBlank(at);
            if (isDamaged) {
                block.setMemory(at, SegmentDigest.BYTES, (byte) 0);
            }
            if (isDamaged || !isReadable) {
                file.write(offset(segment) - at, block, 0, block.capacity());
                file.sync();
            }
        }
    }

    /** Durably erases the imprints of that segment and all later ones, whose positions are about to hold other bytes. */
    public void eraseFrom(long segment) {
        disk.delete(COPY);
        for (String name : disk.list(each -> each.endsWith(SUFFIX))) {
            long first = Segments.positionOf(name, SUFFIX);
            if (first >= segment) {
                disk.delete(name);
            } else if (first >= 0 && segment < first + span()) {
                eraseInFile(segment);
            }
        }
        disk.syncFolder();
    }

    private void eraseInFile(long segment) {
        try (Disk.File file = disk.open(name(segment))) {
            int kept = load(file, segment);
            for (int at = offset(segment) - kept; at < fileBytes; at += block.capacity(), kept = 0) {
                block.setMemory(kept, block.capacity() - kept, (byte) 0);
                file.write(at, block, 0, block.capacity());
            }
            file.sync();
        }
    }

    /** Reads the block that holds the segment's record, and returns its place there. */
    private int load(Disk.File file, long segment) {
        int at = offset(segment) % block.capacity();
        block.setMemory(0, block.capacity(), (byte) 0);
        file.read(offset(segment) - at, block, 0, block.capacity());
        return at;
    }

    /** As {@link #load}, but if the block cannot be read, its records before {@code end} count as damaged. Returns whether it could. */
    private boolean loadOrSpoil(Disk.File file, long segment, long end) {
        int at = offset(segment) % block.capacity();
        block.setMemory(0, block.capacity(), (byte) 0);
        boolean isReadable = BadSectors.readBlock(disk, file, offset(segment) - at, block, 0) >= 0;
        long first = segment - (long) at / SegmentDigest.BYTES * segmentBytes;
        for (int i = 0;
                !isReadable && i < block.capacity() && first < end;
                i += SegmentDigest.BYTES, first += segmentBytes) {
            block.setMemory(i, SegmentDigest.BYTES, (byte) -1);
        }
        return isReadable;
    }

    /** As {@link #loadOrSpoil}, with what the copy has of an unreadable block: every node may be about to overwrite the same one. */
    private boolean loadToRewrite(Disk.File file, long segment, long end) {
        if (loadOrSpoil(file, segment, end)) {
            return true;
        }
        long first = segment - (long) (offset(segment) % block.capacity()) / SegmentDigest.BYTES * segmentBytes;
        try (Disk.File copy = disk.open(COPY)) {
            boolean isWhole = copy != null && BadSectors.readBlock(disk, copy, 0, copied, 0) == block.capacity();
            for (int at = 0; isWhole && at < block.capacity(); at += SegmentDigest.BYTES, first += segmentBytes) {
                SegmentDigest imprint = SegmentDigest.read(copied, at);
                if (imprint != null && imprint.segment() == first) {
                    imprint.write(block, at);
                }
            }
        }
        return false;
    }

    private SegmentDigest imprintAt(int at, long segment) {
        SegmentDigest imprint = SegmentDigest.read(block, at);
        return imprint != null && imprint.segment() == segment ? imprint : null;
    }

    private boolean isBlank(int at) {
        return IntStream.range(at, at + SegmentDigest.BYTES).allMatch(i -> block.getByte(i) == 0);
    }

    private long span() {
        return (long) fileBytes / SegmentDigest.BYTES * segmentBytes;
    }

    int offset(long segment) {
        return (int) (segment % span() / segmentBytes) * SegmentDigest.BYTES;
    }

    String name(long segment) {
        return HexFormat.of().toHexDigits(segment - segment % span()) + SUFFIX;
    }
}
