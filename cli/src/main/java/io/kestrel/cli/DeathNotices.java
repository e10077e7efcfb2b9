package io.kestrel.cli;

import io.kestrel.client.Cluster;
import io.kestrel.log.Counter;
import io.kestrel.server.Node;
import io.kestrel.transport.Host;
import io.kestrel.transport.os.Lifeline;
import io.kestrel.transport.os.LifelineWatcher;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Opens a node's own {@link Lifeline}s, and tells the node when one of a peer's breaks. A node works without them, but fails over later. */
final class DeathNotices implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(DeathNotices.class);
    private static final String WARNING = "If node {} dies, its peers will notice only by their timeout: {}";

    private final List<Lifeline> own = new ArrayList<>();
    private final LifelineWatcher watcher;

    DeathNotices(Host host, Cluster cluster, int id, Node node) {
        try {
            cluster.lifelineAddresses(id).forEach(address -> own.add(new Lifeline(host.current(address))));
            if (!own.getFirst().isPrompt()) {
                LOG.warn(WARNING, id, "the kernel refuses close_range, which needs Linux 5.9");
            }
        } catch (UncheckedIOException e) {
            LOG.warn(WARNING, id, e.getMessage());
        }
        List<LifelineWatcher.Target> targets = new ArrayList<>();
        for (int member = 0; member < cluster.size(); member++) {
            int peer = member;
            for (long address : peer == id ? List.<Long>of() : cluster.lifelineAddresses(peer)) {
                targets.add(new LifelineWatcher.Target(() -> host.current(address), () -> node.onDeathNotice(peer)));
            }
        }
        watcher = new LifelineWatcher(targets, count -> node.counters().set(Counter.LIFELINES_CONNECTED, count));
    }

    @Override
    public void close() {
        watcher.close();
        own.forEach(Lifeline::close);
    }
}
