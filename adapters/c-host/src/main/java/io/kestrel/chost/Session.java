package io.kestrel.chost;

import io.kestrel.client.Cluster;
import io.kestrel.client.KestrelException;
import io.kestrel.log.Memory;
import io.kestrel.log.os.LentMemory;
import io.kestrel.transport.Host;
import io.kestrel.transport.KnownMembers;
import io.kestrel.transport.Network;
import io.kestrel.transport.Socket;
import io.kestrel.transport.Worker;
import io.kestrel.transport.os.WorkerThread;
import java.io.UncheckedIOException;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One region's life, on a thread of its own, so that whatever its program does costs no other. It shows the library a pulse, and runs a {@link Role}.
 * It finishes in one of two ways: <i>ended</i>, which is final for the program's handle, or <i>dropped</i>, after which the library resumes.
 */
final class Session implements Worker {
    private static final Logger LOG = LoggerFactory.getLogger(Session.class);

    private static final long PULSE_NS = TimeUnit.MILLISECONDS.toNanos(1);
    private static final long MAX_SLEEP_NS = TimeUnit.MILLISECONDS.toNanos(10);
    private static final long MIN_LEASE_NS = TimeUnit.SECONDS.toNanos(2);
    /** Nobody else sees a subscriber resume, so a dead one need not keep its place for a long {@code gateway_timeout}. */
    private static final long MAX_READERS_LEASE_NS = TimeUnit.SECONDS.toNanos(10);

    private final Memory.Region mapping;
    private final Region region;
    private final Outlet outlet;
    private final OwnRelay relay;
    private final Cluster cluster;
    private final LentMemory memory;
    private final Host host;
    private final Network sockets;
    private final Network sleeper = new Sleeper();
    /** A program that has not polled for this long is taken for dead. The stream has reported its gateway as silent by then. */
    private final long leaseNs;

    private WorkerThread thread;
    private Role role;
    private long keyId;
    private long pulsedNs;
    private long pollMark;
    private long polledNs;
    private volatile boolean isStopped;

    /** Null until it has opened a gateway. */
    private volatile Opening opening;

    /** Whether its program has not polled for so long that it may be dead, and for so long that the stream has said so. */
    private volatile boolean seemsDead;

    private volatile boolean isReportedSilent;
    private volatile boolean isFinished;

    private record Opening(int client, long timeNs) {}

    private Session(Memory.Region mapping, Host shared, OwnRelay relay) {
        this.mapping = mapping;
        this.region = new Region(mapping.buffer());
        this.outlet = new Outlet(region);
        this.relay = relay;
        this.cluster = relay.cluster().get();
        this.memory = new LentMemory(shared.memory());
        // Its program could forge a list of members, which must then mislead no other session.
        this.host = shared.with(memory).with(new KnownMembers());
        this.sockets = host.networks().get();
        long longestNs = Hello.isSubscribers(region) ? MAX_READERS_LEASE_NS : Long.MAX_VALUE;
        this.leaseNs = Math.clamp(2 * cluster.settings().gatewayTimeoutNs(), MIN_LEASE_NS, longestNs);
    }

    static Session start(Memory.Region mapping, Host host, OwnRelay relay) {
        Session session = new Session(mapping, host, relay);
        try {
            session.thread =
                    WorkerThread.start(session, session.cluster.settings().spinNs(), session::onFailure);
            return session;
        } catch (OutOfMemoryError noThread) {
            session.sockets.close();
            throw noThread;
        }
    }

    /** For the host's thread. Returns whether the session is gone. */
    boolean freeIfFinished() {
        boolean frees = isFinished;
        if (frees) {
            thread.close();
            sockets.close();
            memory.close();
            mapping.close();
        }
        return frees;
    }

    /**
     * For the host's thread, in a full relay: has this dropped if its gateway has stopped polling, and nothing more can be lost by that. A resume
     * may cancel a gateway's orders, so this one must have been reported as silent, or have a successor, or never have opened.
     */
    void giveWayIfSpent(List<Session> all) {
        Opening own = opening;
        if (seemsDead
                && !Hello.isSubscribers(region)
                && (isReportedSilent || own == null || all.stream().anyMatch(other -> other.succeeds(own)))) {
            isStopped = true;
        }
    }

