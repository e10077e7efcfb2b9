package io.kestrel.cli.monitor;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.kestrel.cli.census.ListingClient;
import io.kestrel.cli.cluster.ClientOptions;
import io.kestrel.cli.monitor.ListOutput.Column;
import io.kestrel.cli.process.Output;
import io.kestrel.client.Cluster;
import io.kestrel.client.os.Endpoint;
import io.kestrel.client.os.HostNames;
import io.kestrel.client.os.Quantities;
import io.kestrel.server.census.ReaderRow;
import io.kestrel.transport.Address;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "readers",
        description = "List the subscribers and relays that read from each node and relay, the slowest first.",
        footer = {
            "",
            "A reader's lag is how long its next message has been waiting. Servers know that",
            "for eight minutes back, so a replay of older messages shows too little. It needs",
            "an admin key, and each server's port for metrics.",
            "",
            "Example:",
            "  kestrel readers --limit 5"
        })
public final class ReadersCommand implements Runnable {
    /** A reader over UDP that polls at all is heard from far more often. */
    static final Duration SILENT = Duration.ofSeconds(2);

    private static final List<Column> COLUMNS = List.of(
            new Column("key", false, KeyNames::label),
            Column.number("lag ms", "lag_ms"),
            Column.number("lag bytes", "lag_bytes"),
            Column.text("reads from", "source"),
            Column.text("via", "via"),
            new Column("who", false, ReadersCommand::who),
            new Column("remark", false, ReadersCommand::remark));

    @Mixin
    ClientOptions client;

    @Option(
            names = "--relay",
            paramLabel = "HOST:PORT",
            description =
                    "Ask this relay too. Those in the cluster file, and those that read from a server that answers, are asked anyway.")
    List<Endpoint> relays = new ArrayList<>();

    @Mixin
    ListOutput output;

    @Override
    public void run() {
        output.requireValid();
        ReaderSurvey survey = new ReaderSurvey(new ListingClient(client.key()));
        Cluster cluster = client.learnMembers(client.key());
        KeyNames names = new KeyNames(client.file());
        long behindAfterNs = cluster.settings().behindAfterNs();
        List<ObjectNode> rows = survey.run(cluster, HostNames.SYSTEM.addresses(relays)).stream()
                .map(found -> json(found, names, behindAfterNs))
                .sorted(ListOutput.largestFirst("lag_ms").thenComparing(ListOutput.largestFirst("lag_bytes")))
                .toList();
        output.print(
                "Readers at %d nodes and relays: %d, of which %d over %s behind."
                        .formatted(
                                survey.serversAnswered(),
                                rows.size(),
                                rows.stream()
                                        .filter(row -> row.get("behind").asBoolean())
                                        .count(),
                                Quantities.formatDuration(behindAfterNs)),
                COLUMNS,
                rows);
        survey.warnOfFailures();
    }

    private static ObjectNode json(ReaderSurvey.Found found, KeyNames names, long behindAfterNs) {
        ReaderRow row = found.row();
        boolean isUdp = row.address() != 0;
        ObjectNode json = Output.object();
        names.addTo(json, row.keyId());
        return json.put("lag_ms", TimeUnit.NANOSECONDS.toMillis(row.lagNs()))
                .put("lag_bytes", row.lagBytes())
                .put("behind", row.lagNs() > behindAfterNs)
                .put("position", row.position())
                .put("source", found.source())
                .put("via", isUdp ? "udp" : "shm")
                .put("address", isUdp ? Address.toString(row.address()) : null)
                .put("pid", isUdp ? null : Long.valueOf(row.processId()))
                .put("relay", row.relayAddress() == 0 ? null : Address.toString(row.relayAddress()))
                .put("silent_ms", TimeUnit.NANOSECONDS.toMillis(row.silentNs()));
    }

    private static String who(JsonNode row) {
        return row.hasNonNull("relay")
                ? "relay " + row.get("relay").asText()
                : row.get("address").asText("pid " + row.get("pid"));
    }

    private static String remark(JsonNode row) {
        Duration silence = Duration.ofMillis(row.get("silent_ms").asLong());
        if (silence.compareTo(SILENT) >= 0) {
            return "silent for " + silence.toSeconds() + " s";
        }
        return row.get("behind").asBoolean() ? "behind" : "";
    }
}
