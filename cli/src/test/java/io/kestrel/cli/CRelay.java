package io.kestrel.cli;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.agrona.CloseHelper;

/** A cluster's relay for C programs, and the gateways that a test runs at it. Closing it ends those, and leaves the relay to its cluster. */
final class CRelay implements AutoCloseable {
    final Path socket;
    final Path key;
    Run run;

    private final CLibrary library;
    private final ProcessCluster cluster;
    private final List<CDriver> drivers = new ArrayList<>();

    CRelay(CLibrary library, ProcessCluster cluster) {
        this.library = library;
        this.cluster = cluster;
        this.socket = cluster.folder.resolve("c/relay");
        this.key = cluster.addKey("gateways", "--role=publish", "--client=1-99", "--write=all");
        start();
    }

    static Run start(ProcessCluster cluster, int port, Path socket) {
        Run started = cluster.run("relay", "--json", "--threads=1", "--listen=127.0.0.1:" + port, "--c-socket", socket);
        started.awaitJson(1);
        return started;
    }

    /** If one still runs, the new one takes its socket over. */
    void start() {
        run = start(cluster, ProcessCluster.freePorts(2), socket);
    }

    /** @param role {@code gateway} or {@code twin} */
    CDriver driver(String role, long timeoutMs, int client) {
        return watch(library.run("driver", role, socket, key, timeoutMs, client));
    }

    CDriver gateway(int client) {
        return driver("gateway", Run.PATIENCE.toMillis(), client);
    }

    CDriver watch(Run program) {
        drivers.add(new CDriver(program));
        return drivers.getLast();
    }

    @Override
    public void close() {
        CloseHelper.closeAll(drivers);
    }
}
