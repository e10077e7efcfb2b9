package io.kestrel.sim;

import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.archive.cold.Index;
import io.kestrel.log.Counter;
import io.kestrel.sim.world.ObjectDamage;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node gives up committed bytes only on proof, whatever its leader or its peers keep. */
class DeletionScenarioTest {
    private static final long DAY_NS = TimeUnit.DAYS.toNanos(1);
    private static final long LONG = 1000 * SECOND;
    private static final int SEGMENT = 16 << 10;

    private Stage stage;
    /** The one node that has {@code expire_by_size}. */
    private Member small;

    private Member first;
    private Member second;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void followerCopiesFromItsPeerWhatTheLeaderNoLongerKeeps(boolean isWiped) {
        letNodeThatKeepsLessLead();
        first.kill();
        if (isWiped) {
            stage.damage.wipe(first, true);
        }
        stage.awaitSegments(20);

        first.start();

        awaitLevel(first);
        assertThat(first.count(Counter.RESETS)).isZero();
        assertThat(first.state().oldest()).isZero();
    }

    @Test
    void followerThatMustStartAfreshKeepsItsFilesAndGetsAllBackWhenItsPeerReturns() {
        startAfreshWhileThePeerIsDown();
        assertThat(first.drive.folder().names()).contains("0000000000000000.0.aside");

        second.start();

        stage.await(
                "it has the whole stream again",
                () -> first.state().oldest() == 0 && first.firstLacking(30L * SEGMENT) < 0);
        stage.await("nothing is left aside", () -> filesAside(first).isEmpty());
    }

    @Test
    void nodeThatTakesSegmentsBackNeverStartsAtOneThatItLacks() {
        letNodeThatKeepsLessLead();
        stage.awaitSegments(30);
        long oldest = small.state().oldest();
        Tools.restartWithBudget(stage.venue, small, 1000, false);
        stage.await(
                "it has taken one back",
                () -> small.state() != null && small.state().oldest() < oldest - SEGMENT);

        first.kill();
        second.kill();
        stage.world.runFor(SECOND);

        assertThat(small.state().oldest()).isPositive();
        assertThat(small.firstLacking(oldest)).isNegative();
    }

    @Test
    void filesThatWereSetAsideGoWhenTheyAreTooOld() {
        startAfreshWhileThePeerIsDown();

        stage.gateway.finish();
        stage.passTime(31 * DAY_NS);

        stage.await("nothing is left aside", () -> filesAside(first).isEmpty());
    }

    @Test
    void crashWhileTheLogIsSetAsideLosesNoFile() {
        for (int steps = 1; steps < 150; steps += 7) {
            letNodeThatKeepsLessLead();
            long held = first.state().commit() / SEGMENT;
            first.kill();
            stage.awaitSegments(20);
            second.kill();
            int crashAfter = steps;
            stage.venue.aim((moment, member) -> {
                if (moment == Moment.DROPPED_LOG) {
                    stage.venue.aim(null);
                    stage.faults.crashInDiskCall(first, crashAfter, first::kill);
                }
            });
            first.start();
            stage.await("it has crashed", () -> !first.isRunning());

            first.start();

            stage.awaitSegments(4);
            assertThat(filesAside(first)).hasSizeGreaterThanOrEqualTo((int) held);
        }
    }

    @Test
    void damageThatNoPeerCanRepairForNowCostsNoSoundSegment() {
        letNodeThatKeepsLessLead();
        stage.awaitSegments(20);
        second.kill();
        stage.damage.flipBit(first, 2L * SEGMENT + 100);
        stage.await("it is found", () -> first.count(Counter.DAMAGED_STRIDES) > 0);
        stage.world.runFor(3 * SECOND);
        assertThat(first.state().oldest()).isZero();

        second.start();

        stage.await("it is repaired", () -> first.firstLacking(10L * SEGMENT) < 0);
    }

    @Test
    void expiryBySizeIsNoProofWhileTheNodeIsWithinItsBudget() {
        letNodeThatKeepsLessLead();
        Tools.restartWithBudget(stage.venue, first, 1000, true);
        stage.awaitSegments(20);
        second.kill();
        stage.damage.flipBit(first, 2L * SEGMENT + 100);
        stage.await("it is found", () -> first.count(Counter.DAMAGED_STRIDES) > 0);
        stage.world.runFor(SECOND);
        assertThat(first.state().oldest()).isZero();

        second.start();
        stage.await("it is repaired", () -> first.firstLacking(10L * SEGMENT) < 0);
        first.kill();
        stage.awaitSegments(20);
        second.kill();
        first.start();
        stage.awaitSegments(4);
        assertThat(filesAside(first)).contains("0000000000000000.0.aside");

        second.start();
        stage.await("it has taken them back", () -> first.state().oldest() == 0);
    }

