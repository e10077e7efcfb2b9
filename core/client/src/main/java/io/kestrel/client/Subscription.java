package io.kestrel.client;

import io.kestrel.client.subscribe.StalenessTracker;
import io.kestrel.log.Filter;
import io.kestrel.log.From;
import io.kestrel.log.History;
import io.kestrel.log.Marker;
import io.kestrel.log.os.LentMemory;
import io.kestrel.transport.Host;
import io.kestrel.transport.Key;
import io.kestrel.transport.Network;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;
import org.agrona.collections.LongArrayQueue;
import org.agrona.concurrent.NanoClock;

/**
 * The stream, in order and with no gap or repeat, for one thread to read. Reading slowly never slows a publisher:
 * {@link #isBehind} says when the messages are stale, and what has left memory comes from the archive instead. A
 * virtual thread that waits looks once a millisecond, so use a platform thread for the lowest latency.
 *
 * <pre>{@code
 * try (Subscription orders = kestrel.subscribe(From.position(saved))) {
 *     for (Delivery order : orders) {
 *         match(order.bytes());
 *         saved = order.nextPosition();
 *     }
 * }
 * }</pre>
 */
public final class Subscription implements Iterable<Delivery>, AutoCloseable {
    private static final Duration FOREVER = Duration.ofNanos(Long.MAX_VALUE);

    private final NanoClock clock;
    private final Network network;
    private final LentMemory memory;
    private final Subscriber subscriber;
    private final long timeoutNs;
    private final boolean hasEvents;
    private final Queue<StreamEntry> ready = new ArrayDeque<>();
    /** For each entry of {@link #ready}, its bookmark's batch position and checksum. */
    private final LongArrayQueue readyMarks = new LongArrayQueue();

    private final Subscriber.Handler collector = new Collector();
    /** Keeps {@link #close} from unmapping what the reader is using. */
    private final ReentrantLock reading = new ReentrantLock();

    /** The subscriber's own verdict is not enough, since messages also wait in {@link #ready}. */
    private final StalenessTracker backlog;

    /** Set at each poll, and cleared by the {@link Kestrel}. */
    volatile boolean wasPolled;

    private long lastNumber;

    /** Of the bookmark after the last entry that was returned. The position is 0 if there is none. */
    private long markedPosition;

    private long markedBatch;
    private long markedChecksum;
    private boolean live;
    private volatile boolean behind;
    private volatile boolean closed;

    Subscription(
            Host host, Cluster cluster, Key key, From from, long streamId, Filter filter, Kestrel.Options options) {
        this.clock = host.clock();
        this.hasEvents = filter.passesEvents();
        this.timeoutNs = options.timeoutNs();
        this.live = from.kind() == From.Kind.LIVE;
        this.network = host.networks().get();
        this.memory = new LentMemory(host.memory());
        try {
            this.subscriber = new Subscriber(
                    host.with(memory),
                    network,
                    cluster,
                    key,
                    from,
                    new Subscriber.Options(options.via(), List.of()).with(filter));
        } catch (RuntimeException e) {
            network.close();
            throw e;
        }
        subscriber.keepToStream(streamId);
        this.backlog = subscriber.cursor.backlog.downstream();
    }

    /**
     * Waits for the next message. Empty if none came in time, or if this was closed.
     *
     * @throws KestrelException if the next message is no longer kept, or the key has been revoked; or if the thread is
     *     interrupted while it waits, which leaves its status set and this subscription usable
     */
    public Optional<Delivery> next(Duration patience) {
        if (hasEvents) {
            throw new IllegalStateException("This subscription has events too; read it with nextEntry.");
        }
        return take(Delivery.class, patience);
    }

    /** As {@link #next}, for a subscription whose filter {@linkplain Filter#withEvents asks for events}. */
    public Optional<StreamEntry> nextEntry(Duration patience) {
        return take(StreamEntry.class, patience);
    }

    private <T extends StreamEntry> Optional<T> take(Class<T> type, Duration patience) {
        reading.lock();
        try {
            pollUntil(() -> !ready.isEmpty(), TimeUnit.NANOSECONDS.convert(patience));
            if (closed || ready.isEmpty()) {
                return Optional.empty();
            }
            judgeAge(subscriber.cursor.history().offsetOf(ready.peek().position()));
            lastNumber = ready.peek() instanceof Delivery message ? message.number() : lastNumber;
            markedPosition = ready.peek().nextPosition();
            markedBatch = readyMarks.pollLong();
            markedChecksum = readyMarks.pollLong();
            return Optional.of(type.cast(ready.poll()));
        } finally {
            reading.unlock();
        }
    }

