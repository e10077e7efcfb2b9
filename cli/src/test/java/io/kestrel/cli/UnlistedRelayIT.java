package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Cluster;
import io.kestrel.client.Subscriber;
import io.kestrel.client.Via;
import io.kestrel.client.os.ClusterFile;
import io.kestrel.client.os.Hosts;
import io.kestrel.log.From;
import io.kestrel.transport.Host;
import io.kestrel.transport.Network;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** A host of subscribers has a relay that no cluster file lists. */
class UnlistedRelayIT {
    @Test
    void subscribersFindTheirHostsRelayByThemselves() throws IOException {
        try (ProcessCluster cluster = ProcessCluster.started(3)) {
            Path file = cluster.folder.resolve("subscribers.toml");
            Files.writeString(
                    file, Files.readString(cluster.file) + "shared_memory = \"%s\"\n".formatted(cluster.folder));
            String listen = "--listen=127.0.0.1:" + ProcessCluster.freePorts(1);
            cluster.environment.put("KESTREL_CLUSTER", file.toString());
            Run relay = cluster.run("relay", "--json", "--threads=1", listen);
            relay.awaitJson(1);
            Cluster here = ClusterFile.read(file);
            Host host = Hosts.of(here);

            for (Via via : List.of(Via.AUTO, Via.SHM)) {
                List<Long> read = new ArrayList<>();
                Subscriber.Options options = new Subscriber.Options(via, List.of());
                try (Network network = host.networks().get();
                        Subscriber subscriber =
                                new Subscriber(host, network, here, cluster.key(), From.LIVE, options)) {
                    Subscriber.Handler handler = message -> read.add(message.position());
                    Run.until(
                            "it reads shared memory",
                            () -> subscriber.poll(handler) >= 0 && subscriber.via() == Via.SHM);
                    cluster.publish(1 + via.ordinal(), "one\n");
                    Run.until("it has the message", () -> subscriber.poll(handler) >= 0 && !read.isEmpty());
                    assertThat(read).hasSize(1);
                }
            }

            relay.close();
            Run.until("a live start insists on shared memory again", () -> {
                Subscriber.Options options = new Subscriber.Options(Via.SHM, List.of());
                try (Network network = host.networks().get();
                        Subscriber subscriber =
                                new Subscriber(host, network, here, cluster.key(), From.LIVE, options)) {
                    return !findsItsPlaceSoon(subscriber, network);
                }
            });
        }
    }

    private static boolean findsItsPlaceSoon(Subscriber subscriber, Network network) {
        long endNs = System.nanoTime() + TimeUnit.SECONDS.toNanos(2);
        while (!subscriber.isLocated() && System.nanoTime() < endNs) {
            subscriber.poll(_ -> {});
            network.await(subscriber.patienceNs());
        }
        return subscriber.isLocated();
    }
}
