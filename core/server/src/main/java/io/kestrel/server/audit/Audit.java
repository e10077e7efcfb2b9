package io.kestrel.server.audit;

import io.kestrel.archive.Hash;
import io.kestrel.archive.Hasher;
import io.kestrel.archive.SegmentDigest;
import io.kestrel.client.KestrelException;
import io.kestrel.log.Chain;
import io.kestrel.log.Frame;
import io.kestrel.log.Geometry;
import io.kestrel.log.History;
import io.kestrel.log.Memory;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Walks the stream a segment at a time, through every copy that holds it, so that the first finding is also the lowest.
 * It believes no recorded hash: each is computed again from the bytes, and chained again.
 */
public final class Audit {
    /**
     * @param start where the bytes that were checked start; after any range that no copy holds any more
     * @param head of the sealed part, which ends by {@code end}; null if nothing is sealed yet
     * @param copies the names of those that were checked
     * @param ranges what was found intact in each copy, including those in which there was nothing to check
     */
    public record Result(long start, long end, Head head, List<String> copies, List<Range> ranges) {}

    /** The last stretch that was read from one copy without a gap. Its start equals its end if nothing was. */
    public record Range(String copy, long start, long end) {}

    /** Told how far the audit has come. The end is negative if it is not known. */
    @FunctionalInterface
    public interface Progress {
        Progress NONE = (_, _, _) -> {};

        void at(long start, long position, long end);
    }

    private final Geometry geometry;
    private final List<Copy> copies;
    private final Head kept;
    private final UnsafeBuffer stride;
    private final Hasher hasher = new Hasher();
    private final Map<Copy, Chain> chains = new HashMap<>();
    private final Map<Copy, Long> ends = new HashMap<>();

    private final long[] statedEnds;
    private final Map<Copy, Range> read = new HashMap<>();
    /** For each position at which a copy ends, the first copy's checksum there. No seal covers the unfinished segment. */
    private final Map<Long, Integer> crcsAtEnds = new HashMap<>();

    /** Where the last stretch that was read without a gap starts and ends. */
    private long readFrom;

    private long readTo;

    /** The chain's value at the segment in hand; null if nothing so far has told it. */
    private Hash previous;

    /** The first segment that was read while nothing had told the chain's value, and so is in no hash; or -1. */
    private long unchained = -1;

    private Head sealed;
    /** The offset that the kept head stands for, or -1. */
    private long keptAt;

    private boolean keptWasMet;
    private int lastCrc;
    private int lastEpoch;

    /** {@code kept} may be null. */
    Audit(Geometry geometry, Memory memory, List<Copy> copies, Head kept) {
        this.geometry = geometry;
        this.copies = copies;
        this.kept = kept;
        this.stride = memory.allocate(geometry.strideBytes());
        this.statedEnds = copies.stream().mapToLong(Copy::end).toArray();
        copies.forEach(copy -> ends.put(copy, copy.end()));
    }

    /**
     * Checks the bytes from that position's segment on. Before that, only imprints are followed, from the kept head.
     *
     * @param position as clients are shown it in that history, or else an offset, as an audit reports it
     * @param owedFrom some copy must have all from here on
     * @throws Finding if anything is wrong
     */
    Result run(long position, History history, long owedFrom, Progress progress) {
        long from = offsetOf(position, history);
        keptAt = kept == null ? -1 : offsetOf(kept.position(), history);
        long oldest = copies.stream().mapToLong(Copy::start).min().orElseThrow();
        requireNoGapFrom(Math.max(owedFrom, geometry.segmentStart(from)), from);
        long start = Math.max(oldest, geometry.segmentStart(from));
        long segment = kept == null
                ? start
                : Math.min(start, Math.max(0, geometry.segmentStart(keptAt) - geometry.segmentBytes()));
        readFrom = start;
        readTo = start;
        previous = segment == 0 ? Hash.ORIGIN : null;
        for (; segment < end(); segment += geometry.segmentBytes()) {
            progress.at(start, Math.max(start, segment), end() == Long.MAX_VALUE ? -1 : end());
            check(segment, segment >= start);
        }
        if (from > end() || (from > 0 && start >= end())) {
            throw new KestrelException("The stream here ends before position " + position
                    + ", so nothing was checked; give --from a position that it holds.");
        }
        if (kept != null && !keptWasMet) {
            throw new Finding(
                    kept.position(),
                    "the kept head cannot be confirmed, as "
                            + (keptAt > end() ? "the stream here ends before" : "no hash is known for")
                            + " its position");
        }
        return new Result(
                readTo < end() ? end() : Math.min(readFrom, end()),
                end(),
                sealed,
                copies.stream()
                        .filter(copy -> read.isEmpty() || read.containsKey(copy))
                        .map(Copy::name)
                        .toList(),
                copies.stream()
                        .map(copy -> read.getOrDefault(copy, new Range(copy.name(), start, start)))
                        .toList());
    }

