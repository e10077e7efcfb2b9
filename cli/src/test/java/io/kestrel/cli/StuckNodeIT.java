package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.transport.Address;
import io.kestrel.transport.os.IsolationSwitch;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@AsInProduction
class StuckNodeIT {
    /** Runs its other arguments with stderr on a full pipe, which nobody reads. */
    private static final String WITH_FULL_STDERR =
            "mkfifo \"$0\" && exec 3<>\"$0\"; dd if=/dev/zero of=\"$0\" bs=4096 oflag=nonblock; exec \"$@\" 2>&3";

    @Test
    void nodeWhoseLogIsNotReadVotesCommitsAndStops() {
        try (ProcessCluster cluster = ProcessCluster.started(3)) {
            int mute = (cluster.leader() + 1) % 3;
            cluster.node(mute).terminate().succeeds();
            ProcessBuilder builder =
                    Run.launcher("node", "--cluster", cluster.file, "--id", mute, "--data", cluster.data(mute));
            String pipe = cluster.folder.resolve("log-pipe").toString();
            builder.command(Stream.concat(Stream.of("sh", "-c", WITH_FULL_STDERR, pipe), builder.command().stream())
                    .toList());
            try (Run node = new Run(cluster.folder, builder)) {
                Run.until("the node is ready", () -> isReady(cluster, mute));

                int leader = cluster.leader();
                cluster.kill(List.of(leader == mute ? (mute + 1) % 3 : leader));

                cluster.pub("after\n", "--client", 1, "--timeout", "30s").succeeds();
                node.terminate().succeeds();
            }
        }
    }

    @Test
    void nodeWhoseDiskHangsIsNotReadyUntilTheDiskReturns(@TempDir Path folder) {
        Path file = folder.resolve("faults");
        IsolationSwitch faults = IsolationSwitch.create(file);
        try (ProcessCluster cluster = ProcessCluster.started(3, "isolation_switch=" + file)) {
            int hung = (cluster.leader() + 1) % 3;
            Run.until("the node is ready", () -> isReady(cluster, hung));

            faults.slowDisk(cluster.node(hung).process.pid(), TimeUnit.SECONDS.toNanos(4));
            cluster.publish(1, "order\n");

            Run.until(
                    "the node is not ready",
                    () -> cluster.metric(hung, "kestrel_stuck_threads") > 0 && !isReady(cluster, hung));
            faults.slowDisk(0, 0);
            Run.until("the node is ready again", () -> isReady(cluster, hung));
            assertThat(cluster.node(hung).stderr()).containsPattern("The thread disk-[a-z-]+ has been stuck");
        }
    }

    private static boolean isReady(ProcessCluster cluster, int id) {
        String url = "http://" + Address.toString(cluster.cluster.peerAddress(id)) + "/ready";
        return ProcessCluster.get(url).equals("ready\n");
    }
}
