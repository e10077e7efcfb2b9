package io.kestrel.chost;

import io.kestrel.client.Cluster;
import io.kestrel.client.Connection;
import io.kestrel.client.Failure;
import io.kestrel.client.Holder;
import io.kestrel.client.KestrelException;
import io.kestrel.client.Publisher;
import io.kestrel.client.Via;
import io.kestrel.transport.Host;
import io.kestrel.transport.Network;
import io.kestrel.transport.WriteLimit;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Runs a {@link Publisher} for a C gateway. The offers before {@code answered} have had their outcomes, and those before {@code taken} have been given
 * to the publisher.
 *
 * <p>The library frees an offer at its outcome, so only a final one is passed on. A publisher keeps what it cannot settle yet, but that copy
 * would die with this process. After such an answer, the rest are ignored, and all is offered again from there (go-back-N).
 */
final class Publishing implements Role, Publisher.Listener {
    /** The library times messages out itself. A timeout here would only put copies of them on the relay's heap. */
    private static final Connection.Options OPTIONS =
            new Connection.Options(Via.AUTO, TimeUnit.DAYS.toNanos(1), Region.LARGE_RING_BYTES);

    /** The connection is polled for this long after the program's last poll. Then its reports of presence stop, as a Java program's would. */
    private static final long ATTENDED_NS = TimeUnit.MILLISECONDS.toNanos(100);

    private static final long GO_BACK_NS = TimeUnit.MILLISECONDS.toNanos(20);
    private static final long EXPLAIN_NS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long MIN_NAP_NS = TimeUnit.MICROSECONDS.toNanos(20);
    private static final long MAX_NAP_NS = TimeUnit.MILLISECONDS.toNanos(1);
    private static final int OFFERS_PER_POLL = 1024;

    private static final int OFFER_SEQ = 8;
    private static final int OFFER_TOPIC = 16;
    private static final int OFFER_HEADER_BYTES = 32;
    private static final int OUTCOME_BYTES = 24;
    private static final int OPENED_BYTES = 56;

    private final Network network;
    private final Region region;
    private final UnsafeBuffer buffer;
    private final Outlet outlet;
    private final Connection connection;
    private final int client;
    private final boolean isTwin;
    private final WriteLimit writeLimit;
    /** Null for a first opening. */
    private final Resumption resumption;

    private Publisher publisher;
    private boolean isOpen;
    private boolean isAttended = true;
    /** Where the last holder that the library was given ends in the outlet. */
    private long reportedEnd;

    private long nowNs;
    private long busyNs;
    private long explainDueNs = Long.MIN_VALUE;

    private long offered;
    private long taken;
    private long answered;
    private int inFlight;
    private boolean isGoingBack;
    private long goBackDueNs;
    /** No higher number has a copy that may yet get in, unless it is in flight. */
    private long lastUnsettled;

    Publishing(Host host, Network network, Cluster cluster, Hello hello, Region region, Outlet outlet) {
        this.network = network;
        this.region = region;
        this.buffer = region.buffer;
        this.outlet = outlet;
        this.client = hello.client();
        this.isTwin = hello.isTwins();
        this.writeLimit = hello.key.grant().writeLimit();
        if (client < 0 || !hello.key.grant().mayPublishAs(client)) {
            throw new KestrelException(
                    "This key may not publish as client " + client + "; make one that may with `kestrel key add`.");
        }
        Holder saved = hello.holder().orElse(null);
        this.offered = this.taken = this.answered = hello.firstOffer();
        this.connection = new Connection(host, network, cluster, hello.key, OPTIONS);
        this.resumption = saved == null ? null : new Resumption(connection, saved, this, this::report);
        if (saved == null) {
            publisher = isTwin ? connection.twin(client, this) : connection.publisher(client, this);
        }
    }

    @Override
    public int poll(long atNs, long unpolledNs) {
        nowNs = atNs;
        isAttended = unpolledNs < ATTENDED_NS;
        if (!isAttended) {
            return 0;
        }
        int work = (isOpen ? takeOffers() : 0) + connection.poll();
        if (!isOpen) {
            pollOpening();
        } else if (publisher.state() != Publisher.State.OPEN) {
            throw ending();
        }
        busyNs = work > 0 ? atNs : busyNs;
        return work;
    }

    private void pollOpening() {
        publisher = resumption == null ? publisher : resumption.poll(nowNs, region.consumed() >= reportedEnd);
        if (publisher == null || publisher.state() == Publisher.State.OPENING) {
            explain();
            return;
        }
        if (publisher.state() != Publisher.State.OPEN) {
            throw ending();
        }
        isOpen = true;
        report(publisher.holder(0));
    }

    private void report(Holder holder) {
        int at = outlet.claimOpened(OPENED_BYTES);
        buffer.putLong(at + 8, holder.history());
        buffer.putInt(at + 16, holder.generation());
        buffer.putInt(at + 20, holder.resumeCode() | (holder.predatesRaise() ? Hello.PREDATES_RAISE : 0));
        buffer.putLong(at + 24, holder.lastSequenced());
        buffer.putLong(at + 32, connection.maxPayloadBytes());
        buffer.putLong(at + 40, writeLimit.firstTopic());
        buffer.putLong(at + 48, writeLimit.lastTopic());
        reportedEnd = outlet.produced();
    }

