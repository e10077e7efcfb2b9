package io.kestrel.cli.metrics;

import io.kestrel.cli.census.ListingService;
import io.kestrel.client.KestrelException;
import io.kestrel.log.os.Descriptors;
import io.kestrel.transport.Address;
import io.kestrel.transport.TokenBucket;
import io.prometheus.metrics.model.registry.MultiCollector;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves {@code /metrics}, {@code /ready} and a {@link ListingService} over TCP, at the address that a node or relay has for UDP. Anyone who can reach the port
 * may call, and garbage pauses the node, so what a caller can cost is bounded. One thread serves all, and waits for none. Of a request it
 * keeps only the start of the first line, and answers it once. The page is made only so often, for all that are waiting by then.
 */
public final class MetricsServer implements AutoCloseable {
    static final int MAX_CALLS = 256;
    static final int MAX_REQUEST_BYTES = 8 << 10;
    static final int PAGES_PER_SECOND = 20;

    private static final Logger LOG = LoggerFactory.getLogger(MetricsServer.class);
    /** Callers get at most a quarter of the descriptors, so that the server keeps enough for its files. */
    private static final int DESCRIPTORS_PER_CALL = 4;

    private static final int LINE_BYTES = 192;
    private static final int MAX_PAGE_BYTES = 128 << 10;
    private static final long CALL_NS = TimeUnit.SECONDS.toNanos(5);
    private static final long IDLE_MS = 1000;
    private static final long RETRY_NS = TimeUnit.MILLISECONDS.toNanos(100);

    private final long address;
    private final MultiCollector metrics;
    private final BooleanSupplier ready;
    private final BiFunction<String, String, ListingService.Answer> listings;
    private final Selector selector;
    private final ServerSocketChannel listener;
    private final Thread thread;
    /** The oldest first. It makes room for a new one, so idle strangers lock nobody out. */
    private final SequencedSet<Call> calls = new LinkedHashSet<>();

    private final SequencedSet<Call> scrapes = new LinkedHashSet<>();
    private final TokenBucket pages = new TokenBucket(PAGES_PER_SECOND, PAGES_PER_SECOND, System.nanoTime());
    private final ByteBuffer input = ByteBuffer.allocateDirect(MAX_REQUEST_BYTES);
    private final ByteBuffer page = ByteBuffer.allocateDirect(MAX_PAGE_BYTES);

    private volatile boolean isClosed;

    public MetricsServer(
            long address,
            MultiCollector metrics,
            BooleanSupplier ready,
            BiFunction<String, String, ListingService.Answer> listings) {
        this.listings = listings;
        this.address = address;
        this.metrics = metrics;
        this.ready = ready;
        try {
            listener = ServerSocketChannel.open();
            listener.bind(new InetSocketAddress(Address.host(address), Address.port(address)), MAX_CALLS);
            selector = Selector.open();
            listener.configureBlocking(false).register(selector, SelectionKey.OP_ACCEPT);
        } catch (IOException e) {
            throw new KestrelException(
                    "Cannot serve metrics over TCP at " + Address.toString(address) + " (" + e.getMessage()
                            + "); stop what uses that port, or choose another.",
                    e);
        }
        thread = Thread.ofPlatform().name("metrics").daemon().start(this::serve);
    }

    public String url() {
        return "http://" + Address.toString(address) + "/metrics";
    }

    int port() {
        return listener.socket().getLocalPort();
    }

