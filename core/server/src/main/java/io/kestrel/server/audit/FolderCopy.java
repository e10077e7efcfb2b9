package io.kestrel.server.audit;

import io.kestrel.archive.CommitRecord;
import io.kestrel.archive.DigestCatalog;
import io.kestrel.archive.Disk;
import io.kestrel.archive.Expiry;
import io.kestrel.archive.RecordType;
import io.kestrel.archive.SegmentDigest;
import io.kestrel.archive.Segments;
import io.kestrel.archive.SmallFiles;
import io.kestrel.client.KestrelException;
import io.kestrel.log.Batch;
import io.kestrel.log.Chain;
import io.kestrel.log.Frame;
import io.kestrel.log.Geometry;
import io.kestrel.log.History;
import io.kestrel.log.Memory;
import io.kestrel.server.replica.HardStateFile;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** A stopped node's data folder. */
public final class FolderCopy implements Copy {
    private final Disk disk;
    private final Geometry geometry;
    private final DigestCatalog catalog;
    private final UnsafeBuffer later;
    private final long start;
    private final long recordedCommit;

    private FolderCopy(Disk disk, Memory memory, Geometry geometry, long start, long recordedCommit) {
        this.recordedCommit = recordedCommit;
        this.disk = disk;
        this.geometry = geometry;
        this.catalog = new DigestCatalog(disk, memory, geometry);
        this.later = memory.allocate(geometry.strideBytes());
        this.start = start;
    }

    /**
     * Checks every file that holds anything, and changes none.
     *
     * @param kept may be null
     * @throws Finding if anything is wrong
     */
    public static Audit.Result verify(Disk disk, Memory memory, long from, Head kept, Audit.Progress progress) {
        if (!exists(disk, HardStateFile.FILE)) {
            throw new KestrelException("That folder holds no node's data; pass the one that the node runs with.");
        }
        SmallFiles files = HardStateFile.inspect(disk, memory);
        long start = Objects.requireNonNullElse(files.open(Segments.START).read(), 0L);
        for (RecordType<?> type : List.of(HardStateFile.TYPE, Segments.START, Expiry.TYPE)) {
            if (exists(disk, type.name()) && !files.open(type).isUndamaged()) {
                throw new Finding(start, "the file named " + type.name() + " is damaged");
            }
        }
        HardStateFile.Contents ballot = files.open(HardStateFile.TYPE).read();
        History history = ballot.state().history();
        Geometry geometry = Geometry.of(ballot.segmentBytes());
        long recordedCommit = new CommitRecord(files).position(history.id());
        FolderCopy copy = new FolderCopy(disk, memory, geometry, start, recordedCommit);
        Audit.Result result = new Audit(geometry, memory, List.of(copy), kept).run(from, history, start, progress);
        copy.catalog.firstDamaged().ifPresent(segment -> {
            throw new Finding(segment, "the record of the segment's seal is damaged");
        });
        return result;
    }

    @Override
    public String name() {
        return "this folder";
    }

    @Override
    public long start() {
        return start;
    }

    @Override
    public long end() {
        return Long.MAX_VALUE;
    }

    @Override
    public SegmentDigest imprint(long segment) {
        return catalog.read(segment);
    }

    @Override
    public int read(long stride, UnsafeBuffer into) {
        long segment = geometry.segmentStart(stride);
        into.setMemory(0, into.capacity(), (byte) 0);
        try (Disk.File file = disk.open(Segments.name(segment))) {
            return file == null ? 0 : file.read(stride - segment, into, 0, into.capacity());
        }
    }

    /**
     * Past its end a log has zeros, an expired segment's batches, or those of a tail that was cut off. It does not end
     * before its recorded commit, in a sealed segment, at a header that names this place or the batch before but fails, or ahead of newer batches.
     */
    @Override
    public boolean endsAt(Chain chain, int lastCrc, int lastEpoch, UnsafeBuffer stride) {
        long end = chain.position();
        int offset = (int) (end - geometry.strideStart(end));
        Batch next = new Batch().wrap(stride, offset);
        boolean claimsPlace = next.length() != 0 && next.position() == end;
        boolean claimsChain = lastCrc != 0 && next.previousCrc() == lastCrc;
        boolean cutOff = claimsPlace && batchAt(end, stride, offset) != null && next.epoch() < lastEpoch;
        return end >= recordedCommit
                && catalog.read(geometry.segmentStart(end)) == null
                && (cutOff || !(claimsPlace || claimsChain))
                && !goesOnInStride(end, lastEpoch, stride)
                && !goesOnAfter(end, lastEpoch);
    }

    /** A lost write leaves zeros or old bytes, which look like the log's end, in front of batches that are sound. */
    private boolean goesOnInStride(long end, int lastEpoch, UnsafeBuffer stride) {
        long first = geometry.strideStart(end);
        Batch header = new Batch();
        for (int offset = (int) (end - first) + Frame.ALIGNMENT;
                offset + Batch.HEADER_BYTES <= stride.capacity();
                offset += Frame.ALIGNMENT) {
            if (header.wrap(stride, offset).position() == first + offset
                    && header.epoch() >= lastEpoch
                    && batchAt(first + offset, stride, offset) != null) {
                return true;
            }
        }
        return false;
    }

    /** Looks at each stride of this segment and the next, and at the start of any later file. */
    private boolean goesOnAfter(long end, int lastEpoch) {
        long nearEnd = geometry.segmentStart(end) + 2L * geometry.segmentBytes();
        List<Long> places = new ArrayList<>();
        for (long at = geometry.strideEnd(end); at < nearEnd; at += geometry.strideBytes()) {
            places.add(at);
        }
        disk.list().stream()
                .map(Segments::positionOf)
                .filter(at -> at >= nearEnd)
                .forEach(places::add);
        return places.stream()
                .map(at -> read(at, later) == 0 ? null : batchAt(at, later, 0))
                .anyMatch(batch -> batch != null && batch.epoch() >= lastEpoch);
    }

    private Batch batchAt(long position, DirectBuffer buffer, int offset) {
        Chain chain = new Chain(geometry);
        chain.startAt(position);
        return chain.extend(buffer, offset, buffer.capacity() - offset) == Chain.Link.JOINED ? chain.batch() : null;
    }

    private static boolean exists(Disk disk, String name) {
        try (Disk.File file = disk.open(name)) {
            return file != null;
        }
    }
}
