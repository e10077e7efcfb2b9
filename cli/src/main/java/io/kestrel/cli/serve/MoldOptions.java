package io.kestrel.cli.serve;

import io.kestrel.cli.process.UsageException;
import io.kestrel.client.os.Endpoint;
import io.kestrel.feeds.Feed;
import io.kestrel.moldudp64.MoldServer;
import io.kestrel.moldudp64.Subnet;
import io.kestrel.transport.Address;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import picocli.CommandLine.Option;

/** The flags of a relay's MoldUDP64 line. */
final class MoldOptions {
    private static final int ETHERNET_MTU = 1500;

    /**
     * Serves any number of stock feed handlers with one copy. Off, because MoldUDP64 has no login and no encryption. Turn it on for a feed
     * that everyone on that network may read. See journal/moldudp64.md.
     */
    @Option(
            names = "--mold",
            paramLabel = "HOST:PORT",
            description = "Also send one client's feed as MoldUDP64, in the clear, to this multicast group or host.")
    Endpoint destination;

    @Option(names = "--mold-client", paramLabel = "ID", description = "Whose messages that line carries.")
    Integer client;

    @Option(
            names = "--mold-requests",
            paramLabel = "HOST:PORT",
            description = "Where it takes re-requests. The line is sent from that host's interface.")
    Endpoint requests;

    @Option(
            names = "--mold-allow",
            paramLabel = "SUBNET",
            description = "Whose re-requests are answered, such as 10.1.0.0/16. Repeatable.")
    List<Subnet> allowed = new ArrayList<>();

    @Option(
            names = "--mold-mtu",
            paramLabel = "BYTES",
            description = "The longest IP packet; a message may have 50 bytes less. Default: " + ETHERNET_MTU + ".")
    Integer mtu;

    /** Empty if no line is asked for. */
    Optional<MoldServer.Options> parse(boolean stripsTrailer) {
        if (destination == null && client == null && requests == null && allowed.isEmpty() && mtu == null) {
            return Optional.empty();
        }
        if (destination == null || client == null || requests == null || allowed.isEmpty()) {
            throw new UsageException("Give all of --mold, --mold-client, --mold-requests and --mold-allow.");
        }
        int bytes = Objects.requireNonNullElse(mtu, ETHERNET_MTU);
        if (bytes < MoldServer.MIN_MTU || bytes > MoldServer.MAX_MTU) {
            throw new UsageException(
                    "--mold-mtu must be from " + MoldServer.MIN_MTU + " to " + MoldServer.MAX_MTU + ".");
        }
        if (client < 0) {
            throw new UsageException("--mold-client takes a client ID, from 0 up.");
        }
        if (Address.isMulticast(requests.resolve())) {
            throw new UsageException("--mold-requests takes one of this host's addresses, not a group.");
        }
        return Optional.of(new MoldServer.Options(
                new Feed(client, stripsTrailer), destination.resolve(), requests.resolve(), allowed, bytes));
    }
}
