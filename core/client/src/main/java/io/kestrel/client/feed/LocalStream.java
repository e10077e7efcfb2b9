package io.kestrel.client.feed;

import io.kestrel.client.Cluster;
import io.kestrel.log.Chain;
import io.kestrel.log.Geometry;
import io.kestrel.log.History;
import io.kestrel.log.Memory;
import io.kestrel.log.MessagePicker;
import io.kestrel.log.StreamId;
import io.kestrel.log.TermBuffers;
import io.kestrel.log.TermIndex;
import io.kestrel.transport.Host;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.agrona.concurrent.UnsafeBuffer;

/** The term buffers of whichever node or relay on this host is current or has what comes next, mapped read-only. */
public final class LocalStream implements AutoCloseable {
    private static final long RETRY_NS = TimeUnit.MILLISECONDS.toNanos(50);

    /** A writer that has stopped may only be held up, so its readers first look again after this time, and then ever less often. */
    private static final long FIRST_RETURN_NS = TimeUnit.MILLISECONDS.toNanos(1);

    /** The writer may have a longer election timeout in its cluster file than the reader. */
    private static final long LEASE_SLACK_NS = TimeUnit.SECONDS.toNanos(5);

    /** Small enough to stay in the nearest cache while it is verified and handled. */
    public static final int COPY_BYTES = 16 << 10;

    /** The batches that the reader is handing over, wherever they came from. An array, because the JDK checksums one in place. */
    public final UnsafeBuffer copy = new UnsafeBuffer(new byte[COPY_BYTES]);

    private final Host host;
    private final ReaderPage page;
    private final Geometry geometry;
    private final Supplier<List<Long>> feeds;
    /** Null unless it may use those too. */
    private UnlistedFeeds unlisted;

    private final int marginBytes;
    private final long longestLeaseNs;

    private final HedgeDelay hedgeDelay = new HedgeDelay();
    private Memory.Region region;
    private TermBuffers terms;
    private boolean isListed;
    /** Null once the index has been looked for. */
    private String indexName;

    private Memory.Region index;
    private MessagePicker picker;
    /** The ID of the reader's history. */
    private long history;

    private long streamId = StreamId.UNKNOWN;

    private long retryDueNs = Long.MIN_VALUE;
    private long retryGapNs = RETRY_NS;
    private long damagedAt = -1;
    private long tendedNs;

    /** When this reader first saw that the writer had missed its pulse, so that a pause of the whole host does not count. */
    private long pulseMissedNs = Long.MAX_VALUE;

    public LocalStream(Host host, Supplier<List<Long>> feeds, Geometry geometry, long leaseNs, long keyId) {
        this.page = new ReaderPage(host.memory(), keyId);
        this.host = host;
        this.longestLeaseNs = leaseNs + LEASE_SLACK_NS;
        this.geometry = geometry;
        this.feeds = feeds;
        this.marginBytes = 2 * geometry.segmentBytes();
    }

    /** Null if there is no such region, or it cannot be mapped just now, as for want of descriptors. A reader can do without it. */
    static Memory.Region tryOpen(Memory memory, String name) {
        try {
            return memory.open(name, false);
        } catch (UncheckedIOException e) {
            return null;
        }
    }

    /** From now on it also uses relays that are not among its feeds. */
    public void useUnlistedRelays() {
        unlisted = new UnlistedFeeds(host);
    }

    /** Whether it may use such a relay, and there seems to be one. */
    public boolean hasUnlistedRelay(long nowNs) {
        return unlisted != null && !unlisted.besides(feeds.get(), nowNs).isEmpty();
    }

    /** Null unless attached. */
    public TermBuffers terms() {
        return terms;
    }

    /** Buffers of an earlier history are not attached to, and nothing is copied from those of any other. */
    public void keepTo(long historyId) {
        history = historyId;
    }

    /** Buffers of another stream are not attached to, and nothing is copied from them. */
    public void keepToStream(long id) {
        streamId = id;
    }

    /** That of the buffers, if it is later than the reader's and has a leader; otherwise null. */
    public History laterHistory(long nowNs) {
        History theirs = terms.history();
        return isListed && theirs != null && theirs.id() > history && isOfOwnStream() && terms.isCurrent(nowNs)
                ? theirs
                : null;
    }

    public boolean isOfOwnHistory() {
        return isOfOwnHistory(terms);
    }

    private boolean isOfOwnHistory(TermBuffers buffers) {
        return buffers.historyId() == history && !StreamId.differ(buffers.streamId(), streamId);
    }

    private boolean isOfOwnStream() {
        return !StreamId.differ(terms.streamId(), streamId);
    }

    /**
     * Looks, now and then, for buffers that hold the position (any, if negative) and are not about to lose it. Unless the reader
     * is desperate, they must be {@linkplain #isTended tended}.
     */
    public boolean tryAttach(long position, boolean isDesperate, long nowNs) {
        if (nowNs < retryDueNs) {
            return false;
        }
        retryDueNs = nowNs + retryGapNs;
        retryGapNs = Math.min(RETRY_NS, retryGapNs + retryGapNs / 4);
        List<Long> listed = feeds.get();
        // A drill's cluster may share this host and this folder. So an unlisted relay decides no reader's start, stream
        // or history.
        return tryAttach(listed, true, position, isDesperate, nowNs)
                || (unlisted != null
                        && position >= 0
                        && tryAttach(unlisted.besides(listed, nowNs), false, position, isDesperate, nowNs));
    }

