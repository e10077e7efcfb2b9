package io.kestrel.client;

import io.kestrel.log.os.LentMemory;
import io.kestrel.transport.Host;
import io.kestrel.transport.Key;
import io.kestrel.transport.Network;
import io.kestrel.transport.Rejection;
import io.kestrel.transport.Worker;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.LinkedHashSet;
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
    private static final int OFFERS_PER_CYCLE = 1024;
    private static final String NOT_SENT =
            "no majority could be reached in time, or the cluster is overloaded; check `kestrel status`, then retry";

    private final NanoClock clock;
    private final Network network;
    private final LentMemory memory;
    private final Connection connection;
    private final long timeoutNs;
    private final Set<Thread> owners;
    private final AtomicLong waitingBytes = new AtomicLong();

    private final Queue<Dispatch> opening = new ConcurrentLinkedQueue<>();
    private final Queue<Parcel> arriving = new ConcurrentLinkedQueue<>();
    private final Admission admission;
    private final Turns turns = new Turns();
    /** Until their outcomes, in the order of their deadlines: those that were sent at once, and those that were not. */
    private final Queue<Parcel> prompt = new ArrayDeque<>();

    private final Queue<Parcel> delayed = new ArrayDeque<>();
    /** Those with messages that were reported as unknown, and whose answers therefore come unannounced. */
    private final Set<Dispatch> overdue = new LinkedHashSet<>();

    private int freedBytes;
    /**
     * Nothing could be sent in all the time that a caller was held. Until something can, the rest fail at once:
     * otherwise each message of a long backlog would wait out a timeout of its own.
     */
    private boolean jammed;

    /**
     * How much may wait before callers are held. It is no more than the connection will take: a queue in front of a full
     * one would use up its messages' time, so that a cluster which is only slow would see them refused.
     */
    private volatile int roomBytes = ROOM_BYTES;

    private boolean hasOwner;
    private volatile Rejection rejection;
    private volatile String ended;

    /** @param owners the threads of all of a client's dispatchers, none of which may wait for any */
    Dispatcher(Host host, Cluster cluster, Key key, Kestrel.Options options, Set<Thread> owners) {
        this.owners = owners;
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
        this.admission = new Admission(connection.outbox(), timeoutNs, clock.nanoTime());
    }

    /** Any thread. */
    Dispatch open(int client, boolean twin) {
        Dispatch dispatch = new Dispatch(client, twin, overdue);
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
        Parcel parcel = post(dispatch, seq, bytes);
        if (parcel.hold != null && !owners.contains(Thread.currentThread())) {
            parcel.hold.join();
        }
        return parcel.outcome;
    }

    /** Any thread. It never waits. */
    Parcel post(Dispatch dispatch, long seq, byte[] bytes) {
        boolean isHeld = waitingBytes.addAndGet(Parcel.weightBytes(bytes)) > roomBytes;
        Parcel parcel = new Parcel(dispatch, seq, bytes.clone(), isHeld, clock.nanoTime());
        arriving.add(parcel);
        announce();
        return parcel;
    }

    void requireMayBlock() {
        if (owners.contains(Thread.currentThread())) {
            throw new IllegalStateException("this would block the thread that completes the futures");
        }
    }

    /** Once the owner has stopped, or as its last act. Gives everything its outcome, now and from now on. */
    synchronized void end(String reason) {
        if (ended == null) {
            ended = reason;
            prompt.forEach(this::abandon);
            delayed.forEach(this::abandon);
            failArriving();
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
        if (!hasOwner) {
            hasOwner = true;
            owners.add(Thread.currentThread());
        }
        int work = connection.poll();
        if (!opening.isEmpty()) {
            opening.removeIf(dispatch -> dispatch.pollOpening(connection));
            rejection = connection.rejection().orElse(null);
        }
        long nowNs = clock.nanoTime();
        admission.update(nowNs);
        work += expire(prompt, nowNs);
        if (!overdue.isEmpty()) {
            pollOverdue(nowNs);
        }
        work += takeArrivals(nowNs) + takeTurns(nowNs) + expire(delayed, nowNs);
        roomBytes = jammed ? ROOM_BYTES : Math.clamp(admission.roomBytes(), 0, Math.min(ROOM_BYTES, freeBytes()));
        if (freedBytes > 0) {
            waitingBytes.addAndGet(-freedBytes);
            freedBytes = 0;
        }
        return work;
    }

    @Override
    public Network network() {
        return network;
    }

    @Override
    public long patienceNs() {
        long nowNs = clock.nanoTime();
        long ownNs = turns.keepsATurn() ? Turns.GRACE_NS : overdue.isEmpty() ? Long.MAX_VALUE : Resends.PAUSE_NS;
        long patienceNs = Math.min(connection.patienceNs(), ownNs);
        return Math.clamp(Math.min(timeLeftNs(prompt, nowNs), timeLeftNs(delayed, nowNs)), 0, patienceNs);
    }

    private void announce() {
        if (ended == null) {
            network.wake();
        } else {
            failArriving();
        }
    }

    private synchronized void failArriving() {
        for (Parcel parcel = arriving.poll(); parcel != null; parcel = arriving.poll()) {
            abandon(parcel);
        }
        opening.forEach(dispatch -> dispatch.opening.complete(ended));
    }

    private void abandon(Parcel parcel) {
        if (parcel.isSent) {
            parcel.settle(new Outcome.Unknown(parcel.seq, ended));
        } else {
            parcel.dispatch.failUnsent(parcel, ended);
        }
        parcel.releaseCaller();
    }

    private long timeLeftNs(Queue<Parcel> parcels, long nowNs) {
        return parcels.isEmpty() ? Long.MAX_VALUE : parcels.peek().calledNs + timeoutNs - nowNs;
    }

    private int expire(Queue<Parcel> parcels, long nowNs) {
        int expired = 0;
        while (!parcels.isEmpty() && (parcels.peek().isSettled() || timeLeftNs(parcels, nowNs) <= 0)) {
            Parcel parcel = parcels.peek();
            if (!parcel.isSettled()) {
                timeOut(parcel);
                expired++;
            } else if (parcel.isSent) {
                admission.onAnswered(parcel);
            }
            parcels.remove();
        }
        return expired;
    }

    private void timeOut(Parcel parcel) {
        if (parcel.isSent) {
            parcel.dispatch.giveUp(parcel, diagnose(Failure.TIMED_OUT.reason()));
        } else {
            jammed |= parcel.hold != null && !admission.hasSentSince(parcel);
            turnAway(parcel, diagnose(NOT_SENT));
        }
    }

    private void pollOverdue(long nowNs) {
        for (Iterator<Dispatch> each = overdue.iterator(); each.hasNext(); ) {
            Dispatch dispatch = each.next();
            if (dispatch.pollOverdue(nowNs)) {
                each.remove();
            }
            while (!dispatch.backlog.isEmpty() && dispatch.lacksRoomFor(dispatch.backlog.element(), nowNs)) {
                turnAway(dispatch.backlog.element(), Failure.FULL.reason());
            }
        }
    }

    private int takeArrivals(long nowNs) {
        int count = 0;
        for (; count < OFFERS_PER_CYCLE && !arriving.isEmpty(); count++) {
            Parcel parcel = arriving.element();
            Dispatch dispatch = parcel.dispatch;
            boolean isFirst = dispatch.backlog.isEmpty() && dispatch.isReadyFor(parcel);
            if (isFirst && (dispatch.rejects(parcel) || ((parcel.hold == null || jammed) && fits(parcel)))) {
                prompt.add(arriving.remove());
                offer(parcel);
            } else {
                delayed.add(arriving.remove());
                turns.add(parcel);
                if (dispatch.lacksRoomFor(parcel, nowNs)) {
                    turnAway(parcel, Failure.FULL.reason());
                } else if (jammed) {
                    turnAway(parcel, diagnose(NOT_SENT));
                }
            }
        }
        return count;
    }

    private int takeTurns(long nowNs) {
        int count = 0;
        turns.beginRound(nowNs);
        for (Parcel parcel = turns.next(); parcel != null; parcel = turns.next(), count++) {
            Dispatch dispatch = parcel.dispatch;
            if (!dispatch.rejects(parcel) && !fits(parcel)) {
                break;
            }
            // Otherwise every turn would go to a gateway's oldest message, and none would be answered in time.
            if (turns.parcels() > 1 && dispatch.maySkip(parcel) && admission.isTooLate(parcel)) {
                turnAway(parcel, diagnose(NOT_SENT));
            } else {
                offer(parcel);
                turns.remove(parcel);
                if (parcel.isSent && admission.isSlow()) {
                    turns.expect(dispatch, nowNs);
                }
            }
        }
        return count;
    }

    /** One whose caller was not held has been promised its room. */
    private boolean fits(Parcel parcel) {
        return parcel.weightBytes <= freeBytes() && ((parcel.hold == null && !jammed) || admission.isOpen());
    }

    private int freeBytes() {
        return Math.max(0, connection.roomBytes());
    }

    private void offer(Parcel parcel) {
        parcel.dispatch.offer(parcel);
        if (parcel.isSent) {
            jammed = false;
            admission.onSent(parcel.dispatch);
        }
        release(parcel);
    }

    private void turnAway(Parcel parcel, String reason) {
        turns.remove(parcel);
        parcel.dispatch.failUnsent(parcel, reason);
        release(parcel);
    }

    private void release(Parcel parcel) {
        freedBytes += parcel.weightBytes;
        parcel.releaseCaller();
    }

    private String diagnose(String reason) {
        rejection = connection.rejection().orElse(null);
        return explain(reason, rejection);
    }

    private static String explain(String reason, Rejection claimed) {
        return claimed == null ? reason : "a node turned this client away, as " + claimed.advice();
    }
}
