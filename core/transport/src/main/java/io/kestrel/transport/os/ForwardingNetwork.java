package io.kestrel.transport.os;

import io.kestrel.transport.CloseGuard;
import io.kestrel.transport.Network;
import io.kestrel.transport.Socket;
import java.util.function.LongFunction;
import java.util.function.UnaryOperator;

/** Another network, whose sockets are opened in some other way. */
public class ForwardingNetwork implements Network {
    private final Network network;
    private final LongFunction<Socket> opener;

    public ForwardingNetwork(Network network, LongFunction<Socket> opener) {
        this.network = network;
        this.opener = opener;
    }

    /** With every socket wrapped. */
    public static Network wrapping(Network network, UnaryOperator<Socket> wrap) {
        return new ForwardingNetwork(network, address -> wrap.apply(network.open(address)));
    }

    @Override
    public Socket open(long address) {
        return opener.apply(address);
    }

    @Override
    public void sharePort(int port) {
        network.sharePort(port);
    }

    @Override
    public int routeMtu(long to) {
        return network.routeMtu(to);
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
    public long sleptNs() {
        return network.sleptNs();
    }

    @Override
    public void prepareForBursts() {
        network.prepareForBursts();
    }

    @Override
    public void giveWay() {
        network.giveWay();
    }

    @Override
    public CloseGuard closeGuard(Runnable release) {
        return network.closeGuard(release);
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
