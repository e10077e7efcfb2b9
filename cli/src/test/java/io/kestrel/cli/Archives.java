package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Fills a cluster's archive with segments of 1 MiB, and runs {@code verify} on it. */
final class Archives {
    static final int LINES_PER_SEGMENT = 1000;
    static final String SMALL_DISK = "disk_budget=10MiB";

    private Archives() {}

    static List<JsonNode> publish(ProcessCluster cluster, int client, int segments) {
        Run pub = cluster.pub(lines(client, segments), "--client", client, "--timeout=60s");
        assertThat(pub.exitCode())
                .as(() -> "pub said " + pub.stderr() + ", and the nodes " + cluster.logs())
                .isZero();
        return pub.json();
    }

    /** A little more than that many segments. */
    static String lines(int client, int segments) {
        return IntStream.range(0, segments * LINES_PER_SEGMENT)
                .mapToObj(i -> line(client, i) + "\n")
                .collect(Collectors.joining());
    }

    static String line(int client, int number) {
        return (client + "-" + number + " ").repeat(300).substring(0, 1050);
    }

    static JsonNode verify(ProcessCluster cluster, Object... flags) {
        return cluster.run("verify", "--json", flags).succeeds().json().getFirst();
    }

    static long firstBad(ProcessCluster cluster, Object... flags) {
        return cluster.run("verify", "--json", flags)
                .failsWith(1, "first bad position")
                .json()
                .getFirst()
                .get("position")
                .asLong();
    }
}
