package io.kestrel.checks;

import static io.kestrel.sim.world.World.SECOND;

import io.kestrel.archive.RecordType;
import io.kestrel.checks.Disaster.Site;
import io.kestrel.log.From;
import io.kestrel.server.audit.ManualExpiry;
import io.kestrel.server.integrity.ArchiveStatusClient;
import io.kestrel.server.retention.ExpiryOrder;
import io.kestrel.sim.world.Program;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Host;
import io.kestrel.transport.Key;

/** Gives a {@link Disaster} orders to expire, as this release does and as the earlier ones did. */
record ExpiryOperator(Disaster cluster) {
    ExpiryOrder orderBefore(long position) {
        try (ManualExpiry expiry = connect()) {
            return expiry.plan(From.position(position)).order();
        }
    }

    void expireBefore(long position) {
        try (ManualExpiry expiry = connect()) {
            expiry.carryOut(expiry.plan(From.position(position)));
        }
    }

    /** Fetches each node's challenge, and then sends the order once. */
    void send(Key key, ExpiryOrder order) {
        Host host = cluster.outside.start("sender").host();
        ArchiveStatusClient nodes =
                new ArchiveStatusClient(host, host.networks().get(), cluster.cluster, key, _ -> {});
        nodes.ask(-1, -1);
        cluster.world.runFor(SECOND / 20);
        nodes.poll();
        nodes.order(order);
        cluster.world.runFor(SECOND);
    }

    /** Stops that node, and writes a small file as an earlier release would have left it. */
    <T> void leaveFile(Site site, RecordType<T> type, T value) {
        site.kill();
        Program tool = site.host.start("earlier release");
        site.smallFiles(tool).open(type).write(value);
        tool.kill();
    }

    private ManualExpiry connect() {
        Host host = new Recoveries(cluster).toolHost(cluster.outside.start("expire"));
        return new ManualExpiry(host, cluster.cluster, cluster.key(Grant.Role.ADMIN, 0), 5 * SECOND);
    }
}
