package io.kestrel.server.replay;

import io.kestrel.archive.StreamReader;
import io.kestrel.archive.StrideSource;
import io.kestrel.log.From;
import io.kestrel.log.Geometry;
import io.kestrel.log.Place;
import io.kestrel.log.TermBuffers;
import io.kestrel.server.disk.DiskScheduler;
import io.kestrel.server.disk.ReadClass;
import io.kestrel.transport.AbstractWorker;
import io.kestrel.transport.Host;
import io.kestrel.transport.Network;
import io.kestrel.transport.Worker;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * A pool of threads that read the archive for those that may not wait. The readers of each class take turns, when the
 * {@link DiskScheduler} admits them, and look-ups go in order of arrival. Each caller bounds what it has outstanding.
 * What the local disk no longer has goes on to the {@link ColdReaderPool}.
 */
public final class ArchiveReader {
    private static final long IDLE_NS = TimeUnit.SECONDS.toNanos(1);

    /** Finds where a client's number is, on a thread of its own. */
    @FunctionalInterface
    public interface SeqFinder {
        /** In time it passes either a position to look at, or why there is none. */
        void find(int client, long seq, LongConsumer onPosition, Consumer<Place> onFailure);
    }

    private record ClassQueue(ReadClass readClass, DiskScheduler.Ticket ticket, TurnQueue requests) {}

    final Geometry geometry;

    /** It is set before the threads start. */
    Sweeper sweeper;

    private final Host host;
    private final TermBuffers terms;
    private final StrideSource strideSource;

    private final ColdReaderPool cold;
    private final LongUnaryOperator expiredEnd;
    /** The lowest class comes first, or its floor would never be asked for while a higher one kept every thread busy. */
    private final List<ClassQueue> queues = new ArrayList<>();

    private final List<ReaderThread> threads = new ArrayList<>();
    /** The one idle thread that asks again for requests that were refused. */
    private volatile ReaderThread retrier;

    private LongSupplier withheldEnd = () -> 0;
    private SeqFinder seqFinder = (_, _, _, onFailure) -> onFailure.accept(ReadContext.UNAVAILABLE);

    /**
     * @param cold null if there is no cold tier
     * @param expiredEnd gives {@link #expiredEnd} for this node's {@link #oldest}
     */
    public ArchiveReader(
            Host host,
            TermBuffers terms,
            StrideSource strideSource,
            Geometry geometry,
            DiskScheduler scheduler,
            ColdReaderPool cold,
            LongUnaryOperator expiredEnd) {
        this.host = host;
        this.terms = terms;
        this.strideSource = strideSource;
        this.geometry = geometry;
        this.cold = cold;
        this.expiredEnd = expiredEnd;
        for (ReadClass readClass : List.of(ReadClass.REPLAY, ReadClass.LOOKUP, ReadClass.CATCH_UP)) {
            queues.add(new ClassQueue(readClass, scheduler.ticket(readClass, this::wakeOne), new TurnQueue()));
        }
    }

    /** Before the threads start. */
    public Worker addThread(Network network) {
        threads.add(new ReaderThread("disk-reader-" + threads.size(), network));
        return threads.getLast();
    }

    /** Before the threads start. A relay has none, and leaves such searches to the nodes. */
    public void setSeqFinder(SeqFinder finder) {
        seqFinder = finder;
    }

    /** Before the threads start. Replays of what this node has before that position fail, so their readers try other sources. */
    public void withholdBefore(LongSupplier position) {
        withheldEnd = position;
    }

    /** Before the feeds are made. */
    public void shareReplaysThrough(Sweeper shared) {
        sweeper = shared;
    }

    /** For any thread: the oldest position in any tier. */
    public long oldest() {
        return cold == null ? oldestOnDisk() : Math.min(oldestOnDisk(), cold.oldest());
    }

    /** For any thread: the oldest position that can be read without the cold tier. */
    public long oldestOnDisk() {
        return Math.min(strideSource.oldest(), terms.floor());
    }

    /**
     * For any thread: only what is before this may be called expired. From here to {@link #oldest} the stream is missing on
     * this node. It may go back, and is negative while the node cannot tell: see {@link io.kestrel.transport.ExpiredEnd}.
     */
    public long expiredEnd() {
        return expiredEnd.applyAsLong(oldest());
    }

