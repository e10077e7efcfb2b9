package io.kestrel.server.backup;

import io.kestrel.archive.CommitRecord;
import io.kestrel.archive.DigestCatalog;
import io.kestrel.archive.Disk;
import io.kestrel.archive.Expiry;
import io.kestrel.archive.Hash;
import io.kestrel.archive.Retention;
import io.kestrel.archive.Segments;
import io.kestrel.archive.SmallFiles;
import io.kestrel.archive.TailHash;
import io.kestrel.archive.TwoSlotFile;
import io.kestrel.client.Cluster;
import io.kestrel.client.KestrelException;
import io.kestrel.consensus.HardState;
import io.kestrel.log.Chain;
import io.kestrel.log.DiskState;
import io.kestrel.log.Geometry;
import io.kestrel.server.audit.Audit;
import io.kestrel.server.audit.Finding;
import io.kestrel.server.audit.FolderCopy;
import io.kestrel.server.audit.Head;
import io.kestrel.server.audit.StoredStream;
import io.kestrel.server.replica.HardStateFile;
import io.kestrel.server.replica.RestoreMark;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Makes a node's data folder from a {@link RestoreSource}, and verifies it before any node may use it. The folder is marked as a lost
 * disk, so its node counts toward no majority until it has caught up with a running cluster, or a loss has been accepted.
 */
public final class Restore {
    /**
     * @param head stands for all that was restored
     * @param wasPresent the folder held this restore already, and was only verified
     * @param holes the positions of the segments just before the start that the source lacks
     */
    public record Result(
            long start, Head head, long messages, Instant lastTime, boolean wasPresent, List<Long> holes) {}

    private final Cluster cluster;
    private final Geometry geometry;
    private final RestoreSource source;
    private final StoredStream stream;
    private final SmallFiles files;
    private final Disk disk;
    private final DigestCatalog catalog;
    private final UnsafeBuffer stride;

    public Restore(Cluster cluster, RestoreSource source, SmallFiles files) {
        this.cluster = cluster;
        this.geometry = cluster.settings().geometry();
        this.source = source;
        this.stream = source.stream();
        this.files = files;
        this.disk = files.disk();
        this.catalog = new DigestCatalog(disk, files.memory(), geometry);
        this.stride = files.memory().allocate(geometry.strideBytes());
    }

    /**
     * Can be run again after any failure, and keeps the segments that it had copied.
     *
     * @param from the position whose segment is the first that is wanted. The last few are always restored, as a start reads them,
     *     but not across a hole before that position, which a site leaves if it is lost while uploads finish out of order
     * @param kept a head that the source must bear out; may be null
     * @throws Finding if the source is damaged
     */
    public Result run(long from, Head kept, Audit.Progress copying, Audit.Progress verifying) {
        long latestStart = Math.max(stream.start(), Retention.expirableEnd(geometry, stream.end()));
        long wanted = geometry.segmentStart(Audit.offsetOf(from, stream.history()));
        List<Long> holes = stream.missingSegments(latestStart, wanted);
        long start = holes.isEmpty()
                ? Math.clamp(wanted, stream.start(), latestStart)
                : holes.getLast() + geometry.segmentBytes();
        Head trusted = kept == null ? null : trustedHeadFrom(start, kept, holes);
        Head head = source.head() != null ? source.head() : computeHead();
        Chain last = lastBatch();
        int epoch = last.batch().epoch();
        boolean isUsed = !disk.has(RestoreMark.TYPE.name()) && !disk.isEmpty();
        if (isUsed) {
            requireSameRestore(head, verifying);
            requireFolderToMatch(trusted);
        } else {
            copy(start, copying);
            describe(start, epoch);
            Audit.Result _ = FolderCopy.verify(disk, files.memory(), 0, head, verifying);
            requireFolderToMatch(trusted);
            disk.syncFolder();
            disk.delete(RestoreMark.TYPE.name());
            disk.syncFolder();
        }
        return new Result(
                stream.history().positionOf(files.open(Segments.START).read()),
                head,
                last.messages(),
                Instant.EPOCH.plusNanos(last.timeNs()),
                isUsed,
                holes.stream().map(stream.history()::positionOf).toList());
    }

    /** The kept head; or, if that lies before the restored part, a later head to which the source's seals lead from it. Null if a hole parts the two. */
    private Head trustedHeadFrom(long start, Head kept, List<Long> holes) {
        long keptAt = Audit.offsetOf(kept.position(), stream.history());
        for (long hole : holes) {
            if (keptAt <= hole) {
                Head _ = stream.upTo(hole).confirm(files.memory(), kept);
                return null;
            }
        }
        Head lastSealed = stream.confirm(files.memory(), kept);
        return lastSealed != null && Audit.offsetOf(kept.position(), stream.history()) < start ? lastSealed : kept;
    }

