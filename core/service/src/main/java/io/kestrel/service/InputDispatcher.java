package io.kestrel.service;

import io.kestrel.client.Event;
import io.kestrel.client.Message;
import io.kestrel.client.Subscriber;
import io.kestrel.log.Topic;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.lang.reflect.UndeclaredThrowableException;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.concurrent.NanoClock;
import org.agrona.concurrent.UnsafeBuffer;

/** Calls a service's handlers for each input, fires its timers, and queues its outputs. All of this depends on the stream alone. */
final class InputDispatcher implements Subscriber.Handler, Context {
    /** Breaks off a subscriber's poll, whose next one goes on with the input after. */
    static final class Pause extends RuntimeException {
        private static final long serialVersionUID = 1;

        Pause() {
            super(null, null, false, false);
        }
    }

    /** A poll takes no further input after this long, so that a slow service's outputs leave, and its twin keeps its session. */
    private static final long POLL_NS = TimeUnit.MILLISECONDS.toNanos(20);

    /** Early outputs leave in runs of this size, which share the cost of crossing to another thread. */
    private static final int RUN_BYTES = 8 << 10;

    final Timers timers = new Timers();

    private final Service service;
    private final NanoClock clock;
    private final int client;
    private final OutputQueue outputs;
    private final int maxPayloadBytes;
    /** Called between inputs, once a run of outputs has gathered or the coarse clock has moved. */
    private final Runnable onRun;

    private final UnsafeBuffer view = new UnsafeBuffer();
    /** The latest output of each topic. Addresses only rise, so an earlier input's do no harm, and are cleared only before the map would grow. */
    private final Long2LongHashMap latestByTopic = new Long2LongHashMap(2048, 0.5f, Long.MIN_VALUE);

    private final Pause pause = new Pause();

    /** What a handler has thrown at {@link #position}, or null. */
    private Throwable failure;

    private long position;
    private long timeNs;
    private long firstOutput;
    private long pollStartNs;
    private long runStart;
    private long runStartNs;

    InputDispatcher(
            Service service, NanoClock clock, int client, OutputQueue outputs, int maxPayloadBytes, Runnable onRun) {
        this.service = service;
        this.clock = clock;
        this.client = client;
        this.outputs = outputs;
        this.maxPayloadBytes = maxPayloadBytes;
        this.onRun = onRun;
    }

    @Override
    public void onMessage(Message message) {
        if (message.client() != client) {
            try {
                beginInput(message.position(), message.timeNs());
                service.onMessage(message, this);
            } catch (Throwable e) {
                fail(e);
            }
            endInput();
        }
    }

    @Override
    public void onEvent(Event event) {
        try {
            beginInput(event.position(), event.timeNs());
            if (event.kind() != Event.Kind.TIME && event.client() != client) {
                service.onEvent(event, this);
            }
        } catch (Throwable e) {
            fail(e);
        }
        endInput();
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
    public void emit(long topic, byte[] bytes) {
        view.wrap(bytes);
        emit(topic, view, 0, bytes.length);
    }

    @Override
    public void emit(long topic, DirectBuffer buffer, int offset, int length) {
        int maxBytes = maxPayloadBytes - Topic.bytes(Topic.requireValid(topic)) - Output.TRAILER_BYTES;
        if (length > maxBytes) {
            throw new IllegalArgumentException("An output has at most " + maxBytes + " bytes, not " + length + ".");
        }
        buffer.boundsCheck(offset, length);
        outputs.setTrailer(outputs.add(topic, position, buffer, offset, length, Output.TRAILER_BYTES), position);
    }

    @Override
    public void schedule(long id, long atNs) {
        // Otherwise a timer that sets itself again could fire for ever on one input.
        timers.schedule(id, Math.max(atNs, timeNs + 1));
    }

    @Override
    public void cancel(long id) {
        timers.cancel(id);
    }

    void beginPoll() {
        pollStartNs = clock.nanoTime();
    }

    /** How long the present poll has taken. */
    long pollNs() {
        return clock.nanoTime() - pollStartNs;
    }

    boolean wantsInputs() {
        return !hasFailed() && !outputs.isFull();
    }

    /** Whether a handler has thrown. The input at {@link #position} then has no outputs, and the service's state must not be saved. */
    boolean hasFailed() {
        return failure != null;
    }

    /** The failure may be a checked exception, which handlers in other languages of the JVM throw freely. */
    void throwIfFailed() {
        if (failure instanceof Error error) {
            throw error;
        } else if (failure instanceof RuntimeException exception) {
            throw exception;
        } else if (failure != null) {
            throw new UndeclaredThrowableException(failure, failure.getMessage());
        }
    }

    void save(DataOutputStream out) throws IOException {
        timers.save(out);
        service.save(out);
    }

    void load(DataInputStream in, int version) throws IOException {
        timers.load(in);
        service.load(in, version);
    }

    private void beginInput(long inputPosition, long inputTimeNs) {
        position = inputPosition;
        timeNs = inputTimeNs;
        firstOutput = outputs.tail();
        while (timers.firstNs() <= timeNs) {
            service.onTimer(timers.removeFirst(), this);
        }
    }

    private void fail(Throwable thrown) {
        failure = thrown;
        outputs.removeFrom(firstOutput);
    }

    private void endInput() {
        markOutputs();
        long nowNs = clock.nanoTime();
        if (!wantsInputs() || nowNs - pollStartNs >= POLL_NS) {
            throw pause;
        }
        if (outputs.tail() - runStart >= RUN_BYTES || nowNs != runStartNs) {
            runStart = outputs.tail();
            runStartNs = nowNs;
            onRun.run();
        }
    }

    /** Marks each of the input's outputs that is not its last, or not its last with that topic. */
    private void markOutputs() {
        if (firstOutput == outputs.tail() || outputs.next(firstOutput) == outputs.tail()) {
            return;
        }
        for (long entry = firstOutput; entry < outputs.tail(); entry = outputs.next(entry)) {
            outputs.setTrailer(entry, outputs.next(entry) < outputs.tail() ? position | Output.MORE : position);
            long earlier = latestByTopic.put(outputs.topic(entry), entry);
            if (earlier >= firstOutput) {
                outputs.setTrailer(earlier, position | Output.MORE | Output.MORE_OF_TOPIC);
            }
        }
        if (latestByTopic.size() > latestByTopic.resizeThreshold() / 2) {
            latestByTopic.clear();
        }
    }
}
