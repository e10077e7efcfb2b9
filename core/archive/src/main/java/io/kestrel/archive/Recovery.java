package io.kestrel.archive;

import io.kestrel.log.Batch;
import io.kestrel.log.Chain;
import io.kestrel.log.Checkpoint;
import io.kestrel.log.Frame;
import io.kestrel.log.Geometry;
import io.kestrel.log.MarkerMac;
import io.kestrel.log.Memory;
import io.kestrel.log.Ring;
import io.kestrel.log.TermBuffers;
import java.util.HashSet;
import java.util.Set;
import org.agrona.concurrent.UnsafeBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the end of the log after a start, and loads its tail into the term buffers. The newest checkpoint says how far
 * the log was committed, so only the segments from there on are read. The log ends at the first batch that does not
 * verify, or before the first segment that its seal or its keyed hashes reject. No segment that follows is deleted, as it may be the only copy; the writer overwrites it as the log grows again.
 */
public final class Recovery {
    /** The files are intact, but not this cluster's. */
    public static final class ForeignData extends RuntimeException {
        private static final long serialVersionUID = 1;

        ForeignData(String message) {
            super(message);
        }
    }

    /** Told what is found. */
    public interface Listener {
        /** The log will be read from this segment, which is committed up to its start. It may be read again. */
        void onStart(long segment);

        void onBatch(Batch batch);
    }

    private static final Logger LOG = LoggerFactory.getLogger(Recovery.class);

    /** Each read may wait long on a busy disk, and the node falls behind meanwhile. */
    private static final int STRIDES_PER_READ = 16;

    private final Segments segments;
    private final Geometry geometry;
    private final long clusterId;
    private final MarkerMac markerMac;
    private final Memory memory;
    private final UnsafeBuffer strides;
    private final DigestCatalog catalog;
    private final Hasher hasher = new Hasher();

    /** The segments that have passed their checksums but not their seals. */
    private final Set<Long> forged = new HashSet<>();

    private LoadCheck check;
    private long end;
    private int lastEpoch;
    private int lastCrc;
    /** Whether the log's last marker bears a code. Those of an earlier release's leader do not. */
    private boolean markersHaveMacs;

    public Recovery(Segments segments, Memory memory, long clusterId, MarkerMac markerMac) {
        this.segments = segments;
        this.geometry = segments.geometry();
        this.clusterId = clusterId;
        this.markerMac = markerMac;
        this.memory = memory;
        this.catalog = segments.catalog(memory);
        this.strides = memory.allocate(Math.min(geometry.segmentBytes(), STRIDES_PER_READ * geometry.strideBytes()));
    }

    /** Leaves the chain at the end of the log, all of which is durable. It changes no file, but to mend a torn
     * block; {@link #finish} must follow. */
    public void run(TermBuffers terms, Chain chain, Listener listener) {
        findEnd(terms, chain, listener);
        if (mendLastBlock()) {
            findEnd(terms, chain, listener);
        }
        segments.forgeries().setLoaded(check.result(end));
    }

    private void findEnd(TermBuffers terms, Chain chain, Listener listener) {
        long newest = newestIntact(Long.MAX_VALUE);
        while (!attempt(newest, terms, chain, listener)) {
            newest = newestIntact(chain.position() - 1);
        }
        end = chain.position();
    }

    /** Puts back what the {@link TailCopy} has beyond the break, if that joins the log. Of its two slots, the later log counts. */
    private boolean mendLastBlock() {
        long from = Math.max(end, segments.oldest());
        UnsafeBuffer block = memory.allocate(segments.disk().blockBytes());
        int best = -1;
        int bestEpoch = 0;
        long bestEnd = 0;
        for (int slot = 0; slot < TailCopy.SLOTS; slot++) {
            long copyEnd = TailCopy.read(segments.disk(), slot, block);
            int epoch = overlay(block, from, copyEnd);
            if (epoch > 0 && (epoch != bestEpoch ? epoch > bestEpoch : copyEnd > bestEnd)) {
                best = slot;
                bestEpoch = epoch;
                bestEnd = copyEnd;
            }
        }
        if (best < 0 || overlay(block, from, TailCopy.read(segments.disk(), best, block)) != bestEpoch) {
            return false;
        }
        LOG.info(
                "The log's last block is torn or damaged; positions {} to {} are put back from its copy",
                from,
                bestEnd);
        long segment = geometry.segmentStart(from);
        long start = bestEnd & -block.capacity();
        try (Disk.File file = segments.disk().open(Segments.name(segment))) {
            file.write(start - segment, strides, (int) (start - geometry.strideStart(from)), block.capacity());
            file.sync();
        }
        return true;
    }

