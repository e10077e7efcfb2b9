package io.kestrel.examples.venue;

import io.kestrel.client.Kestrel;
import io.kestrel.service.ServiceRunner;
import java.nio.file.Path;

/** Where the demo's two clusters are. There are two so that readers of market data never see orders. */
record Venue(Path folder) {
    /** One cluster's folder, which holds a key for each of its users. */
    record Site(Path folder) {
        Path clusterFile() {
            return folder.resolve("cluster.toml");
        }

        Path key(String user) {
            return folder.resolve(user + ".key");
        }

        Kestrel connect(String user) {
            return Kestrel.connect(clusterFile(), key(user));
        }
    }

    ServiceRunner.Builder engine(Path snapshots) {
        return ServiceRunner.builder(orders().clusterFile(), orders().key("engine"), Engine.CLIENT, snapshots)
                .outputsTo(results().clusterFile(), results().key("engine"));
    }

    Site orders() {
        return new Site(folder.resolve("orders"));
    }

    Site results() {
        return new Site(folder.resolve("results"));
    }
}
