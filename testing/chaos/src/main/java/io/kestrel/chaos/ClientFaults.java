package io.kestrel.chaos;

import io.kestrel.chaos.clients.Venue;
import io.kestrel.client.Settings;
import io.kestrel.client.Via;
import io.kestrel.harness.Program;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Publishers, subscribers and the relay misbehave, and nobody else may suffer. */
record ClientFaults(Scene scene, Rig rig, Trial trial) {
    /** By then it has offered some hundreds of messages. */
    private static final long BUSY_RECORD_BYTES = 32 << 10;

    ClientFaults(Scene scene) {
        this(scene, scene.rig(), scene.trial());
    }

    void killPublisher() {
        Path record = rig.folder.resolve(Round.RECORD);
        Program publisher = rig.launch("publisher", "chaos", "--dir", record, "--doomed");
        Path file = record.resolve("doomed-" + publisher.pid() + "-1.events");
        if (!Venue.await(Trial.PATIENCE_NS, () -> file.toFile().length() > BUSY_RECORD_BYTES)) {
            throw trial.stuck(5, "a new shared-memory publisher is not served");
        }
        scene.linger(200);
        publisher.kill();
        publisher.awaitEnd();
    }

    void runAwayFromStalledSubscribers() {
        Stream.of(Via.SHM, Via.UDP).map(trial.audience::pause).toList().forEach(CompletableFuture::join);
        Settings settings = rig.cluster.settings();
        CompletableFuture<Long> release = new CompletableFuture<>();
        // Those of shared memory come back together, in one sweep.
        List<CompletableFuture<Void>> stalled = Stream.of(Via.SHM, Via.AUTO, Via.AUTO, Via.UDP)
                .map(via -> trial.audience.stall(via, release))
                .toList();
        try {
            Via via = scene.pick(List.of(Via.SHM, Via.UDP));
            CompletableFuture<Void> runaway =
                    trial.gateways.runAway(via, 3L * settings.terms() * settings.segmentBytes());
            trial.demandService("beside a runaway gateway and stalled subscribers");
            if (!Venue.await(3 * Trial.PATIENCE_NS, runaway::isDone)) {
                throw trial.stuck(4, "a fast gateway is held up");
            }
            release.complete(trial.leader().commit());
        } finally {
            release.complete(0L);
            stalled.forEach(CompletableFuture::join);
        }
    }

    void loseRelay() {
        if (scene.random().nextBoolean()) {
            rig.killRelay();
        } else {
            rig.relay().pause();
        }
        trial.demandService("without the relay");
        scene.linger(4000);
    }
}
