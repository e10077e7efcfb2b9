package io.kestrel.log.os;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

class BootClockTest {
    /** Prints the clock, in a process of its own. */
    static final class Printer {
        void main() {
            IO.println(new BootClock().nanoTime());
        }
    }

    /** Containers share their host's boot ID, so a node would take a change of namespace for time that had passed. */
    @Test
    void processInAnotherTimeNamespaceReadsTheSameClock() throws Exception {
        assumeTrue(startAYearAhead("true").waitFor() == 0, "This host allows no time namespaces.");
        String java = ProcessHandle.current().info().command().orElseThrow();
        BootClock clock = new BootClock();
        long beforeNs = clock.nanoTime();

        Process other = startAYearAhead(java, "-cp", System.getProperty("java.class.path"), Printer.class.getName());

        assertThat(other.waitFor()).isZero();
        assertThat(Long.parseLong(other.inputReader().readLine())).isBetween(beforeNs, clock.nanoTime());
    }

    @Test
    void bootClockKeepsPaceWithTheMonotonicClockWhileTheHostIsAwake() {
        BootClock clock = new BootClock();
        long outerStartNs = System.nanoTime();
        long startNs = clock.nanoTime();
        long innerStartNs = System.nanoTime();
        LockSupport.parkNanos(20_000_000);
        long innerNs = System.nanoTime() - innerStartNs;
        long elapsedNs = clock.nanoTime() - startNs;

        assertThat(elapsedNs).isBetween(innerNs, System.nanoTime() - outerStartNs);
    }

    private static Process startAYearAhead(String... command) throws IOException {
        ProcessBuilder builder =
                new ProcessBuilder("unshare", "--map-root-user", "--time", "--boottime=31536000", "--fork");
        builder.command().addAll(List.of(command));
        return builder.start();
    }
}