    /** Waits for each message in turn, and ends when this is closed. */
    @Override
    public Iterator<Delivery> iterator() {
        return Stream.generate(() -> next(FOREVER))
                .takeWhile(Optional::isPresent)
                .map(Optional::orElseThrow)
                .iterator();
    }

    /**
     * Whether it was live, fell behind, and has not yet caught up. It falls behind when {@link #next} returns a message
     * that has been committed for longer than {@code behind_after}, or that has left memory. It has caught up when
     * {@code next} finds nothing more, or returns a message of less than half that age. It is also behind while it {@linkplain #whyNoSource has no source}, and then until it is level.
     * Any thread may ask.
     */
    public boolean isBehind() {
        return behind || subscriber.lacksSource();
    }

    /**
     * A sentence, if for {@code behind_after} nothing has come and no source has both been in touch with a leader and had its place. The stream may have gone on,
     * and {@link #next} keeps trying. For the thread that reads.
     */
    public Optional<String> whyNoSource() {
        return subscriber.lacksSource() ? Optional.of(subscriber.whyNoSource()) : Optional.empty();
    }

    /**
     * How many bytes are known to be committed beyond the last message returned, as in {@link Subscriber#lagBytes}. For
     * the thread that reads: any other would wait until {@link #next} returns.
     */
    public long lagBytes() {
        return measure(subscriber.cursor.backlog::bytes);
    }

    /**
     * For how long the next message has been committed, or zero if none is known to be waiting. It takes in what has arrived, and so may throw as {@link #next} does. It has the limits of
     * {@link Subscriber#lagNs}. For the thread that reads: any other would wait until {@link #next} returns.
     */
    public Duration lag() {
        reading.lock();
        try {
            // What lies at the subscriber's position may be the marker that followed the last message, which is older
            // than the next.
            pollUntil(() -> !ready.isEmpty(), 0);
            int markerBytes = ready.isEmpty() ? Marker.BATCH_BYTES : 0;
            return Duration.ofNanos(measure(offset -> subscriber.reader.ageNs(offset + markerBytes)));
        } finally {
            reading.unlock();
        }
    }

    /**
     * The ID of the stream that this subscription's positions belong to. Each {@code kestrel format} founds a new stream, which uses
     * the same positions again. So save this with a position, and give both to {@link Kestrel#subscribe(From, long)}.
     */
    public long streamId() {
        return subscriber.streamId();
    }

    /**
     * Where to resume after the last message or event that was returned, with {@link Kestrel#subscribe(Bookmark)}. Empty
     * until there has been one, unless this was itself resumed from a bookmark. For the thread that reads.
     */
    public Optional<Bookmark> bookmark() {
        return markedPosition == 0
                ? Optional.empty()
                : Optional.of(new Bookmark(markedPosition, streamId(), markedBatch, markedChecksum));
    }

    /**
     * The {@link Delivery#number} of the last message that has been returned or that the filter has left out; 0 until something has been read. For the
     * thread that reads.
     */
    public long lastNumber() {
        reading.lock();
        try {
            lastNumber = ready.isEmpty() ? subscriber.lastNumber() : lastNumber;
            return lastNumber;
        } finally {
            reading.unlock();
        }
    }

    /** That message number, unless it is among those that an accepted loss has jumped over; then the first after the jump. For the thread that reads. */
    public long firstNumberFrom(long number) {
        History history = subscriber.cursor.history();
        return history.countOf(number) == History.LOST
                ? history.jumpAfter(From.number(number)).firstNumber()
                : number;
    }

    /** As {@link #firstNumberFrom}, for a position. */
    public long firstPositionFrom(long position) {
        History history = subscriber.cursor.history();
        return history.offsetOf(position) == History.LOST
                ? history.jumpAfter(From.position(position)).position()
                : position;
    }

    /** Any thread may close it, which ends the reader's wait. */
    @Override
    public void close() {
        closed = true;
        network.wake();
        reading.lock();
        try {
            subscriber.close();
            network.close();
            memory.close();
        } finally {
            reading.unlock();
        }
    }

