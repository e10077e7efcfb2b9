package io.kestrel.client;

import io.kestrel.log.os.LentMemory;
import io.kestrel.transport.Host;
import io.kestrel.transport.Key;
import io.kestrel.transport.Network;
import io.kestrel.transport.Rejection;
import io.kestrel.transport.Worker;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.agrona.concurrent.NanoClock;

/**
 * Carries messages from any thread to the one that owns a {@link Connection}. It keeps the deadlines itself, because a
 * message's time runs from the caller's call, not from when the connection found room for it. The connection times
 * it out too, no sooner, so that it can drop a retry that nobody waits for.
 */
final class Dispatcher implements Worker {
    private static final int ROOM_BYTES = 256 << 10;
    private static final int PARCEL_OVERHEAD_BYTES = 64;
    private static final int OFFERS_PER_CYCLE = 1024;
    private static final String NOT_SENT =
            "no majority could be reached in time, or the cluster is overloaded; check `kestrel status`, then retry";

    private final NanoClock clock;
    private final Network network;
    private final LentMemory memory;
    private final Connection connection;
    private final long timeoutNs;
    private final AtomicLong waitingBytes = new AtomicLong();

    private final Queue<Dispatch> opening = new ConcurrentLinkedQueue<>();
    private final Queue<Parcel> waiting = new ConcurrentLinkedQueue<>();
    private final Queue<Parcel> sent = new ArrayDeque<>();
    /** Those with messages that timed out, and whose answers therefore come unannounced. */
    private final Set<Dispatch> overdue = new HashSet<>();
    /**
     * A message timed out unsent while its caller was held. Until one can be sent again, the rest fail at once:
     * otherwise each message of a long backlog would wait out a timeout of its own.
     */
    private boolean jammed;

    /**
     * How much may wait before callers are held. It is no more than the connection will take: a queue in front of a full
     * one would use up its messages' time, so that a cluster which is only slow would see them refused.
     */
    private volatile int roomBytes = ROOM_BYTES;

    private volatile Thread owner;
    private volatile Rejection rejection;
    private volatile String ended;

    Dispatcher(Host host, Cluster cluster, Key key, Kestrel.Options options) {
        this.clock = host.clock();
        this.network = host.networks().get();
        this.timeoutNs = options.timeoutNs();
        int outboxBytes = Connection.Options.DEFAULTS.outboxBytes();
        this.memory = new LentMemory(host.memory());
        this.connection = new Connection(
                host.with(memory),
                network,
                cluster,
                key,
                new Connection.Options(options.via(), timeoutNs, outboxBytes));
    }

    /** Any thread. */
    Dispatch open(int client, boolean twin) {
        Dispatch dispatch = new Dispatch(client, twin);
        opening.add(dispatch);
        announce();
        return dispatch;
    }

    /** Any thread. */
    void awaitOpen(Dispatch dispatch) {
        if (!dispatch.opening.isDone()) {
            requireMayBlock();
        }
        String obstacle = dispatch.opening
                .copy()
                .completeOnTimeout(NOT_SENT, timeoutNs, TimeUnit.NANOSECONDS)
                .join();
        if (obstacle != null) {
            Rejection claimed = rejection;
            String message = "Cannot publish as client " + dispatch.client + ": " + explain(obstacle, claimed) + ".";
            throw claimed == null ? new KestrelException(message) : new TurnedAwayException(message, claimed);
        }
    }

    /** Any thread. */
    CompletableFuture<Outcome> submit(Dispatch dispatch, long seq, byte[] bytes) {
        if (bytes.length < 1 || bytes.length > connection.maxPayloadBytes()) {
            String reason = "a message has 1 to " + connection.maxPayloadBytes() + " bytes, not " + bytes.length;
            return CompletableFuture.completedFuture(new Outcome.Refused(seq, reason));
        }
        int parcelBytes = bytes.length + PARCEL_OVERHEAD_BYTES;
        // The owner would wait for itself.
        boolean isHeld = waitingBytes.addAndGet(parcelBytes) > roomBytes && Thread.currentThread() != owner;
        Parcel parcel = new Parcel(dispatch, seq, bytes.clone(), parcelBytes, isHeld, clock.nanoTime() + timeoutNs);
        waiting.add(parcel);
        announce();
        if (isHeld) {
            parcel.hold.join();
        }
        return parcel.outcome;
    }

