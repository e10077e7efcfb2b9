package io.kestrel.bench;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;

/** A process's share of the machine, from when this was made to the last {@link #sample} that found it alive. */
final class Usage {
    private static final String PEAK_RESIDENT = "VmHWM:";
    private static final String RESIDENT = "VmRSS:";

    private final long pid;
    private final long startNs = System.nanoTime();
    private final long startCpuNs;
    private final double firstResidentMb;
    private double cores = Double.NaN;
    private double residentMb = Double.NaN;
    private double peakResidentMb = Double.NaN;

    Usage(long pid) {
        this.pid = pid;
        this.startCpuNs = cpuNs().orElse(0L);
        sample();
        this.firstResidentMb = residentMb;
        this.cores = Double.NaN; // no time has passed yet
    }

    void sample() {
        try {
            // A process that is dying has no memory, and so no such line.
            for (String line : Files.readAllLines(Path.of("/proc/" + pid + "/status"))) {
                if (line.startsWith(RESIDENT)) {
                    residentMb = megabytes(line);
                } else if (line.startsWith(PEAK_RESIDENT)) {
                    peakResidentMb = megabytes(line);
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

    double firstResidentMb() {
        return firstResidentMb;
    }

    double residentMb() {
        return residentMb;
    }

    private static double megabytes(String line) {
        return Long.parseLong(line.replaceAll("\\D", "")) / 1024.0;
    }

    private Optional<Long> cpuNs() {
        return ProcessHandle.of(pid)
                .flatMap(process -> process.info().totalCpuDuration())
                .map(Duration::toNanos);
    }
}
