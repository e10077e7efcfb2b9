package io.kestrel.client.feed;

import io.kestrel.client.Cluster;
import io.kestrel.log.Memory;
import io.kestrel.log.TermBuffers;
import io.kestrel.transport.Feeds;
import io.kestrel.transport.Host;
import io.kestrel.transport.wire.SeatDecoder;
import io.kestrel.transport.wire.SeatRequestEncoder;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;
import java.util.function.Supplier;

/**
 * Keeps a late reader's seat in a <i>sweep</i>, which is a replay that a node or relay on this host puts into shared memory for all such readers.
 * The reader says where it is over its session, so only a valid key can start a replay. A seat lasts only while the answers keep coming.
 */
final class SweepRider implements AutoCloseable {
    private static final long ASK_GAP_NS = TimeUnit.MILLISECONDS.toNanos(20);
    private static final long NAP_NS = TimeUnit.MILLISECONDS.toNanos(1);
    private static final long LOOK_GAP_NS = TimeUnit.MILLISECONDS.toNanos(200);
    private static final int MAX_UNANSWERED = 25;

    /** The sweep keeps a quarter of its ring ahead of what it has been told. */
    private static final int REPORTS_PER_RING = 16;

    private final Host host;
    private final Supplier<List<Long>> mapped;
    private final SourceMonitor monitor;
    private final SourceSelector selector;
    private final LongFunction<FeedSource> opener;
    private final SeatRequestEncoder request = new SeatRequestEncoder();
    private final SeatDecoder seat = new SeatDecoder();

    private FeedSource source;
    private int sweep = -1;
    private Memory.Region region;
    private TermBuffers ring;
    private int unanswered;
    private long toldPosition;
    private long askDueNs = Long.MIN_VALUE;
    private long lookDueNs = Long.MIN_VALUE;
    private long dueNs;

    /** Until then it waits to hear every source on this host, so that none makes a ring in vain. */
    private long choiceDueNs = Long.MAX_VALUE;

    SweepRider(Host host, Supplier<List<Long>> mapped, SourceMonitor monitor, LongFunction<FeedSource> opener) {
        this.host = host;
        this.mapped = mapped;
        this.monitor = monitor;
        this.selector = monitor.sourceSelector;
        this.opener = opener;
    }

    /** Returns the ring of the sweep that has that position or will soon bring it; null if there is none. */
    TermBuffers poll(long position, long nowNs) {
        boolean hasGoneFar =
                ring != null && position - toldPosition >= ring.ring().capacity() / REPORTS_PER_RING;
        if (nowNs >= askDueNs || hasGoneFar) {
            unanswered += nowNs >= askDueNs ? 1 : 0;
            askDueNs = nowNs + ASK_GAP_NS;
            toldPosition = position;
            ask(position, nowNs);
        }
        // Nothing wakes a reader of shared memory, so one whose bytes are near naps.
        dueNs = ring != null && position - ring.commit() < ring.ring().capacity() ? nowNs + NAP_NS : askDueNs;
        return ring;
    }

    long dueNs() {
        return ring == null ? Long.MAX_VALUE : dueNs;
    }

    /** Takes the open datagram, which is authentic. */
    void onSeat(FeedSource from) {
        if (from == source && monitor.wire.read(seat)) {
            unanswered = 0;
            // A source that has started again has other rings under the same names, and has given up the old ones.
            if (seat.sweep() != sweep || (ring != null && ring.isGivenUp())) {
                unmap();
                sweep = seat.sweep();
                region = sweep < 0
                        ? null
                        : LocalStream.tryOpen(host.memory(), Cluster.sweepName(host.current(from.address), sweep));
                ring = region == null ? null : TermBuffers.attach(region.buffer());
            }
        }
    }

    /** Gives up the seat. */
    @Override
    public void close() {
        unmap();
        source = null;
    }

    private void unmap() {
        if (region != null) {
            region.close();
        }
        region = null;
        ring = null;
        sweep = -1;
    }

    private void ask(long position, long nowNs) {
        if (ring == null && nowNs >= lookDueNs) {
            lookDueNs = nowNs + LOOK_GAP_NS;
            choiceDueNs = Math.min(choiceDueNs, nowNs + SourceSelector.SILENCE_NS);
            findLocalSources();
        }
        FeedSource best = ring != null && maySweep(source) ? source : choose(position, nowNs);
        if (best != source || unanswered > MAX_UNANSWERED) {
            unmap();
            source = best;
            unanswered = 0;
        }
        if (source != null) {
            monitor.wire
                    .begin(request)
                    .session(source.session.id())
                    .position(position)
                    .history(monitor.filter.historyId());
            source.session.send(monitor.wire, monitor.socket);
            monitor.socket.flush();
        }
    }

    /** All of a host's readers must choose alike: by rank, and then by address. */
    private FeedSource choose(long position, long nowNs) {
        FeedSource best = null;
        for (FeedSource other : selector.sources) {
            if (other.isLocal && !other.hasOffered() && nowNs < choiceDueNs) {
                return null;
            }
            boolean mayHaveIt = other.has(Feeds.RELAY) || other.holds(position);
            if (maySweep(other)
                    && mayHaveIt
                    && (other.has(Feeds.CURRENT | Feeds.RELAY) || other == selector.active())) {
                best = best == null
                                || rank(other) < rank(best)
                                || (rank(other) == rank(best) && other.address < best.address)
                        ? other
                        : best;
            }
        }
        return best;
    }

    /** A relay's sweep crosses the network, and publishers wait for a leader. */
    private static int rank(FeedSource source) {
        return source.has(Feeds.LEADING) ? 2 : source.has(Feeds.RELAY) ? 1 : 0;
    }

    /** A leader's disk is spared while any other source will do. */
    private boolean maySweep(FeedSource other) {
        return other.isLocal
                && monitor.judge().fitness(other) != FeedSource.Fitness.SILENT
                && (!other.has(Feeds.LEADING) || other == selector.active());
    }

    /** A reader asks only a few of the cluster's relays, which need not include its own host's. */
    private void findLocalSources() {
        for (long feed : mapped.get()) {
            FeedSource known = Arrays.stream(selector.sources)
                    .filter(it -> it.address == feed)
                    .findAny()
                    .orElse(null);
            try (Memory.Region stream = LocalStream.tryOpen(host.memory(), Cluster.streamName(host.current(feed)))) {
                if (known == null && stream != null) {
                    known = opener.apply(feed);
                    selector.sources = Arrays.copyOf(selector.sources, selector.sources.length + 1);
                    selector.sources[selector.sources.length - 1] = known;
                    monitor.showPass(monitor.pass());
                }
                if (known != null) {
                    known.isLocal = stream != null;
                }
            }
        }
    }
}
