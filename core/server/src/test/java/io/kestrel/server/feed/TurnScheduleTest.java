package io.kestrel.server.feed;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TurnScheduleTest {
    private static final Due AT_ONCE = new Due(TurnSchedule.AT_ONCE, TurnSchedule.NEVER);

    private record Due(long commit, long timeNs) {}

    @Test
    void scheduleFindsTheSameReaderAsAScanOfAll() {
        SplittableRandom random = new SplittableRandom(1);
        TurnSchedule schedule = new TurnSchedule();
        List<Due> readers = new ArrayList<>();
        for (int step = 0; step < 100_000; step++) {
            if (readers.isEmpty() || random.nextInt(300) == 0) {
                schedule.add(readers.size());
                if (Integer.bitCount(readers.size()) == 1) {
                    readers.replaceAll(_ -> AT_ONCE);
                }
                readers.add(AT_ONCE);
            } else if (random.nextInt(1000) == 0) {
                readers.removeLast();
                readers.replaceAll(_ -> AT_ONCE);
                schedule.reset(readers.size());
            } else {
                int reader = random.nextInt(readers.size());
                Due due = new Due(random.nextInt(1000), random.nextInt(1000));
                readers.set(reader, due);
                schedule.set(reader, due.commit, due.timeNs);
            }
            int from = random.nextInt(readers.size() + 2);
            long commit = random.nextInt(50);
            long nowNs = random.nextInt(50);
            assertThat(schedule.nextDue(from, commit, nowNs))
                    .isEqualTo(IntStream.range(from, readers.size())
                            .filter(i -> readers.get(i).commit <= commit || readers.get(i).timeNs <= nowNs)
                            .findFirst()
                            .orElse(TurnSchedule.NONE));
        }
    }

    @Test
    void roundVisitsEveryDueReaderOnceThoughItsStartHasLeft() {
        TurnSchedule ofThree = new TurnSchedule();
        ofThree.reset(3);
        for (int start = 0; start < 10; start++) {
            List<Integer> visited = new ArrayList<>();
            for (int reader = ofThree.firstOfRound(start, 0, 0);
                    reader != TurnSchedule.NONE;
                    reader = ofThree.nextOfRound(reader, start, 0, 0)) {
                visited.add(reader);
            }

            assertThat(visited).containsExactlyInAnyOrder(0, 1, 2);
        }
    }
}
