package io.kestrel.service;

import io.kestrel.client.Event;
import io.kestrel.client.Message;
import io.kestrel.client.Subscriber;
import io.kestrel.log.Geometry;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.function.Consumer;

/** Runs a {@link Service} on inputs from its caller, with a {@link ServiceCopy}'s own dispatch and no cluster. The test kit is built on this. */
public final class OfflineCopy implements Subscriber.Handler {
    private final OutputQueue queue = new OutputQueue();
    private final InputDispatcher dispatcher;
    private final EarlyOutputs outputs;
    private final Consumer<EarlyOutputs> handler;
    private long removed;

    /** @param handler takes each input's outputs, numbered from 1. What the service throws reaches the caller instead, now and at every later input. */
    public OfflineCopy(Service service, int client, Consumer<EarlyOutputs> handler) {
        this.dispatcher = new InputDispatcher(service, () -> 0, client, queue, Geometry.MAX_PAYLOAD_BYTES, () -> {});
        this.outputs = new EarlyOutputs(queue, new EarlyOutputs.Origin(client, 0, 0));
        this.handler = handler;
    }

    @Override
    public void onMessage(Message message) {
        dispatch(() -> dispatcher.onMessage(message));
    }

    @Override
    public void onEvent(Event event) {
        dispatch(() -> dispatcher.onEvent(event));
    }

    /** When the first timer is due, or {@link Long#MAX_VALUE}. */
    public long firstTimerNs() {
        return dispatcher.timers.firstNs();
    }

    /** Writes the timers and the service's state, as a snapshot has them. */
    public void save(DataOutputStream out) throws IOException {
        dispatcher.save(out);
    }

    public void load(DataInputStream in, int version) throws IOException {
        dispatcher.load(in, version);
    }

    private void dispatch(Runnable input) {
        dispatcher.throwIfFailed();
        try {
            input.run();
        } catch (InputDispatcher.Pause _) {
            dispatcher.throwIfFailed();
        }
        if (outputs.skipThrough(removed, 0)) {
            handler.accept(outputs);
        }
        for (; !queue.isEmpty(); removed++) {
            queue.removeFirst();
        }
    }
}