    /**
     * Reads the stride in which the log breaks off, and lays the copy over what follows the break. Returns the last epoch if
     * the log then reaches the copy's end, and otherwise 0. A file that has been cut short is left so.
     */
    private int overlay(UnsafeBuffer block, long from, long copyEnd) {
        long stride = geometry.strideStart(from);
        if (copyEnd <= from || copyEnd >= geometry.strideEnd(from)) {
            return 0;
        }
        long start = copyEnd & -block.capacity();
        long segment = geometry.segmentStart(from);
        try (Disk.File file = segments.disk().open(Segments.name(segment))) {
            if (file == null
                    || read(file, stride - segment, geometry.strideBytes()) < start + block.capacity() - stride) {
                return 0;
            }
        }
        long first = Math.max(start, from);
        strides.putBytes((int) (first - stride), block, (int) (first - start), (int) (copyEnd - first));
        Chain probe = new Chain(geometry);
        probe.startAt(from);
        for (long at = from; at < copyEnd; at = probe.position()) {
            if (probe.extend(strides, (int) (at - stride), copyEnd - at) != Chain.Link.JOINED
                    || (at == end && lastEpoch != 0 && probe.batch().previousCrc() != lastCrc)) {
                return 0;
            }
        }
        return probe.batch().epoch();
    }

    /**
     * Holds the log against what the disk says of it elsewhere. The writer syncs a segment before it starts the next, a seal
     * and the {@link CommitRecord} are made only of what is synced, and no truncation goes below a commit position. So
     * each of these shows damage: a record beyond the log's end, a seal of the segment that breaks off, and a later segment
     * that states a commit beyond the break. One that is stated in the same segment may be newer than the record. It may
     * have been part of the write that was torn, but it is true all the same. Seals and later segments show nothing
     * against a log that is being {@linkplain Segments#givenUpBefore copied again}.
     */
    public LogBreak findBreak(long history) {
        long from = Math.max(end, segments.oldest());
        long broken = geometry.segmentStart(from);
        CommitRecord record = segments.commitRecord();
        long statedCommit = record.position(history) > end ? record.position(history) : 0;
        boolean isFirstCopy = broken >= segments.givenUpBefore();
        boolean isDamage = statedCommit > 0
                || forged.contains(broken)
                || record.epoch(history) > lastEpoch
                || (isFirstCopy && catalog.read(broken) != null);
        boolean hasRemains = false;
        Long segment = segments.files().atOrBefore(Long.MAX_VALUE);
        while (segment != null && segment >= broken) {
            long stated = statedCommit(segment, Math.max(from, segment), segment == broken);
            Long earlier = segments.files().atOrBefore(segment - 1);
            statedCommit = stated > end ? Math.max(statedCommit, stated) : statedCommit;
            isDamage |= isFirstCopy && stated > end && segment > broken && earlier != null;
            hasRemains |= stated > 0;
            segment = earlier;
        }
        return statedCommit > 0 || isDamage
                ? new LogBreak(from, statedCommit, isDamage, hasRemains || segmentGoesOnAfter(from))
                : LogBreak.NONE;
    }

    /** Once whatever counts against the disk has been saved: makes the record of the log's start agree with the log. */
    public void finish(LogBreak logBreak) {
        boolean lacksItsStart = end == 0 && segments.oldest() > 0;
        if (lacksItsStart && logBreak.statedCommit() == 0 && newestIntact(Long.MAX_VALUE) < 0) {
            segments.reset(0);
        }
        if (!segments.startWasRecorded() || segments.oldest() > end) {
            segments.recordStart();
        }
    }

    /**
     * Returns false if the log broke off before the checkpoint that chose its first segment. That segment may then be an
     * older copy, from a tail that was truncated, so what is left of the log must choose again.
     */
    private boolean attempt(long newest, TermBuffers terms, Chain chain, Listener listener) {
        Checkpoint latest = newest < 0 ? null : checkpoint(newest);
        if (newest >= 0 && latest == null) {
            return attempt(newestIntact(newest), terms, chain, listener);
        }
        long commit = latest == null ? -1 : latest.commit();
        // Without its record, the oldest file is not known to be committed.
        boolean usable = newest >= 0 && (segments.startWasRecorded() || commit >= segments.oldest());
        long first = usable ? newestIntact(Math.max(commit, segments.oldest())) : -1;
        long segment = Math.max(first, 0);
        terms.restartAt(segment);
        chain.startAt(segment);
        Chain lookAhead = new Chain(geometry);
        lookAhead.startAt(segment);
        check = new LoadCheck(segments, terms, segment);
        lastEpoch = 0;
        markersHaveMacs = false;
        listener.onStart(segment);
        while (first >= 0 && load(segment, terms, lookAhead, chain, listener)) {
            segment += geometry.segmentBytes();
        }
        return first <= 0 || chain.position() > newest;
    }

