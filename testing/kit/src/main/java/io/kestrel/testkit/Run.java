package io.kestrel.testkit;

import io.kestrel.client.Delivery;
import io.kestrel.client.Event;
import io.kestrel.client.Message;
import io.kestrel.client.StreamEntry;
import io.kestrel.log.Filter;
import io.kestrel.service.EarlyOutputs;
import io.kestrel.service.OfflineCopy;
import io.kestrel.service.Output;
import io.kestrel.service.Service;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** One instance of a service, and the library's dispatch around it. This stands in only for the subscriber, by applying the service's filter. */
final class Run<S extends Service> {
    final S service;
    final OfflineCopy copy;

    /** How much of the snapshot that this started from was not read. */
    int unreadBytes;

    private final Filter filter;
    private final List<Emitted> outputs = new ArrayList<>();

    Run(S service, int client) {
        this.service = service;
        this.filter = service.inputs();
        this.copy = new OfflineCopy(service, client, this::collect);
    }

    /** Returns that input's outputs. */
    List<Emitted> take(StreamEntry input) {
        outputs.clear();
        switch (input) {
            case Event event -> copy.onEvent(event);
            case Delivery message -> {
                if (filter.passes(message.client(), message.topic())) {
                    copy.onMessage(Message.of(message));
                }
            }
        }
        return List.copyOf(outputs);
    }

    /** This instance must be new. */
    void loadSnapshotOf(Run<S> other) throws IOException {
        ByteArrayOutputStream snapshot = new ByteArrayOutputStream();
        other.copy.save(new DataOutputStream(snapshot));
        ByteArrayInputStream saved = new ByteArrayInputStream(snapshot.toByteArray());
        copy.load(new DataInputStream(saved), other.service.version());
        unreadBytes = saved.available();
    }

    private void collect(EarlyOutputs early) {
        while (early.next()) {
            byte[] message = new byte[early.length()];
            early.buffer().getBytes(early.offset(), message);
            Output output = Output.of(message);
            outputs.add(new Emitted(
                    early.topic(), output.bytes(), output.inputPosition(), output.isLast(), output.isLastOfTopic()));
        }
    }
}