    private boolean tryAttach(
            List<Long> candidates, boolean areListed, long position, boolean isDesperate, long nowNs) {
        isListed = areListed;
        for (long feed : candidates) {
            region = tryOpen(host.memory(), Cluster.streamName(host.current(feed)));
            terms = region == null ? null : TermBuffers.attach(region.buffer());
            boolean serves =
                    terms != null && (position < 0 ? terms.isCurrent(nowNs) : canServe(position, isDesperate, nowNs));
            // A lease from another clock, as in a time namespace, would outlast its writer.
            if (serves && !isTended(nowNs + longestLeaseNs) && (isOfOwnHistory() || laterHistory(nowNs) != null)) {
                retryDueNs = Long.MIN_VALUE;
                tendedNs = nowNs;
                pulseMissedNs = Long.MAX_VALUE;
                indexName = Cluster.indexName(host.current(feed));
                page.offerTo(host.current(feed), nowNs);
                page.setPosition(position, nowNs);
                return true;
            }
            close();
        }
        return false;
    }

    /**
     * Copies from the chain's position in those buffers, which may be a sweep's, and moves the chain past the sound batches that {@link #copy} then starts with.
     * Returns their length, which is 0 if the first could not be copied whole and sound.
     */
    public int copyNext(TermBuffers from, Chain chain, long end) {
        long start = chain.position();
        long restarts = from.restarts();
        long available = Math.min(Math.min(end, from.commit()), geometry.strideEnd(start)) - start;
        for (int copied = 0; copied < available; ) {
            int bytes = (int) Math.min(available - copied, Math.max(COPY_BYTES, copied));
            if (copied + bytes > copy.capacity()) {
                copy.wrap(Arrays.copyOf(copy.byteArray(), 2 * copied));
            }
            boolean intact = from.copy(start + copied, copy, copied, bytes)
                    && isOfOwnHistory(from)
                    && from.restarts() == restarts;
            copied += bytes;
            // If the batches fail together, the first may still be sound.
            if (!intact
                    || chain.extendWithCopies(copy, 0, copied) > 0
                    || chain.extendWithCopy(copy, 0, copied) != Chain.Link.INCOMPLETE) {
                break;
            }
        }
        return (int) (chain.position() - start);
    }

    /** Null unless the writer of the attached buffers keeps an index. */
    public MessagePicker picker() {
        if (indexName != null) {
            index = tryOpen(host.memory(), indexName);
            boolean fits = index != null && index.buffer().capacity() == TermIndex.regionBytes(terms);
            picker = fits ? new MessagePicker(terms, index.buffer(), geometry) : null;
            indexName = null;
        }
        return picker;
    }

    /** Lets the operator see that the reader has handled all before that position. */
    public void setReadPosition(long position, long nowNs) {
        page.setPosition(position, nowNs);
    }

    /** What it holds there does not verify, so the reader must get past that elsewhere, however long it takes. */
    public void distrust(long position) {
        damagedAt = position;
    }

    /**
     * Whether its writer is doing all that a reader could do for itself. If each reader on the host of a relay that
     * trails fetched a copy of its own, they would fill the very link that it is waiting on.
     */
    boolean isTended(long nowNs) {
        return terms.isCurrent(nowNs) || terms.isServed(nowNs);
    }

    /** For how long it has not been seen to be {@linkplain #isTended tended}. */
    public long untendedNs(long nowNs) {
        tendedNs = isTended(nowNs) ? nowNs : tendedNs;
        return nowNs - tendedNs;
    }

    /** Returns true if the writer is a node that has not run for some milliseconds. The reader then leaves, without waiting for the lease to end. */
    public boolean checkWriterHasStopped(long nowNs) {
        pulseMissedNs = terms.hasMissedPulse(nowNs) ? Math.min(pulseMissedNs, nowNs) : Long.MAX_VALUE;
        boolean hasStopped = pulseMissedNs <= nowNs - hedgeDelay.atNs(nowNs);
        if (hasStopped) {
            hedgeDelay.onRanOut(nowNs);
            retryGapNs = FIRST_RETURN_NS;
        }
        return hasStopped;
    }

    /** Leaves the reader time to ask over UDP before it looks here again. */
    public void closeForAWhile(long nowNs) {
        close();
        retryDueNs = nowNs + RETRY_NS;
    }

    @Override
    public void close() {
        page.close();
        if (region != null) {
            region.close();
        }
        if (index != null) {
            index.close();
        }
        region = null;
        terms = null;
        index = null;
        picker = null;
    }

    private boolean canServe(long position, boolean isDesperate, long nowNs) {
        long aheadBytes = terms.commit() - position;
        boolean soonHasIt = terms.isServed(nowNs) && -aheadBytes <= marginBytes;
        boolean isLive = terms.isCurrent(nowNs) && !terms.hasMissedPulse(nowNs);
        return ((aheadBytes > 0 && isDesperate) || isLive || soonHasIt)
                && position >= terms.floor()
                && position > damagedAt
                && aheadBytes <= terms.ring().capacity() - marginBytes;
    }
}
