package io.kestrel.cli.serve;

import com.sun.management.UnixOperatingSystemMXBean;
import io.kestrel.chost.CHost;
import io.kestrel.chost.OwnRelay;
import io.kestrel.cli.census.ListingService;
import io.kestrel.cli.cluster.ClusterOption;
import io.kestrel.cli.doctor.AddressCheck;
import io.kestrel.cli.metrics.Metrics;
import io.kestrel.cli.metrics.MetricsServer;
import io.kestrel.cli.metrics.Watchdog;
import io.kestrel.cli.process.Deadline;
import io.kestrel.cli.process.Output;
import io.kestrel.cli.process.Termination;
import io.kestrel.cli.process.UsageException;
import io.kestrel.client.Cluster;
import io.kestrel.client.KestrelException;
import io.kestrel.client.os.Endpoint;
import io.kestrel.client.os.Hosts;
import io.kestrel.client.os.KeyFile;
import io.kestrel.feeds.Feed;
import io.kestrel.log.os.Shortage;
import io.kestrel.moldudp64.MoldServer;
import io.kestrel.server.relay.Relay;
import io.kestrel.soupbintcp.Revocations;
import io.kestrel.soupbintcp.SoupServer;
import io.kestrel.soupbintcp.Users;
import io.kestrel.transport.Key;
import io.kestrel.transport.Worker;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "relay",
        description = "Serve the stream to further readers, and forward this host's gateways.",
        footer = {
            "",
            "Subscribers prefer the relays that their cluster file lists. Metrics and /ready",
            "are served over HTTP at the same address.",
            "",
            "Example:",
            "  kestrel key add --role relay --out relay.key",
            "  kestrel relay --key relay.key --listen 127.0.0.1:7600"
        })
public final class RelayCommand implements Runnable {
    private static final String RELAY_KEY = "relay.key";
    private static final String USERS = "users";
    private static final int MAX_THREADS = 64;
    private static final Duration SOURCE_WAIT = Duration.ofSeconds(1);
    private static final long LOOK_NS = TimeUnit.MILLISECONDS.toNanos(10);

    @Mixin
    ClusterOption options;

    @Option(names = "--listen", required = true, paramLabel = "HOST:PORT", description = "The relay's own address.")
    Endpoint listen;

    @Option(
            names = "--upstream",
            paramLabel = "HOST:PORT",
            description = "A relay or node to read from, in order of preference. The nodes are the last resort.")
    List<Endpoint> upstreams = new ArrayList<>();

    @Option(
            names = "--key",
            paramLabel = "FILE",
            description = "A relay's key. Default: " + RELAY_KEY + ", or else the nodes' key, beside the cluster file.")
    Path keyFile;

    /**
     * Spares the leader most of its datagrams. Off, because whoever holds this key is trusted with the bytes of the gateways that choose it.
     * Turn it on where {@code publish_relay} is set. See journal/forwarding-relays.md.
     */
    @Option(
            names = "--forward-key",
            paramLabel = "FILE",
            description = "A key of the role forward. With it, this host's gateways can publish through the relay.")
    Path forwardKeyFile;

    @Option(
            names = "--threads",
            paramLabel = "N",
            description = "How many threads send to readers over UDP. Default: half of the cores, and at most 8.")
    int threads = Relay.Options.defaultThreads(Runtime.getRuntime().availableProcessors());

    /**
     * Lets programs in any language publish and read. Off, because SoupBinTCP sends its passwords in the clear. Turn it on for such
     * programs, on a private link or behind a TLS tunnel. See journal/soupbintcp.md and journal/switches.md.
     */
    @Option(names = "--soup", paramLabel = "HOST:PORT", description = "Also serve SoupBinTCP, at this TCP address.")
    Endpoint soupAddress;

    @Option(
            names = "--soup-users",
            paramLabel = "D",
            description = "The folder that holds NAME.key for each SoupBinTCP user. Default: " + USERS
                    + ", beside the cluster file.")
    Path usersFolder;

    /**
     * Gives a stock handler one client's feed with no change to its login. Off, because a blank session otherwise means the whole stream, and
     * readers' saved numbers depend on that. Turn it on at a relay of their own, for handlers that cannot name a session. See journal/feeds.md.
     */
    @Option(
            names = "--soup-client",
            paramLabel = "ID",
            description = "A blank SoupBinTCP session is that client's feed, and not the whole stream.")
    Integer soupClient;

    @Mixin
    MoldOptions moldOptions;

    /**
     * Gives a stock handler a service's outputs as the service wrote them. Off, because the relay cannot tell which clients are services, and would
     * cut 8 bytes from any other's messages. Turn it on if the feed's client is a service and its readers expect no trailer. See journal/feeds.md.
     */
    @Option(
            names = "--strip-trailer",
            description =
                    "The --soup-client or --mold-client is a service; send its outputs without their last 8 bytes.")
    boolean stripsTrailer;

    /**
     * Lets C and C++ programs on this host publish and read. Off, because the relay is then given their keys, and runs a thread for each. Turn it on
     * where such programs run. See journal/c-client.md.
     */
    @Option(
            names = "--c-socket",
            paramLabel = "PATH",
            description =
                    "Also serve this host's C and C++ programs, at this Unix socket. Its folder must be this user's.")
    Path cSocket;

