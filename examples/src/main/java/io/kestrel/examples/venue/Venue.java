package io.kestrel.examples.venue;

import io.kestrel.client.Kestrel;
import java.nio.file.Path;

/** Where the demo's two clusters are. There are two so that readers of market data never see orders. */
record Venue(Path folder) {
    /** One cluster's folder, which holds a key that may only publish and one that may only subscribe. */
    record Site(Path folder) {
        Path clusterFile() {
            return folder.resolve("cluster.toml");
        }

        Path key(String role) {
            return folder.resolve(role + ".key");
        }

        Kestrel writer() {
            return Kestrel.connect(clusterFile(), key("publish"));
        }

        Kestrel reader() {
            return Kestrel.connect(clusterFile(), key("subscribe"));
        }
    }

    Site orders() {
        return new Site(folder.resolve("orders"));
    }

    Site results() {
        return new Site(folder.resolve("results"));
    }
}
