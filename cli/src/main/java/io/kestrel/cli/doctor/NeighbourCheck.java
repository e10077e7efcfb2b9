package io.kestrel.cli.doctor;

import io.kestrel.cli.cluster.Diagnosis;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Checks the two limits on ARP that can cut a node off from hosts that are well. See "The kernel's limits" in docs/deployment.md.
 *
 * @param proc where {@code /proc} is mounted
 */
record NeighbourCheck(Path proc) {
    private static final String CHECK = "neighbours";

    /** More than the members that a cluster can do without. */
    private static final int MIN_DEAD_HOSTS = 16;

    Diagnosis diagnosis() {
        try {
            long entries = Files.readAllLines(proc.resolve("net/arp")).size() - 1L;
            long maxEntries = sysctl("ipv4/neigh/default/gc_thresh3");
            // Datagrams that await ARP count against their socket, whose buffer the kernel makes twice as large as the
            // limit.
            long deadHosts = 2
                    * Math.min(sysctl("core/wmem_max"), Checkup.SOCKET_BUFFER_BYTES)
                    / Math.max(1, sysctl("ipv4/neigh/default/unres_qlen_bytes"));
            if (deadHosts < MIN_DEAD_HOSTS) {
                return Diagnosis.warn(
                        CHECK,
                        "datagrams that await ARP for " + deadHosts
                                + " dead hosts would fill a socket, and cut this node off from live ones",
                        "sysctl -w net.core.wmem_max=" + Checkup.SOCKET_BUFFER_BYTES
                                + " net.ipv4.neigh.default.unres_qlen_bytes=212992");
            }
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
