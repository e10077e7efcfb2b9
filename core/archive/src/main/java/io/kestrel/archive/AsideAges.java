package io.kestrel.archive;

import io.kestrel.log.Chain;
import io.kestrel.log.Geometry;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Tells whether a file that was {@linkplain SetAside set aside} may expire. The log's own segment at that position must be due, and
 * the file itself must not look younger, because it may be of a fork or of another stream. It belongs to one thread.
 */
public final class AsideAges {

    private static final long NO_BATCH = Long.MIN_VALUE;
    private static final long UNREADABLE = Long.MAX_VALUE;

    /** @param start null if the file has no intact checkpoint with a reading */
    private record Contents(SegmentStart start, long lastTimestampNs) {}

    private final SetAside aside;
    private final Geometry geometry;
    private final UnsafeBuffer stride;
    private final SegmentAges logAges;
    private final ExpiryRule rule;
    private final Map<String, Contents> contents = new HashMap<>();
    private final Set<String> unproven = new HashSet<>();

    private long provenEnd = -1;
    private long provenHistory;

    public AsideAges(Segments segments, UnsafeBuffer stride, SegmentAges logAges, ExpiryRule rule) {
        this.aside = segments.aside();
        this.geometry = segments.geometry();
        this.stride = stride;
        this.logAges = logAges;
        this.rule = rule;
    }

    /** @param logStart the first segment whose age can be looked up */
    public boolean isOldOrEmpty(String name, long logStart) {
        if (!aside.canOpen(name)) {
            return !aside.isPresent(name);
        }
        Contents file = contents.computeIfAbsent(name, this::read);
        long next = SetAside.segmentOf(name) + geometry.segmentBytes();
        long nextInLog = Math.max(next, logStart);
        return file.lastTimestampNs == NO_BATCH || (looksOld(file, nextInLog) && logAges.mayExpireBefore(nextInLog));
    }

    /** For when a file has gone, as another may take its name. */
    public void forget() {
        contents.clear();
        unproven.removeIf(name -> !aside.isPresent(name));
    }

    /** The first file that has not failed {@link #isOfThisLog}; null if none has. */
    String afterUnproven() {
        String name = unproven.isEmpty() ? null : aside.firstFrom(0);
        for (int i = 0; i < unproven.size() && name != null && unproven.contains(name); i++) {
            name = aside.after(name);
        }
        return name;
    }

    /** Whether an order to expire reaches past that file. */
    boolean isOrdered(String name) {
        return SetAside.segmentOf(name) + geometry.segmentBytes() <= rule.orderedEnd();
    }

    /**
     * Whether the newest whole segment that was set aside is of this log. If it is not, the node has left its log for a
     * fork, whose orders count for nothing here.
     */
    boolean endsInThisLog() {
        long last = aside.lastWholeSegment();
        long history = rule.history();
        for (String name : aside.filesOf(last)) {
            if ((last != provenEnd || history != provenHistory) && isOfThisLog(name)) {
                provenEnd = last;
                provenHistory = history;
            }
        }
        return last >= 0 && last == provenEnd && history == provenHistory;
    }

    /** By the file's own hash, so the file of an unfinished segment never is. */
    boolean isOfThisLog(String name) {
        long segment = SetAside.segmentOf(name);
        Hash sealed = unproven.contains(name) || !aside.canOpen(name) ? null : rule.sealedDigest(segment);
        if (sealed == null) {
            return false;
        }
        StrideSource file = aside.strideSource(name);
        Strides unverified = (at, into) -> file.read(at, into, into.capacity()) ? into.capacity() : 0;
        if (sealed.equals(new Hasher().hash(unverified, segment, segment + geometry.segmentBytes(), stride))) {
            return true;
        }
        unproven.add(name);
        return false;
    }

    /** The log's clock speaks only for this stream, and not for a fork that went on after the log had left that segment. */
    private boolean looksOld(Contents file, long nextInLog) {
        if (file.start == null || rule.isOfOtherStream(file.start)) {
            return rule.looksTooOld(file.lastTimestampNs);
        }
        if (!rule.isTooOld(file.start)) {
            return false;
        }
        SegmentStart following = logAges.startOf(nextInLog);
        return following == null
                || file.lastTimestampNs <= following.timestampNs()
                || rule.looksTooOld(file.lastTimestampNs);
    }

    private Contents read(String name) {
        long segment = SetAside.segmentOf(name);
        StrideSource file = aside.strideSource(name);
        Chain chain = new Chain(geometry);
        chain.startAt(segment);
        boolean hasStart = file.read(segment, stride, stride.capacity())
                && chain.extend(stride, 0, stride.capacity()) == Chain.Link.JOINED;
        return new Contents(hasStart ? SegmentStart.of(chain.batch()) : null, lastTimestampNs(segment, file, chain));
    }

    private long lastTimestampNs(long segment, StrideSource file, Chain chain) {
        long timeNs = NO_BATCH;
        boolean isReadable = true;
        for (long at = segment + geometry.segmentBytes(); at > segment && timeNs == NO_BATCH; ) {
            at -= stride.capacity();
            chain.startAt(at);
            boolean isRead = file.read(at, stride, stride.capacity());
            isReadable &= isRead;
            for (int offset = 0;
                    isRead && chain.extend(stride, offset, stride.capacity() - offset) == Chain.Link.JOINED;
                    offset += chain.batch().length()) {
                timeNs = chain.batch().timeNs();
            }
        }
        return timeNs == NO_BATCH && !isReadable ? UNREADABLE : timeNs;
    }
}
