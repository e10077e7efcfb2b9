package io.kestrel.sim;

import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.log.Counter;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The votes of a unanimous election need not have held at one moment: an early voter may go on to a later epoch with a
 * late voter, which then forgets that epoch. Node a is the candidate, and only node b's disk is ever faulty.
 */
class StaleUnanimityTest {
    private static final long LONG = 1000 * SECOND;

    private Stage stage;
    private Member a;
    private Member b;
    /** Those that go on with b; and those that are cut off with a (none of 3, one of 5). */
    private List<Member> movers;

    private final List<Member> withA = new ArrayList<>();
    private Tools.Pub first;

    /** The simulator's own checks judge this run, without the second publisher of the others. */
    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void hungDiskOnTheCandidatePassesEveryCheck(int nodes) {
        candidateWithHungDisk(nodes);
        othersGoOn();
        forget(false);
        b.start();
        stage.world.runFor(4 * SECOND);
        stage.finish();
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void hungDiskOnTheCandidateAndOneWipedNode(int nodes) {
        candidateWithHungDisk(nodes);
        othersGoOn();
        forget(false);
        whatClientsSee();
    }

    @Test
    void hungDiskOnTheCandidateAndOneRestoredNode() {
        candidateWithHungDisk(3);
        othersGoOn();
        forget(true);
        whatClientsSee();
    }

    /** No slow disk: a has been rebooted, so it must wait for every vote, and its host is frozen meanwhile. */
    @Test
    void rebootedCandidateIsFrozenAndOneWipedNode() {
        begin(3);
        Member c = movers.getFirst();
        stage.faults.isolate(b, LONG);
        a.losePower();
        stage.world.runFor(300 * MS);
        stage.faults.heal();
        stage.faults.partition(List.of(b.machine), List.of(c.machine), LONG);
        boolean[] frozen = {false};
        a.start();
        // a's real vote request is lost on its way to b. It is the first thing that a sends once it has started an
        // election.
        long elections = a.count(Counter.ELECTIONS_STARTED);
        stage.venue.aim((moment, member) -> {
            if (moment == Moment.CANVASSED
                    && member == a
                    && a.count(Counter.ELECTIONS_STARTED) > elections
                    && !frozen[0]) {
                frozen[0] = true;
                stage.faults.cut(List.of(a.machine), List.of(b.machine), LONG);
            }
        });
        stage.await("a stands", () -> frozen[0]);
        stage.venue.aim(null);
        stage.world.runFor(4 * MS);
        stage.faults.heal();
        a.program().pause();
        stage.faults.isolate(a, LONG); // a frozen virtual machine receives nothing
        othersGoOn();
        forget(false);
        a.program().resume();
        whatClientsSee();
    }

    private void begin(int nodes) {
        stage = new Stage(nodes);
        stage.gateway.stop(true);
        stage.venue.readers.forEach(reader -> reader.program.kill());
        stage.world.runFor(50 * MS);
        b = stage.leader();
        a = stage.venue.members.get((b.id + 1) % nodes); // it stands first
        movers = new ArrayList<>(stage.venue.members);
        movers.removeAll(List.of(a, b));
        if (nodes == 5) {
            withA.add(movers.removeLast());
        }
        withA.add(a);
        stage.damage.backUp(b);
    }

    /** b, the leader, is cut off. a stands and gets every vote but b's. Its ballot's write hangs for 3 s. */
    private void candidateWithHungDisk(int nodes) {
        begin(nodes);
        Tools.task(a, "disk-writer").hold(3 * SECOND);
        long elections = a.count(Counter.ELECTIONS_STARTED);
        stage.faults.isolate(b, LONG);
        stage.await("a stands", () -> a.count(Counter.ELECTIONS_STARTED) > elections);
        stage.world.runFor(5 * MS);
        stage.faults.heal();
        stage.faults.partition(Tools.hosts(withA), stage.faults.allBut(Tools.hosts(withA)), LONG);
    }

    /** The others, with b, elect a leader of a later epoch, and acknowledge messages. */
    private void othersGoOn() {
        stage.world.runFor(400 * MS);
        first = new Tools.Pub(stage.venue, 50, "first", 200, 0);
        stage.await("they are acknowledged", first::isDone);
        first.program.kill();
    }

    /** b loses its disk. The other holders are away, so the cluster must wait, as in RecoveryScenarioTest. */
    private void forget(boolean restore) {
        if (restore) {
            stage.damage.restore(b, false);
        } else {
            stage.damage.wipe(b, true);
        }
        stage.faults.heal();
        stage.faults.partition(Tools.hosts(movers), stage.faults.allBut(Tools.hosts(movers)), LONG);
    }

    private void whatClientsSee() {
        b.start();
        stage.world.runFor(3 * SECOND);
        Tools.Pub second = new Tools.Pub(stage.venue, 51, "later", 20, 0);
        stage.world.runFor(SECOND);
        second.program.kill();
        if (!second.acknowledged.isEmpty()) {
            Tools.Sub sub = new Tools.Sub(stage.venue, a);
            stage.world.runFor(300 * MS);
            sub.program.kill();
        }

        // Everything heals, and whatever crashes is restarted, as systemd would.
        stage.faults.heal();
        for (int i = 0; i < 10; i++) {
            for (Member member : stage.venue.members) {
                if (!member.isRunning()) {
                    member.start();
                }
                member.program().mayDieOf(failure -> true);
            }
            stage.world.runFor(200 * MS);
        }
        Tools.Sub sub = new Tools.Sub(stage.venue, stage.leader());
        stage.world.runFor(SECOND);
        long lostFirst = first.acknowledged.entrySet().stream()
                .filter(e -> !e.getValue().equals(sub.delivered.get(e.getKey())))
                .count();
        long lostLater = second.acknowledged.entrySet().stream()
                .filter(e -> !e.getValue().equals(sub.delivered.get(e.getKey())))
                .count();
        assertThat(lostFirst + lostLater)
                .as("acknowledged messages that are not at their positions")
                .isZero();
    }
}
