package io.kestrel.log.os;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.log.Memory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RosterTest {
    private static final int BYTES = 24;

    @TempDir
    Path folder;

    @Test
    void rosterShowsWhatMembersWriteAndForgetsThoseThatUnmap() {
        HostMemory memory = new HostMemory(folder);
        try (Memory.Roster roster = memory.openRoster("readers", BYTES);
                Memory.Offer stays = memory.offer("readers", "reader", BYTES)) {
            stays.stopWaiting();
            stays.buffer().putLong(0, 1);
            try (Memory.Offer ofOtherSize = memory.offer("readers", "reader", BYTES + 8);
                    Memory.Offer leaves = memory.offer("readers", "reader", BYTES)) {
                ofOtherSize.buffer().putLong(0, 9);
                leaves.buffer().putLong(0, 2);
                awaitFirstWords(roster, List.of(1L, 2L));
            }
            stays.buffer().putLong(0, 3);

            awaitFirstWords(roster, List.of(3L));
        }
        assertThat(folder).isEmptyDirectory();
    }

    private static void awaitFirstWords(Memory.Roster roster, List<Long> expected) {
        List<Long> words = new ArrayList<>();
        long deadlineNs = System.nanoTime() + TimeUnit.SECONDS.toNanos(20);
        while (!words.equals(expected) && System.nanoTime() < deadlineNs) {
            LockSupport.parkNanos(1_000_000);
            words.clear();
            roster.forEach(region -> words.add(region.getLong(0)));
        }
        assertThat(words).isEqualTo(expected);
    }
}
