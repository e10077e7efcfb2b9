package io.kestrel.checks;

import io.kestrel.checks.Disaster.Site;
import io.kestrel.checks.Disaster.Writer;
import io.kestrel.client.status.NodeState;
import io.kestrel.server.replica.StartMode;
import io.kestrel.sim.world.World;

/** The common start and steps of tests in which three nodes accept a loss. */
abstract class LossScenario {
    Disaster cluster;
    Writer writer;

    Site leader() {
        return cluster.sites.stream()
                .filter(site -> site.is(NodeState.Role.LEADER))
                .findFirst()
                .orElseThrow();
    }

    void begin(long seed, boolean cold) {
        cluster = new Disaster(seed, 3, cold);
        writer = cluster.writer(1).publish(100);
        cluster.world.runFor(World.SECOND / 10);
    }

    void flag(int id) {
        site(id).start(cluster.cluster, StartMode.ACCEPT_LOSS);
    }

    void acceptTheLossOfEveryDisk() {
        cluster.sites.forEach(Site::wipe);
        site(1).start();
        site(2).start();
        flag(0);
        cluster.awaitHealthy();
    }

    Site site(int id) {
        return cluster.sites.get(id);
    }

    String describe() {
        StringBuilder text = new StringBuilder();
        for (Site site : cluster.sites) {
            NodeState state = site.state();
            text.append("\n node " + site.id + " runs=" + site.runs() + " " + state.role() + " " + state.disk()
                    + " history=" + state.history() + " commit=" + state.commit() + " durable=" + state.durable() + " "
                    + site.lastWords);
        }
        return text.toString();
    }
}