    void requireMayBlock() {
        if (Thread.currentThread() == owner) {
            throw new IllegalStateException("this would block the thread that completes the futures");
        }
    }

    /** Once the owner has stopped, or as its last act. Gives everything its outcome, now and from now on. */
    synchronized void end(String reason) {
        if (ended == null) {
            ended = reason;
            sent.forEach(parcel -> parcel.outcome.complete(new Outcome.Unknown(parcel.seq, reason)));
            failWaiting();
            connection.close();
            network.close();
            memory.close();
        }
    }

    @Override
    public String name() {
        return "kestrel-client";
    }

    @Override
    public int doWork() {
        if (owner == null) {
            owner = Thread.currentThread();
        }
        int work = connection.poll();
        if (!opening.isEmpty()) {
            opening.removeIf(dispatch -> dispatch.pollOpening(connection));
            rejection = connection.rejection().orElse(null);
        }
        long nowNs = clock.nanoTime();
        work += expireSent(nowNs);
        if (!overdue.isEmpty()) {
            overdue.removeIf(Dispatch::pollOverdue);
        }
        return work + offerWaiting(nowNs);
    }

    @Override
    public Network network() {
        return network;
    }

    @Override
    public long patienceNs() {
        Parcel oldest = sent.isEmpty() ? waiting.peek() : sent.peek();
        long patienceNs = connection.patienceNs();
        return oldest == null ? patienceNs : Math.clamp(oldest.deadlineNs - clock.nanoTime(), 0, patienceNs);
    }

    private void announce() {
        if (ended == null) {
            network.wake();
        } else {
            failWaiting();
        }
    }

    private synchronized void failWaiting() {
        for (Parcel parcel = waiting.poll(); parcel != null; parcel = waiting.poll()) {
            parcel.dispatch.failUnsent(parcel, ended);
            parcel.releaseCaller();
        }
        opening.forEach(dispatch -> dispatch.opening.complete(ended));
    }

    private int expireSent(long nowNs) {
        int expired = 0;
        while (!sent.isEmpty() && (sent.peek().outcome.isDone() || sent.peek().deadlineNs <= nowNs)) {
            Parcel parcel = sent.remove();
            if (!parcel.outcome.isDone()) {
                parcel.outcome.complete(new Outcome.Unknown(parcel.seq, diagnose(Failure.TIMED_OUT.reason())));
                overdue.add(parcel.dispatch);
                expired++;
            }
        }
        return expired;
    }

    private int offerWaiting(long nowNs) {
        int count = 0;
        int freedBytes = 0;
        for (; count < OFFERS_PER_CYCLE && !waiting.isEmpty(); count++) {
            Parcel parcel = waiting.element();
            if (parcel.dispatch.offer(parcel)) {
                jammed = false;
                sent.add(parcel);
            } else if (jammed || parcel.deadlineNs <= nowNs) {
                jammed |= parcel.hold != null;
                parcel.dispatch.failUnsent(parcel, diagnose(NOT_SENT));
            } else {
                break;
            }
            waiting.remove();
            parcel.releaseCaller();
            freedBytes += parcel.weightBytes;
        }
        roomBytes = jammed ? ROOM_BYTES : Math.min(ROOM_BYTES, connection.roomBytes());
        if (freedBytes > 0) {
            waitingBytes.addAndGet(-freedBytes);
        }
        return count;
    }

    private String diagnose(String reason) {
        rejection = connection.rejection().orElse(null);
        return explain(reason, rejection);
    }

    private static String explain(String reason, Rejection claimed) {
        return claimed == null ? reason : "a node turned this client away, as " + claimed.advice();
    }
}
