package io.kestrel.sim;

import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Settings;
import io.kestrel.client.Subscriber;
import io.kestrel.client.Via;
import io.kestrel.log.From;
import io.kestrel.log.MemberChange;
import io.kestrel.log.MemberList;
import io.kestrel.sim.world.Mark;
import org.junit.jupiter.api.Test;

/** Runs in which the cluster keeps its promises, and which are easy for the simulator to misjudge. Every check of a random run applies. */
class FalseAlarmTest {
    private static final int EPOCH_OFFSET = 20;

    @Test
    void bitThatFlippedBeforeABatchArrivedIsNotTakenForDamageToThatBatch() {
        Stage stage = new Stage(3);
        stage.gateway.stop(true);
        stage.world.runFor(SECOND);
        Member faulty = stage.followers().getFirst();
        stage.followers().getLast().kill();
        MemoryDamage memory = faulty.memory();
        long end = memory.end();

        // The first flip turns a zero into the very byte that the next batch has there.
        assertThat(stage.leader().state().epoch()).isOne();
        memory.flipBit(end + EPOCH_OFFSET, 0);
        faulty.afterEachCoreCycle(() -> {
            if (memory.end() > end && stage.world.count(Mark.MEMORY_BIT_FLIPPED) == 1) {
                memory.flipBit(end + EPOCH_OFFSET + Integer.BYTES, 0);
            }
        });
        Gateway.start(stage.venue, stage.venue.clientHosts.getFirst(), Gateway.Load.steady(2), Via.UDP);

        stage.await("the batch is committed", () -> stage.venue.chronicle.end() > end);
        assertThat(stage.world.count(Mark.MEMORY_BIT_FLIPPED)).isEqualTo(2);
        stage.finish();
    }

    @Test
    void removedNodeWhoseSlotAnotherHasTakenStillHasItsOwnMemory() {
        Stage stage = new Stage(3);
        MemberChanges changes = new MemberChanges(stage.venue);
        Member removed = add(stage, changes);
        stage.await("the standby is in good standing", removed::hasStanding);
        stage.faults.pause(removed.program(), 60 * SECOND);
        for (Member last = removed; last.id != removed.id + MemberList.SLOTS; last = add(stage, changes)) {
            make(stage, changes, MemberChange.remove(last.id));
        }

        assertThat(removed.isRunning()).isTrue();
        assertThat(removed.memory().end()).isPositive();
    }

    @Test
    void memberThatIsAddedWhileReadersAreAwaitedIsJudgedLikeTheOthers() {
        Stage stage = new Stage(3);
        stage.gateway.finish();
        stage.await("the gateway has finished", stage.gateway::isFinished);
        Reader late = stage.read(stage.leader(), From.START);
        stage.faults.pause(late.program, SECOND);
        MemberChanges changes = new MemberChanges(stage.venue);
        changes.ask(changes.addition());

        new Homecoming(stage.venue, "the reader is at the end", late::equals).require(Aftermath.LIMIT_NS);

        assertThat(stage.venue.members).hasSize(4);
    }

    @Test
    void gapThatRebootsCauseMayAgeAMessageThatWasAppendedAfterThem() {
        Plan plain = Plan.plain(3);
        Settings settings = plain.settings().toBuilder().behindAfterNs(200 * MS).build();
        Stage stage = new Stage(plain.with(settings));
        Reader.start(stage.venue, stage.venue.clientHosts.getLast(), From.LIVE, Subscriber.Options.DEFAULTS);
        stage.world.runFor(100 * MS);
        stage.faults.pause(stage.gateway.program, 700 * MS);
        stage.world.runFor(100 * MS);
        Member leader = stage.leader();
        stage.faults.pause(leader.program(), 620 * MS);
        for (Member follower : stage.followers()) {
            follower.losePower();
            follower.start();
        }

        stage.world.runFor(SECOND);

        assertThat(stage.world.count(Mark.SUBSCRIBER_FELL_BEHIND)).isPositive();
        stage.finish();
    }

    private static Member add(Stage stage, MemberChanges changes) {
        make(stage, changes, MemberChange.add(Member.endpointOn(stage.venue.fabric.addMachine())));
        return stage.venue.members.getLast();
    }

    private static void make(Stage stage, MemberChanges changes, MemberChange change) {
        MemberChanges.Request request = changes.ask(change);
        stage.await(change + " is committed", () -> !request.isAlive());
    }
}
