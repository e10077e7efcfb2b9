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

/** Opens or resumes a {@link Publisher} for a C gateway, and runs it while the program polls. {@link Offers} has its messages. */
final class Publishing implements Role {
    /** Each offer has a deadline of its own, which {@link Offers} heeds. A timeout here would only put copies of them on the relay's heap. */
    private static final Connection.Options OPTIONS =
            new Connection.Options(Via.AUTO, TimeUnit.DAYS.toNanos(1), Region.LARGE_RING_BYTES);

    /** The connection is polled for this long after the program's last poll. Then its reports of presence stop, as a Java program's would. */
    private static final long ATTENDED_NS = TimeUnit.MILLISECONDS.toNanos(100);

    private static final long RESUME_AGAIN_NS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final long EXPLAIN_NS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long MIN_NAP_NS = TimeUnit.MICROSECONDS.toNanos(20);
    private static final long MAX_NAP_NS = TimeUnit.MILLISECONDS.toNanos(1);

    private static final int OPENED_BYTES = 72;

    private final Host host;
    private final Network network;
    private final Hello hello;
    private final Region region;
    private final Outlet outlet;
    private final Connection connection;
    private final Offers offers;
    private final int client;
    /** Null for a first opening. */
    private final Holder saved;
    /** The program's last poll before this session. Until it has polled again, it may be dead, and nothing is opened for it. */
    private final long firstPollMark;

    /** Null until the opening has begun. */
    private Publisher publisher;

    private boolean isOpen;
    private boolean isAttended = true;

    private long nowNs;
    private long busyNs;
    private long openDueNs = Long.MIN_VALUE;
    private long explainDueNs = Long.MIN_VALUE;

    Publishing(Host host, Network network, Cluster cluster, Hello hello, Region region, Outlet outlet) {
        this.host = host;
        this.network = network;
        this.hello = hello;
        this.region = region;
        this.outlet = outlet;
        this.client = hello.client();
        if (client < 0 || !hello.key.grant().mayPublishAs(client)) {
            throw new KestrelException(
                    "This key may not publish as client " + client + "; make one that may with `kestrel key add`.");
        }
        this.saved = hello.holder().orElse(null);
        this.firstPollMark = region.pollMark();
        this.connection = new Connection(host, network, cluster, hello.key, OPTIONS);
        this.offers = new Offers(hello, region, outlet, connection, host.budget());
    }

    @Override
    public int poll(long atNs, long unpolledNs) {
        nowNs = atNs;
        isAttended = unpolledNs < ATTENDED_NS;
        if (!isAttended) {
            return 0;
        }
        int work = isOpen ? offers.poll(atNs) : connection.poll() + pollOpening();
        if (isOpen && publisher.state() != Publisher.State.OPEN) {
            throw ending();
        }
        busyNs = work > 0 ? atNs : busyNs;
        return work;
    }

    @Override
    public int openClient() {
        return isOpen ? client : NO_CLIENT;
    }

    private int pollOpening() {
        if (publisher == null && nowNs >= openDueNs && region.pollMark() != firstPollMark) {
            publisher = saved == null
                    ? connection.openFor(client, hello.isTwins(), beganNs(), offers)
                    : connection.resumeFor(saved, hello.nonce(), offers);
            return 1;
        }
        if (publisher == null || publisher.state() == Publisher.State.OPENING) {
            explain();
        } else if (publisher.state() == Publisher.State.OPEN) {
            isOpen = true;
            report(publisher.holder(0));
            offers.begin(publisher);
        } else if (saved != null && publisher.endedBy().orElseThrow() == Failure.FULL) {
            // The client ID is still the gateway's, so it waits until there is room for its fence.
            publisher = null;
            openDueNs = nowNs + RESUME_AGAIN_NS;
        } else {
            throw ending();
        }
        return 0;
    }

    /** When the program called, by the connection's clock. A pause between the two readings can only make the opening look older. */
    private long beganNs() {
        long calledNs = hello.beganNs() != 0 ? hello.beganNs() : firstPollMark;
        long clockNs = host.clock().nanoTime();
        long bootNs = host.bootClock().nanoTime();
        return clockNs - (bootNs - Math.clamp(calledNs, 0, bootNs));
    }

    /** The library saves this, with the nonce for its next resume. */
    private void report(Holder holder) {
        UnsafeBuffer buffer = region.buffer;
        WriteLimit writeLimit = hello.key.grant().writeLimit();
        int at = outlet.claimOpened(OPENED_BYTES);
        buffer.putLong(at + 8, holder.history());
        buffer.putInt(at + 16, holder.generation());
        buffer.putInt(at + 20, holder.resumeCode() | (holder.predatesRaise() ? Hello.PREDATES_RAISE : 0));
        buffer.putLong(at + 24, holder.lastSequenced());
        buffer.putLong(at + 32, connection.maxPayloadBytes());
        buffer.putLong(at + 40, writeLimit.firstTopic());
        buffer.putLong(at + 48, writeLimit.lastTopic());
        buffer.putLong(at + 56, holder.streamId());
        buffer.putLong(at + 64, host.random().nextLong());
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

    /** While answers are due, an offer cannot wake the thread, so it naps: briefly at first, and longer as an outage lasts. */
    @Override
    public void sleep(long limitNs) {
        if (!isAttended) {
            region.awaitOffer(region.offered(), limitNs);
        } else if (!isOpen) {
            network.await(Math.min(connection.patienceNs(), publisher == null ? MAX_NAP_NS : limitNs));
        } else if (offers.areAnswered()) {
            region.awaitOffer(offers.end(), Math.min(connection.patienceNs(), limitNs));
        } else {
            network.await(Math.min(connection.patienceNs(), Math.clamp((nowNs - busyNs) / 8, MIN_NAP_NS, MAX_NAP_NS)));
        }
    }

    @Override
    public void close(boolean byProgram) {
        offers.close();
        if (byProgram) {
            connection.close();
        } else {
            connection.abandon();
        }
    }
}
