package io.kestrel.checks;

import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.GroupMember;
import io.kestrel.client.Message;
import io.kestrel.client.Subscriber;
import io.kestrel.client.SubscriberGroup;
import io.kestrel.log.Filter;
import io.kestrel.log.From;
import io.kestrel.sim.world.Bucket;
import io.kestrel.sim.world.Program;
import io.kestrel.transport.Grant;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No member of a group waits without end, or untold, because of where its neighbours are. {@code behind_after} is 1 s. */
class GroupWaitTest extends ColdScenario {
    private SubscriberGroup group;
    private int mostReaders;

    @Test
    void placesThatNoNodeCanSupplyAreAllToldAndKeepNoOtherMemberOut() {
        begin(new Disaster(1, 3, true));
        publish(1500);
        cluster.bucket.trouble(_ -> true, 1, 0);
        open();

        List<Member> old = joinAtEach(LongStream.range(1, 101).map(rank -> 4 * rank));
        Member recent = join(From.number(1500), Filter.ALL);

        pollUntil(2 * SECOND, () -> !recent.numbers.isEmpty() && old.stream().allMatch(Member::isBehind));
        pollFor(10 * SECOND);
        old.forEach(member -> assertThat(member.notices).containsExactly("lost"));
        assertThat(mostReaders).isLessThanOrEqualTo(17);

        cluster.bucket.heal();
        pollUntil(60 * SECOND, () -> old.stream().allMatch(member -> member.numbers.contains(1500L)));
        old.forEach(member -> member.requireAllUpTo(1500));
        assertThat(old).noneMatch(Member::isBehind);
    }

