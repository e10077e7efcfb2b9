package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.kestrel.client.Gateway;
import io.kestrel.client.Kestrel;
import io.kestrel.client.Outcome;
import io.kestrel.client.Via;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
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

    /** Publishes until a cluster with a {@link #SMALL_DISK} stays full. Returns the position of the last message that got in. */
    static long fill(ProcessCluster cluster, int client) {
        try (Kestrel kestrel = cluster.connect(Via.UDP)) {
            Gateway gateway = kestrel.gateway(client);
            long[] last = {0};
            Run.until("the cluster is full", () -> {
                long before = last[0];
                while (gateway.publish(new byte[60_000]) instanceof Outcome.Sequenced done) {
                    last[0] = done.position();
                }
                return last[0] == before;
            });
            return last[0];
        }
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

    /** Uploads are renamed meanwhile, and {@link Files#walk} fails on a name that has gone since it was listed. */
    static List<Path> files(Path folder, String pattern) throws IOException {
        List<Path> found = new ArrayList<>();
        try (DirectoryStream<Path> entries = Files.newDirectoryStream(folder)) {
            for (Path entry : entries) {
                if (Files.isDirectory(entry)) {
                    found.addAll(files(entry, pattern));
                } else if (entry.toString().matches(".*" + pattern)) {
                    found.add(entry);
                }
            }
        }
        return found;
    }
}
