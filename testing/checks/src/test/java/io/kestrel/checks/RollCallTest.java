package io.kestrel.checks;

import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.checks.Disaster.Site;
import io.kestrel.checks.Disaster.Writer;
import io.kestrel.server.ownership.StoreInUseCheck;
import io.kestrel.server.replica.StartMode;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The cold store's roll call, while only node 2 of the real cluster runs, and so has no leader. */
class RollCallTest {
    private final Disaster real = new Disaster(1, 3, true);

    @BeforeEach
    void leaveOneNodeRunning() {
        real.writer(1).publish(10).program.kill();
        real.world.runFor(5 * SECOND);
        real.sites.subList(0, 2).forEach(Site::kill);
        // By then the last node has stored its tail, so any change is another cluster's.
        real.world.runFor(40 * SECOND);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 5})
    void clonesWriteNothingUntilTheLastRealNodeHasStopped(int secondsBetweenStarts) {
        Set<String> before = objects();
        Disaster clones = cloneHosts();
        for (Site site : clones.sites) {
            site.start();
            real.runBeside(clones, secondsBetweenStarts);
        }

        publishOn(clones);
        assertThat(objects()).isEqualTo(before);

        real.sites.getLast().kill();
        real.runBeside(clones, 10);
        assertThat(objects()).isNotEqualTo(before);
    }

    @Test
    void nodeThatIsCutOffDoesNotKeepTheOtherTwoFromTheStore() {
        Set<String> before = objects();
        Disaster others = cloneHosts();

        others.sites.subList(0, 2).forEach(site -> site.start(others.cluster, StartMode.TRUST_DISK));

        publishOn(others);
        assertThat(objects()).isNotEqualTo(before);
    }

    @Test
    void nodeThatIsCutOffHoldsUpNoAcceptedLoss() {
        Disaster restored = cloneHosts();
        List<Site> empty = restored.sites.subList(1, 3);
        empty.forEach(Site::wipe);
        empty.forEach(Site::start);

        restored.sites.getFirst().start(restored.cluster, StartMode.ACCEPT_LOSS);
        real.runBeside(restored, 10);

        publishOn(restored);
        assertThat(objects()).contains(restored.historyRecord());
    }

    private Disaster cloneHosts() {
        Disaster clones = new Disaster(1, 3, true);
        clones.sites.forEach(site -> site.comeBackWith(real.sites.get(site.id).backUp()));
        clones.bucket.shareObjectsOf(real.bucket);
        return clones;
    }

    private void publishOn(Disaster other) {
        real.runBeside(other, 1);
        Writer writer = other.writer(2);
        real.runBeside(other, 1);
        writer.send(100, 500);
        real.runBeside(other, 10);
        assertThat(writer.acknowledged).hasSize(100);
    }

    private Set<String> objects() {
        Set<String> names = new TreeSet<>(real.bucket.objects().keySet());
        names.remove(StoreInUseCheck.NAME);
        return names;
    }
}
