package io.kestrel.testkit;

import io.kestrel.client.Delivery;
import io.kestrel.client.Event;
import io.kestrel.client.StreamEntry;
import io.kestrel.log.Batch;
import io.kestrel.log.Frame;
import io.kestrel.log.Geometry;
import io.kestrel.log.Topic;
import io.kestrel.service.Service;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Drives a {@link Service} with no cluster, thread or clock. Each call makes up the stream's next entry, passes it through the dispatch that a real copy
 * uses, and returns the outputs. Whatever a handler throws is thrown to the caller.
 *
 * <pre>{@code
 * ServiceTester<Quotes> quotes = new ServiceTester<>(Quotes::new, 900);
 * assertEquals("accepted", quotes.send(12, "100 at 99").getFirst().text());
 * assertEquals("expired", quotes.advance(Duration.ofSeconds(10)).getFirst().text());
 * quotes.checkReplay();
 * }</pre>
 */
public final class ServiceTester<S extends Service> {
    /** The stream's time until a test advances it. */
    public static final Instant START = Instant.parse("2030-01-01T00:00:00Z");

    /** Keeps the check of a long test with a large state quick. */
    private static final int MAX_SNAPSHOTS = 1000;

    private record Step(StreamEntry input, List<Emitted> outputs) {}

    private final Supplier<S> services;
    private final int serviceClient;
    private final Run<S> run;
    private final List<Step> steps = new ArrayList<>();
    private final Map<Integer, Long> lastSeqs = new HashMap<>();

    private long position;
    private long nextPosition;
    private long messages;
    private long timeNs = Instant.EPOCH.until(START, ChronoUnit.NANOS);

    /**
     * @param services must return a new instance each time, as for a real runner
     * @param client the service's own client ID
     */
    public ServiceTester(Supplier<S> services, int client) {
        this.services = services;
        this.serviceClient = client;
        this.run = new Run<>(services.get(), client);
    }

    /** Sends that client's next message, in UTF-8 and with no topic. */
    public List<Emitted> send(int client, String text) {
        return send(client, text.getBytes(StandardCharsets.UTF_8));
    }

    /** Sends that client's next message, with no topic. */
    public List<Emitted> send(int client, byte[] bytes) {
        return send(client, Topic.NONE, bytes);
    }

    /**
     * Sends that client's next message. The service is not given one that its {@link Service#inputs} do not pass.
     *
     * @throws IllegalArgumentException if no cluster would take such a message
     */
    public List<Emitted> send(int client, long topic, byte[] bytes) {
        requireClient(client);
        int topicBytes = Topic.bytes(Topic.requireValid(topic));
        int maxBytes = Geometry.MAX_PAYLOAD_BYTES - topicBytes;
        if (bytes.length == 0 || bytes.length > maxBytes) {
            throw new IllegalArgumentException("A message has 1 to " + maxBytes + " bytes, not " + bytes.length + ".");
        }
        claim(topicBytes + bytes.length);
        long seq = lastSeqs.merge(client, 1L, Long::sum);
        return take(new Delivery(position, nextPosition, ++messages, client, seq, timeNs, bytes.clone(), false, topic));
    }

    /** That client's gateway has opened, closed or fallen silent. Unlike a cluster, the tester writes no such event by itself. */
    public List<Emitted> event(Event.Kind kind, int client) {
        if (kind == Event.Kind.TIME) {
            throw new IllegalArgumentException("Call advance to let time pass.");
        }
        requireClient(client);
        return takeEvent(kind, client);
    }

    /** Lets that much time pass on a quiet stream, and returns the outputs of the timers that fire. Each fires at exactly its time, where a cluster's is a little late. */
    public List<Emitted> advance(Duration time) {
        if (time.isNegative()) {
            throw new IllegalArgumentException("The stream's time never goes back.");
        }
        long endNs = Math.addExact(timeNs, time.toNanos());
        List<Emitted> outputs = new ArrayList<>();
        while (run.copy.firstTimerNs() <= endNs) {
            timeNs = run.copy.firstTimerNs();
            outputs.addAll(takeEvent(Event.Kind.TIME, Event.NO_CLIENT));
        }
        timeNs = endNs;
        return List.copyOf(outputs);
    }