    /** A position as clients are shown it in that history, or else an offset already. */
    public static long offsetOf(long position, History history) {
        return history.offsetOf(position) == History.LOST ? position : history.offsetOf(position);
    }

    /** A trailing node's end and the others' start may leave a gap too. One that ends by {@code wantedFrom} does not matter. */
    private void requireNoGapFrom(long position, long wantedFrom) {
        long held = position;
        for (Copy copy :
                copies.stream().sorted(Comparator.comparingLong(Copy::start)).toList()) {
            if (copy.start() > Math.max(held, wantedFrom)) {
                throw new Finding(
                        held,
                        "no node has it, and it has not expired; `--from " + copy.start() + "` checks what is left");
            }
            held = Math.max(held, copy.end());
        }
    }

    private long end() {
        return Collections.max(ends.values());
    }

    private void check(long segment, boolean withBytes) {
        SegmentDigest imprint = agreedImprint(segment);
        if (imprint != null) {
            join(imprint, segment);
        }
        Hash digest = imprint == null ? null : imprint.digest();
        if (withBytes) {
            readFrom = readTo < segment ? segment : readFrom;
            digest = agreedDigest(segment, digest);
        }
        long end = segment + geometry.segmentBytes();
        if (keptAt > segment && keptAt < end && previous != null) {
            meetKeptWithin(segment);
        }
        if (end > end()) {
            // A running node may have filled and sealed it since, but those bytes were not read.
            return;
        }
        if (previous == null && digest != null && unchained < 0) {
            unchained = segment;
        }
        if (keptWasMet && digest == null && !withBytes) {
            throw new Finding(segment, "no seal is left here to lead from the kept head to the present");
        }
        previous = previous == null || digest == null ? null : new SegmentDigest(segment, end, previous, digest).head();
        if (previous != null) {
            meetKept(end, previous);
            sealed = imprint == null ? sealed : new Head(end, previous);
        }
    }

    /** Ties a segment's seal to the chain so far, or starts the chain from it. */
    private void join(SegmentDigest imprint, long segment) {
        // A running node may have sealed it since.
        if (unchained >= 0 && agreedImprint(unchained) == null) {
            throw new Finding(unchained, "the segment's seal is missing, so nothing ties it to those after it");
        }
        if (previous != null && !previous.equals(imprint.previous())) {
            throw new Finding(segment, "the segment's seal is not chained to the segment before it");
        }
        previous = imprint.previous();
        meetKept(segment, previous);
    }

    /** Hashes every copy that holds the segment. Null if it has no seal, and no copy holds all of it. */
    private Hash agreedDigest(long segment, Hash asSealed) {
        Hash digest = asSealed;
        for (Copy copy : copies) {
            Hash found = copy.start() <= segment && segment < ends.get(copy) ? digest(copy, segment) : null;
            if (found != null && digest != null && !found.equals(digest)) {
                String other = asSealed == null ? "differs from another node's" : "is not the one that was sealed";
                throw new Finding(segment, "the segment in " + copy.name() + " passes its checksums but " + other);
            }
            digest = digest == null ? found : digest;
        }
        return digest;
    }

