package io.kestrel.cli;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.kestrel.client.KestrelException;
import io.kestrel.transport.Address;
import io.prometheus.metrics.exporter.httpserver.MetricsHandler;
import io.prometheus.metrics.model.registry.MultiCollector;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;

/** Serves {@code /metrics} and {@code /ready} over TCP, at the address that a node or relay has for UDP. */
final class MetricsServer implements AutoCloseable {
    private final long address;
    private final HttpServer server;
    private final ExecutorService threads = Executors.newFixedThreadPool(
            2, Thread.ofPlatform().name("metrics").daemon().factory());

    MetricsServer(long address, MultiCollector metrics, BooleanSupplier ready) {
        // Anyone who can reach the port may call, so no caller may hold a thread or a socket for long.
        System.setProperty("sun.net.httpserver.maxReqTime", "5");
        System.setProperty("sun.net.httpserver.maxRspTime", "5");
        System.setProperty("jdk.httpserver.maxConnections", "64");
        this.address = address;
        try {
            server = HttpServer.create(new InetSocketAddress(Address.host(address), Address.port(address)), 0);
        } catch (IOException e) {
            throw new KestrelException(
                    "Cannot serve metrics over TCP at " + Address.toString(address) + " (" + e.getMessage()
                            + "); stop what uses that port, or choose another.",
                    e);
        }
        PrometheusRegistry registry = new PrometheusRegistry();
        registry.register(metrics);
        server.createContext("/metrics", new MetricsHandler(registry));
        server.createContext("/ready", exchange -> answerReady(exchange, ready.getAsBoolean()));
        server.setExecutor(threads);
        server.start();
    }

    String url() {
        return "http://" + Address.toString(address) + "/metrics";
    }

    @Override
    public void close() {
        server.stop(0);
        threads.shutdownNow();
    }

    private static void answerReady(HttpExchange exchange, boolean ready) throws IOException {
        try (exchange) {
            byte[] body = (ready ? "ready\n" : "not ready\n").getBytes(StandardCharsets.US_ASCII);
            exchange.sendResponseHeaders(ready ? 200 : 503, body.length);
            exchange.getResponseBody().write(body);
        }
    }
}