    /** The instance that has been given the inputs. */
    public S service() {
        return run.service;
    }

    /** The position of the last message or event. */
    public long position() {
        return position;
    }

    /** The stream's time, in nanoseconds since 1970. */
    public long timeNs() {
        return timeNs;
    }

    /** All so far. The first has the number 1. */
    public List<Emitted> outputs() {
        return steps.stream().flatMap(step -> step.outputs.stream()).toList();
    }

    /**
     * Gives all the inputs so far to a new instance, as a standby would get them. It then does so again, but replaces the instance by one from its
     * snapshot before each input, or 1,000 times in a longer test. State that never reaches an output is not checked.
     *
     * @throws AssertionError naming the first input whose outputs differ, or else before which {@code load} read less than {@code save} wrote
     */
    public void checkReplay() {
        replay(Integer.MAX_VALUE, "A replay", "the service must use nothing but its handlers' arguments");
        replay(
                Math.max(1, Math.ceilDiv(steps.size(), MAX_SNAPSHOTS)),
                "A restart from a snapshot",
                "save and load must cover all of the state");
    }

    private void replay(int inputsPerSnapshot, String what, String remedy) {
        Run<S> replay = newRun(run);
        String unread = null;
        for (int i = 0; i < steps.size(); i++) {
            Step step = steps.get(i);
            String where = " at input " + (i + 1) + ", " + describe(step.input) + "; " + remedy + ".";
            List<Emitted> outputs;
            try {
                replay = (i + 1) % inputsPerSnapshot == 0 ? restart(replay) : replay;
                outputs = replay.take(step.input);
            } catch (IOException | RuntimeException e) {
                throw new AssertionError(what + " throws " + e + where, e);
            }
            if (!outputs.equals(step.outputs)) {
                throw new AssertionError(what + " gives " + outputs + " instead of " + step.outputs + where);
            }
            if (unread == null && replay.unreadBytes > 0) {
                unread = what + " leaves " + replay.unreadBytes + " bytes unread by load" + where;
            }
        }
        // An output that differs says more, so this comes last.
        if (unread != null) {
            throw new AssertionError(unread);
        }
    }

    private Run<S> restart(Run<S> earlier) throws IOException {
        Run<S> next = newRun(earlier);
        next.loadSnapshotOf(earlier);
        return next;
    }

    private Run<S> newRun(Run<S> earlier) {
        S service = services.get();
        if (service == earlier.service) {
            throw new IllegalArgumentException("The supplier must return a new service each time.");
        }
        return new Run<>(service, serviceClient);
    }

    private List<Emitted> takeEvent(Event.Kind kind, int client) {
        claim(0);
        return take(new Event(kind, position, nextPosition, timeNs, client));
    }

    /** Each entry is a batch of its own, as on a quiet stream. */
    private void claim(int payloadBytes) {
        position = nextPosition + Batch.HEADER_BYTES;
        nextPosition = position + Frame.bytes(payloadBytes);
    }

    private List<Emitted> take(StreamEntry input) {
        steps.add(new Step(input, run.take(input)));
        return steps.getLast().outputs;
    }

    private static String describe(StreamEntry input) {
        return switch (input) {
            case Delivery message -> "client " + message.client() + "'s message " + message.seq();
            case Event event when event.kind() == Event.Kind.TIME -> "a timer";
            case Event event -> "client " + event.client() + "'s event " + event.kind();
        };
    }

    private static void requireClient(int client) {
        if (client < 0) {
            throw new IllegalArgumentException("Client IDs start at 0, so " + client + " is none.");
        }
    }
}