    @Mixin
    Output output;

    @Override
    public void run() {
        if (threads < 1 || threads > MAX_THREADS) {
            throw new UsageException("--threads must be from 1 to " + MAX_THREADS + ".");
        }
        if (soupClient != null && (soupAddress == null || soupClient < 0)) {
            throw new UsageException("--soup-client takes a client ID, and needs --soup.");
        }
        Optional<MoldServer.Options> line = moldOptions.parse(stripsTrailer);
        if (stripsTrailer && soupClient == null && line.isEmpty()) {
            throw new UsageException("--strip-trailer needs --soup-client or --mold-client.");
        }
        Cluster cluster = options.cluster();
        HeapNeed.RELAY.reserve(cluster.settings(), Hosts.BUDGET);
        long address = listen.resolve();
        AddressCheck.onThisHost(cluster.nodes()).ofRelay(listen, address).require();
        List<Long> feeds = options.feeds(upstreams);
        CompletableFuture<Void> stop = Termination.interceptInServer();
        try (Relay relay = startRelay(cluster, address, feeds);
                Crew crew = startAndAwaitSource(relay, cluster);
                SoupServer soup = soupAddress == null ? null : serveSoup(relay, address);
                MoldServer mold = line.map(it -> new MoldServer(
                                () -> relay.cluster().withRelays(List.of(address)), relay::isCurrent, key(), it))
                        .orElse(null);
                Watchdog watchdog = new Watchdog();
                MetricsServer metrics = new MetricsServer(
                        address,
                        Metrics.of(
                                relay, watchdog, () -> soup == null ? 0 : soup.sessions(), Optional.ofNullable(mold)),
                        () -> watchdog.stuckThreads() == 0 && relay.isCurrent() && (mold == null || mold.isSending()),
                        ListingService.of(relay)::answer);
                CHost _ = cSocket == null ? null : serveC(relay, address)) {
            Shortage.waitFromNowOn(LoggerFactory.getLogger(Shortage.class)::warn);
            watchdog.watch(crew.threads());
            output.print(
                    "The relay runs at " + listen + "; metrics are at " + metrics.url() + ".",
                    Output.object().put("pid", ProcessHandle.current().pid()).put("metrics", metrics.url()));
            awaitWhileUnrevoked(relay, stop::isDone);
        }
    }

    private Relay startRelay(Cluster cluster, long address, List<Long> feeds) {
        Relay relay = new Relay(Hosts.of(cluster, feeds), cluster, key(), address, feeds, new Relay.Options(threads));
        if ((soupAddress != null || cSocket != null)
                && ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system) {
            long own = system.getOpenFileDescriptorCount();
            // A quarter of the rest is kept for sweeps, lines, metrics and connections that have yet to log in.
            Hosts.BUDGET.limitDescriptors(() -> (system.getMaxFileDescriptorCount() - own) / 4 * 3);
        }
        return relay;
    }

    /** A revoked relay that is restarted must not serve its users for a moment each time. In an outage it starts all the same. */
    private Crew startAndAwaitSource(Relay relay, Cluster cluster) {
        Crew crew = new Crew(workersOf(relay), cluster.settings());
        Deadline deadline = new Deadline(soupAddress == null && cSocket == null ? Duration.ZERO : SOURCE_WAIT);
        try {
            awaitWhileUnrevoked(relay, () -> relay.commit() > 0 || deadline.hasPassed());
            return crew;
        } catch (KestrelException e) {
            crew.close();
            throw e;
        }
    }

    /** SoupBinTCP and C sessions read and publish with their users' keys, so only the end of this process stops them all. */
    private static void awaitWhileUnrevoked(Relay relay, BooleanSupplier isOver) {
        while (!relay.isOwnKeyRevoked()) {
            if (isOver.getAsBoolean()) {
                return;
            }
            LockSupport.parkNanos(LOOK_NS);
        }
        throw new KestrelException(
                "This relay's key has been revoked, so it serves nobody; make a new one with `kestrel key add --role relay`.");
    }

    private List<Worker> workersOf(Relay relay) {
        if (forwardKeyFile != null) {
            relay.forwardGateways(KeyFile.read(forwardKeyFile));
        }
        return relay.workers();
    }

    /** Its sessions read from this relay, whichever the cluster file lists. */
    private SoupServer serveSoup(Relay relay, long address) {
        return new SoupServer(
                () -> relay.cluster().withRelays(List.of(address)),
                soupAddress.resolve(),
                key(),
                new Users(usersFolder == null ? options.file().resolveSibling(USERS) : usersFolder),
                new Revocations(relay::isRevoked, relay::endPosition),
                Optional.ofNullable(soupClient).map(client -> new Feed(client, stripsTrailer)));
    }

    private CHost serveC(Relay relay, long address) {
        return new CHost(
                cSocket,
                new OwnRelay(address, relay.key(), relay::cluster, relay::endPosition, relay::isRevokedForGood));
    }

    private Key key() {
        boolean hasOwn = Files.exists(options.file().resolveSibling(RELAY_KEY));
        Key key = options.key(keyFile, hasOwn ? RELAY_KEY : KeyFile.NODE);
        if (!key.grant().keepsCopy()) {
            throw new KestrelException("This key cannot run a relay; make one with `kestrel key add --role relay`.");
        }
        return key;
    }
}
