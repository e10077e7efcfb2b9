package io.kestrel.checks;

import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.checks.Disaster.Site;
import io.kestrel.client.GroupMember;
import io.kestrel.client.Message;
import io.kestrel.client.Subscriber;
import io.kestrel.client.SubscriberGroup;
import io.kestrel.client.Via;
import io.kestrel.log.Filter;
import io.kestrel.log.From;
import io.kestrel.log.Geometry;
import io.kestrel.sim.world.Program;
import io.kestrel.transport.Grant;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

/** A group that is tied to a node which keeps less than the others learns what is missing as soon as a lone reader does, after 3 s. */
class GroupMissingTest extends UnequalDisksScenario {
    private Site small;
    private SubscriberGroup group;

    @Test
    void membersThatNeedTheSameMissingBytesAreToldTogether() {
        Member served = beginAReplayThatStalls();
        List<Member> members = List.of(served, waitFor(served.last + 2), waitFor(served.last + 3));
        Geometry geometry = cluster.cluster.settings().geometry();
        assertThat(members.getLast().member.position()).isLessThan(geometry.strideEnd(served.member.position()));

        letTheNodeDropTheStart();

        pollUntil(4 * SECOND, () -> members.stream().allMatch(member -> member.failure != null));
        members.forEach(member -> assertThat(member.failure).hasMessageContaining("is missing"));
    }

    @Test
    void memberThatWaitsBeyondWhatIsMissingGoesOn() {
        Member served = beginAReplayThatStalls();
        Member ahead = waitFor(200);

        letTheNodeDropTheStart();
        assertThat(ahead.member.position()).isGreaterThan(small.state().oldest());

        pollUntil(4 * SECOND, () -> served.failure != null && ahead.last == writer.acknowledged.size());
        assertThat(served.failure).hasMessageContaining("is missing");
        assertThat(ahead.failure).isNull();
    }

    /** After its first messages, the path carries searches but none of the stream. */
    private Member beginAReplayThatStalls() {
        begin(new Disaster(1, 3, false));
        small = cluster.sites.getFirst();
        limitBySize(List.of(small));
        for (int i = 0; i < 20; i++) {
            writer.publish(1);
            cluster.world.runFor(10 * MS);
        }
        publish(190);
        Program program = cluster.outside.start("group");
        group = new SubscriberGroup(
                program.host(),
                program.host().networks().get(),
                cluster.cluster,
                cluster.key(Grant.Role.SUBSCRIBE, 0),
                new Subscriber.Options(Via.UDP, List.of(cluster.cluster.feedAddress(small.id))));
        cluster.fabric.throttle(small.host, cluster.outside, 100_000, 2000);
        Member first = new Member(1);
        pollUntil(SECOND, () -> first.last > 0);
        cluster.fabric.narrow(small.host, cluster.outside, 220);
        long drainedNs = cluster.world.nowNs() + 50 * MS;
        pollUntil(SECOND, () -> cluster.world.nowNs() >= drainedNs);
        return first;
    }

    private Member waitFor(long number) {
        Member later = new Member(number);
        pollUntil(SECOND, () -> later.member.isLocated() && group.readers() == 1);
        return later;
    }

    private void letTheNodeDropTheStart() {
        while (small.state().oldest() == 0) {
            writer.publish(10);
            cluster.world.runFor(20 * MS);
        }
        cluster.fabric.throttle(small.host, cluster.outside, 100_000_000, 1_000_000);
        cluster.fabric.narrow(small.host, cluster.outside, Integer.MAX_VALUE);
    }

    private void pollUntil(long patienceNs, BooleanSupplier condition) {
        for (long endNs = cluster.world.nowNs() + patienceNs; !condition.getAsBoolean(); ) {
            assertThat(cluster.world.nowNs()).isLessThan(endNs);
            cluster.world.runFor(group.poll() == 0 ? MS : MS / 100);
        }
    }

    private final class Member implements GroupMember.Handler {
        final GroupMember member;
        long last;
        RuntimeException failure;

        Member(long number) {
            member = group.join(From.number(number), Filter.ALL, this);
        }

        @Override
        public void onMessage(Message message) {
            last = message.number();
        }

        @Override
        public void onFailure(RuntimeException why) {
            failure = why;
        }
    }
}
