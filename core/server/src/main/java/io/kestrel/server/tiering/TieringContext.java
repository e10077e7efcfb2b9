package io.kestrel.server.tiering;

import io.kestrel.archive.Retention;
import io.kestrel.archive.SegmentAges;
import io.kestrel.archive.SegmentDigester;
import io.kestrel.archive.Segments;
import io.kestrel.archive.StreamReader;
import io.kestrel.archive.cold.ColdReader;
import io.kestrel.archive.cold.ColdTier;
import io.kestrel.archive.cold.Store;
import io.kestrel.log.TermBuffers;
import io.kestrel.server.ownership.StoreGuard;
import io.kestrel.server.retention.ClusterExpiryRule;
import io.kestrel.server.retention.PeerArchives;
import io.kestrel.server.retention.StreamStart;
import io.kestrel.server.runtime.NodeContext;
import io.kestrel.transport.Network;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * What the threads that look after a node's cold tier share.
 *
 * @param readers makes, for a thread, a reader whose reads the disk's scheduler counts as freeing room
 * @param agreedEnd this node has all before it, and a majority has sealed that alike
 * @param guard what {@code store} goes through
 */
public record TieringContext(
        Function<Network, StreamReader> readers,
        TermBuffers terms,
        Segments segments,
        SegmentDigester digester,
        LongSupplier agreedEnd,
        Retention retention,
        ClusterExpiryRule expiryRule,
        StreamStart start,
        Store store,
        StoreGuard guard,
        ColdTier tier,
        PeerArchives peers,
        UploadLease lease,
        CatchUpSkip skip,
        ColdScrub scrub,
        ScrubSchedule schedule,
        ColdAccess access) {
    /** The background tick, but so short that no {@code election_timeout} keeps a message out of the stores for a minute. */
    public static long tickNs(NodeContext node) {
        return Math.min(node.settings().backgroundTickNs(), PeerArchives.MAX_QUERY_GAP_NS);
    }

    StoreDamage damage() {
        return schedule.damage();
    }

    /** Every store must have all from here on. No peer's word moves this. */
    long keptFrom() {
        long owedFrom = tier.stillOwedFrom();
        return Math.min(
                owedFrom < 0 ? Long.MAX_VALUE : owedFrom, segments.expiry().end());
    }

    /** For one thread, which may wait for the disk: reports and saves what the scrub has found. Returns false, as there is never more to do. */
    public boolean reviewScrub() {
        schedule.review(keptFrom(), segments.oldest());
        return false;
    }

    /** Publishers are held back, or will be, as uploads are far behind. */
    boolean isRoomWanting() {
        long windowBytes = (long) ColdTier.WINDOW_SEGMENTS * segments.geometry().segmentBytes();
        long storedEnd = Math.max(tier.storedEnd(), peers.storedEnd());
        return retention.isShort()
                || storedEnd < Math.max(retention.dueEnd(), agreedEnd.getAsLong() - windowBytes)
                || terms.commit() + segments.geometry().segmentBytes()
                        >= retention.room().end();
    }

    ColdReader newColdReader(NodeContext node) {
        return access.newReader(store);
    }

    /** Tells the ages of the segments of both tiers, for the thread that has those readers. */
    SegmentAges newAges(NodeContext node, ColdReader cold, StreamReader reader) {
        UnsafeBuffer stride = node.host().memory().allocate(node.geometry().strideBytes());
        return new SegmentAges(
                node.geometry(),
                stride,
                at -> at < segments.oldest() ? cold.read(at, stride) : reader.read(at, stride) > 0,
                reader::commit,
                expiryRule);
    }
}
