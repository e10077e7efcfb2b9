package io.kestrel.server.disk;

import io.kestrel.archive.DiskWriter;
import io.kestrel.archive.ReadGate;
import io.kestrel.client.Settings;
import io.kestrel.log.Counter;
import io.kestrel.log.Counters;
import io.kestrel.transport.Network;
import io.kestrel.transport.TokenBucket;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.agrona.concurrent.NanoClock;

/**
 * The one controller of a node's disk. The log's writes never wait here. Reads share a {@link ReadWindow} by strict
 * priority of their {@link ReadClass}, round robin within a class, with a floor so that no class stops. Only a {@link
 * CatchUpReservation} may take more than the log leaves.
 *
 * <p>Any thread may call it. The log's writer takes no lock, so a reader that has lost its core cannot hold it up.
 */
public final class DiskScheduler implements DiskWriter.Listener {
    /** The largest window, in strides. */
    public static final int MAX_READS = 8;

    /** A reader that was refused asks again after this long, as nobody wakes it when a pause ends or a cap refills. */
    public static final long RETRY_NS = TimeUnit.MILLISECONDS.toNanos(1);

    /** A class that has waited for this long reads one stride, whatever the window. */
    static final long FLOOR_NS = TimeUnit.MILLISECONDS.toNanos(500);

    private static final long UPDATE_NS = TimeUnit.MILLISECONDS.toNanos(10);
    /** A gate that has not asked again for this long no longer holds up lower classes. */
    private static final long LAPSE_NS = TimeUnit.MILLISECONDS.toNanos(30);

    private static final long CALM_NS = TimeUnit.SECONDS.toNanos(1);
    private static final int MAX_RETRIES = 500;
    /** A disk serves requests in turn, so a copy gets twice the log's bytes only if it has over twice as many outstanding. */
    private static final int YIELDING_WRITE_STRIDES = 3;

    private static final int MIN_BURST_BYTES = 1 << 20;
    private static final int BURSTS_PER_SECOND = 200;
    private static final long NEVER = Long.MAX_VALUE;

    /** One queue of reads of one class. The scheduler knows only its length; its owner keeps the reads. */
    public final class Ticket {
        private final ReadClass readClass;
        private final Runnable wake;
        private int waiting;
        private long waitingSinceNs;
        private long lapsesNs = NEVER;
        private long lastTurn = -1;

        private Ticket(ReadClass readClass, Runnable wake) {
            this.readClass = readClass;
            this.wake = wake;
        }

        /** One more read waits. */
        public void enqueue() {
            synchronized (DiskScheduler.this) {
                waitingSinceNs = waiting++ == 0 ? clock.nanoTime() : waitingSinceNs;
            }
        }

        /** If this returns true, the first read may start, and {@link #release} must follow. */
        public boolean tryAcquire() {
            return admit(this, false);
        }

        /** Counts a stride that an admitted read takes from the disk, and returns the size of its pieces. */
        public int beginStride() {
            counters.add(readClass.bytesRead, strideBytes);
            return pieceBytes(readClass);
        }

        public void release(long acquiredNs) {
            onReleased(acquiredNs);
        }

        private boolean precedes(Ticket other) {
            return readClass == other.readClass ? lastTurn < other.lastTurn : readClass.compareTo(other.readClass) < 0;
        }
    }

    private final NanoClock clock;
    private final LongSupplier commit;
    private final Counters counters;
    private final int strideBytes;
    private final WriteLatency latency = new WriteLatency();
    private final IdleTime idleTime = new IdleTime();
    private final ReadWindow window;
    private final CatchUpReservation reservation;
    private final List<Ticket> tickets = new ArrayList<>();
    /** The operator's limits. */
    private final Map<ReadClass, TokenBucket> caps = new EnumMap<>(ReadClass.class);

    private final long[] classServedNs = new long[ReadClass.values().length];

