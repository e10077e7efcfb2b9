package io.kestrel.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Gateway;
import io.kestrel.client.Kestrel;
import io.kestrel.client.Outcome;
import io.kestrel.examples.venue.Engine;
import io.kestrel.log.From;
import io.kestrel.outputs.OutputBookmark;
import io.kestrel.outputs.OutputReader;
import io.kestrel.service.ServiceRunner;
import io.kestrel.testkit.TestCluster;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The published kit's cluster, with a gateway beside a copy of the example's engine. */
class KitClusterIT {
    private static final int ENGINE = 900;
    private static final int ORDERS = 20;
    /** An order that rests is reported to the market and to its sender. */
    private static final int RESULTS_EACH = 2;

    private final List<Long> taken = new ArrayList<>();

    @Test
    void gatewayTakesEachResultOnceThroughAFailOverAndItsOwnRestart() {
        Path clusterFile;
        // A disconnect would cancel the orders, and so add results.
        try (TestCluster cluster = TestCluster.start(Map.of("gateway_timeout", "10m"));
                Kestrel kestrel = cluster.connect()) {
            clusterFile = cluster.clusterFile();
            ServiceRunner.Builder engine = cluster.service(ENGINE);
            Gateway orders = kestrel.gateway(12);
            String saved;
            int first = cluster.leader();
            try (OutputReader results = new OutputReader(engine.setup(), From.START);
                    ServiceRunner _ = engine.handOutputsTo(results).start(Engine::new)) {
                trade(orders, results);
                cluster.kill(first);
                assertThat(cluster.leader()).isNotEqualTo(first);
                trade(orders, results);
                saved = results.bookmark().orElseThrow().toString();
            }
            cluster.restart(first);
            cluster.leader();
            try (OutputReader results = new OutputReader(engine.setup(), OutputBookmark.parse(saved));
                    ServiceRunner _ = engine.handOutputsTo(results).start(Engine::new)) {
                trade(orders, results);
                Run.until("the log has confirmed them all", () -> takeAll(results) == results.lastLogged());
            }
        }

        assertThat(taken)
                .isEqualTo(LongStream.rangeClosed(1, 3 * ORDERS * RESULTS_EACH)
                        .boxed()
                        .toList());
        assertThat(clusterFile.getParent()).doesNotExist();
    }

    private void trade(Gateway orders, OutputReader results) {
        int expected = taken.size() + ORDERS * RESULTS_EACH;
        for (int i = 0; i < ORDERS; i++) {
            long seq = taken.size() / RESULTS_EACH + i + 1L;
            Run.until(
                    "an order is sequenced",
                    () -> orders.publish(seq, "BUY 100 1".getBytes(UTF_8)) instanceof Outcome.Sequenced);
        }
        Run.until("all have their results", () -> takeAll(results) == expected);
    }

    /** Returns how many have been taken so far. */
    private int takeAll(OutputReader results) {
        int work;
        do {
            work = results.poll(result -> taken.add(result.number()));
        } while (work > 0);
        return taken.size();
    }
}
