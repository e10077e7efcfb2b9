package io.kestrel.checks;

import static io.kestrel.sim.seeds.Seeds.progress;
import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;

import io.kestrel.sim.seeds.OnManySeeds;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Key;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The leader's processor is the limit, as it can be at peak. All times are virtual. */
class SlowSequencerTest {
    private static final int PAYLOAD_BYTES = 120;
    private static final int LIGHT_GATEWAYS = 100;
    private static final long LIGHT_GAP_NS = 500_000;
    private static final long HEAVY_GAP_NS = 20_000;
    private static final long ENVELOPE_NS = 5_000;

    private final Rig rig = new Rig(Rig.realisticSettings(Map.of(), 500 * MS));

    /** It can carry all the messages, but not if each of the light gateways' comes in an envelope of its own. */
    @Test
    @OnManySeeds
    void loneMessagesDoNotKeepItBehind() {
        Key key = rig.key(Grant.Role.PUBLISH, 0, LIGHT_GATEWAYS);
        List<Flow> flows = IntStream.rangeClosed(0, LIGHT_GATEWAYS)
                .mapToObj(client -> new Flow.Socket(rig, key)
                        .steady(client, PAYLOAD_BYTES, client == 0 ? HEAVY_GAP_NS : LIGHT_GAP_NS))
                .toList();
        rig.world.runFor(200 * MS);
        rig.programs[rig.leader()].tasks().stream()
                .filter(task -> task.name().equals("core"))
                .forEach(task -> task.chargeForWork(ENVELOPE_NS));
        rig.world.runFor(SECOND);

        flows.forEach(Flow::startMeasuring);
        rig.world.runFor(SECOND);

        long offeredBytes = SECOND / HEAVY_GAP_NS * PAYLOAD_BYTES;
        progress(flows.getFirst().bytes(), offeredBytes * 9 / 10);
    }
}
