package io.kestrel.transport.os;

import io.kestrel.log.concurrent.PaddedLong;
import io.kestrel.log.os.Descriptors;
import io.kestrel.transport.Address;
import io.kestrel.transport.CloseGuard;
import io.kestrel.transport.Network;
import io.kestrel.transport.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * One thread's UDP sockets, which share a batch each way. Sockets join an epoll set only once {@link #select} is used,
 * because membership costs every sender a callback even while the receiver spins.
 */
public final class UdpNetwork implements Network {
    private static final long VIRTUAL_NAP_NS = TimeUnit.MILLISECONDS.toNanos(1);
    /** A yield takes about a microsecond, in which the thread is blind to messages. Waking another thread takes longer than this gap. */
    private static final long MIN_YIELD_GAP_NS = TimeUnit.MICROSECONDS.toNanos(20);

    private final List<UdpSocket> sockets = new ArrayList<>();
    private final Queue<UdpSocket> abandoned = new ConcurrentLinkedQueue<>();
    private final Doorbell doorbell = new Doorbell();
    /** It changes in every idle cycle, while other threads read this object to ring the doorbell. */
    private final PaddedLong givesWayFromNs = new PaddedLong(Long.MIN_VALUE);

    private ReceiveBatch receiveBatch;
    private SendBatch sendBatch;
    private Epoll epoll;
    private Routes routes;
    private int sharedPort = -1;
    private long sleptNs;
    private boolean closed;

    public UdpNetwork() {}

    @Override
    public Socket open(long address) {
        beginCall();
        UdpSocket socket = new UdpSocket(this, address, Address.port(address) == sharedPort);
        if (sendBatch == null) {
            sendBatch = new SendBatch(socket.canSegment());
            receiveBatch = new ReceiveBatch();
        }
        sockets.add(socket);
        if (epoll != null) {
            epoll.add(socket);
        } else {
            watchSockets();
        }
        return socket;
    }

    @Override
    public void sharePort(int port) {
        sharedPort = port;
    }

    @Override
    public int routeMtu(long to) {
        routes = routes == null ? new Routes() : routes;
        return routes.mtuTo(to);
    }

    @Override
    public void select() {
        beginCall();
        if (epoll == null) {
            epoll = new Epoll();
            sockets.forEach(epoll::add);
            doorbell.watch(new int[] {epoll.descriptor()});
        }
        epoll.markReadySockets();
    }

    @Override
    public void await(long timeoutNs) {
        beginCall();
        flush();
        long beganNs = System.nanoTime();
        boolean isVirtual = Thread.currentThread().isVirtual();
        if (isVirtual) {
            // A native call would keep its carrier from all other virtual threads. If it is interrupted it cannot park.
            LockSupport.parkNanos(Math.min(timeoutNs, VIRTUAL_NAP_NS));
            Thread.yield();
        }
        if (doorbell.sleep(isVirtual ? 0 : timeoutNs) && epoll != null) {
            epoll.markReadySockets();
        }
        sleptNs += System.nanoTime() - beganNs;
    }

    @Override
    public long sleptNs() {
        return sleptNs;
    }

    /** It then keeps the core for as long as it went without, so that it does not starve on a busy host. */
    @Override
    public void giveWay() {
        long beforeNs = System.nanoTime();
        if (beforeNs >= givesWayFromNs.get()) {
            Thread.yield();
            long afterNs = System.nanoTime();
            givesWayFromNs.setRelease(afterNs + Math.max(MIN_YIELD_GAP_NS, afterNs - beforeNs));
        }
    }

    @Override
    public void prepareForBursts() {
        receiveBatch.touch();
    }

    @Override
    public CloseGuard closeGuard(Runnable release) {
        return new BiasedCloseGuard(release);
    }

    @Override
    public void wake() {
        doorbell.ring();
    }

    @Override
    public void close() {
        if (closed) {
            return;
        }
        closed = true;
        List.copyOf(sockets).forEach(UdpSocket::close);
        forgetAbandoned();
        if (epoll != null) {
            epoll.close();
        }
        if (sendBatch != null) {
            sendBatch.discard();
            receiveBatch.discard();
        }
        doorbell.close();
    }

    boolean isSelecting() {
        return epoll != null;
    }

    ReceiveBatch receiveBatch() {
        return receiveBatch;
    }

    SendBatch sendBatch() {
        return sendBatch;
    }

    void flush() {
        if (sendBatch != null) {
            sendBatch.flush();
        }
    }

    /** The batches and the list of sockets are the owner's, so a socket that another thread closes waits for the owner's next call. */
    void release(UdpSocket socket) {
        if (BiasedCloseGuard.ON_OTHER_THREAD.isBound()) {
            abandoned.add(socket);
            wake();
        } else {
            forget(socket);
        }
    }

    private void forgetAbandoned() {
        for (UdpSocket socket = abandoned.poll(); socket != null; socket = abandoned.poll()) {
            forget(socket);
        }
    }

    private void forget(UdpSocket socket) {
        flush();
        sockets.remove(socket);
        if (epoll != null) {
            epoll.remove(socket);
        } else {
            watchSockets();
        }
        Descriptors.close(socket.descriptor());
    }

    private void watchSockets() {
        doorbell.watch(sockets.stream().mapToInt(UdpSocket::descriptor).toArray());
    }

    private void beginCall() {
        if (closed) {
            throw new IllegalStateException("this network is closed");
        }
        forgetAbandoned();
    }
}