    private boolean succeeds(Opening earlier) {
        Opening own = opening;
        return own != null && own.client == earlier.client && own.timeNs > earlier.timeNs;
    }

    /** For the host's thread: has the session dropped, and waits for that. */
    void stop() {
        isStopped = true;
        while (!freeIfFinished()) {
            LockSupport.parkNanos(PULSE_NS);
        }
    }

    @Override
    public String name() {
        return "c-client";
    }

    @Override
    public int doWork() {
        if (isFinished) {
            return 0;
        }
        long nowNs = host.bootClock().nanoTime();
        if (role == null) {
            begin(nowNs);
            return 1;
        }
        long mark = region.pollMark();
        polledNs = mark == pollMark ? polledNs : nowNs;
        pollMark = mark;
        // This is read after the role has begun an opening and before it sends that, so one that was given up fences
        // nobody.
        int state = region.libraryState();
        if (state != Region.ATTACHED || isStopped || nowNs - polledNs >= leaseNs) {
            finish(state == Region.CLOSED);
            return 0;
        }
        if (nowNs - pulsedNs >= PULSE_NS) {
            pulse(nowNs);
        }
        int work = role.poll(nowNs, nowNs - polledNs);
        if (opening == null && role.openClient() != Role.NO_CLIENT) {
            opening = new Opening(role.openClient(), nowNs);
        }
        outlet.publish();
        return work;
    }

    private void begin(long nowNs) {
        region.pulse(nowNs);
        pulsedNs = nowNs;
        polledNs = nowNs;
        Hello hello = new Hello(region);
        if (hello.key.clusterId() != cluster.id()) {
            throw new Ending(Cause.INVALID, "This key is another cluster's; use one that was made for the relay's.");
        }
        keyId = hello.key.grant().keyId();
        role = hello.isSubscribers()
                ? new Reading(host, sockets, cluster, relay, hello, region, outlet)
                : new Publishing(host, sockets, cluster, hello, region, outlet);
    }

    private void pulse(long nowNs) {
        if (relay.isRevoked().test(keyId)) {
            throw Ending.revoked();
        }
        pulsedNs = nowNs;
        region.pulse(nowNs);
        seemsDead = nowNs - polledNs >= MIN_LEASE_NS;
        isReportedSilent = nowNs - polledNs > cluster.settings().gatewayTimeoutNs() + MIN_LEASE_NS;
    }

    private void onFailure(Throwable failure) {
        Ending ending = switch (failure) {
            case Ending end -> end;
            case KestrelException e when !(e.getCause() instanceof UncheckedIOException) -> Ending.of(e);
            case IllegalArgumentException e -> new Ending(Cause.INVALID, String.valueOf(e.getMessage()));
            default -> null;
        };
        if (ending == null) {
            LOG.warn("Dropped a C client's session, which it may resume", failure);
        } else {
            String withKey = keyId == 0 ? "" : " with the key " + HexFormat.of().toHexDigits(keyId);
            LOG.info("Ended a C client's session{}: {}", withKey, ending.getMessage());
            outlet.putEnd(ending);
            outlet.publish();
        }
        finish(false);
    }

    private void finish(boolean byProgram) {
        Role closing = role;
        role = null;
        try {
            if (closing != null) {
                closing.close(byProgram);
            }
        } catch (RuntimeException e) {
            LOG.warn("A C client's session did not close cleanly", e);
        } finally {
            region.drop();
            isFinished = true;
        }
    }

    @Override
    public Network network() {
        return sleeper;
    }

    @Override
    public long patienceNs() {
        return MAX_SLEEP_NS;
    }

    /** Lets the role choose where the thread sleeps, as no call waits for both sockets and shared memory. */
    private final class Sleeper implements Network {
        @Override
        public void await(long timeoutNs) {
            if (role == null) {
                LockSupport.parkNanos(PULSE_NS);
            } else {
                role.sleep(Math.min(timeoutNs, MAX_SLEEP_NS));
            }
        }

        @Override
        public void giveWay() {
            sockets.giveWay();
        }

        @Override
        public Socket open(long address) {
            return sockets.open(address);
        }

        @Override
        public void select() {
            sockets.select();
        }

        @Override
        public void wake() {
            sockets.wake();
        }

        @Override
        public void close() {
            sockets.close();
        }
    }
}