    @Test
    void damageOnTheLargestDiskIsRepairedFromTheStoreAndSkipsNoSecondLook() {
        stage = stageOfLastCopies(Plan.cold(3, Plan.Retention.GO_COLD));
        Member large = stage.followers().getLast();
        Tools.restartWithBudget(stage.venue, large, 90, false);
        stage.awaitSegments(40);
        assertThat(stage.venue.bucket.objects().remove(Index.name(10L * SEGMENT)))
                .isNotNull();

        stage.damage.flipBit(large, 2L * SEGMENT + 100);

        stage.await("it is repaired", () -> large.count(Counter.REPAIRED_STRIDES) > 0);
        stage.await("the lost segment has left the disk", () -> large.state().oldest() > 10L * SEGMENT);
        assertThat(stage.venue.bucket.objects()).containsKey(Index.name(10L * SEGMENT));
        stage.finish();
    }

    @Test
    void overtakenFollowerUploadsWhatTheStoreLacksBeforeItsCopyGoes() {
        stage = stageOfLastCopies(Plan.cold(3, Plan.Retention.GO_COLD));
        stage.awaitSegments(6);
        Member away = stage.followers().getLast();
        away.kill();
        stage.awaitSegments(30);
        assertThat(stage.venue.bucket.objects().remove(Index.name(2L * SEGMENT)))
                .isNotNull();

        away.start();

        stage.await(
                "it is in the store again", () -> stage.venue.bucket.objects().containsKey(Index.name(2L * SEGMENT)));
        stage.await("nothing is left aside", () -> filesAside(away).isEmpty());
        stage.finish();
    }

    @Test
    void uploadThatDoesNotReadBackIsNotVouchedForByTheIndexOfALostOne() {
        stage = new Stage(Plan.cold(3, Plan.Retention.GO_COLD, 30 * DAY_NS, 48));
        stage.awaitSegments(10);
        long lost = 2L * SEGMENT;
        ObjectDamage.OBJECT_IS_LOST.apply(stage.venue.bucket.objects(), lost, SEGMENT);
        stage.awaitSegments(18);
        stage.faults.troubleStore(stage.venue.fabric.machines(), 0, 0, LONG);
        stage.venue.bucket.damageUploads(1);

        stage.world.runFor(4 * SECOND);

        assertThat(stage.venue.members).allMatch(member -> member.state().oldest() <= lost);
        stage.faults.heal();
        stage.awaitSegments(10);
        stage.finish();
    }

    /** A checkpoint of these small segments has room for 42 epochs. */
    @Test
    void followerThatMissedMoreElectionsThanTheLeaderRemembersKeepsItsLog() {
        stage = new Stage(Plan.plain(3, SEGMENT));
        stage.awaitSegments(6);
        Member away = stage.followers().getLast();
        away.kill();
        for (int election = 0; election < 50; election++) {
            handOverTo(stage.followers().stream()
                    .filter(Member::isRunning)
                    .findFirst()
                    .orElseThrow());
        }

        away.start();

        awaitLevel(away);
        assertThat(away.count(Counter.RESETS)).isZero();
        stage.finish();
    }

    /** These scenarios themselves leave old segments on a minority of disks, which the checker allows only for expiry. */
    private static Stage stageOfLastCopies(Plan p) {
        return new Stage(new Plan(
                p.nodes(), 0, Plan.Retention.EXPIRE_BY_AGE, p.settings(), p.networkLatencyNs(), p.diskLatencyNs(), 0));
    }

    private void letNodeThatKeepsLessLead() {
        stage = stageOfLastCopies(Plan.plain(3, SEGMENT));
        small = stage.followers().getFirst();
        Tools.restartWithBudget(stage.venue, small, 12, true);
        stage.awaitSegments(6);
        handOverTo(small);
        first = stage.followers().getFirst();
        second = stage.followers().getLast();
    }

    /** The leader has dropped what this follower needs next, and needs it for a majority. */
    private void startAfreshWhileThePeerIsDown() {
        letNodeThatKeepsLessLead();
        first.kill();
        stage.awaitSegments(20);
        second.kill();
        first.start();
        stage.awaitSegments(4);
        assertThat(first.count(Counter.RESETS)).isOne();
    }

    private void handOverTo(Member successor) {
        Operator.start(stage.venue, stage.venue.clientHosts.getFirst(), OptionalInt.of(successor.id));
        stage.await("it leads", successor::leads);
        stage.awaitService();
    }

    private void awaitLevel(Member member) {
        long end = stage.venue.chronicle.end();
        stage.await("it is level", () -> member.hasStanding() && member.state().commit() >= end);
    }

    private static List<String> filesAside(Member member) {
        return member.drive.folder().names().stream()
                .filter(name -> name.endsWith(".aside"))
                .toList();
    }
}
