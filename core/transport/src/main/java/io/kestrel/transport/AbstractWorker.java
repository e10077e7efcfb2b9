package io.kestrel.transport;

/** A {@link Worker} whose name and network are fixed when it is made. */
public abstract class AbstractWorker implements Worker {
    protected final Network network;
    private final String name;

    protected AbstractWorker(String name, Network network) {
        this.name = name;
        this.network = network;
    }

    @Override
    public final String name() {
        return name;
    }

    @Override
    public final Network network() {
        return network;
    }
}
