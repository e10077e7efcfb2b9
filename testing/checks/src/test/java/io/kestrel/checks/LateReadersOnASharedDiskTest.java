package io.kestrel.checks;

import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Subscriber;
import io.kestrel.client.Via;
import io.kestrel.log.From;
import io.kestrel.server.relay.Relay;
import io.kestrel.sim.world.Machine;
import io.kestrel.sim.world.Program;
import io.kestrel.transport.Grant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A relay's host is away for longer than the nodes' memory lasts, and the three nodes share one disk. The stream is 1 MB/s, and all times are virtual. */
class LateReadersOnASharedDiskTest {
    private static final long STREAM_BYTES_PER_SECOND = 1_000_000;

    private final Rig rig = new Rig(
            Rig.realisticSettings(Map.of()).toBuilder().segmentBytes(512 << 10).build());
    private final Machine host = rig.fabric.addMachine();

    @Test
    void readerOfARestartedRelayBecomesLevelIfTheDiskCarriesFourteenTimesTheStream() {
        assertThat(becomesLevelOnDiskOf(14 * STREAM_BYTES_PER_SECOND)).isTrue();
    }

    @KnownIssue("slow-892")
    @Test
    void readerOfARestartedRelayBecomesLevelIfTheDiskCarriesSixTimesTheStream() {
        assertThat(becomesLevelOnDiskOf(6 * STREAM_BYTES_PER_SECOND)).isTrue();
    }

    private boolean becomesLevelOnDiskOf(long bytesPerSecond) {
        rig.drives.getFirst().limitTo(bytesPerSecond);
        rig.drives.forEach(drive -> drive.shareDeviceOf(rig.drives.getFirst()));
        new Flow.Socket(rig, rig.key(Grant.Role.PUBLISH, 1)).steady(1, 4000, 4 * MS);
        Program relay = startRelay();
        Program reading = host.start("subscriber");
        Subscriber.Options options = new Subscriber.Options(Via.AUTO, List.of(host.address(8000)));
        Subscriber subscriber = rig.subscribe(reading, From.LIVE, options, _ -> {});
        rig.world.runFor(2 * SECOND);

        relay.kill();
        reading.pause();
        rig.world.runFor(5 * SECOND);
        startRelay();
        reading.resume();

        return rig.world.runUntil(
                () -> rig.nodes[0].state().commit() - subscriber.position() < STREAM_BYTES_PER_SECOND / 5, 30 * SECOND);
    }

    private Program startRelay() {
        Program program = host.start("relay");
        Relay relay =
                new Relay(program.host(), rig.cluster, rig.key(Grant.Role.RELAY, 0), host.address(8000), List.of());
        relay.workers().forEach(program::run);
        rig.await("the relay is current", relay::isCurrent);
        return program;
    }
}
