package io.kestrel.checks;

import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.checks.Disaster.Site;
import org.junit.jupiter.api.Test;

/** Other files fill a file system such as btrfs, where space that a file has reserved does not cover a second write. */
class CopyOnWriteTest {
    @KnownIssue("crash-17")
    @Test
    void nodesWaitForRoom() {
        Disaster cluster = new Disaster(1, 3, false);
        Disaster.Writer writer = cluster.writer(1).publish(100);
        for (Site site : cluster.sites) {
            site.drive.copyOnWrite();
            site.drive.fill(0);
        }

        writer.send(10, 100);
        cluster.world.runFor(SECOND);

        assertThat(cluster.sites).allMatch(Site::runs);
    }
}
