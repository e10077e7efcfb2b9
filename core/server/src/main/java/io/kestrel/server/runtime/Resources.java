package io.kestrel.server.runtime;

import io.kestrel.transport.Host;
import io.kestrel.transport.Network;
import java.util.ArrayDeque;

/** What a node or relay has opened, to be closed in reverse order, also when it fails half-way through starting. */
public final class Resources implements AutoCloseable {
    private final Host host;
    private final ArrayDeque<Runnable> closers = new ArrayDeque<>();

    public Resources(Host host) {
        this.host = host;
    }

    public Network network() {
        Network network = host.networks().get();
        closers.push(network::close);
        return network;
    }

    public void add(Runnable closer) {
        closers.push(closer);
    }

    @Override
    public void close() {
        while (!closers.isEmpty()) {
            closers.pop().run();
        }
    }
}
