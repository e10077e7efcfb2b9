package io.kestrel.checks;

import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.checks.Disaster.Site;
import io.kestrel.client.Bookmark;
import io.kestrel.client.KestrelException;
import io.kestrel.client.Message;
import io.kestrel.client.Subscriber;
import io.kestrel.client.Via;
import io.kestrel.log.Filter;
import io.kestrel.log.From;
import io.kestrel.server.relay.Relay;
import io.kestrel.sim.world.Folder;
import io.kestrel.sim.world.Machine;
import io.kestrel.sim.world.Program;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Key;
import io.kestrel.transport.Network;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A resume from a bookmark goes on if the stream contains what was read, and otherwise fails before any delivery. */
class BookmarkTest extends LossScenario {
    private static final String NOT_CONTAINED = "does not contain what was read";

    enum Route {
        NODE,
        NODE_FILTERED,
        NODE_HOST_FILTERED,
        RELAY,
        RELAY_FILTERED;

        Filter filter() {
            return name().endsWith("FILTERED") ? Filter.client(1) : Filter.ALL;
        }
    }

    @ParameterizedTest
    @EnumSource
    void bookmarkFromAnyRouteResumesAtTheNextMessageOnEveryOther(Route route) {
        begin(1, false);
        cluster.writer(2).publish(10);
        writer.publish(20);
        List<Bookmark> marks = new Reading(route, null).untilLast().marks;
        writer.publish(1);
        List<Long> positions = List.copyOf(writer.acknowledged.keySet());
        int others = route.filter().passesAllMessages() ? 10 : 0;

        for (Route other : Route.values()) {
            for (int read = 101; read <= 120; read++) {
                Bookmark mark = Bookmark.parse(marks.get(others + read - 1) + "\n");
                assertThat(new Reading(other, mark).untilLast().positions).isEqualTo(positions.subList(read, 121));
            }
        }
    }

    /** Some of these bookmarks lie where the second stream has a batch too, and the others inside one. */
    @ParameterizedTest
    @EnumSource
    void resumeFailsAfterARollbackThatWentOnPastTheBookmark(Route route) {
        List<Bookmark> marks = readAndRollBack(route, 50);
        writer = cluster.writer(1).publish(200);
        assertThat(writer.acknowledged.lastKey()).isGreaterThan(marks.getLast().position());

        for (Bookmark mark : marks.subList(100, 150)) {
            requireFailure(route, mark, NOT_CONTAINED);
        }
        assertThat(new Reading(route, marks.get(99)).untilLast().positions)
                .containsExactlyElementsOf(writer.acknowledged.keySet());
    }

    @ParameterizedTest
    @EnumSource(names = {"NODE", "RELAY_FILTERED"})
    void resumeFailsAfterARollbackThatEndsBeforeTheBookmark(Route route) {
        requireFailure(route, readAndRollBack(route, 50).getLast(), NOT_CONTAINED);
    }

    @ParameterizedTest
    @EnumSource
    void resumeFailsIfAnotherBatchOrPositionIsNamed(Route route) {
        begin(1, false);
        Bookmark mark = new Reading(route, null).untilLast().marks.getLast();

        requireFailure(route, altered(mark, 0, 1L << 40), NOT_CONTAINED);
        requireFailure(route, altered(mark, -8, 0), NOT_CONTAINED);
    }

    @Test
    void unfilteredResumeFailsIfOnlyTheBytesDiffer() {
        begin(1, false);
        Bookmark mark = new Reading(Route.NODE, null).untilLast().marks.getLast();

        requireFailure(Route.NODE, altered(mark, 0, 1), NOT_CONTAINED);
    }

    @Test
    void resumeFailsIfTheSourceLeavesTheBookmarksBatchOut() {
        begin(1, false);
        writer = cluster.writer(2).publish(1);
        Bookmark mark = new Reading(Route.NODE, null).untilLast().marks.getLast();

        requireFailure(Route.NODE_FILTERED, mark, "A filter must still pass");
    }

    @ParameterizedTest
    @EnumSource
    void bookmarkIsCheckedAgainstTheColdTier(Route route) {
        begin(1, true);
        Bookmark mark = new Reading(route, null).untilLast().marks.getLast();
        writer.publish(2000);
        cluster.await(
                "no disk has it",
                () -> cluster.sites.stream().allMatch(site -> site.state().oldest() > mark.position()));

        assertThat(new Reading(route, mark).untilLast().positions).hasSize(2000);
        requireFailure(route, altered(mark, 0, 1L << 40), NOT_CONTAINED);
    }

