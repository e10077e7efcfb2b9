package io.kestrel.checks;

import io.kestrel.log.ClusterVersion;
import io.kestrel.log.Counter;
import io.kestrel.transport.Impairment;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FoundingVersionTest {
    @Test
    void newClusterStartsAtTheNewestVersionAndKeepsItThroughARestart() {
        Rig rig = new Rig();
        awaitVersion(rig, ClusterVersion.NEWEST);

        Arrays.stream(rig.programs).forEach(program -> program.kill());
        IntStream.range(0, Rig.NODES).forEach(rig::start);

        awaitVersion(rig, ClusterVersion.NEWEST);
    }

    @Test
    void clusterThatWasFoundedAtTheEarlierVersionKeepsItUntilItIsRaised() {
        int earlier = ClusterVersion.NEWEST - 1;
        Rig rig = new Rig(Rig.settings(Long.MAX_VALUE, 16, Rig.SEGMENT_BYTES, 1 << 30).toBuilder()
                .impairment(Impairment.foundingAt(earlier))
                .build());
        awaitVersion(rig, earlier);

        rig.raiseVersion();

        awaitVersion(rig, ClusterVersion.NEWEST);
    }

    private static void awaitVersion(Rig rig, int version) {
        rig.await(
                "every node has version " + version,
                () -> Arrays.stream(rig.nodes)
                        .allMatch(node -> node.counters().get(Counter.CLUSTER_VERSION) == version));
    }
}
