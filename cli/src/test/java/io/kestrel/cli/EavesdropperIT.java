package io.kestrel.cli;

import static io.kestrel.cli.OtherRelease.EARLIER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.kestrel.transport.wire.AccountDecoder;
import io.kestrel.transport.wire.AdminStateDecoder;
import io.kestrel.transport.wire.ExtractDecoder;
import io.kestrel.transport.wire.GroupHeardDecoder;
import io.kestrel.transport.wire.PieceDecoder;
import io.kestrel.transport.wire.ReplicateDecoder;
import io.kestrel.transport.wire.StateDecoder;
import io.kestrel.transport.wire.SupplyDecoder;
import io.kestrel.transport.wire.TicketDecoder;
import io.kestrel.transport.wire.VoteDecoder;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What an eavesdropper sees of a real cluster. The cluster and the capture run in a new network namespace that has only loopback. */
class EavesdropperIT {
    private static final String SECRET = "sell 500 at 25.10";
    private static final int LINES = 100;

    @Test
    void captureOfEveryKindOfProgramShowsNoPayloadThoughItFindsAnEarlierReleases(@TempDir Path folder) {
        EARLIER.jar();
        String script =
                "ip link set lo up && ip route add 239.0.0.0/8 dev lo && echo isolated >&2 && exec \"$0\" \"$@\"";
        List<String> command = new ArrayList<>(List.of("env", "unshare", "-rn", "sh", "-c", script));
        command.add(ProcessHandle.current().info().command().orElseThrow());
        command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
        command.add("-Dkestrel.launcher=" + System.getProperty("kestrel.launcher"));
        command.addAll(List.of("-cp", System.getProperty("java.class.path"), Inside.class.getName()));

        try (Run run = new Run(folder, new ProcessBuilder(command))) {
            run.process.onExit().orTimeout(10, TimeUnit.MINUTES).join();
            assumeTrue(run.stderr().startsWith("isolated"), "needs the right to make a network namespace");
            run.succeeds();
        }
    }

    /** The part that runs in the namespace. */
    static final class Inside {
        private final ProcessCluster cluster;
        private final List<Run> gateways = new ArrayList<>();
        private final List<Run> readers = new ArrayList<>();
        private int sent;

        private Inside(ProcessCluster cluster) {
            this.cluster = cluster;
        }

        static void main() throws IOException {
            try (ProcessCluster cluster = ProcessCluster.started(3, "multicast=239.192.0.1:7500")) {
                PacketCapture capture = new PacketCapture(SECRET);
                new Inside(cluster).useEveryKindOfProgram();

                assertThat(capture.finds).hasValue(0);
                assertThat(capture.multicastPackets).hasPositiveValue();
                assertThat(capture.types)
                        .contains(
                                PieceDecoder.TEMPLATE_ID,
                                SupplyDecoder.TEMPLATE_ID,
                                ExtractDecoder.TEMPLATE_ID,
                                ReplicateDecoder.TEMPLATE_ID,
                                VoteDecoder.TEMPLATE_ID,
                                TicketDecoder.TEMPLATE_ID,
                                GroupHeardDecoder.TEMPLATE_ID,
                                StateDecoder.TEMPLATE_ID,
                                AdminStateDecoder.TEMPLATE_ID,
                                AccountDecoder.TEMPLATE_ID);
                assertThat(capture.typesWithOldTag).isEmpty();
            }
            try (ProcessCluster control = ProcessCluster.planned(3)) {
                PacketCapture capture = new PacketCapture(SECRET);

                EARLIER.in(control, () -> control.foundOrClose().pub(SECRET + "\n", "--client=1", "--via=udp"))
                        .succeeds();

                Run.until("the capture finds the payload", () -> capture.finds.get() > 0);
                assertThat(capture.typesWithOldTag).contains(PieceDecoder.TEMPLATE_ID, ReplicateDecoder.TEMPLATE_ID);
            }
        }

        private void useEveryKindOfProgram() throws IOException {
            // The relay's host shares no memory with the nodes, so that its gateway publishes through the relay's
            // trunk.
            String relay = "127.0.0.1:" + ProcessCluster.freePorts(1);
            Path ofHost = Files.writeString(
                    cluster.folder.resolve("host.toml"),
                    Files.readString(cluster.file)
                            + "shared_memory = \"%s\"\npublish_relay = \"%s\"\n".formatted(cluster.folder, relay));
            Path doomedKey = cluster.addKey("doomed", "--role=relay");
            cluster.run(
                            "relay",
                            "--json",
                            "--cluster",
                            ofHost,
                            "--listen",
                            relay,
                            "--key",
                            cluster.addKey("relay", "--role=relay"),
                            "--forward-key",
                            cluster.addKey("forward", "--role=forward"))
                    .awaitJson(1);
            cluster.run("relay", "--json", "--listen=127.0.0.1:" + ProcessCluster.freePorts(1), "--key", doomedKey)
                    .awaitJson(1);
            gateways.add(cluster.run("pub", "--json", "--timeout=60s", "--client=1", "--via=udp"));
            gateways.add(cluster.run("pub", "--json", "--timeout=60s", "--client=2", "--cluster", ofHost));
            for (String choice : List.of("--events=false", "--relay=" + relay, "--client=1-2")) {
                readers.add(cluster.run("sub", "--json", "--via=udp", "--from=start", choice));
            }
            trade();
            Run.until(
                    "a gateway is forwarded",
                    () -> cluster.run("clients").succeeds().stdout().contains("relay"));
            Run.until(
                    "the relays share a multicast",
                    () -> trade() && cluster.metric("kestrel_multicast_bytes_sent_total") > 0);

            int leader = cluster.leader();
            cluster.kill(List.of(leader));
            trade();
            cluster.start(leader);
            cluster.awaitReady(leader);
            trade();

            Run _ = cluster.run("key", "revoke", doomedKey);
            KeyChangesIT.startAndSwitch(cluster);
            trade();
            cluster.status();
            cluster.run("key", "cap", "relay", "50MB").succeeds();
            cluster.run("backup", "--to", Files.createDirectory(cluster.folder.resolve("backup")))
                    .succeeds();
            cluster.run("verify", "--cluster", cluster.file).succeeds();
            assertThat(cluster.replay("--via=udp"))
                    .hasSize(sent * gateways.size())
                    .allMatch(entry -> entry.payload().equals(SECRET));
        }

        private boolean trade() {
            sent += LINES;
            gateways.forEach(gateway -> gateway.type((SECRET + "\n").repeat(LINES)));
            readers.forEach(reader -> reader.awaitJson(sent * gateways.size()));
            return true;
        }
    }
}
