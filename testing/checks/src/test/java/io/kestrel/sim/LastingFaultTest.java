package io.kestrel.sim;

import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.US;

import io.kestrel.checks.KnownIssue;
import io.kestrel.client.Settings;
import io.kestrel.log.From;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The stores' rot and the simulator's stalls outlast the other faults, and recovery is held to its limit beside them. */
class LastingFaultTest {
    private static final int ROUNDS = 8;

    private Stage stage;

    /** A node sometimes finds its segment sound between two strikes, so each round has another timing. */
    @Test
    @KnownIssue("other-843")
    void fullStandbyCatchesUpThoughItsOldestSegmentIsDamagedAgainAndAgain() {
        for (int round = 0; round < ROUNDS; round++) {
            keepDamagingOldestSegmentOf(addStandbyBesideTwoStores(37 * MS * round));
            stage.awaitSegments(20);
            stage.finish();
        }
    }

    @Test
    @KnownIssue("other-843")
    void longReplayEndsInTimeThoughDiskCallsStall() {
        replay(1);
    }

    @Test
    void longReplayEndsInTimeWithoutStalls() {
        replay(0);
    }

    private Member addStandbyBesideTwoStores(long delayNs) {
        Plan plan = Plan.cold(3, Plan.Retention.GO_COLD, Long.MAX_VALUE, 16);
        List<Settings.ColdStore> stores =
                List.of(new Settings.ColdStore("bucket 0", "", ""), new Settings.ColdStore("bucket 1", "", ""));
        stage = new Stage(plan.with(plan.settings().toBuilder()
                .cold(new Settings.Cold(stores, 2, 1 << 30))
                .build()));
        stage.world.runFor(delayNs);
        MemberChanges changes = new MemberChanges(stage.venue);
        MemberChanges.Request request = changes.ask(changes.addition());
        stage.await("the standby is added", () -> !request.isAlive());
        Member standby = stage.venue.members.getLast();
        stage.await("the standby is in good standing", standby::hasStanding);
        return standby;
    }

    private void keepDamagingOldestSegmentOf(Member member) {
        stage.venue.storeRot.strikeAt(member.state().oldest());
        stage.world.after(200 * US, () -> keepDamagingOldestSegmentOf(member));
    }

    private void replay(double interleaving) {
        Plan plain = Plan.plain(3, 16 << 10);
        Settings settings =
                plain.settings().toBuilder().sessionWindowBytes(16 << 10).build();
        stage = new Stage(new Plan(3, 0, plain.retention(), settings, 50 * US, 100 * US, interleaving));
        while (stage.venue.chronicle.end() < 2 << 20) {
            stage.awaitSegments(1);
        }
        stage.gateway.finish();
        stage.read(stage.followers().getFirst(), From.START);
        new Homecoming(stage.venue, "every subscriber is at the end", _ -> true).require(Aftermath.LIMIT_NS);
    }
}
