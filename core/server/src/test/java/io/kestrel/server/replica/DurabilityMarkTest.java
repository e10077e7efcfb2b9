package io.kestrel.server.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.consensus.HardState;
import io.kestrel.consensus.Vouching;
import io.kestrel.log.DiskState;
import io.kestrel.log.Memory;
import io.kestrel.log.os.HostMemory;
import java.nio.file.Path;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DurabilityMarkTest {
    @TempDir
    Path folder;

    @Test
    void witnessInMemoryOfThisBootGivesStanding() {
        leaveWitness(host(true, 7));
        assertThat(testimonyOn(host(true, 7)).givesStanding()).isTrue();
    }

    @Test
    void witnessOnADiskGivesNoStandingButIsStillEvidence() {
        leaveWitness(host(false, 7));

        DurabilityMark.Testimony testimony = testimonyOn(host(false, 7));

        assertThat(testimony.givesStanding()).isFalse();
        assertThat(testimony.durable().position()).isEqualTo(800);
    }

    @Test
    void witnessOfAnotherBootSaysNothing() {
        leaveWitness(host(true, 7));
        assertThat(testimonyOn(host(true, 8))).isNull();
    }

    @Test
    void witnessThatNamesNoBootCountsOnlyInMemory() {
        leaveWitness(host(true, 0));
        assertThat(testimonyOn(host(true, 7)).givesStanding()).isTrue();

        leaveWitness(host(false, 0));
        assertThat(testimonyOn(host(false, 7))).isNull();
    }

    @Test
    void startThatCannotReadTheBootsIdKeepsTheWitnessAsEvidence() {
        leaveWitness(host(true, 7));

        DurabilityMark.Testimony testimony = testimonyOn(host(true, 0));

        assertThat(testimony.givesStanding()).isFalse();
        assertThat(testimony.durable().position()).isEqualTo(800);
        assertThat(testimonyOn(host(true, 8))).isNull();
    }

    @Test
    void failedDiskWithdrawsTheWitnessForGoodAndKeepsWhatItSays() {
        try (DurabilityMark witness = new DurabilityMark(host(true, 7), 1, 0)) {
            witness.record(HardState.blank(DiskState.INTACT), Vouching.NONE, 1, 800);
            witness.onDiskFailure();
            witness.giveStanding();
        }

        DurabilityMark.Testimony testimony = testimonyOn(host(true, 7));

        assertThat(testimony.givesStanding()).isFalse();
        assertThat(testimony.durable().position()).isEqualTo(800);
    }

    private static void leaveWitness(Memory memory) {
        try (DurabilityMark witness = new DurabilityMark(memory, 1, 0)) {
            witness.record(HardState.blank(DiskState.INTACT), Vouching.NONE, 1, 800);
            witness.giveStanding();
        }
    }

    private static DurabilityMark.Testimony testimonyOn(Memory memory) {
        try (DurabilityMark witness = new DurabilityMark(memory, 1, 0)) {
            return witness.resume();
        }
    }

    private Memory host(boolean isVolatile, long bootId) {
        return new BootedMemory(new HostMemory(folder.resolve("memory")), isVolatile, bootId);
    }

    private record BootedMemory(Memory files, boolean isVolatile, long bootId) implements Memory {
        @Override
        public UnsafeBuffer allocate(int bytes) {
            return files.allocate(bytes);
        }

        @Override
        public Region create(String name, int bytes) {
            return files.create(name, bytes);
        }

        @Override
        public Region open(String name, boolean writable) {
            return files.open(name, writable);
        }

        @Override
        public Inbox openInbox(String name, int bytes) {
            return files.openInbox(name, bytes);
        }

        @Override
        public Offer offer(String inbox, String name, int bytes) {
            return files.offer(inbox, name, bytes);
        }

        @Override
        public void remove(String name) {
            files.remove(name);
        }
    }
}
