package io.kestrel.transport.os;

import io.kestrel.transport.Address;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import java.util.function.LongSupplier;
import jdk.net.ExtendedSocketOptions;
import org.agrona.CloseHelper;

/** A thread that keeps a connection to each of some {@link Lifeline}s, and says when one breaks. */
public final class LifelineWatcher implements AutoCloseable {
    private static final long RETRY_MS = 200;

    /** The kernel's own retries would come ever more seldom. */
    private static final long CONNECT_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(2);

    /** Keep-alives hold a firewall's state open, and find out when the other host has rebooted. */
    private static final int KEEP_ALIVE_SECONDS = 5;

    /**
     * A lifeline to watch.
     *
     * @param address where it is now; asked before each attempt to connect, and skipped while it is not resolved
     * @param onBroken runs on the watcher's thread each time that a connection ends
     */
    public record Target(LongSupplier address, Runnable onBroken) {}

    private final List<Watch> watches;
    private final IntConsumer onConnectedCount;
    private final Selector selector;

    private volatile boolean running = true;
    private int connectedCount;

    /** Starts the thread, which tells {@code onConnectedCount} how many connections it has whenever that changes. */
    public LifelineWatcher(List<Target> targets, IntConsumer onConnectedCount) {
        this.watches = targets.stream().map(Watch::new).toList();
        this.onConnectedCount = onConnectedCount;
        try {
            this.selector = Selector.open();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        Thread.ofPlatform().name("lifeline-watcher").daemon().start(this::run);
    }

    @Override
    public void close() {
        running = false;
        selector.wakeup();
    }

    private void run() {
        TimeSlice.request(TimeSlice.SHORT_NS);
        try (selector) {
            while (running) {
                for (Watch watch : watches) {
                    watch.connectIfDue(System.nanoTime());
                }
                selector.select(key -> ((Watch) key.attachment()).onReady(), RETRY_MS);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } finally {
            watches.forEach(Watch::disconnect);
        }
    }

    private final class Watch {
        private final Target target;

        private SocketChannel channel;
        private boolean isConnected;
        private long attemptNs = System.nanoTime() - CONNECT_TIMEOUT_NS;

        Watch(Target target) {
            this.target = target;
        }

        void connectIfDue(long nowNs) {
            long waitNs = channel == null ? TimeUnit.MILLISECONDS.toNanos(RETRY_MS) : CONNECT_TIMEOUT_NS;
            if (isConnected || nowNs - attemptNs < waitNs) {
                return;
            }
            disconnect();
            attemptNs = nowNs;
            long address = target.address.getAsLong();
            if (!Address.isResolved(address)) {
                return;
            }
            try {
                channel = SocketChannel.open();
                channel.configureBlocking(false);
                // Without this, the port that the kernel picks here could keep a server on this host from listening.
                channel.setOption(StandardSocketOptions.SO_REUSEADDR, true);
                channel.setOption(StandardSocketOptions.SO_KEEPALIVE, true);
                channel.setOption(ExtendedSocketOptions.TCP_KEEPIDLE, KEEP_ALIVE_SECONDS);
                channel.setOption(ExtendedSocketOptions.TCP_KEEPINTERVAL, KEEP_ALIVE_SECONDS);
                channel.connect(new InetSocketAddress(Address.host(address), Address.port(address)));
                finishConnecting();
            } catch (IOException _) {
                disconnect();
            }
        }

        /** A lifeline sends nothing, so a connection that can be read has ended. */
        void onReady() {
            if (isConnected) {
                target.onBroken.run();
                disconnect();
                return;
            }
            try {
                finishConnecting();
            } catch (IOException _) {
                disconnect();
            }
        }

        void disconnect() {
            CloseHelper.quietClose(channel);
            channel = null;
            if (isConnected) {
                isConnected = false;
                onConnectedCount.accept(--connectedCount);
            }
        }

        private void finishConnecting() throws IOException {
            isConnected = channel.finishConnect();
            if (isConnected) {
                onConnectedCount.accept(++connectedCount);
            }
            channel.register(selector, isConnected ? SelectionKey.OP_READ : SelectionKey.OP_CONNECT, this);
        }
    }
}
