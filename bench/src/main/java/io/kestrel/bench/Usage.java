package io.kestrel.bench;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;

/** A process's share of the machine, from its creation to the last {@link #sample} that found the process alive. */
final class Usage {
    private static final String PEAK_RESIDENT = "VmHWM:";

    private final long pid;
    private final long startNs = System.nanoTime();
    private final long startCpuNs;
    private double cores = Double.NaN;
    private double peakResidentMb = Double.NaN;

    Usage(long pid) {
        this.pid = pid;
        this.startCpuNs = cpuNs().orElse(0L);
    }

    void sample() {
        try {
            // A process that is dying has no memory, and so no such line.
            for (String line : Files.readAllLines(Path.of("/proc/" + pid + "/status"))) {
                if (line.startsWith(PEAK_RESIDENT)) {
                    peakResidentMb = Long.parseLong(line.replaceAll("\\D", "")) / 1024.0;
                    cpuNs().ifPresent(cpuNs -> cores = (double) (cpuNs - startCpuNs) / (System.nanoTime() - startNs));
                }
            }
        } catch (IOException _) {
            // It is gone, so the last sample stands.
        }
    }

    /** NaN if there is no sample. */
    double cores() {
        return cores;
    }

    /** In MiB, with its shared memory; NaN if there is no sample. */
    double peakResidentMb() {
        return peakResidentMb;
    }

    private Optional<Long> cpuNs() {
        return ProcessHandle.of(pid)
                .flatMap(process -> process.info().totalCpuDuration())
                .map(Duration::toNanos);
    }
}