    public ReadRequest<Place> find(From from, Network asker) {
        AtomicReference<From> place = new AtomicReference<>(from);
        ReadRequest<Place> request =
                new ReadRequest<>(context -> unlessWithheld(context.find(place.get())), ReadContext.UNAVAILABLE, asker);
        if (from.kind() != From.Kind.SEQ) {
            return submit(ReadClass.LOOKUP, this, request);
        }
        // The finder may wait for the cold tier, and limits its own reads.
        request.markCold();
        LongConsumer onPosition = position -> {
            place.set(From.position(position));
            submit(ReadClass.LOOKUP, this, request);
        };
        seqFinder.find(from.client(), from.value(), onPosition, request::finish);
        return request;
    }

    boolean withholds(long position) {
        return position < withheldEnd.getAsLong() && position >= oldest();
    }

    private Place unlessWithheld(Place place) {
        boolean isFound = place != null && place.result() == Place.Result.FOUND;
        return isFound && place.position() < withheldEnd.getAsLong() ? ReadContext.UNAVAILABLE : place;
    }

    /** Reads a stride in which a client's number is looked for. The result is as {@link StreamReader#read} returns. */
    public ReadRequest<Integer> readForLookUp(long start, UnsafeBuffer into, Network asker) {
        return read(ReadClass.LOOKUP, this, start, into, asker);
    }

    /** Its result is as {@link StreamReader#read} returns. */
    ReadRequest<Integer> read(ReadClass readClass, Object reader, long start, UnsafeBuffer into, Network asker) {
        if (readClass == ReadClass.REPLAY && withholds(start)) {
            return ReadRequest.done(StreamReader.UNREADABLE);
        }
        return submit(
                readClass,
                reader,
                new ReadRequest<>(context -> context.read(start, into), StreamReader.UNREADABLE, asker));
    }

    private <T> ReadRequest<T> submit(ReadClass readClass, Object owner, ReadRequest<T> request) {
        for (int i = 0; i < queues.size(); i++) {
            if (queues.get(i).readClass == readClass) {
                queues.get(i).requests.add(owner, request);
                queues.get(i).ticket.enqueue();
            }
        }
        wakeOne();
        return request;
    }

    private boolean hasRequests() {
        for (int i = 0; i < queues.size(); i++) {
            if (!queues.get(i).requests.isEmpty()) {
                return true;
            }
        }
        return false;
    }

    private void wakeOne() {
        for (int i = 0; i < threads.size(); i++) {
            if (threads.get(i).isIdle.compareAndSet(true, false)) {
                threads.get(i).network().wake();
                return;
            }
        }
    }

    private final class ReaderThread extends AbstractWorker {
        private final ReadContext context;
        private final AtomicBoolean isIdle = new AtomicBoolean();

        private DiskScheduler.Ticket held;
        private long acquiredNs;

        ReaderThread(String name, Network network) {
            super(name, network);
            StreamReader reader = new StreamReader(terms, strideSource, geometry, () -> held.beginStride());
            this.context = new ReadContext(reader, host.memory(), cold, false, ArchiveReader.this::expiredEnd);
        }

        /** A read is released in the next cycle, which is when its time has passed in the simulator too. */
        @Override
        public int doWork() {
            // Before it looks, so that a request which comes just too late to be seen still wakes a thread.
            isIdle.set(true);
            if (held != null) {
                held.release(acquiredNs);
                held = null;
            }
            for (int i = 0; i < queues.size(); i++) {
                ClassQueue queue = queues.get(i);
                if (!queue.requests.isEmpty() && queue.ticket.tryAcquire()) {
                    carryOut(queue.requests.remove(), queue.ticket);
                    return 1;
                }
            }
            retrier = this;
            return 0;
        }

        private void carryOut(ReadRequest<?> request, DiskScheduler.Ticket ticket) {
            held = ticket;
            acquiredNs = host.clock().nanoTime();
            isIdle.set(false);
            if (hasRequests()) {
                wakeOne();
            }
            if (!request.run(context)) {
                cold.take(request);
            }
        }

        @Override
        public long patienceNs() {
            return retrier == this && hasRequests() ? DiskScheduler.RETRY_NS : IDLE_NS;
        }

        @Override
        public boolean latencyMatters() {
            return false;
        }
    }
}
