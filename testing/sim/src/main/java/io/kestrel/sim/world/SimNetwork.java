package io.kestrel.sim.world;

import io.kestrel.transport.Address;
import io.kestrel.transport.Network;
import io.kestrel.transport.Socket;
import java.util.ArrayList;
import java.util.List;

/** One thread's sockets. */
final class SimNetwork implements Network {
    final Program program;
    final List<SimSocket> sockets = new ArrayList<>();
    Task task;

    /** Once the owner selects, only the sockets that were found ready yield anything. */
    boolean selects;

    private boolean asleep;
    private int sharedPort = -1;
    private long sleptNs;
    /** Negative unless the owner sleeps and no datagram has come since. */
    private long sleepsSinceNs = -1;

    SimNetwork(Program program) {
        this.program = program;
    }

    @Override
    public Socket open(long address) {
        Machine machine = program.machine;
        boolean isGroup = Address.isMulticast(address);
        int port = Address.port(address) != 0 && !isGroup ? Address.port(address) : machine.freePort();
        SimSocket socket = new SimSocket(this, machine.address(port), port == sharedPort);
        machine.fabric.bind(socket);
        if (isGroup) {
            machine.fabric.join(address, socket);
        }
        sockets.add(socket);
        return socket;
    }

    @Override
    public void sharePort(int port) {
        sharedPort = port;
    }

    @Override
    public int routeMtu(long to) {
        return program.machine.fabric.routeMtu();
    }

    @Override
    public void select() {
        selects = true;
        asleep = false;
        for (SimSocket socket : sockets) {
            socket.ready = socket.hasInput();
        }
    }

    /** Only the scheduler can let time pass, so a sleep inside a cycle comes after it. */
    @Override
    public void await(long timeoutNs) {
        if (task != null) {
            task.hold(Math.min(timeoutNs, World.MS));
        }
    }

    @Override
    public long sleptNs() {
        return sleptNs;
    }

    @Override
    public void wake() {
        if (task != null) {
            task.wake();
        }
    }

    @Override
    public void close() {
        List.copyOf(sockets).forEach(SimSocket::close);
    }

    void sleep() {
        asleep = true;
        sleepsSinceNs = hasInput() ? -1 : program.world.nowNs();
    }

    void endSleep() {
        sleptNs += sleepsSinceNs < 0 ? 0 : program.world.nowNs() - sleepsSinceNs;
        sleepsSinceNs = -1;
    }

    void onArrival(SimSocket socket) {
        socket.ready |= asleep;
        endSleep();
        wake();
    }

    boolean hasInput() {
        for (SimSocket socket : sockets) {
            if (socket.hasInput()) {
                return true;
            }
        }
        return false;
    }
}