    @Test
    void everyMemberThatJoinsInAnOutageIsTold() {
        begin(new Disaster(1, 3, false));
        publish(200);
        cluster.sites.forEach(site -> cluster.fabric.cut(site.host, cluster.outside));
        cluster.relay.kill();
        open();

        List<Member> members = joinAtEach(LongStream.range(1, 101));
        pollUntil(1300 * MS, () -> members.stream().allMatch(Member::isBehind));
        pollFor(5 * SECOND);
        cluster.sites.forEach(site -> cluster.fabric.mend(site.host, cluster.outside));
        pollUntil(5 * SECOND, () -> members.stream().allMatch(member -> member.numbers.contains(200L)));

        members.forEach(member -> member.requireAllUpTo(200));
        members.forEach(member -> assertThat(member.notices).containsExactly("lost", "found"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void memberThatWaitsForAReplayGoesOnAloneIfThatIsStuckOrSlow(boolean isStuck) {
        begin(new Disaster(1, 3, true));
        publish(4000);
        cluster.bucket.limitBandwidth(50_000, Bucket.Sharing.ALL_CALLS);
        open();
        Member early = join(From.START, Filter.ALL);
        pollUntil(30 * SECOND, () -> !early.numbers.isEmpty());
        Member recent = join(From.number(3700), Filter.ALL);
        pollUntil(SECOND, () -> recent.member.isLocated() && group.readers() == 1);
        assertThat(recent.numbers).doesNotContain(4000L);

        cluster.bucket.trouble(_ -> true, isStuck ? 1 : 0, 0);
        pollUntil(isStuck ? 4 * SECOND : 6 * SECOND, () -> recent.numbers.contains(4000L));

        recent.requireAllUpTo(4000);
        assertThat(recent.isBehind()).isFalse();
        assertThat(early.numbers).doesNotContain(3700L);
    }

    @Test
    void memberDoesNotGoBackToAReplayThatKeepsLosingItsSource() {
        begin(new Disaster(1, 3, true));
        publish(4000);
        cluster.sites.forEach(site -> cluster.fabric.throttle(site.host, cluster.outside, 50_000, 32_000));
        open();
        Member early = join(From.START, Filter.ALL);
        pollUntil(30 * SECOND, () -> !early.numbers.isEmpty());
        Member recent = join(From.number(3500), Filter.ALL);
        pollUntil(5 * SECOND, () -> recent.member.isLocated() && group.readers() == 1);

        cluster.bucket.trouble(_ -> true, 1, 0);
        pollUntil(10 * SECOND, () -> group.readers() == 2);
        cluster.bucket.heal();
        pollUntil(20 * SECOND, () -> recent.numbers.contains(4000L));

        recent.requireAllUpTo(4000);
        assertThat(recent.notices).containsExactly("lost", "found");
    }

    @Test
    void memberThatStartedAtATimeKeepsItsPositionThoughNothingHasPassedItsFilter() {
        begin(new Disaster(1, 3, false, 2 * SECOND));
        publish(100);
        open();
        long nowNs = cluster.outside.start("clock").host().wallClock().nanoTime();
        Member quiet = join(From.time(Instant.EPOCH.plusNanos(nowNs)), Filter.client(2));
        for (int round = 0; round < 50; round++) {
            writer.publish(20);
            pollFor(SECOND / 5);
        }

        quiet.member.stepAside();
        // The notice of an outage is the only call of its handler, and so a chance to move it.
        cluster.fabric.machines().forEach(host -> cluster.fabric.cut(host, cluster.outside));
        pollFor(2 * SECOND);
        cluster.fabric.machines().forEach(host -> cluster.fabric.mend(host, cluster.outside));
        pollFor(3 * SECOND);
        cluster.writer(2).publish(1);
        pollUntil(SECOND, () -> !quiet.numbers.isEmpty());

        assertThat(quiet.member.isAside()).isTrue();
        assertThat(quiet.numbers).containsExactly(1101L);
    }

    @Test
    void slowMembersBeyondTheLimitOfReadersTakeTurns() {
        begin(new Disaster(1, 3, false));
        publish(10);
        open();
        List<Member> members = joinAtEach(LongStream.generate(() -> 1).limit(200));
        pollUntil(SECOND, () -> members.stream().allMatch(member -> member.numbers.size() == 10));

        members.forEach(each -> each.member.stepAside());
        pollFor(10 * MS);
        writer.publish(10);
        pollUntil(5 * SECOND, () -> members.stream().allMatch(member -> member.numbers.size() == 20));

        members.forEach(member -> member.requireAllUpTo(20));
        assertThat(mostReaders).isEqualTo(64);
    }

    private void open() {
        Program program = cluster.outside.start("group");
        group = new SubscriberGroup(
                program.host(),
                program.host().networks().get(),
                cluster.cluster,
                cluster.key(Grant.Role.SUBSCRIBE, 0),
                Subscriber.Options.DEFAULTS);
    }

    private List<Member> joinAtEach(LongStream numbers) {
        return numbers.mapToObj(number -> join(From.number(number), Filter.ALL)).toList();
    }

    private Member join(From from, Filter filter) {
        Member added = new Member(from.value());
        added.member = group.join(from, filter, added);
        return added;
    }

    private void pollFor(long durationNs) {
        long endNs = cluster.world.nowNs() + durationNs;
        pollUntil(2 * durationNs, () -> cluster.world.nowNs() >= endNs);
    }

    private void pollUntil(long patienceNs, BooleanSupplier condition) {
        for (long endNs = cluster.world.nowNs() + patienceNs; !condition.getAsBoolean(); ) {
            assertThat(cluster.world.nowNs()).isLessThan(endNs);
            cluster.world.runFor(group.poll() == 0 ? MS : MS / 100);
            mostReaders = Math.max(mostReaders, group.readers());
        }
    }

    private static final class Member implements GroupMember.Handler {
        final List<Long> numbers = new ArrayList<>();
        final List<String> notices = new ArrayList<>();
        private final long first;
        GroupMember member;

        Member(long first) {
            this.first = first;
        }

        boolean isBehind() {
            return member.isBehind();
        }

        void requireAllUpTo(long last) {
            assertThat(numbers)
                    .isEqualTo(LongStream.rangeClosed(first, last).boxed().toList());
        }

        @Override
        public void onMessage(Message message) {
            numbers.add(message.number());
        }

        @Override
        public void onSourceLost(long position) {
            notices.add("lost");
        }

        @Override
        public void onSourceFound(long position) {
            notices.add("found");
        }
    }
}
