package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Event;
import io.kestrel.client.Gateway;
import io.kestrel.client.GroupMember;
import io.kestrel.client.Kestrel;
import io.kestrel.client.Message;
import io.kestrel.client.SubscriptionGroup;
import io.kestrel.client.Via;
import io.kestrel.log.Filter;
import io.kestrel.log.From;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** What one handler throws, or leaves on the thread, and a close by another thread, change nothing that any member is given. */
@OneAtATime
class GroupHandlersIT {
    @AutoClose
    private static final ProcessCluster cluster = ProcessCluster.started(3);

    @Test
    void neighbourOutlivesACheckedExceptionAnErrorFromOnFailureAndAnInterrupt() {
        Desk checked = new Desk(() -> RandomMember.sneak(new IOException("Broken pipe")));
        Desk interrupter = new Desk(() -> Thread.currentThread().interrupt());
        Desk neighbour = new Desk(() -> assertThat(Thread.interrupted()).isFalse());
        try (Kestrel kestrel = cluster.connect(Via.AUTO)) {
            SubscriptionGroup group = kestrel.group();
            List<GroupMember> members = List.of(checked, interrupter, neighbour).stream()
                    .map(desk -> group.join(From.LIVE, Filter.client(100), desk))
                    .toList();
            Run.until("all have their places", () -> members.stream().allMatch(GroupMember::isLocated));

            Gateway gateway = kestrel.gateway(100);
            IntStream.range(0, 50).forEach(_ -> gateway.publish(new byte[8]));
            Run.until("the neighbour has all", () -> neighbour.positions.size() == 50 || neighbour.failure != null);
            Run.until("the thrower has been told", () -> checked.failure != null);

            assertThat(neighbour.failure).isNull();
            assertThat(checked.failure).hasCauseInstanceOf(IOException.class);
        }
    }

    @Test
    void memberThatAnotherThreadClosesHasSkippedNoEvent() {
        Filter filter = Filter.client(1).withEvents();
        try (Kestrel kestrel = cluster.connect(Via.AUTO)) {
            IntStream.range(0, 300).forEach(_ -> kestrel.gateway(1).publish(new byte[8]));
            SubscriptionGroup group = kestrel.group();
            Desk whole = new Desk(() -> {});
            group.join(From.START, filter, whole);
            Run.until("one has read far enough", () -> whole.positions.size() >= 600);

            List<Desk> closed = new ArrayList<>();
            for (int round = 0; round < 200; round++) {
                Desk desk = new Desk(() -> {});
                GroupMember member = group.join(From.START, filter, desk);
                for (long endNs = System.nanoTime() + Run.PATIENCE.toNanos(); desk.positions.size() <= round; ) {
                    assertThat(System.nanoTime() < endNs).isTrue();
                }
                member.close();
                closed.add(desk);
            }
            group.close();

            for (Desk desk : closed) {
                List<Long> got = List.copyOf(desk.positions);
                assertThat(got).isEqualTo(List.copyOf(whole.positions).subList(0, got.size()));
            }
        }
    }

    private static final class Desk implements GroupMember.Handler {
        final List<Long> positions = new CopyOnWriteArrayList<>();
        private final Runnable habit;
        volatile RuntimeException failure;

        Desk(Runnable habit) {
            this.habit = habit;
        }

        @Override
        public void onMessage(Message message) {
            positions.add(message.position());
            habit.run();
        }

        @Override
        public void onEvent(Event event) {
            positions.add(event.position());
        }

        @Override
        public void onFailure(RuntimeException why) {
            failure = why;
            throw new AssertionError("This desk throws on purpose.", why);
        }
    }
}
