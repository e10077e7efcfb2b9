package io.kestrel.transport.os;

import io.kestrel.transport.Network;
import io.kestrel.transport.Socket;
import java.util.function.UnaryOperator;

/** Another network, with every socket that it opens wrapped. */
public record ForwardingNetwork(Network network, UnaryOperator<Socket> wrap) implements Network {
    @Override
    public Socket open(long address) {
        return wrap.apply(network.open(address));
    }

    @Override
    public void select() {
        network.select();
    }

    @Override
    public void await(long timeoutNs) {
        network.await(timeoutNs);
    }

    @Override
    public void wake() {
        network.wake();
    }

    @Override
    public void close() {
        network.close();
    }
}
