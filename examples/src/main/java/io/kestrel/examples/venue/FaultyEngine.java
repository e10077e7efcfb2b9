package io.kestrel.examples.venue;

import io.kestrel.client.Message;
import io.kestrel.service.Context;
import io.kestrel.service.Service;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;

/** A version of the engine that never cancels an order. The demo runs it to show that a copy which differs is caught before it publishes. */
final class FaultyEngine implements Service {
    private final Engine engine = new Engine();

    @Override
    public void onMessage(Message message, Context context) {
        if (!(Order.parse(message.bytes()).orElse(null) instanceof Order.Cancel)) {
            engine.onMessage(message, context);
        }
    }

    @Override
    public void save(DataOutputStream out) throws IOException {
        engine.save(out);
    }

    @Override
    public void load(DataInputStream in, int version) throws IOException {
        engine.load(in, version);
    }
}
