package io.kestrel.chaos.clients;

import io.kestrel.chaos.history.Diary;
import io.kestrel.chaos.history.Event.Breach;
import io.kestrel.chaos.history.Event.OutputDue;
import io.kestrel.client.Event;
import io.kestrel.client.Message;
import io.kestrel.client.Subscriber;
import io.kestrel.log.Filter;
import io.kestrel.log.From;
import io.kestrel.service.Context;
import io.kestrel.transport.Network;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;

/**
 * Works out from the whole stream which outputs {@link HashingService} owes, and compares those that its copies publish. Filtering, timers and trailers
 * are written here a second time on purpose, from docs/programming.md#services, so that the library is not judged by itself.
 */
public final class ServiceAudit implements Subscriber.Handler, Context, AutoCloseable {
    private static final long NAP_NS = TimeUnit.MILLISECONDS.toNanos(1);
    private static final long NOT_LAST = 1L << 63;
    private static final long NOT_LAST_OF_TOPIC = 1L << 62;

    @SuppressWarnings("ArrayRecordComponent") // never compared as a whole
    private record Expected(long inputPosition, long topic, byte[] bytes) {}

    /** An output that the service owes, or has given. */
    public record Due(long topic, long digest) {}

    private final List<Due> due = Collections.synchronizedList(new ArrayList<>());
    private final HashingService service = new HashingService();
    private final Map<Long, Long> timersNs = new TreeMap<>();
    private final List<Expected> ofThisInput = new ArrayList<>();
    private final Queue<Expected> missing = new ArrayDeque<>();
    private final Map<String, Long> counts = new TreeMap<>();
    private final CompletableFuture<Void> thread;
    private Diary diary;
    private long position;
    private long timeNs;
    private long outputs;
    private volatile long answeredPosition;
    private volatile long settledPosition;
    private volatile boolean isClosed;

    /** Starts reading, from the stream's first position. */
    public ServiceAudit(Venue venue) {
        thread = venue.start("service-audit", (network, file) -> run(venue, network, file));
    }

    /** Any thread: every input before this position has all its outputs in the stream. */
    public long answeredPosition() {
        return answeredPosition;
    }

    /** Any thread: the latest position at which no output was missing and no timer was set. */
    public long settledPosition() {
        return settledPosition;
    }

    /** Any thread: all of the service's outputs so far, in order. */
    public List<Due> due() {
        return List.copyOf(due);
    }

    /** What was checked. Ask after {@link #close}. */
    public Map<String, Long> counts() {
        return counts;
    }

    @Override
    public void close() {
        isClosed = true;
        thread.join();
    }

    @Override
    public void onMessage(Message message) {
        if (message.client() == HashingService.CLIENT) {
            compare(message);
        } else if (message.topic() == HashingService.INPUT_TOPIC) {
            handle(message.position(), message.timeNs(), () -> service.onMessage(message, this));
        }
    }

    @Override
    public void onEvent(Event event) {
        count("events of kind " + event.kind());
        handle(event.position(), event.timeNs(), () -> {
            if (event.kind() != Event.Kind.TIME && event.client() != HashingService.CLIENT) {
                service.onEvent(event, this);
            }
        });
    }

    @Override
    public long position() {
        return position;
    }

    @Override
    public long timeNs() {
        return timeNs;
    }

    @Override
    public void emit(long topic, DirectBuffer buffer, int offset, int length) {
        byte[] bytes = new byte[length];
        buffer.getBytes(offset, bytes);
        emit(topic, bytes);
    }

    @Override
    public void emit(long topic, byte[] bytes) {
        ofThisInput.add(new Expected(position, topic, bytes));
    }

    @Override
    public void schedule(long id, long atNs) {
        timersNs.put(id, atNs);
    }

    @Override
    public void cancel(long id) {
        timersNs.remove(id);
    }

    private void run(Venue venue, Network network, Diary file) {
        diary = file;
        Subscriber.Options options = Subscriber.Options.DEFAULTS.with(Filter.ALL.withEvents());
        try (Subscriber stream =
                new Subscriber(venue.host, network, venue.cluster, venue.key, From.position(0), options)) {
            while (!isClosed) {
                if (stream.poll(this) == 0) {
                    network.await(NAP_NS);
                }
                if (stream.isLocated()) {
                    answeredPosition = missing.isEmpty() ? stream.position() : missing.peek().inputPosition;
                    if (missing.isEmpty() && timersNs.isEmpty()) {
                        settledPosition = stream.position();
                    }
                }
            }
        }
    }

    private void handle(long inputPosition, long inputTimeNs, Runnable handler) {
        position = inputPosition;
        timeNs = inputTimeNs;
        List<Long> due = timersNs.entrySet().stream()
                .filter(timer -> timer.getValue() <= timeNs)
                .sorted(Map.Entry.comparingByValue())
                .map(Map.Entry::getKey)
                .toList();
        for (long id : due) {
            timersNs.remove(id);
            service.onTimer(id, this);
            count("timers fired");
        }
        handler.run();
        while (!ofThisInput.isEmpty()) {
            expect(ofThisInput.removeFirst(), ofThisInput);
        }
    }

    private void expect(Expected output, List<Expected> later) {
        boolean isLastOfTopic = later.stream().noneMatch(other -> other.topic == output.topic);
        byte[] bytes = ByteBuffer.allocate(output.bytes.length + Long.BYTES)
                .order(ByteOrder.LITTLE_ENDIAN)
                .put(output.bytes)
                .putLong(position | (later.isEmpty() ? 0 : NOT_LAST) | (isLastOfTopic ? 0 : NOT_LAST_OF_TOPIC))
                .array();
        missing.add(new Expected(position, output.topic, bytes));
        due.add(new Due(output.topic, Diary.digest(bytes)));
        diary.write(new OutputDue(System.nanoTime(), HashingService.CLIENT, ++outputs, Diary.digest(bytes)));
    }

    private void compare(Message output) {
        Expected expected = missing.poll();
        if (expected == null || expected.topic != output.topic() || !Arrays.equals(expected.bytes, output.bytes())) {
            diary.write(new Breach(
                    System.nanoTime(),
                    3,
                    "the service's output at position " + output.position() + " is not the one that was due"));
        }
        count("outputs compared");
    }

    private void count(String name) {
        counts.merge("service: " + name, 1L, Long::sum);
    }
}
