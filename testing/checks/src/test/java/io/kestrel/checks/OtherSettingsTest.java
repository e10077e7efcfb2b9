package io.kestrel.checks;

import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Cluster;
import io.kestrel.client.Setting;
import io.kestrel.client.Settings;
import io.kestrel.sim.world.Folder;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A host is replaced, and its copy of the cluster file is not like the others'. */
class OtherSettingsTest {
    /** Both this and twice this have the longest stride, so each size's batches are valid under the other. */
    private static final int SEGMENT_BYTES = 4 << 20;

    private final Rig rig = new Rig(Long.MAX_VALUE, 16, SEGMENT_BYTES);
    private final Sender sender = new Sender(rig, rig.outside, 1).awaitOpen().publish(10);
    private final int replaced = rig.follower();

    @Test
    void nodeWithAnotherSegmentSizeIsNotLetIn() {
        replaceWith(Rig.settings(Long.MAX_VALUE, 16, 2 * SEGMENT_BYTES, 1 << 30));
        rig.world.runFor(2 * SECOND);

        assertThat(rig.hasStanding(replaced)).isFalse();
        assertThat(rig.nodes[replaced].state().durable()).isZero();
        assertThat(differences(rig.leader(), replaced)).containsExactly(Setting.SEGMENT);
        assertThat(differences(replaced, rig.leader())).containsExactly(Setting.SEGMENT);
        assertThat(sender.publish(1).failures).isEmpty();
    }

    @Test
    void nodeWithOtherSettingsIsLetInAndNamedWhileItRuns() {
        replaceWith(Rig.settings(Long.MAX_VALUE, 17, SEGMENT_BYTES, 1 << 29));
        rig.await("it is in good standing", () -> rig.hasStanding(replaced));

        assertThat(differences(rig.leader(), replaced))
                .containsExactly(Setting.MAX_SESSIONS, Setting.REPLAY_PER_SECOND);

        rig.programs[replaced].kill();
        rig.await("it is forgotten", () -> differences(rig.leader(), replaced).isEmpty());
    }

    private void replaceWith(Settings settings) {
        rig.hosts.get(replaced).losePower();
        rig.drives.get(replaced).replace(new Folder(rig.world));
        rig.start(replaced, null, new Cluster(rig.cluster.id(), rig.cluster.nodes(), List.of(), settings));
    }

    private List<Setting> differences(int node, int peer) {
        return rig.nodes[node].state().differences().get(peer);
    }
}