    /** As {@link SubscriberPlace#expect}. */
    void expect(Bookmark bookmark) {
        subscriber.place.expect(bookmark);
        markedPosition = bookmark.position();
        markedBatch = bookmark.batchPosition();
        markedChecksum = bookmark.checksum();
    }

    void trustRelay(long address) {
        subscriber.trustRelay(address);
    }

    boolean isClosed() {
        return closed;
    }

    long position() {
        return subscriber.position();
    }

    long historyStart() {
        return subscriber.historyStart();
    }

    /** Reads at least as far as that position, keeping nothing, and returns how many messages the stream has up to there. */
    long countThrough(long end) {
        reading.lock();
        try {
            pollUntil(() -> subscriber.position() >= end, timeoutNs, _ -> {});
            if (subscriber.position() < end) {
                throw unanswered();
            }
            return subscriber.lastNumber();
        } finally {
            reading.unlock();
        }
    }

    void locate() {
        reading.lock();
        try {
            pollUntil(subscriber::isLocated, timeoutNs);
            if (!closed && !subscriber.isLocated()) {
                throw subscriber.rejection().map(Subscriber::turnedAway).orElseGet(this::unanswered);
            }
        } catch (RuntimeException e) {
            close();
            throw e;
        } finally {
            reading.unlock();
        }
    }

    private long measure(LongUnaryOperator fromOffset) {
        reading.lock();
        try {
            long position =
                    ready.isEmpty() ? subscriber.position() : ready.peek().position();
            return fromOffset.applyAsLong(subscriber.cursor.history().offsetOf(position));
        } finally {
            reading.unlock();
        }
    }

    private void judgeAge(long offset) {
        backlog.readFrom(subscriber.cursor.backlog.times());
        backlog.onPoll();
        if (live && backlog.isStale(offset)) {
            setLive(false);
        } else if (!live && subscriber.isLive() && backlog.isRecent(offset)) {
            setLive(true);
        }
    }

    private void setLive(boolean isLive) {
        live = isLive;
        behind = !isLive;
    }

    private void pollUntil(BooleanSupplier condition, long patienceNs) {
        pollUntil(condition, patienceNs, collector);
    }

    private void pollUntil(BooleanSupplier condition, long patienceNs, Subscriber.Handler handler) {
        long startNs = clock.nanoTime();
        while (!closed && !condition.getAsBoolean()) {
            if (!wasPolled) {
                wasPolled = true;
            }
            if (subscriber.poll(handler) == 0) {
                if (!live
                        && ready.isEmpty()
                        && subscriber.isLive()
                        && subscriber.hasCurrentSource()
                        && subscriber.lagBytes() == 0) {
                    setLive(true);
                }
                subscriber.requireKey();
                long leftNs = Math.max(0, patienceNs) - (clock.nanoTime() - startNs);
                if (leftNs <= 0) {
                    return;
                }
                if (Thread.currentThread().isInterrupted()) {
                    throw new KestrelException("The thread was interrupted while it waited for the stream.");
                }
                network.await(Math.min(leftNs, subscriber.patienceNs()));
            }
        }
    }

    private KestrelException unanswered() {
        return new KestrelException(subscriber
                .versionMismatch()
                .or(subscriber::whyNoSharedMemory)
                .or(subscriber::whyUnsupplied)
                .orElse("No node or relay answered; check `kestrel status`."));
    }

    private final class Collector implements Subscriber.Handler {
        @Override
        public void onMessage(Message m) {
            add(new Delivery(
                    m.position(),
                    m.nextPosition(),
                    m.number(),
                    m.client(),
                    m.seq(),
                    m.timeNs(),
                    m.bytes(),
                    m.isTimeUncertain(),
                    m.topic()));
        }

        @Override
        public void onEvent(Event event) {
            add(event);
        }

        private void add(StreamEntry entry) {
            ready.add(entry);
            readyMarks.addLong(subscriber.cursor.lastEntry.batchPosition());
            readyMarks.addLong(subscriber.cursor.lastEntry.checksum());
        }

        /** A reader must not seem to have caught up merely because it has found a source again. */
        @Override
        public void onSourceLost(long position) {
            if (subscriber.isLocated()) {
                setLive(false);
            }
        }

        @Override
        public void onFellBehind(long position) {
            setLive(false);
        }
    }
}