    @Test
    void bookmarksOnBothSidesOfAnAcceptedLossHold() {
        begin(1, true);
        writer.publish(500);
        Bookmark early = new Reading(Route.NODE, null).untilLast().marks.getFirst();
        cluster.world.runFor(2 * SECOND);
        acceptTheLossOfEveryDisk();
        writer = cluster.writer(1).publish(5);

        List<Bookmark> marks = new Reading(Route.NODE, early).untilLast().marks;

        assertThat(new Reading(Route.NODE, marks.get(marks.size() - 2)).untilLast().positions)
                .containsExactly(writer.acknowledged.lastKey());
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "128",
                "128@",
                "128@0000000000000001-0-0000000000000001",
                "8@0000000000000001-20-0000000000000001",
                "9999999999999999999@0000000000000001-20-0000000000000001",
                "128@0000000000000001-20-00000000"
            })
    void textThatIsNoBookmarkIsRefused(String text) {
        assertThatThrownBy(() -> Bookmark.parse(text))
                .isInstanceOf(KestrelException.class)
                .hasMessageContaining("is not a bookmark");
    }

    private static Bookmark altered(Bookmark mark, int bytes, long bits) {
        return new Bookmark(mark.position() + bytes, mark.streamId(), mark.batchPosition(), mark.checksum() ^ bits);
    }

    private List<Bookmark> readAndRollBack(Route route, int lostMessages) {
        begin(1, false);
        List<Folder> snapshots = cluster.sites.stream().map(Site::backUp).toList();
        writer.publish(lostMessages);
        List<Bookmark> marks = new Reading(route, null).untilLast().marks;
        writer.program.kill();
        cluster.stopRelayThatWouldRevealARollback();
        cluster.sites.forEach(site -> site.comeBackWith(snapshots.get(site.id)));
        cluster.relayHost.losePower();
        cluster.sites.forEach(Site::start);
        cluster.awaitHealthy();
        cluster.forgetStream();
        Program relay = cluster.relayHost.start("relay");
        new Relay(relay.host(), cluster.cluster, cluster.key(Grant.Role.RELAY, 0), relayAddress(), List.of())
                .workers()
                .forEach(relay::run);
        return marks;
    }

    private long relayAddress() {
        return cluster.cluster.relays().getFirst();
    }

    private void requireFailure(Route route, Bookmark mark, String words) {
        Reading reading = new Reading(route, mark);
        cluster.await("it fails twice", () -> reading.errors.size() >= 2);
        assertThat(reading.errors).allMatch(error -> error.contains(words));
        assertThat(reading.positions).isEmpty();
        assertThat(reading.subscriber.isLocated()).isFalse();
        reading.end();
    }

    private final class Reading implements Subscriber.Handler {
        final List<Long> positions = new ArrayList<>();
        final List<Bookmark> marks = new ArrayList<>();
        final List<String> errors = new ArrayList<>();
        final Subscriber subscriber;
        private final Program program;

        /** With no bookmark, it reads from the start. */
        Reading(Route route, Bookmark mark) {
            Machine host = route == Route.NODE_HOST_FILTERED ? site(0).host : cluster.outside;
            long feed = route.name().startsWith("RELAY") ? relayAddress() : cluster.cluster.feedAddress(0);
            Subscriber.Options options = new Subscriber.Options(Via.AUTO, List.of(feed)).with(route.filter());
            Key key = cluster.key(Grant.Role.SUBSCRIBE, 0);
            program = host.start("subscriber");
            Network network = program.host().networks().get();
            subscriber = mark == null
                    ? new Subscriber(program.host(), network, cluster.cluster, key, From.START, options)
                    : new Subscriber(program.host(), network, cluster.cluster, key, mark, options);
            Rig.run(program, network, () -> {
                try {
                    subscriber.poll(this);
                } catch (KestrelException e) {
                    errors.add(e.getMessage());
                }
            });
        }

        Reading untilLast() {
            cluster.await(
                    "it has read all", () -> !errors.isEmpty() || positions.contains(writer.acknowledged.lastKey()));
            assertThat(errors).isEmpty();
            end();
            return this;
        }

        void end() {
            program.execute(subscriber::close);
            program.kill();
        }

        @Override
        public void onMessage(Message message) {
            positions.add(message.position());
            marks.add(subscriber.bookmark().orElseThrow());
            assertThat(marks.getLast().position()).isEqualTo(message.nextPosition());
        }
    }
}
