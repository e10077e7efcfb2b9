package io.kestrel.cli.serve;

import io.kestrel.client.Cluster;
import io.kestrel.log.Counter;
import io.kestrel.log.MemberList;
import io.kestrel.server.Node;
import io.kestrel.transport.Host;
import io.kestrel.transport.os.Lifeline;
import io.kestrel.transport.os.LifelineWatcher;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.LoggerFactory;

/** Opens a node's own {@link Lifeline}s, and tells the node when one of a peer's breaks. A node works without them, but fails over later. */
final class DeathNotices implements AutoCloseable {
    private final int id;
    private final List<Lifeline> own = new ArrayList<>();

    /** Null if the peers can be told. Otherwise it is logged only once the node has started, so that it hides no worse error. */
    private String trouble;

    /** To be called after the node has locked its folder, and before it opens any other file or socket. */
    DeathNotices(Cluster cluster, int id) {
        this.id = id;
        try {
            for (int line = 0; line < Cluster.LIFELINES; line++) {
                own.add(new Lifeline(cluster.lifelineAddress(id, line)));
            }
            trouble = own.getFirst().isPrompt() ? null : "the kernel refuses close_range, which needs Linux 5.9";
        } catch (UncheckedIOException e) {
            trouble = e.getMessage();
        }
    }

    /** Watches whichever nodes are the other voters, until the result is closed. */
    LifelineWatcher watchPeersOf(Node node, Host host) {
        if (trouble != null) {
            LoggerFactory.getLogger(DeathNotices.class)
                    .warn("If node {} dies, its peers may notice only by their timeout: {}", id, trouble);
        }
        List<LifelineWatcher.Target> targets = new ArrayList<>();
        for (int i = 0; i < MemberList.SLOTS * Cluster.LIFELINES; i++) {
            int slot = i / Cluster.LIFELINES;
            int line = i % Cluster.LIFELINES;
            targets.add(new LifelineWatcher.Target(
                    () -> host.current(addressOf(node.cluster(), slot, line)), () -> node.onDeathNotice(slot)));
        }
        return new LifelineWatcher(targets, count -> node.counters().set(Counter.LIFELINES_CONNECTED, count));
    }

    @Override
    public void close() {
        own.forEach(Lifeline::close);
    }

    /** Returns 0 unless another voter has that slot. */
    private long addressOf(Cluster cluster, int slot, int line) {
        for (MemberList.Member member : cluster.memberList().members()) {
            if (member.slot() == slot && member.isVoter() && member.id() != id) {
                return cluster.lifelineAddress(slot, line);
            }
        }
        return 0;
    }
}
