package io.kestrel.cli.doctor;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.cluster.Diagnosis;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HostAssumptionsTest {
    @TempDir
    Path root;

    @Test
    void physicalHostWithCorrectingMemoryAndASynchronizedClockPasses() throws IOException {
        Files.createDirectories(root.resolve("sys/devices/system/edac/mc/mc0"));
        setProcessorFlags("fpu aes");

        assertThat(new HostAssumptions(root, 0).diagnoses())
                .map(Diagnosis::level)
                .containsOnly(Diagnosis.Level.OK);
    }

    @Test
    void eachAssumptionThatMayNotHoldGetsAWarning() throws IOException {
        setProcessorFlags("fpu hypervisor aes");

        assertThat(new HostAssumptions(root, HostAssumptions.CLOCK_UNSYNCHRONIZED).diagnoses())
                .filteredOn(diagnosis -> diagnosis.level() == Diagnosis.Level.WARN)
                .map(Diagnosis::check)
                .containsExactly("memory errors", "wall clock", "snapshots");
    }

    private void setProcessorFlags(String flags) throws IOException {
        Files.writeString(
                Files.createDirectories(root.resolve("proc")).resolve("cpuinfo"), "flags\t\t: " + flags + "\n");
    }
}
