package io.kestrel.server.feed;

import io.kestrel.log.Filter;
import io.kestrel.transport.Feeds;
import io.kestrel.transport.Session;
import io.kestrel.transport.Wire;
import io.kestrel.transport.wire.DemandDecoder;
import io.kestrel.transport.wire.HelloDecoder;
import java.nio.ByteBuffer;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentMap;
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

    /** @param filter null unless the reader has one */
    record Handover(Session session, long streamId, Filter filter) {}

    private static final class Route {
        FeedBalancer owner;
        long usedNs;
    }

    private final Feed feed;
    private final FeedBalancer[] group;
    /**
     * The feed that has each session, for the whole relay. A reader chooses its session's ID, and could copy another's. So a Hello goes
     * to the feed that has its ID, which refuses another key, and no move can bring two sessions with one ID together.
     */
    private final ConcurrentMap<Long, FeedBalancer> owners;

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

    FeedBalancer(Feed feed, FeedBalancer[] group, ConcurrentMap<Long, FeedBalancer> owners) {
        this.owners = owners;
        this.feed = feed;
        this.group = group;
    }

    /**
     * Takes the open datagram, from the feed's own socket. Returns true if it is for another feed. That includes a moved reader's request
     * for a ticket, which only the feed that has its session can tell from a stranger's.
     */
    boolean passOn(int type, long from, int offset, int length, long nowNs) {
        Wire wire = feed.wire;
        if (type == Wire.MALFORMED) {
            return false;
        }
        boolean isHello = type == HelloDecoder.TEMPLATE_ID && wire.read(hello);
        long id = isHello ? hello.session() : wire.session();
        SubscriberSession own = feed.subscriberSessions.get(id);
        if (own != null && !(mayHandOver && type == DemandDecoder.TEMPLATE_ID && tryHandOver(own))) {
            return false;
        }
        if (isHello) {
            setRoute(id, owners.get(id));
        }
        Route route = routes.get(id);
        if (route != null) {
            route.usedNs = nowNs;
            route.owner.post(from, wire.received(), offset, length);
        }
        return route != null;
    }

    void onAdmitted(Session session) {
        owners.put(session.id(), this);
    }

    void onClosed(Session session) {
        owners.remove(session.id(), this);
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

    /** The open demand goes with the session, and starts the reader's flow at the other feed. */
    private boolean tryHandOver(SubscriberSession reader) {
        FeedBalancer lightest = this;
        for (FeedBalancer other : group) {
            lightest = other.readers.get() < lightest.readers.get() ? other : lightest;
        }
        int fewest = lightest.readers.get();
        mayHandOver = readers.get() > fewest + 1 + fewest / TOLERANCE;
        Session session = reader.session;
        if (!mayHandOver
                || !reader.readsHistory(feed.terms.historyId())
                || feed.seekService.owesAnswerTo(reader)
                || !feed.wire.peek(session.key())
                || !feed.wire.read(demand)
                || demand.flow() != reader.sender.flow()
                || demand.received() < 0) {
            return false;
        }
        mayHandOver = false;
        readers.decrementAndGet();
        lightest.readers.incrementAndGet();
        owners.put(session.id(), lightest);
        lightest.handovers.add(feed.release(reader));
        setRoute(session.id(), lightest);
        return true;
    }

    /** {@code owner} is null if no feed has that session. */
    private void setRoute(long id, FeedBalancer owner) {
        if (owner == null) {
            routes.remove(id);
        } else {
            routes.computeIfAbsent(id, _ -> new Route()).owner = owner;
        }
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
            if (!feed.adopt(handover)) {
                onClosed(handover.session);
            }
        }
        feed.onPassedOn(buffer.getLong(offset), buffer, offset + Long.BYTES, length - Long.BYTES);
    }
}