    /**
     * Returns whether the log goes on past this segment. The chain {@code lookAhead} reads it into memory first, so that neither the chain nor the
     * listener learns anything from a segment that its seal then rejects.
     */
    private boolean load(long segment, TermBuffers terms, Chain lookAhead, Chain chain, Listener listener) {
        try (Disk.File file = segments.disk().open(Segments.name(segment))) {
            if (file == null || forged.contains(segment)) {
                return false;
            }
            SegmentDigest seal = catalog.read(segment);
            // A killed process may have left writes that can be read but would not survive a power loss.
            file.sync();
            if (fetch(file, segment, terms, lookAhead) && seal != null && !matches(seal, terms.ring())) {
                LOG.warn(
                        "The segment at position {} is not the one that was sealed, so the log ends there. If no node has another"
                                + " copy, the seal at byte {} of {} may be what is wrong; docs/internals/recovery-cases.md says what to do",
                        segment,
                        catalog.offset(segment),
                        catalog.name(segment));
                return reject(segment);
            }
        }
        if (check.isForged(segment, lookAhead.position())) {
            LOG.warn(
                    "The segment at position {} has been changed since this node wrote it, so the log ends there",
                    segment);
            return reject(segment);
        }
        Ring ring = terms.ring();
        while (chain.extend(ring.buffer(), ring.offset(chain.position()), lookAhead.position() - chain.position())
                == Chain.Link.JOINED) {
            lastEpoch = chain.batch().epoch();
            lastCrc = chain.batch().crc();
            listener.onBatch(chain.batch());
            noteMarkers(
                    chain.batch().wrap(ring.buffer(), ring.offset(chain.batch().position())));
        }
        return chain.position() == segment + geometry.segmentBytes();
    }

    private boolean reject(long segment) {
        segments.damage().countForged();
        forged.add(segment);
        return false;
    }

    /** Returns whether the segment is whole. A read may be garbled on its way, so a break counts only if a second read has it too. */
    private boolean fetch(Disk.File file, long segment, TermBuffers terms, Chain lookAhead) {
        long segmentEnd = segment + geometry.segmentBytes();
        while (lookAhead.position() < segmentEnd) {
            long start = geometry.strideStart(lookAhead.position());
            int wanted = (int) Math.min(strides.capacity(), segmentEnd - start);
            long reached = take(read(file, start - segment, wanted), terms, lookAhead);
            if (reached < start + wanted
                    && take(readWhatCanBe(file, geometry.strideStart(reached) - segment), terms, lookAhead)
                            == reached) {
                return false;
            }
        }
        return true;
    }

    /** That many bytes have been read, from the start of the stride that {@code lookAhead} is in. Copies those that join it, and returns where they end. */
    private long take(int bytes, TermBuffers terms, Chain lookAhead) {
        long from = lookAhead.position();
        int first = (int) (from - geometry.strideStart(from));
        int offset = first;
        while (lookAhead.extend(strides, offset, bytes - offset) == Chain.Link.JOINED) {
            offset += lookAhead.batch().length();
        }
        terms.reserve(lookAhead.position());
        terms.ring().put(from, strides, first, offset - first);
        return lookAhead.position();
    }

    private boolean matches(SegmentDigest seal, Ring ring) {
        int bytes = geometry.segmentBytes();
        hasher.reset();
        hasher.add(new UnsafeBuffer(ring.buffer(), ring.offset(seal.segment()), bytes), bytes);
        return seal.digest().equals(hasher.finish());
    }

    private void noteMarkers(Batch batch) {
        while (batch.nextFrame()) {
            markersHaveMacs = batch.type() == Frame.MARKER ? markerMac.verifies(batch) : markersHaveMacs;
        }
    }

    private int read(Disk.File file, long offset, int bytes) {
        return BadSectors.read(segments.disk(), file, offset, strides, bytes);
    }

    /**
     * The furthest commit position that a sound batch of that segment states, from that position on. Damage may be of any
     * length, so the segment that breaks off is searched to its end. A later one is most often a spare, and one blank stride shows that.
     */
    private long statedCommit(long segment, long from, boolean isBroken) {
        long commit = 0;
        try (Disk.File file = segments.disk().open(Segments.name(segment))) {
            boolean mayScan = file != null && isBroken && wasNeverFull(file);
            for (long at = from; file != null && at < segment + geometry.segmentBytes(); at = geometry.strideEnd(at)) {
                long stated = statedInStride(at, readWhatCanBe(file, geometry.strideStart(at) - segment), mayScan);
                if (stated < 0 && !isBroken) {
                    break;
                }
                commit = Math.max(commit, stated);
            }
        }
        return commit;
    }

    /** A recycled file has a batch at the start of every stride, and between those whatever publishers once sent. */
    private boolean wasNeverFull(Disk.File file) {
        int bytes = readWhatCanBe(file, geometry.segmentBytes() - geometry.strideBytes());
        return bytes < Batch.HEADER_BYTES || new Batch().wrap(strides, 0).length() == 0;
    }

