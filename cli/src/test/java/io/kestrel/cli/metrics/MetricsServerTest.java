package io.kestrel.cli.metrics;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.kestrel.transport.Address;
import io.prometheus.metrics.model.registry.MultiCollector;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class MetricsServerTest {
    private final AtomicInteger collections = new AtomicInteger();
    private volatile MultiCollector collector = this::collect;
    private final MetricsServer server =
            new MetricsServer(Address.of(0x7F00_0001, 0), () -> collector.collect(), () -> true, (_, _) -> null);
    private final List<Socket> sockets = new ArrayList<>();

    @AfterEach
    void close() throws IOException {
        server.close();
        for (Socket socket : sockets) {
            socket.close();
        }
    }

    @Test
    void halfSentRequestsHoldUpNobody() throws IOException {
        for (int i = 0; i < MetricsServer.MAX_CALLS + 10; i++) {
            send("GET /rea");
        }

        assertThat(answerTo(send("GET /ready HTTP/1.1\r\n\r\n")))
                .startsWith("HTTP/1.1 200")
                .endsWith("\r\nready\n");

        Socket slow = sockets.get(sockets.size() - 2);
        slow.getOutputStream().write("dy?x HTTP/1.0\n\n".getBytes(StandardCharsets.US_ASCII));
        assertThat(answerTo(slow)).as("one that was still waiting").startsWith("HTTP/1.1 200");
    }

    @Test
    void longRequestIsNotServed() throws IOException {
        Socket socket = send("GET /ready HTTP/1.1\r\nX: " + "x".repeat(MetricsServer.MAX_REQUEST_BYTES) + "\r\n\r\n");

        assertThat(answerTo(socket)).doesNotContain("200");
    }

    @Test
    void scraperThatPrefersProtobufGetsText() throws IOException {
        Socket socket = send("GET /metrics HTTP/1.1\r\nConnection: close\r\nAccept: application/vnd.google.protobuf;"
                + "proto=io.prometheus.client.MetricFamily;encoding=delimited,text/plain;q=0.5\r\n\r\n");

        assertThat(answerTo(socket)).contains("200 OK", "version=0.0.4", "\nscrapes 1.0\n");
    }

    @Test
    void floodOfScrapesIsAnsweredFromABoundedNumberOfPages() throws IOException {
        long startNs = System.nanoTime();
        for (int i = 0; i < 200; i++) {
            send("GET /metrics HTTP/1.1\r\nConnection: close\r\n\r\n");
        }
        for (Socket socket : sockets) {
            assertThat(answerTo(socket)).contains("\nscrapes ");
        }

        long seconds = TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - startNs);
        assertThat((long) collections.get()).isLessThanOrEqualTo((seconds + 2) * MetricsServer.PAGES_PER_SECOND);
    }

    /** Nothing on a page of this size can then be an array that goes straight to the old generation, once for each metric. */
    @Test
    void pageCostsLittleGarbageForEachMetric() throws IOException {
        MetricSnapshots.Builder many = MetricSnapshots.builder();
        for (int i = 0; i < 100; i++) {
            many.metricSnapshot(CounterSnapshot.builder()
                    .name("c" + i)
                    .dataPoint(CounterSnapshot.CounterDataPointSnapshot.builder()
                            .labels(Labels.of("thread", "core"))
                            .value(i)
                            .build())
                    .build());
        }
        MetricSnapshots page = many.build();
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        List<Long> allocatedBytes = new CopyOnWriteArrayList<>();
        collector = () -> {
            allocatedBytes.add(threads.getCurrentThreadAllocatedBytes());
            return page;
        };

        for (int i = 0; i < 3; i++) {
            assertThat(answerTo(send("GET /metrics HTTP/1.1\r\n\r\n")))
                    .contains("\n# TYPE c7_total counter\nc7_total{thread=\"core\"} 7.0\n");
        }

        assertThat(allocatedBytes.get(2) - allocatedBytes.get(1)).isLessThan(100 * 4096);
    }

    private MetricSnapshots collect() {
        return MetricSnapshots.of(GaugeSnapshot.builder()
                .name("scrapes")
                .dataPoint(GaugeSnapshot.GaugeDataPointSnapshot.builder()
                        .value(collections.incrementAndGet())
                        .build())
                .build());
    }

    private Socket send(String request) throws IOException {
        Socket socket = new Socket(InetAddress.getLoopbackAddress(), server.port());
        sockets.add(socket);
        socket.setSoTimeout(30_000);
        socket.getOutputStream().write(request.getBytes(StandardCharsets.US_ASCII));
        return socket;
    }

    private static String answerTo(Socket socket) throws IOException {
        try {
            return new String(socket.getInputStream().readAllBytes(), StandardCharsets.US_ASCII);
        } catch (SocketException reset) {
            return "";
        }
    }
}
