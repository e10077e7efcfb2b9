package io.kestrel.cli.serve;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.Run;
import io.kestrel.cli.metrics.Watchdog;
import io.kestrel.client.Settings;
import io.kestrel.transport.Network;
import io.kestrel.transport.Worker;
import io.kestrel.transport.os.UdpNetwork;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class CrewTest {
    private final CompletableFuture<Void> called = new CompletableFuture<>();
    private final CompletableFuture<Boolean> otherRanOn = new CompletableFuture<>();

    @Test
    void threadThatHangsNeitherKeepsTheOthersRunningNorIsWaitedFor() {
        try (Network first = new UdpNetwork();
                Network second = new UdpNetwork()) {
            Worker hung = new Chore("crew-test-hung", first, () -> {
                called.complete(null);
                otherRanOn.completeOnTimeout(true, 30, TimeUnit.SECONDS).join();
            });
            Worker other = new Chore("crew-test-other", second, () -> {});
            Crew crew = new Crew(List.of(hung, other), Settings.defaults(2), () -> otherRanOn.complete(runs(other)));
            called.join();

            crew.close();

            assertThat(otherRanOn.join()).isFalse();
        }
    }

    @Test
    void nodeThatIsToStartAgainWaitsForASlowThread() {
        try (Network network = new UdpNetwork()) {
            CompletableFuture<Boolean> hasLeft = new CompletableFuture<>();
            Worker slow = new Chore("crew-test-slow", network, () -> {
                called.complete(null);
                hasLeft.completeOnTimeout(false, 3, TimeUnit.SECONDS).join();
            });
            Crew crew = Crew.ofNode(
                    List.of(slow),
                    Settings.defaults(2),
                    CompletableFuture.completedFuture(null),
                    () -> hasLeft.complete(true));
            called.join();

            crew.close();

            assertThat(hasLeft.join()).isFalse();
        }
    }

    @Test
    void watchdogReportsAFrozenCoreUntilItMovesAndIgnoresThreadsThatMayWait() {
        CompletableFuture<Void> released = new CompletableFuture<>();
        try (Network first = new UdpNetwork();
                Network second = new UdpNetwork();
                Network third = new UdpNetwork();
                Watchdog watchdog = new Watchdog();
                Crew crew = new Crew(
                        List.of(
                                new Chore("core", first, released::join),
                                new Chore("disk-uploader-0", second, released::join),
                                new Chore("feed", third, () -> {})),
                        Settings.defaults(2),
                        () -> released.complete(null))) {
            watchdog.watch(crew.threads());

            Run.until("the core is reported", () -> watchdog.stuckThreads() > 0);
            assertThat(watchdog.isCoreStuck()).isTrue();
            assertThat(watchdog.stuckThreads()).isEqualTo(1);

            released.complete(null);
            Run.until("nothing is reported", () -> watchdog.stuckThreads() == 0 && !watchdog.isCoreStuck());
        }
    }

    private static boolean runs(Worker worker) {
        return Thread.getAllStackTraces().keySet().stream()
                .anyMatch(thread -> thread.getName().equals(worker.name()));
    }

    private record Chore(String name, Network network, Runnable cycle) implements Worker {
        @Override
        public int doWork() {
            cycle.run();
            return 0;
        }

        @Override
        public long patienceNs() {
            return TimeUnit.MILLISECONDS.toNanos(10);
        }
    }
}