    /** One stride. A block that cannot be read is left as zeros. */
    private int readWhatCanBe(Disk.File file, long offset) {
        return BadSectors.readWhatCanBe(segments.disk(), file, offset, strides, geometry.strideBytes());
    }

    /**
     * Negative if there is no sound batch. A message may be made to look like one, so a header is beyond doubt only at the
     * stride's start, or if an unbroken line of headers leads to it. With {@code mayScan}, one that follows a lost header is
     * found by the position that it names, and from there on only a marker with the right code is believed. In a log
     * without codes all are, as a blocked election is better than a loss. Batches of an earlier epoch than the log's
     * last are the remains of a tail that was given up.
     */
    private long statedInStride(long from, int bytes, boolean mayScan) {
        long stride = geometry.strideStart(from);
        Chain probe = new Chain(geometry);
        Batch batch = new Batch();
        long commit = -1;
        int previousCrc = lastCrc;
        boolean needsMac = false;
        for (long at = from; at + Batch.HEADER_BYTES <= stride + bytes; ) {
            int offset = (int) (at - stride);
            batch.wrap(strides, offset);
            boolean isNamed = batch.position() == at
                    && batch.length() >= Batch.HEADER_BYTES
                    && batch.length() % Frame.ALIGNMENT == 0;
            boolean isLinked = !needsMac && isNamed && (at == stride || batch.previousCrc() == previousCrc);
            if (!isLinked && !mayScan) {
                break;
            }
            needsMac |= !isLinked && markersHaveMacs;
            probe.startAt(at);
            boolean isSound = isNamed && probe.extend(strides, offset, bytes - offset) == Chain.Link.JOINED;
            if (isSound && batch.epoch() >= lastEpoch) {
                commit = Math.max(commit, Math.min(statedBy(batch, needsMac), at));
            }
            boolean steps = isSound || (isLinked && batch.end() <= stride + bytes);
            previousCrc = steps ? batch.crc() : previousCrc;
            at += steps ? batch.length() : Frame.ALIGNMENT;
        }
        return commit;
    }

    private long statedBy(Batch batch, boolean needsMac) {
        long commit = 0;
        while (batch.nextFrame()) {
            if (needsMac && !(batch.type() == Frame.MARKER && markerMac.verifies(batch))) {
                continue;
            }
            commit = switch (batch.type()) {
                case Frame.MARKER -> Math.max(commit, batch.seq());
                case Frame.CHECKPOINT -> Math.max(commit, Checkpoint.commit(batch.buffer(), batch.payloadOffset()));
                default -> commit;
            };
        }
        return commit;
    }

    /** Whether the broken segment has a later header that names its own position. A false one only makes an operator look twice. */
    private boolean segmentGoesOnAfter(long position) {
        long segment = geometry.segmentStart(position);
        Batch header = new Batch();
        try (Disk.File file = segments.disk().open(Segments.name(segment))) {
            for (long at = position;
                    file != null && at < segment + geometry.segmentBytes();
                    at = geometry.strideEnd(at)) {
                long stride = geometry.strideStart(at);
                int bytes = readWhatCanBe(file, stride - segment);
                for (int offset = (int) (at - stride);
                        offset + Batch.HEADER_BYTES <= bytes;
                        offset += Frame.ALIGNMENT) {
                    header.wrap(strides, offset);
                    if (header.position() == stride + offset
                            && header.position() > position
                            && header.epoch() >= lastEpoch) {
                        return true;
                    }
                }
            }
            return false;
        }
    }

    private long newestIntact(long atOrBefore) {
        Long segment = segments.files().atOrBefore(atOrBefore);
        while (segment != null && checkpoint(segment) == null) {
            segment = segments.files().atOrBefore(segment - 1);
        }
        return segment == null ? -1 : segment;
    }

    private Checkpoint checkpoint(long segment) {
        Chain chain = new Chain(geometry);
        chain.startAt(segment);
        try (Disk.File file = segments.disk().open(Segments.name(segment))) {
            // The second read is for one that was garbled on its way.
            for (int reads = 0; file != null && reads < 2 && chain.position() == segment; reads++) {
                chain.extend(strides, 0, read(file, 0, geometry.strideBytes()));
            }
        }
        Checkpoint checkpoint = chain.position() == segment ? null : Checkpoint.of(chain.batch());
        if (checkpoint == null) {
            return null;
        }
        if (checkpoint.clusterId() != clusterId) {
            throw new ForeignData("holds another cluster's log");
        }
        Frame.requireReadable(chain.batch());
        if (checkpoint.segmentBytes() != geometry.segmentBytes()) {
            throw new ForeignData("holds a log of format " + checkpoint.version() + " with segments of "
                    + checkpoint.segmentBytes() + " bytes");
        }
        return checkpoint;
    }
}
