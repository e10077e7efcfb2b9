package io.kestrel.server.feed;

import io.kestrel.transport.Feeds;
import io.kestrel.transport.Session;
import io.kestrel.transport.Wire;
import io.kestrel.transport.wire.DemandDecoder;
import io.kestrel.transport.wire.HelloDecoder;
import io.kestrel.transport.wire.ReceiptDecoder;
import io.kestrel.transport.wire.TicketRequestDecoder;
import java.nio.ByteBuffer;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.agrona.DirectBuffer;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.concurrent.MessageHandler;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.concurrent.ringbuffer.ManyToOneRingBuffer;
import org.agrona.concurrent.ringbuffer.RingBufferDescriptor;

/**
 * Evens out a relay's readers among its feeds, each of which has one balancer. The kernel deals readers to the feeds by a hash, which
 * usually gives one of 8 feeds 5 or more of 20 readers. A feed with too many hands a session to the feed with the fewest. The
 * reader's datagrams still arrive at the first feed, which passes them on, and the reader notices nothing.
 *
 * <p>A session belongs to one thread at a time. Only the feed whose socket gets its datagrams hands it over, so no datagram is
 * passed on twice. If the other feed cannot take the session, the reader shakes hands again, as after a restart.
 */
final class FeedBalancer {
    private static final int INBOX_BYTES = 128 << 10;
    /** Shares that differ by less than one part in this many are even enough. */
    private static final int TOLERANCE = 8;

    record Handover(Session session, long streamId) {}

    private static final class Route {
        FeedBalancer owner;
        long usedNs;
    }

    private final Feed feed;
    private final FeedBalancer[] group;
    private final Long2ObjectHashMap<Route> routes = new Long2ObjectHashMap<>();
    private final HelloDecoder hello = new HelloDecoder();
    private final DemandDecoder demand = new DemandDecoder();
    private final MessageHandler receiver = (_, buffer, offset, length) -> onPassedOn(buffer, offset, length);

    // The other feeds' threads write to these three.
    private final AtomicInteger readers = new AtomicInteger();
    private final Queue<Handover> handovers = new ConcurrentLinkedQueue<>();
    private final ManyToOneRingBuffer inbox = new ManyToOneRingBuffer(
            new UnsafeBuffer(ByteBuffer.allocateDirect(INBOX_BYTES + RingBufferDescriptor.TRAILER_LENGTH)));

    private boolean mayHandOver;

    FeedBalancer(Feed feed, FeedBalancer[] group) {
        this.feed = feed;
        this.group = group;
    }

    /** Takes the open datagram, from the feed's own socket. Returns true if it is for another feed. */
    boolean passOn(int type, long from, int offset, int length, long nowNs) {
        Wire wire = feed.wire;
        if (type == Wire.MALFORMED || type == TicketRequestDecoder.TEMPLATE_ID || type == ReceiptDecoder.TEMPLATE_ID) {
            return false;
        }
        long id = type == HelloDecoder.TEMPLATE_ID && wire.read(hello) ? hello.session() : wire.session();
        SubscriberSession own = feed.subscriberSessions.get(id);
        if (own != null && !(mayHandOver && type == DemandDecoder.TEMPLATE_ID && tryHandOver(own))) {
            return false;
        }
        Route route = routes.get(id);
        if (route != null) {
            route.usedNs = nowNs;
            route.owner.post(from, wire.in(), offset, length);
        }
        return route != null;
    }

    /** Gives the feed what the others have passed on. */
    void poll() {
        // A read stops where the ring wraps around.
        inbox.read(receiver);
        inbox.read(receiver);
    }

    /** The feed has counted its readers. It hands over at most one before the next count. */
    void sweep(int counted, long nowNs) {
        readers.set(counted);
        mayHandOver = true;
        if (!routes.isEmpty()) {
            for (var each = routes.values().iterator(); each.hasNext(); ) {
                if (nowNs - each.next().usedNs > 2 * Feeds.SESSION_TIMEOUT_NS) {
                    each.remove();
                }
            }
        }
    }

    /** The open demand goes with the session, and starts the reader's flow at the other feed. It would not bring a filter along. */
    private boolean tryHandOver(SubscriberSession reader) {
        FeedBalancer lightest = this;
        for (FeedBalancer other : group) {
            lightest = other.readers.get() < lightest.readers.get() ? other : lightest;
        }
        int fewest = lightest.readers.get();
        mayHandOver = readers.get() > fewest + 1 + fewest / TOLERANCE;
        Session session = reader.session;
        if (!mayHandOver
                || !reader.takesWholeStreamOf(feed.terms.historyId())
                || !feed.wire.bears(session.seal())
                || !feed.wire.read(demand)
                || demand.flow() != reader.sender.flow()
                || demand.received() < 0) {
            return false;
        }
        mayHandOver = false;
        readers.decrementAndGet();
        lightest.readers.incrementAndGet();
        lightest.handovers.add(feed.release(reader));
        Route route = new Route();
        route.owner = lightest;
        routes.put(session.id(), route);
        return true;
    }

    /** For another feed's thread. Like a socket, it drops a datagram for which it has no room. */
    private void post(long from, DirectBuffer datagram, int offset, int length) {
        int at = Long.BYTES + length > inbox.maxMsgLength() ? -1 : inbox.tryClaim(1, Long.BYTES + length);
        if (at >= 0) {
            inbox.buffer().putLong(at, from);
            inbox.buffer().putBytes(at + Long.BYTES, datagram, offset, length);
            inbox.commit(at);
        }
        feed.network().wake();
    }

    private void onPassedOn(DirectBuffer buffer, int offset, int length) {
        for (Handover handover = handovers.poll(); handover != null; handover = handovers.poll()) {
            feed.adopt(handover);
        }
        feed.onPassedOn(buffer.getLong(offset), buffer, offset + Long.BYTES, length - Long.BYTES);
    }
}
