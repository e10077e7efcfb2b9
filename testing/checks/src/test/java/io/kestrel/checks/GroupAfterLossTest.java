package io.kestrel.checks;

import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.checks.Disaster.Site;
import io.kestrel.client.Block;
import io.kestrel.client.GroupMember;
import io.kestrel.client.Message;
import io.kestrel.client.Subscriber;
import io.kestrel.client.SubscriberGroup;
import io.kestrel.client.subscribe.ExpiredException;
import io.kestrel.client.subscribe.LostException;
import io.kestrel.log.Filter;
import io.kestrel.log.From;
import io.kestrel.sim.world.Folder;
import io.kestrel.sim.world.Machine;
import io.kestrel.sim.world.Program;
import io.kestrel.transport.Grant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** When a part of the stream is lost or expires, only the members that needed it end, though they share a reader with others. */
class GroupAfterLossTest extends LossScenario {
    private SubscriberGroup group;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void memberThatWaitsAtALostPositionEndsAndThoseBeforeItReadAcrossTheLoss(boolean hasMemory) {
        begin(1, false);
        List<Long> expected = new ArrayList<>(writer.publish(200).acknowledged.keySet());
        cluster.world.runFor(100 * MS);
        Folder copy = site(2).backUp();
        writer.publish(200);
        open(hasMemory);
        List<Member> early = List.of(join(From.START, new Member()), join(From.START, new BlockMember()));
        pollUntil(() -> !early.getFirst().positions.isEmpty());
        Member ahead = join(From.number(310), new Member());
        pollUntil(() -> ahead.member.isLocated() && group.readers() == 1);
        assertThat(early.getFirst().positions).hasSizeLessThan(300);

        cluster.sites.forEach(Site::wipe);
        site(2).comeBackWith(copy);
        flag(0);
        site(1).start();
        site(2).start();
        cluster.awaitHealthy();
        expected.addAll(cluster.writer(2).publish(300).acknowledged.keySet());
        pollUntil(() -> ahead.failure != null && early.stream().allMatch(member -> member.has(expected.getLast())));

        assertThat(ahead.failure).isInstanceOf(LostException.class);
        assertThat(ahead.positions).allMatch(writer.acknowledged::containsKey);
        early.forEach(member -> assertThat(member.positions).isEqualTo(expected));
    }

    @Test
    void memberThatWaitsForAReplayGoesOnAloneWhenThatExpires() {
        cluster = new Disaster(1, 3, false, 2 * SECOND);
        writer = cluster.writer(1).publish(300);
        open(false);
        List<Member> early = List.of(join(From.START, new Member()), join(From.START, new BlockMember()));
        pollUntil(() -> !early.getFirst().positions.isEmpty());
        for (int round = 0; round < 5; round++) {
            cluster.world.runFor(SECOND);
            writer.publish(200);
        }
        long first = writer.publish(1).acknowledged.lastKey();
        writer.publish(100);

        Member recent = join(From.position(first), new Member());
        pollUntil(() -> recent.has(writer.acknowledged.lastKey()) && early.getFirst().failure != null);

        early.forEach(member -> assertThat(member.failure).isInstanceOf(ExpiredException.class));
        assertThat(recent.positions)
                .containsExactlyElementsOf(writer.acknowledged.tailMap(first).keySet());
    }

    @Test
    void membersThatWaitAtManyExpiredPlacesAreAllToldAtOnce() {
        cluster = new Disaster(1, 3, false, 2 * SECOND);
        writer = cluster.writer(1).publish(1500);
        open(false);
        List<Member> late = LongStream.range(0, 40)
                .mapToObj(rank -> join(From.number(1 + rank * 35), new Member()))
                .toList();
        pollUntil(() -> late.stream().allMatch(each -> each.member.isLocated()) && group.readers() == 1);
        for (int round = 0; round < 5; round++) {
            cluster.world.runFor(SECOND);
            writer.publish(200);
        }

        long startNs = cluster.world.nowNs();
        pollUntil(() -> late.stream().allMatch(each -> each.failure instanceof ExpiredException));
        assertThat(cluster.world.nowNs() - startNs).isLessThan(4 * SECOND);
    }

    /** Behind a thin link, so that a replay can be caught under way. */
    private void open(boolean hasMemory) {
        Machine host = hasMemory ? cluster.relayHost : cluster.outside;
        cluster.sites.forEach(site -> cluster.fabric.throttle(site.host, host, 300_000, 64_000));
        Program program = host.start("group");
        group = new SubscriberGroup(
                program.host(),
                program.host().networks().get(),
                cluster.cluster,
                cluster.key(Grant.Role.SUBSCRIBE, 0),
                Subscriber.Options.DEFAULTS);
    }

    private Member join(From from, Member added) {
        added.member = group.join(from, Filter.ALL, added);
        return added;
    }

    private void pollUntil(BooleanSupplier condition) {
        for (long endNs = cluster.world.nowNs() + 30 * SECOND; !condition.getAsBoolean(); ) {
            assertThat(cluster.world.nowNs()).isLessThan(endNs);
            cluster.world.runFor(group.poll() == 0 ? MS : MS / 100);
        }
    }

    private static class Member implements GroupMember.Handler {
        final List<Long> positions = new ArrayList<>();
        GroupMember member;
        RuntimeException failure;

        boolean has(long position) {
            return positions.contains(position);
        }

        @Override
        public void onMessage(Message message) {
            positions.add(message.position());
        }

        @Override
        public void onFailure(RuntimeException why) {
            failure = why;
        }
    }

    private static final class BlockMember extends Member implements GroupMember.BlockHandler {
        @Override
        public void onBlock(Block block) {
            block.forEach(this);
        }
    }
}
