package io.kestrel.checks;

import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.checks.Disaster.Site;
import io.kestrel.server.replica.StartMode;
import io.kestrel.sim.world.Folder;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Two nodes return on a fork while the third, which has the last true copy, is paused. All times are virtual. */
class ForkBesideRunningNodeTest extends ForkScenario {
    private static final int TRUE_MESSAGES = 900;

    /** The epoch in which the true stream's messages are written. */
    private static final int TRUE_EPOCH = 4;

    /** The epoch in which the survivor is paused. */
    private static final int LAST_EPOCH = 14;

    private Site survivor;
    private List<Site> others;
    private List<Folder> forked;

    /**
     * The fork's messages have the true ones' epoch or another, and its last epoch is before, at or after the
     * survivor's.
     */
    static List<Arguments> forks() {
        List<Arguments> forks = new ArrayList<>();
        for (boolean survivorLeads : List.of(false, true)) {
            for (int messages : List.of(TRUE_MESSAGES / 2, 2 * TRUE_MESSAGES)) {
                for (int firstEpoch : List.of(TRUE_EPOCH, TRUE_EPOCH + 2)) {
                    for (int lastEpoch : List.of(firstEpoch, LAST_EPOCH - 1, LAST_EPOCH, LAST_EPOCH + 2)) {
                        forks.add(Arguments.of(survivorLeads, messages, firstEpoch, lastEpoch));
                    }
                }
            }
        }
        return forks;
    }

    @ParameterizedTest
    @MethodSource("forks")
    void survivorKeepsItsMessagesAndServesThemOnceTheLossIsAccepted(
            boolean survivorLeads, int messages, int firstEpoch, int lastEpoch) {
        fork(survivorLeads, messages, firstEpoch, lastEpoch);

        meetTheFork();

        requireTheSurvivorToRestoreTheStream();
    }

    /** Leaves all three running on the true stream. */
    private void fork(boolean survivorLeads, int messages, int firstEpoch, int lastEpoch) {
        begin(1, false);
        writer.program.kill();
        List<Folder> old = folders();
        startAllOn(old);
        reachEpoch(firstEpoch);
        cluster.writer(5).publish(messages).program.kill();
        reachEpoch(lastEpoch);
        forked = folders();

        cluster.forgetStream();
        startAllOn(old);
        reachEpoch(TRUE_EPOCH);
        writer = cluster.writer(2).publish(TRUE_MESSAGES);
        writer.program.kill();
        reachEpoch(LAST_EPOCH);
        survivor = site((leader().id + (survivorLeads ? 0 : 1)) % 3);
        others = cluster.sites.stream().filter(site -> site.id != survivor.id).toList();
    }

    private void meetTheFork() {
        cluster.sites.forEach(site -> site.mayMeetTwoLeaders = true);
        survivor.host.pause();
        others.forEach(site -> site.comeBackWith(forked.get(site.id)));
        others.forEach(site -> site.start(cluster.cluster, StartMode.TRUST_DISK));
        cluster.world.runFor(2 * SECOND);
        survivor.host.wake(true);
        cluster.world.runFor(8 * SECOND);
    }

    private void requireTheSurvivorToRestoreTheStream() {
        survivor.kill();
        String text = textOf(survivor);
        assertThat(cluster.trace)
                .noneMatch(line -> line.contains("node " + survivor.id) && line.contains("taking theirs"));
        assertThat(writer.acknowledged.values().stream().filter(text::contains)).hasSize(TRUE_MESSAGES);
        others.forEach(Site::wipe);
        acceptTheLossOn(survivor.id);
        requireKept(writer);
    }

    private void reachEpoch(int epoch) {
        while (leader().state().epoch() < epoch) {
            leader().start();
            cluster.world.runFor(SECOND / 4);
            cluster.awaitHealthy();
        }
        assertThat(leader().state().epoch()).isEqualTo(epoch);
        cluster.world.runFor(SECOND);
    }

    private List<Folder> folders() {
        return cluster.sites.stream().map(Site::backUp).toList();
    }
}
