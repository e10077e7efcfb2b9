package io.kestrel.cli.monitor;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.kestrel.cli.census.ListingClient;
import io.kestrel.cli.cluster.ClientOptions;
import io.kestrel.cli.cluster.Operator;
import io.kestrel.cli.monitor.ListOutput.Column;
import io.kestrel.cli.process.Output;
import io.kestrel.cli.process.UsageException;
import io.kestrel.client.Cluster;
import io.kestrel.client.KestrelException;
import io.kestrel.client.os.Quantities;
import io.kestrel.client.status.NodeState;
import io.kestrel.server.census.ClientRow;
import io.kestrel.transport.Address;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "clients",
        description = "List the client IDs, the busiest first, and show which are held back.",
        footer = {
            "",
            "It compares two of the leader's counts. Bytes are estimated from the sizes of",
            "each client's latest messages. 'held %%' is how much of the time the gateway",
            "says that it has lately waited for credit. It needs an admin key, and the",
            "leader's port for metrics.",
            "",
            "Example:",
            "  kestrel clients --by bytes --limit 5"
        })
public final class ClientsCommand implements Runnable {
    private static final Duration PATIENCE = Duration.ofSeconds(5);

    private static final List<Column> COLUMNS = List.of(
            Column.text("client", "client"),
            new Column("key", false, KeyNames::label),
            Column.number("msg/s", Order.MESSAGES.field),
            Column.number("bytes/s", Order.BYTES.field),
            Column.number("held %", Order.HELD.field),
            Column.text("via", "via"),
            Column.text("from", "address"),
            new Column("remark", false, ClientsCommand::remark));

    enum Order {
        MESSAGES("messages_per_s", "Most messages"),
        BYTES("bytes_per_s", "Most bytes"),
        HELD("held_back_percent", "Most held back");

        final String field;
        final String title;

        Order(String field, String title) {
            this.field = field;
            this.title = title;
        }
    }

    @Mixin
    ClientOptions client;

    @Option(
            names = "--interval",
            paramLabel = "TIME",
            defaultValue = "1s",
            description = "How long to count for. Default: ${DEFAULT-VALUE}.")
    Duration interval;

    @Option(names = "--by", paramLabel = "WHAT", description = "Sort by messages (the default), bytes or held.")
    Order order = Order.MESSAGES;

    @Mixin
    ListOutput output;

    @Override
    public void run() {
        output.requireValid();
        if (interval.isZero()) {
            throw new UsageException("--interval must be above 0.");
        }
        ListingClient listings = new ListingClient(client.key());
        Operator operator = client.operator();
        NodeState leader = operator.requireLeader(PATIENCE);

        ListingClient.Clients earlier = fetch(listings, operator.cluster(), leader.node());
        new CompletableFuture<>()
                .completeOnTimeout(null, interval.toNanos(), TimeUnit.NANOSECONDS)
                .join();
        ListingClient.Clients later = fetch(listings, operator.cluster(), leader.node());
        double seconds = (later.timeNs() - earlier.timeNs()) / 1e9;

        Map<Integer, Long> earlierSeqs =
                earlier.rows().stream().collect(Collectors.toMap(ClientRow::client, ClientRow::lastSeq));
        KeyNames names = new KeyNames(client.file());
        List<ObjectNode> rows = later.rows().stream()
                .sorted(Comparator.comparing(ClientRow::hasDeparted).thenComparingInt(ClientRow::client))
                .map(row -> json(
                        row, Math.max(0, row.lastSeq() - earlierSeqs.getOrDefault(row.client(), 0L)) / seconds, names))
                .sorted(ListOutput.largestFirst(order.field))
                .toList();
        output.print(summary(leader, rows), COLUMNS, rows);
    }

    private static ListingClient.Clients fetch(ListingClient listings, Cluster cluster, int leader) {
        try {
            return listings.clients(cluster.peerAddress(leader));
        } catch (IOException e) {
            throw new KestrelException(
                    "Node " + leader + " gave no list over TCP at " + cluster.endpoint(leader) + " (" + e.getMessage()
                            + "); see that this host can reach that port, and try again.",
                    e);
        }
    }

    private static ObjectNode json(ClientRow row, double messagesPerSecond, KeyNames names) {
        boolean isSizeKnown = row.meanPayloadBytes() > 0 || messagesPerSecond == 0;
        ObjectNode json = Output.object()
                .put("client", row.client())
                .put(Order.MESSAGES.field, Math.round(messagesPerSecond))
                .put(
                        Order.BYTES.field,
                        isSizeKnown ? Long.valueOf(Math.round(messagesPerSecond * row.meanPayloadBytes())) : null)
                .put(Order.HELD.field, row.heldBackPercent())
                .put("last_seq", row.lastSeq())
                .put("connected", !row.hasDeparted());
        Stream.of("key", "key_name", "key_cap_bytes_per_s", "via", "address").forEach(json::putNull);
        if (row.address() != 0) {
            names.addTo(json, row.keyId());
            json.put("key_cap_bytes_per_s", row.capBytesPerSecond() > 0 ? Long.valueOf(row.capBytesPerSecond()) : null)
                    .put("via", row.path().name().toLowerCase(Locale.ROOT))
                    .put("address", Address.toString(row.address()));
        }
        return json;
    }

    private static String remark(JsonNode row) {
        if (!row.get("connected").asBoolean()) {
            return "closed or silent";
        }
        JsonNode cap = row.get("key_cap_bytes_per_s");
        return cap.isNull() ? "" : "key capped at " + Quantities.formatBytes(cap.asLong()) + "/s";
    }

    private static String summary(NodeState leader, List<ObjectNode> rows) {
        StringBuilder text = new StringBuilder("Node %d leads. Client IDs: %d, of which %d connected and %d held back."
                .formatted(
                        leader.node(),
                        rows.size(),
                        rows.stream()
                                .filter(row -> row.get("connected").asBoolean())
                                .count(),
                        rows.stream()
                                .filter(row -> row.get(Order.HELD.field).asInt() > 0)
                                .count()));
        for (Order by : Order.values()) {
            long total =
                    rows.stream().mapToLong(row -> row.get(by.field).asLong()).sum();
            if (total > 0) {
                JsonNode first = Collections.min(rows, ListOutput.largestFirst(by.field));
                long own = first.get(by.field).asLong();
                text.append("\n%s: client %s (key %s), %s."
                        .formatted(
                                by.title,
                                first.get("client"),
                                KeyNames.label(first),
                                by == Order.HELD ? own + "% of the time" : 100 * own / total + "% of all"));
            }
        }
        return text.toString();
    }
}
