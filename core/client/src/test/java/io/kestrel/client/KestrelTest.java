package io.kestrel.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.client.os.ClusterFile;
import io.kestrel.client.os.Hosts;
import io.kestrel.log.Filter;
import io.kestrel.log.From;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Key;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class KestrelTest {
    private static final int CLIENTS = 200;

    /** Less than the 2 MiB that a gateway's buffers take, or a subscription's 1 MiB. */
    private static final long ALLOWED_KIB_EACH = 700;

    private final Key key = Key.found(7, new SecureRandom()).issue(new Grant(1, Grant.Role.ADMIN, 0, 1));

    @Test
    void closedClientsHoldNoBuffersThoughTheCollectorCannotTakeThem(@TempDir Path folder) throws IOException {
        Cluster cluster = nobody(folder);
        List<Kestrel> closed = new ArrayList<>();
        List<Subscription> left = new ArrayList<>();
        Kestrel.Options options = new Kestrel.Options(Via.UDP, Duration.ZERO);

        long beforeKib = residentKib();
        for (int i = 0; i < CLIENTS; i++) {
            try (Kestrel kestrel = Kestrel.connect(cluster, key, options);
                    Subscription subscription =
                            new Subscription(Hosts.of(cluster), cluster, key, From.LIVE, 0, Filter.ALL, options)) {
                kestrel.gateway(1);
                closed.add(kestrel);
                left.add(subscription);
            }
        }

        assertThat(residentKib() - beforeKib).isLessThan(CLIENTS * ALLOWED_KIB_EACH);
        assertThat(closed).hasSameSizeAs(left);
    }

    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void closingEndsAFullClientThoughACallbackPublishes(@TempDir Path folder) {
        Kestrel kestrel = Kestrel.connect(nobody(folder), key, new Kestrel.Options(Via.UDP, Duration.ofDays(1)));
        Gateway gateway = kestrel.gateway(1);
        CompletableFuture<Outcome> followUp =
                gateway.publishAsync(new byte[1]).thenCompose(_ -> gateway.publishAsync(new byte[64 << 10]));
        for (int i = 0; i < 3; i++) {
            assertThat(gateway.publishAsync(new byte[64 << 10])).isNotDone();
        }

        kestrel.close();

        assertThat(followUp.join()).isInstanceOf(Outcome.Refused.class);
    }

    @Test
    @Timeout(value = 20, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void closingEndsACallThatAsksForAHolder(@TempDir Path folder) {
        Kestrel kestrel = Kestrel.connect(nobody(folder), key, new Kestrel.Options(Via.UDP, Duration.ofDays(1)));
        FutureTask<Holder> holder = new FutureTask<>(() -> kestrel.holder(1));
        Thread caller = Thread.ofPlatform().daemon().start(holder);
        while (caller.getState() != Thread.State.WAITING) {
            Thread.onSpinWait();
        }

        kestrel.close();

        assertThatThrownBy(holder::get).hasMessageContaining(Failure.CLOSED.reason());
    }

    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void closingEndsThoughCallbacksOfGatewaysAndTwinsPublishToEachOther(@TempDir Path folder) {
        Kestrel kestrel = Kestrel.connect(nobody(folder), key, new Kestrel.Options(Via.UDP, Duration.ofSeconds(1)));
        Gateway gateway = kestrel.gateway(0);
        Gateway twin = kestrel.twin(1);
        List<CompletableFuture<Outcome>> followUps = new ArrayList<>();
        followUps.add(twin.publishAsync(1, new byte[1]).thenCompose(_ -> gateway.publishAsync(new byte[1])));
        for (int i = 0; i < 200; i++) {
            followUps.add(gateway.publishAsync(new byte[1]).thenCompose(_ -> twin.publishAsync(2, new byte[2000])));
        }

        kestrel.close();

        assertThat(followUps).allMatch(CompletableFuture::isDone);
    }

    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void publishingDoesNotWaitForTheCallbacksOfAClose(@TempDir Path folder) {
        Kestrel kestrel = Kestrel.connect(nobody(folder), key, new Kestrel.Options(Via.UDP, Duration.ofDays(1)));
        Gateway gateway = kestrel.gateway(1);
        CompletableFuture<Void> release = closeUpToACallback(kestrel, gateway);

        assertThat(gateway.publish(new byte[1])).isInstanceOf(Outcome.Refused.class);

        release.complete(null);
    }

    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void secondCloseReturnsOnlyOnceAllHasBeenReported(@TempDir Path folder) throws InterruptedException {
        Kestrel kestrel = Kestrel.connect(nobody(folder), key, new Kestrel.Options(Via.UDP, Duration.ofDays(1)));
        CompletableFuture<Void> release = closeUpToACallback(kestrel, kestrel.gateway(1));

        Thread second = Thread.ofPlatform().daemon().start(kestrel::close);
        while (second.isAlive() && second.getState() != Thread.State.WAITING) {
            Thread.onSpinWait();
        }

        assertThat(second.isAlive()).isTrue();
        release.complete(null);
        second.join();
    }

    /** As when a callback calls {@link System#exit}, which waits for a shutdown hook that closes the client. */
    @Test
    void secondCloseDoesNotWaitForGoodOnACallbackThatWaitsForIt(@TempDir Path folder) throws InterruptedException {
        Kestrel kestrel = Kestrel.connect(nobody(folder), key, new Kestrel.Options(Via.UDP, Duration.ofDays(1)));
        CompletableFuture<Void> release = closeUpToACallback(kestrel, kestrel.gateway(1));

        boolean returned = Thread.ofPlatform().daemon().start(kestrel::close).join(Duration.ofSeconds(30));

        release.complete(null);
        assertThat(returned).isTrue();
    }

    /** Another thread closes the client. A callback on that thread closes it again, and then waits for the result, as for a lock. */
    private static CompletableFuture<Void> closeUpToACallback(Kestrel kestrel, Gateway gateway) {
        CompletableFuture<Void> entered = new CompletableFuture<>();
        CompletableFuture<Void> release = new CompletableFuture<>();
        var _ = gateway.publishAsync(new byte[1]).thenRun(() -> {
            kestrel.close();
            entered.complete(null);
            release.join();
        });
        Thread.ofPlatform().daemon().start(kestrel::close);
        entered.join();
        return release;
    }

    private Cluster nobody(Path folder) {
        Path file = folder.resolve(ClusterFile.NAME);
        List<String> nobody = List.of("127.0.0.3:16000", "127.0.0.3:16020", "127.0.0.3:16040");
        ClusterFile.write(file, key.clusterId(), nobody, List.of(), Map.of("shared_memory", folder.toString()));
        return ClusterFile.read(file);
    }

    /** This counts the heap too. With transparent huge pages, 24 MB of objects made 330 MB of it resident, so such a JVM needs {@code -XX:+AlwaysPreTouch}. */
    private static long residentKib() throws IOException {
        return Files.readAllLines(Path.of("/proc/self/status")).stream()
                .filter(line -> line.startsWith("RssAnon:"))
                .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
                .sum();
    }
}