    @Override
    public void close() {
        isClosed = true;
        selector.wakeup();
        try {
            thread.join();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private void serve() {
        while (!isClosed) {
            try {
                selector.select(this::onReady, scrapes.isEmpty() ? IDLE_MS : 1000 / PAGES_PER_SECOND);
                if (!scrapes.isEmpty() && pages.available(System.nanoTime()) > 0) {
                    pages.spend(1);
                    answerScrapes();
                }
            } catch (IOException | RuntimeException e) {
                LOG.warn("Cannot serve metrics: {}", e.toString());
                List.copyOf(scrapes).forEach(Call::end);
                LockSupport.parkNanos(RETRY_NS);
            }
            while (!calls.isEmpty() && System.nanoTime() - calls.getFirst().sinceNs > CALL_NS) {
                calls.getFirst().end();
            }
        }
        List.copyOf(calls).forEach(Call::end);
        closeQuietly(listener);
        closeQuietly(selector);
    }

    private void onReady(SelectionKey key) {
        if (key.attachment() instanceof Call call) {
            if (call.unsent == null) {
                call.read(key);
            } else {
                call.write();
            }
            return;
        }
        try {
            SocketChannel channel = listener.accept();
            if (channel != null) {
                while (calls.size() >= Math.clamp(Descriptors.limit() / DESCRIPTORS_PER_CALL, 1, MAX_CALLS)) {
                    calls.getFirst().end();
                }
                Call call = new Call(channel);
                calls.add(call);
                channel.configureBlocking(false).register(selector, SelectionKey.OP_READ, call);
            }
        } catch (IOException e) {
            LOG.debug("Cannot accept a connection: {}", e.getMessage());
            LockSupport.parkNanos(RETRY_NS);
        }
    }

    private void answerScrapes() {
        page.clear();
        metrics.collect().forEach(metric -> MetricsText.write(metric, this::write));
        page.flip();
        for (Call call : new ArrayList<>(scrapes)) {
            call.answer("200 OK", "text/plain; version=0.0.4; charset=utf-8", page.duplicate());
        }
    }

    private void write(String text) {
        page.put(text.getBytes(StandardCharsets.UTF_8));
    }

    private static ByteBuffer head(String status, String type, int bodyBytes) {
        return StandardCharsets.US_ASCII.encode("HTTP/1.1 " + status + "\r\nContent-Type: " + type
                + "\r\nContent-Length: " + bodyBytes + "\r\nConnection: close\r\n\r\n");
    }

    private static void closeQuietly(Closeable resource) {
        try {
            resource.close();
        } catch (IOException e) {
            LOG.debug("Cannot close {}: {}", resource, e.getMessage());
        }
    }

    /** One connection, which carries one request. */
    private final class Call {
        private final SocketChannel channel;
        private final long sinceNs = System.nanoTime();
        private final StringBuilder start = new StringBuilder(LINE_BYTES);
        private int bytes;
        private int lineEnds;

        /** Null until a list is being sent, which may be more than the socket takes at once. */
        private ByteBuffer unsent;

        Call(SocketChannel channel) {
            this.channel = channel;
        }

        void read(SelectionKey key) {
            try {
                if (channel.read(input.clear()) < 0) {
                    end();
                    return;
                }
            } catch (IOException e) {
                end();
                return;
            }
            for (input.flip(); input.hasRemaining() && lineEnds < 2; bytes++) {
                char next = (char) input.get();
                lineEnds = next == '\n' ? lineEnds + 1 : next == '\r' ? lineEnds : 0;
                if (bytes < LINE_BYTES) {
                    start.append(next == '?' ? ' ' : next);
                }
            }
            if (bytes > MAX_REQUEST_BYTES) {
                answer("431 Request Header Fields Too Large", "too long\n");
            } else if (lineEnds < 2) {
                return;
            } else if (asksFor("/metrics")) {
                key.interestOps(0);
                scrapes.add(this);
            } else if (!asksFor("/ready")) {
                answerListing(key);
            } else if (ready.getAsBoolean()) {
                answer("200 OK", "ready\n");
            } else {
                answer("503 Service Unavailable", "not ready\n");
            }
        }

        /** The socket's buffer is made to hold all of it, so nothing waits for the caller. */
        void answer(String status, String type, ByteBuffer body) {
            ByteBuffer head = head(status, type, body.remaining());
            body.limit(start.indexOf("HEAD ") == 0 ? 0 : body.limit());
            try {
                channel.setOption(StandardSocketOptions.SO_SNDBUF, MAX_PAGE_BYTES);
                channel.write(new ByteBuffer[] {head, body});
            } catch (IOException e) {
                LOG.debug("Cannot answer a request: {}", e.getMessage());
            }
            end();
        }

        void end() {
            calls.remove(this);
            scrapes.remove(this);
            closeQuietly(channel);
        }

        /** The JDK would copy all the rest for each call, and keep the buffer, so it is given a slice. */
        void write() {
            try {
                int sent = channel.write(unsent.slice(unsent.position(), Math.min(unsent.remaining(), MAX_PAGE_BYTES)));
                if (!unsent.position(unsent.position() + sent).hasRemaining()) {
                    end();
                }
            } catch (IOException e) {
                end();
            }
        }

        private void answerListing(SelectionKey key) {
            String[] words = start.toString().split(" ", 4);
            ListingService.Answer answer =
                    words.length < 3 || !words[0].equals("GET") ? null : listings.apply(words[1], words[2]);
            if (answer == null) {
                answer("404 Not Found", "ask for /metrics or /ready\n");
                return;
            }
            ByteBuffer head = head(answer.status() + " ", "application/octet-stream", answer.body().length);
            unsent = ByteBuffer.allocate(head.remaining() + answer.body().length)
                    .put(head)
                    .put(answer.body())
                    .flip();
            key.interestOps(SelectionKey.OP_WRITE);
        }

        private void answer(String status, String text) {
            answer(status, "text/plain", StandardCharsets.US_ASCII.encode(text));
        }

        private boolean asksFor(String path) {
            int at = start.indexOf(" ");
            return at > 0 && start.indexOf(" " + path + " ") == at;
        }
    }
}
