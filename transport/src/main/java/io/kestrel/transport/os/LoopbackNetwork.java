package io.kestrel.transport.os;

import io.kestrel.transport.Address;
import io.kestrel.transport.Network;
import io.kestrel.transport.Socket;

/** Another network, on which a socket that names no address of its own cannot be reached from other hosts. */
public record LoopbackNetwork(Network network) implements Network {
    private static final long ANY_LOOPBACK_PORT = Address.of(0x7F000001, 0);

    public static boolean reaches(long address) {
        return Address.ip(address) >>> 24 == 127;
    }

    @Override
    public Socket open(long address) {
        return network.open(address == 0 ? ANY_LOOPBACK_PORT : address);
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