    private void explain() {
        if (nowNs >= explainDueNs) {
            explainDueNs = nowNs + EXPLAIN_NS;
            String why = connection
                    .versionMismatch()
                    .or(() ->
                            connection.rejection().map(claim -> "a node turned this client away, as " + claim.advice()))
                    .orElse("no majority has answered; check `kestrel status`");
            outlet.putObstacle("Cannot publish as client " + client + ": " + why + ".");
        }
    }

    private Ending ending() {
        return publisher.foundClientTableFull()
                ? new Ending(Cause.FULL, "The cluster has no room for another client ID; use one that it knows.")
                : Ending.of(client, publisher.endedBy().orElseThrow());
    }

    private int takeOffers() {
        if (!isGoingBack && taken == offered) {
            offered = region.offered();
            if (Long.compareUnsigned(offered - taken, Region.LARGE_RING_BYTES) > 0) {
                throw Ending.damaged();
            }
        }
        int count = 0;
        while (taken != offered && count < OFFERS_PER_POLL && takeOffer()) {
            count++;
        }
        if (isGoingBack && inFlight == 0 && nowNs >= goBackDueNs) {
            isGoingBack = false;
            offered = taken = answered;
        }
        return count;
    }

    /** Returns false if the offer must wait. */
    private boolean takeOffer() {
        int at = offsetOf(taken);
        int length = lengthAt(at);
        long seq = buffer.getLong(at + OFFER_SEQ);
        if (offerBytes(length) > offered - taken) {
            throw Ending.damaged();
        }
        Publisher.Offer offer =
                publisher.offer(seq, buffer.getLong(at + OFFER_TOPIC), buffer, at + OFFER_HEADER_BYTES, length);
        if (offer == Publisher.Offer.ACCEPTED) {
            inFlight++;
        } else if (offer == Publisher.Offer.SKIPS_AHEAD && inFlight == 0 && !isGoingBack) {
            // It was in the ring when an earlier number was refused.
            answer(seq > lastUnsettled ? Outlet.Kind.REFUSED : Outlet.Kind.UNKNOWN, Cause.AFTER_GAP.code(), 0);
        } else {
            return false;
        }
        taken += offerBytes(length);
        return true;
    }

    @Override
    public void onSequenced(long seq, long position, boolean duplicate) {
        inFlight--;
        if (!isGoingBack) {
            answer(Outlet.Kind.SEQUENCED, duplicate ? 1 : 0, position);
        }
    }

    @Override
    public void onFailed(long seq, Failure failure) {
        inFlight--;
        lastUnsettled = failure.isRefusal() ? lastUnsettled : Math.max(lastUnsettled, seq);
        if (!isGoingBack && isFinal(failure)) {
            answer(
                    failure.isRefusal() ? Outlet.Kind.REFUSED : Outlet.Kind.UNKNOWN,
                    Cause.of(failure).code(),
                    0);
        } else if (!isGoingBack) {
            isGoingBack = true;
            goBackDueNs = nowNs + GO_BACK_NS;
        }
    }

    /** A twin's message must be compared with the stream before a later one gets in, whichever relay sends that. */
    private boolean isFinal(Failure failure) {
        return switch (failure) {
            case TIMED_OUT, UNSETTLED, HELD_BACK, NOT_COMPARED, CLOSED -> false;
            case MISSING, SKIPS_AHEAD -> !isTwin;
            default -> true;
        };
    }

    private void answer(Outlet.Kind kind, int detail, long position) {
        answered += offerBytes(lengthAt(offsetOf(answered)));
        int at = outlet.claim(kind, detail, OUTCOME_BYTES);
        buffer.putLong(at + 8, position);
        buffer.putLong(at + 16, publisher.lastSequenced());
    }

    private int lengthAt(int at) {
        int length = buffer.getInt(at);
        if (length < 1 || length > connection.maxPayloadBytes()) {
            throw Ending.damaged();
        }
        return length;
    }

    private static int offsetOf(long position) {
        return Region.LARGE_RING + (int) (position & (Region.LARGE_RING_BYTES - 1));
    }

    private static int offerBytes(int length) {
        return Region.padded(OFFER_HEADER_BYTES + length);
    }

    /** While answers are due, an offer cannot wake the thread, so it naps: briefly at first, and longer as an outage lasts. */
    @Override
    public void sleep(long limitNs) {
        if (!isAttended) {
            region.awaitOffer(region.offered(), limitNs);
        } else if (!isOpen) {
            network.await(Math.min(connection.patienceNs(), limitNs));
        } else if (answered == offered && !isGoingBack) {
            region.awaitOffer(offered, Math.min(connection.patienceNs(), limitNs));
        } else {
            network.await(Math.min(connection.patienceNs(), Math.clamp((nowNs - busyNs) / 8, MIN_NAP_NS, MAX_NAP_NS)));
        }
    }

    @Override
    public void close(boolean byProgram) {
        // No further outcome is wanted.
        isGoingBack = true;
        if (byProgram) {
            connection.close();
        } else {
            connection.abandon();
        }
    }
}