    private volatile long acquired;
    private volatile long released;
    private volatile long writerYieldsUntilNs = Long.MIN_VALUE;
    private long refusedNs = Long.MIN_VALUE;
    private long idleNs;
    private long lastReadNs;
    private long updatedNs;
    private long copiedBytes;
    private boolean wasFull;
    /** The writer's own. */
    private long releasedBeforeWrite;

    private long idleBeforeWriteNs;

    public DiskScheduler(NanoClock clock, Settings settings, LongSupplier commit, Counters counters) {
        long nowNs = clock.nanoTime();
        this.clock = clock;
        this.commit = commit;
        this.counters = counters;
        this.strideBytes = settings.geometry().strideBytes();
        this.window = new ReadWindow(latency, strideBytes, nowNs);
        this.reservation = new CatchUpReservation(window, latency, settings.catchUpPriority(), counters);
        this.updatedNs = nowNs;
        long rate = settings.replayBytesPerSecond();
        for (ReadClass capped : List.of(ReadClass.CATCH_UP, ReadClass.REPLAY)) {
            caps.put(
                    capped,
                    new TokenBucket(rate, Math.clamp(rate / BURSTS_PER_SECOND, MIN_BURST_BYTES, 1 << 30), nowNs));
        }
    }

    /** @param wake is run when the ticket's turn may have come */
    public synchronized Ticket ticket(ReadClass readClass, Runnable wake) {
        tickets.add(new Ticket(readClass, wake));
        return tickets.getLast();
    }

    /** For a thread that has other things to do, and tries a refused read again within a few milliseconds. */
    public ReadGate gate(ReadClass readClass, Network network) {
        return new Gate(ticket(readClass, network::wake), network, false);
    }

    /** For a thread that sleeps until its turn. It is never refused: after about half a second it goes out of turn. */
    public ReadGate blockingGate(ReadClass readClass, Network network) {
        return new Gate(ticket(readClass, network::wake), network, true);
    }

    /** Whether neither the log nor a reader has been short of the disk lately, so that optional writes do no harm. */
    public synchronized boolean hasTimeToSpare() {
        return Math.max(refusedNs, latency.backloggedNs) < clock.nanoTime() - CALM_NS;
    }

    @Override
    public int onWrite(long nowNs) {
        releasedBeforeWrite = released;
        idleBeforeWriteNs = idleTime.ns(nowNs);
        return nowNs < writerYieldsUntilNs ? YIELDING_WRITE_STRIDES : DiskWriter.MAX_STRIDES_PER_WRITE;
    }

    @Override
    public void onSync(long latencyNs, long backlogStrides, long nowNs) {
        long aloneNs = acquired == releasedBeforeWrite ? latencyNs : idleTime.ns(nowNs) - idleBeforeWriteNs;
        latency.record(latencyNs, aloneNs, backlogStrides, nowNs);
    }

    private synchronized boolean admit(Ticket ticket, boolean isForced) {
        long nowNs = clock.nanoTime();
        if (nowNs - updatedNs >= UPDATE_NS) {
            update(nowNs);
        }
        if (!isForced && !(isReady(ticket, nowNs) && hasTurn(ticket, nowNs))) {
            return false;
        }
        ticket.waiting--;
        ticket.lastTurn = acquired;
        classServedNs[ticket.readClass.ordinal()] = nowNs;
        copiedBytes += ticket.readClass == ReadClass.CATCH_UP ? strideBytes : 0;
        if (caps.containsKey(ticket.readClass)) {
            caps.get(ticket.readClass).spend(strideBytes);
        }
        acquired = acquired + 1;
        idleTime.set(false, nowNs);
        return true;
    }

    private boolean hasTurn(Ticket ticket, long nowNs) {
        ReadClass readClass = ticket.readClass;
        if (nowNs - Math.max(ticket.waitingSinceNs, classServedNs[readClass.ordinal()]) >= FLOOR_NS) {
            return first(readClass, nowNs) == ticket;
        }
        double bytes = windowBytes(readClass);
        long reads = acquired - released;
        boolean hasRoom = reads == 0
                ? nowNs - idleNs >= lastReadNs * (window.minPieceBytes / bytes - 1)
                : (reads + 1) * window.usualPieceBytes <= bytes;
        refusedNs = hasRoom || readClass == ReadClass.SCRUB ? refusedNs : nowNs;
        wasFull |= !hasRoom || reads + 1 >= MAX_READS;
        return hasRoom && first(ReadClass.CATCH_UP, nowNs) == ticket;
    }

