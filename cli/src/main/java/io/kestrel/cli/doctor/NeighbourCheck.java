package io.kestrel.cli.doctor;

import io.kestrel.cli.cluster.Diagnosis;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Checks the size of the ARP table, which can cut a node off from hosts that are well. See "The kernel's limits" in docs/internals/operations.md.
 *
 * @param proc where {@code /proc} is mounted
 */
record NeighbourCheck(Path proc) {
    private static final String CHECK = "neighbours";

    Diagnosis diagnosis() {
        try {
            long entries = Files.readAllLines(proc.resolve("net/arp")).size() - 1L;
            long maxEntries = sysctl("ipv4/neigh/default/gc_thresh3");
            String seen = entries + " of the ARP table's " + maxEntries + " entries are in use";
            return 2 * entries < maxEntries
                    ? Diagnosis.ok(CHECK, seen)
                    : Diagnosis.warn(
                            CHECK,
                            seen + ", and hosts beyond that cannot be reached",
                            "sysctl -w net.ipv4.neigh.default.gc_thresh2=%d net.ipv4.neigh.default.gc_thresh3=%d"
                                    .formatted(8 * maxEntries, 16 * maxEntries));
        } catch (IOException _) {
            return Diagnosis.warn(
                    CHECK, "the limits on ARP are hidden here, as in a container", "run this on the host too");
        }
    }

    private long sysctl(String name) throws IOException {
        return Checkup.sysctl(proc, name);
    }
}
