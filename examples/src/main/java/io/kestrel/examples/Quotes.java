package io.kestrel.examples;

import io.kestrel.client.Event;
import io.kestrel.client.Message;
import io.kestrel.service.Context;
import io.kestrel.service.Service;
import io.kestrel.service.ServiceRunner;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;

/** A whole service. It knows which clients have a quote, and withdraws each quote after ten seconds, or when the client disconnects. */
public final class Quotes implements Service {
    private static final int CLIENT = 900;

    private final Set<Integer> quoting = new TreeSet<>();

    /** The arguments are the cluster file, the service's key, and a folder for snapshots. */
    public static void main(String[] args) {
        ServiceRunner.builder(Path.of(args[0]), Path.of(args[1]), CLIENT, Path.of(args[2]))
                .start(Quotes::new)
                .join();
    }

    @Override
    public void onMessage(Message quote, Context context) {
        answer(quote.client(), quoting.add(quote.client()) ? "accepted" : "replaced", context);
        context.schedule(quote.client(), context.timeNs() + TimeUnit.SECONDS.toNanos(10));
    }

    @Override
    public void onEvent(Event event, Context context) {
        withdraw(event.client(), "withdrawn on disconnect", context);
    }

    @Override
    public void onTimer(long client, Context context) {
        withdraw((int) client, "expired", context);
    }

    @Override
    public void save(DataOutputStream out) throws IOException {
        out.writeInt(quoting.size());
        for (int client : quoting) {
            out.writeInt(client);
        }
    }

    @Override
    public void load(DataInputStream in, int version) throws IOException {
        for (int left = in.readInt(); left > 0; left--) {
            quoting.add(in.readInt());
        }
    }

    private void withdraw(int client, String why, Context context) {
        if (quoting.remove(client)) {
            context.cancel(client);
            answer(client, why, context);
        }
    }

    private static void answer(int client, String text, Context context) {
        context.emit(client, text.getBytes(StandardCharsets.UTF_8));
    }
}
