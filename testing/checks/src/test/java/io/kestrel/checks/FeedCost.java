package io.kestrel.checks;

import static io.kestrel.sim.world.World.SECOND;

import io.kestrel.sim.world.Task;
import java.util.List;

/** Makes sending cost a simulated node's feeds time, so that each thread has a limit as a real one does. */
final class FeedCost {
    private FeedCost() {}

    static void charge(Rig rig, int node, long threadBytesPerSecond) {
        long nsPerByte = SECOND / threadBytesPerSecond;
        List<Long> addresses = rig.cluster.feedAddresses(node);
        List<Task> feeds = rig.programs[node].tasks().stream()
                .filter(task -> task.name().equals("feed"))
                .toList();
        long[] busyUntilNs = new long[feeds.size()];
        rig.tap(datagram -> {
            int feed = addresses.indexOf(datagram.from());
            if (feed >= 0) {
                long nowNs = rig.world.nowNs();
                busyUntilNs[feed] = Math.max(busyUntilNs[feed], nowNs) + datagram.bytes().length * nsPerByte;
                feeds.get(feed).hold(busyUntilNs[feed] - nowNs);
            }
        });
    }
}