    /** The source may have changed since it was held to the kept head, so the copy is held to it too. */
    private void requireFolderToMatch(Head trusted) {
        if (trusted != null) {
            Audit.Result _ = FolderCopy.verify(disk, files.memory(), stream.end() - 1, trusted, Audit.Progress.NONE);
        }
    }

    /** A node that has gone on from a restore has changed its ballot or its log, and its folder must never be replaced. */
    private void requireSameRestore(Head head, Audit.Progress progress) {
        HardStateFile.Contents ballot = files.open(HardStateFile.TYPE).read();
        try {
            if (ballot != null
                    && ballot.state().disk() == DiskState.LOST
                    && ballot.state().history().equals(stream.history())
                    && FolderCopy.verify(disk, files.memory(), 0, head, progress)
                                    .end()
                            == stream.end()) {
                return;
            }
        } catch (Finding _) {
            // The folder holds something else, or is damaged. Either way the advice is the same.
        }
        throw new KestrelException(
                "The data folder is not empty, and may hold the only copy of later messages; keep it aside, and restore into an empty one.");
    }

    private void copy(long start, Audit.Progress progress) {
        long resumeAt = prepare(start);
        long neededBytes = geometry.segmentStart(stream.end()) + geometry.segmentBytes() - resumeAt;
        if (!disk.canCreate(neededBytes)) {
            throw new KestrelException("The restore needs " + neededBytes + " bytes, and the disk has "
                    + disk.freeBytes() + "; make room, or restore only the stream's end with --start.");
        }
        for (long segment = resumeAt; segment < stream.end(); segment += geometry.segmentBytes()) {
            long end = Math.min(stream.end(), segment + geometry.segmentBytes());
            try (Disk.File file = disk.create(Segments.name(segment), geometry.segmentBytes())) {
                for (long at = segment; at < end; at += stride.capacity()) {
                    progress.at(resumeAt, at, stream.end());
                    stream.read(at, stride);
                    file.write(at - segment, stride, 0, stride.capacity());
                }
                file.sync();
            }
            disk.syncFolder();
            if (end == segment + geometry.segmentBytes()) {
                catalog.put(stream.seal(segment));
            }
        }
    }

    /**
     * Marks the folder, and clears it of all but the segments that an interrupted run of the same restore has finished. Returns
     * where those end. A run that had come as far as verifying may have failed there, so then nothing is kept.
     */
    private long prepare(long start) {
        long identity = Objects.hash(source.streamId(), stream.history().id(), start);
        TwoSlotFile<Long> mark = files.open(RestoreMark.TYPE);
        List<String> names = disk.list();
        Set<String> present = Set.copyOf(names);
        boolean resumes = Objects.equals(mark.read(), identity) && !present.contains(HardStateFile.FILE);
        long kept = start;
        while (resumes
                && kept + geometry.segmentBytes() <= stream.end()
                && present.contains(Segments.name(kept))
                && stream.seal(kept).equals(catalog.get(kept))) {
            kept += geometry.segmentBytes();
        }
        catalog.eraseFrom(resumes ? kept : 0);
        Set<String> smallFiles = Set.of(HardStateFile.FILE, Segments.START.name(), Expiry.FILE, CommitRecord.FILE);
        for (String name : names) {
            long segment = Segments.positionOf(name);
            if (smallFiles.contains(name) || (segment >= 0 && (segment < start || segment >= kept))) {
                disk.delete(name);
            }
        }
        mark.write(identity);
        disk.syncFolder();
        return kept;
    }

    /** Everything in the source was committed, and the record of that is what lets its last messages keep their positions. */
    private void describe(long start, int epoch) {
        files.open(Segments.START).write(start);
        // Without a cold tier, what the operator has left out is gone on purpose.
        files.open(Expiry.TYPE)
                .write(cluster.settings().cold().exists() ? Math.min(start, source.expiredEnd()) : start);
        try (CommitRecord record = new CommitRecord(files)) {
            record.advance(stream.history().id(), epoch, stream.end(), new TailHash());
        }
        new HardStateFile(cluster, files).save(HardState.blank(DiskState.LOST).in(stream.history(), DiskState.LOST));
    }

    private Head computeHead() {
        long unfinished = geometry.segmentStart(stream.end());
        Hash previous = unfinished == 0
                ? Hash.ORIGIN
                : stream.seal(unfinished - geometry.segmentBytes()).head();
        return new Head(
                stream.history().positionOf(stream.end()),
                Head.hashAt(stream.end(), previous, geometry, stride, stream::read));
    }

    /** A chain that has just passed the source's last batch. */
    private Chain lastBatch() {
        Chain chain = new Chain(geometry);
        chain.startAt(geometry.strideStart(stream.end() - 1));
        chain.extendThrough(stride, 0, stream.read(chain.position(), stride));
        return chain;
    }
}