    /** No seal covers a head within a segment, so each copy's own bytes are hashed up to it. */
    private void meetKeptWithin(long segment) {
        for (Copy copy : copies) {
            Hash found = copy.start() <= segment && keptAt <= ends.get(copy)
                    ? Head.hashAt(keptAt, previous, geometry, stride, copy)
                    : null;
            if (found != null) {
                meetKept(keptAt, found);
            }
        }
    }

    private void meetKept(long position, Hash hash) {
        if (keptAt == position) {
            if (!kept.hash().equals(hash)) {
                throw new Finding(position, "the stream before this position is not what the kept head stands for");
            }
            keptWasMet = true;
        }
    }

    private SegmentDigest agreedImprint(long segment) {
        Map<SegmentDigest, List<String>> claims = new LinkedHashMap<>();
        for (Copy copy : copies) {
            SegmentDigest imprint = copy.imprint(segment);
            if (imprint != null) {
                claims.computeIfAbsent(imprint, _ -> new ArrayList<>()).add(copy.name());
            }
        }
        if (claims.size() > 1) {
            List<String> sides = claims.values().stream()
                    .map(names -> String.join(" and ", names))
                    .toList();
            throw new Finding(segment, "the segment's seals differ: " + String.join(" against ", sides));
        }
        return claims.keySet().stream().findFirst().orElse(null);
    }

    /** Null if the copy ends in this segment, or has let go of it. */
    private Hash digest(Copy copy, long segment) {
        Chain chain = chains.computeIfAbsent(copy, _ -> new Chain(geometry));
        if (chain.position() != segment) {
            chain.startAt(segment);
        }
        hasher.reset();
        for (long at = segment; at < segment + geometry.segmentBytes(); at += stride.capacity()) {
            if (at >= ends.get(copy) || !readsWhole(copy, chain, at)) {
                copy.requireUnmended(segment);
                return null;
            }
            hasher.add(stride, stride.capacity());
        }
        copy.requireUnmended(segment);
        return hasher.finish();
    }

    /** Each checksum covers the one before it, so copies that agree where the shorter ends agree up to there. */
    private void compareAtEnds(Copy copy, long batchStart, long batchEnd) {
        for (long end : statedEnds) {
            if (end > batchStart
                    && end <= batchEnd
                    && end != geometry.segmentStart(end)
                    && (end < batchEnd || crcsAtEnds.computeIfAbsent(end, _ -> lastCrc) != lastCrc)) {
                throw new Finding(
                        geometry.segmentStart(end),
                        "the segment in " + copy.name() + " passes its checksums but differs from another node's");
            }
        }
    }

    private boolean readsWhole(Copy copy, Chain chain, long start) {
        int bytes = copy.read(start, stride);
        for (int offset = 0; chain.extend(stride, offset, bytes - offset) == Chain.Link.JOINED; ) {
            offset += chain.batch().length();
            lastCrc = chain.batch().crc();
            lastEpoch = chain.batch().epoch();
            compareAtEnds(copy, chain.batch().position(), chain.position());
            while (chain.batch().nextFrame()) {
                Frame.requireReadable(chain.batch());
            }
        }
        long reached = chain.position();
        if (reached > start) {
            Range before = read.get(copy);
            read.put(
                    copy,
                    new Range(copy.name(), before != null && before.end == start ? before.start : start, reached));
            readTo = Math.max(readTo, reached);
        }
        if (reached == start + stride.capacity()) {
            return true;
        }
        if (reached >= ends.get(copy) || copy.endsAt(chain, lastCrc, lastEpoch, stride)) {
            ends.put(copy, reached);
        } else if (!copy.hasLetGo(geometry.segmentStart(start))) {
            throw new Finding(
                    reached,
                    reached - start < bytes
                            ? "the batch in " + copy.name() + " is damaged"
                            : copy.name() + " cannot supply it: " + copy.whyAbsent(geometry.segmentStart(start)));
        }
        return false;
    }
}