    /** The ticket whose turn it is among those of that class and lower ones, or null. */
    private Ticket first(ReadClass highest, long nowNs) {
        Ticket first = null;
        for (int i = 0; i < tickets.size(); i++) {
            Ticket ticket = tickets.get(i);
            boolean competes = ticket.readClass.compareTo(highest) >= 0 && isReady(ticket, nowNs);
            first = competes && (first == null || ticket.precedes(first)) ? ticket : first;
        }
        return first;
    }

    /** Time spent at an operator's cap is not time spent waiting for the disk. */
    private boolean isReady(Ticket ticket, long nowNs) {
        TokenBucket cap = caps.get(ticket.readClass);
        boolean isReady = ticket.waiting > 0 && nowNs < ticket.lapsesNs && (cap == null || cap.available(nowNs) > 0);
        ticket.waitingSinceNs = isReady ? ticket.waitingSinceNs : nowNs;
        return isReady;
    }

    private synchronized void onReleased(long acquiredNs) {
        idleNs = clock.nanoTime();
        lastReadNs = idleNs - acquiredNs;
        released = released + 1;
        idleTime.set(released == acquired, idleNs);
        Ticket next = first(ReadClass.CATCH_UP, idleNs);
        if (next != null) {
            next.wake.run();
        }
    }

    private synchronized int pieceBytes(ReadClass readClass) {
        long share = (long) (windowBytes(readClass) / Math.max(1, acquired - released));
        // Each piece queues behind a whole write. Beside large writes, small pieces would hold their thread for
        // seconds.
        long bytes = Math.max(share, latency.lastBacklogStrides * window.usualPieceBytes);
        return Math.clamp(Long.highestOneBit(bytes), window.minPieceBytes, strideBytes);
    }

    private double windowBytes(ReadClass readClass) {
        return readClass == ReadClass.CATCH_UP ? Math.max(window.bytes(), reservation.bytes()) : window.bytes();
    }

    private void update(long nowNs) {
        Ticket first = first(ReadClass.CATCH_UP, nowNs);
        boolean catchUpWaited =
                first != null && first.readClass == ReadClass.CATCH_UP && first.waitingSinceNs <= updatedNs;
        window.update(wasFull, nowNs);
        reservation.update(catchUpWaited, copiedBytes, commit.getAsLong(), nowNs);
        writerYieldsUntilNs = reservation.bytes() >= window.maxBytes ? nowNs + FLOOR_NS : Long.MIN_VALUE;
        counters.set(Counter.DISK_READ_WINDOW_BYTES, (long) window.bytes());
        updatedNs = nowNs;
        copiedBytes = 0;
        wasFull = false;
    }

    private synchronized boolean ask(Ticket ticket, boolean isForced) {
        long nowNs = clock.nanoTime();
        ticket.waitingSinceNs = isReady(ticket, nowNs) ? ticket.waitingSinceNs : nowNs;
        ticket.waiting = 1;
        ticket.lapsesNs = nowNs + LAPSE_NS;
        return admit(ticket, isForced);
    }

    private final class Gate implements ReadGate {
        private final Ticket ticket;
        private final Network network;
        private final boolean blocks;
        private long acquiredNs;

        Gate(Ticket ticket, Network network, boolean blocks) {
            this.ticket = ticket;
            this.network = network;
            this.blocks = blocks;
        }

        @Override
        public int enter() {
            for (int retries = 0; !ask(ticket, retries == MAX_RETRIES); retries++) {
                if (!blocks) {
                    return 0;
                }
                network.await(RETRY_NS);
            }
            acquiredNs = clock.nanoTime();
            return ticket.beginStride();
        }

        @Override
        public void leave() {
            ticket.release(acquiredNs);
        }
    }
}
