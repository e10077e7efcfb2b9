package io.kestrel.bench;

import io.kestrel.client.KestrelException;
import io.kestrel.client.Message;
import io.kestrel.client.Subscriber;
import io.kestrel.client.Via;
import io.kestrel.transport.Network;
import io.kestrel.transport.Worker;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.agrona.DirectBuffer;

/** One thread's subscribers, polled in turn. Each has its own cursor, copy and {@link Audit}. */
final class Reader implements Worker {
    /** With more deliveries than this, only a share is timed: the clock would cost more than the rest. */
    private static final double TIMINGS_PER_SECOND = 125_000;

    private static final int CROWD = 16;
    private static final long MAX_SLEEP_NS = TimeUnit.MILLISECONDS.toNanos(10);
    private static final long STALL_NAP_NS = TimeUnit.MICROSECONDS.toNanos(200);

    final Latencies latencies;
    final WorstWaits worstWaits;
    private final String name;
    private final Rig rig;
    private final Network network;
    private final long firstPosition;
    private final int timingMask;
    private final boolean selects;
    private final AtomicLong slowestPosition = new AtomicLong(-1);

    private final AtomicLong deliveries = new AtomicLong();
    private Seat[] seats = {};
    private long fellBehind;
    private long caughtUp;
    private volatile long dawdleNs;

    /** Messages before {@code firstPosition} are not of this run. */
    Reader(String name, Rig rig, Network network, long firstPosition) {
        Plan.Audience audience = rig.plan().audience();
        this.name = name;
        this.rig = rig;
        this.network = network;
        this.firstPosition = firstPosition;
        this.latencies = new Latencies(rig.plan());
        this.worstWaits =
                new WorstWaits(-rig.traffic().warmupNs(), rig.traffic().durationNs());
        double deliveriesPerSecond = audience.subscribers() * rig.traffic().rate();
        this.timingMask = Integer.highestOneBit(Math.max(1, (int) (deliveriesPerSecond / TIMINGS_PER_SECOND))) - 1;
        this.selects = audience.via() == Via.UDP;
    }

    /** Before the thread starts. The subscriber must be on this reader's network. */
    void add(Subscriber subscriber, Audit audit) {
        seats = Arrays.copyOf(seats, seats.length + 1);
        seats[seats.length - 1] = new Seat(subscriber, audit);
    }

    @Override
    public String name() {
        return name;
    }

    @Override
    public Network network() {
        return network;
    }

    @Override
    public int doWork() {
        if (selects) {
            network.select();
        }
        int work = 0;
        long delivered = 0;
        long slowest = Long.MAX_VALUE;
        for (Seat seat : seats) {
            delivered += seat.audit.count();
            if (!seat.ended) {
                work += seat.poll();
                long position = seat.subscriber.isLocated() ? seat.subscriber.position() : -1;
                seat.audit.onLocated(position);
                slowest = Math.min(slowest, position);
            }
        }
        slowestPosition.setRelease(slowest);
        deliveries.setRelease(delivered);
        return work;
    }

    /** A crowd's threads sleep until a datagram comes, as real subscribers do. Spinning would take half a core from a thread that feeds them. */
    @Override
    public boolean latencyMatters() {
        return !selects || rig.plan().audience().subscribers() <= CROWD;
    }

    @Override
    public long patienceNs() {
        long patienceNs = MAX_SLEEP_NS;
        for (Seat seat : seats) {
            patienceNs = seat.ended ? patienceNs : Math.min(patienceNs, seat.subscriber.patienceNs());
        }
        return patienceNs;
    }

    /** Any thread: all its subscribers have been given what lies before this; negative until all have found the stream. */
    long slowestPosition() {
        return slowestPosition.getAcquire();
    }

    /** Any thread: how many of the run's messages its subscribers have been given, in all. */
    long deliveries() {
        return deliveries.getAcquire();
    }

    /** Any thread: from now on a handler takes that long, even one that has been called already. */
    void dawdle(long durationNs) {
        dawdleNs = durationNs;
    }

    long fellBehind() {
        return fellBehind;
    }

    long caughtUp() {
        return caughtUp;
    }

    /** After the thread has ended. */
    void close() {
        for (Seat seat : seats) {
            seat.subscriber.close();
        }
        network.close();
    }

    private void waitInHandler() {
        long startNs = System.nanoTime();
        while (System.nanoTime() - startNs < dawdleNs) {
            if (dawdleNs > STALL_NAP_NS) {
                LockSupport.parkNanos(STALL_NAP_NS);
            }
        }
    }

    private final class Seat implements Subscriber.Handler {
        final Subscriber subscriber;
        final Audit audit;
        boolean ended;

        Seat(Subscriber subscriber, Audit audit) {
            this.subscriber = subscriber;
            this.audit = audit;
        }

        int poll() {
            try {
                return subscriber.poll(this);
            } catch (KestrelException e) {
                ended = true;
                subscriber.close();
                rig.mishaps().add("subscriber " + audit.subscriber + " was told: " + e.getMessage());
                return 0;
            }
        }

        @Override
        public void onMessage(Message message) {
            // Before the bytes are read, so that a message torn during the stall would show.
            if (dawdleNs > 0) {
                waitInHandler();
            }
            int client = message.client();
            if (!audit.covers(client) || message.position() < firstPosition) {
                return;
            }
            DirectBuffer buffer = message.buffer();
            long seq = message.seq();
            audit.onDelivered(
                    client, seq, message.position(), Payloads.digest(buffer, message.offset(), message.length()));
            if ((audit.count() + audit.subscriber & timingMask) == 0 && Payloads.carriesDueTime(message.length())) {
                long dueNs = rig.payloads().dueNs(buffer, message.offset(), client, seq);
                long nowNs = rig.clock().nowNs();
                latencies.record(dueNs, nowNs);
                worstWaits.record(dueNs, nowNs);
            }
        }

        @Override
        public void onFellBehind(long position) {
            fellBehind++;
        }

        @Override
        public void onCaughtUp(long position) {
            caughtUp++;
        }
    }
}
