package io.kestrel.checks;

import static io.kestrel.sim.world.World.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.archive.Retention;
import io.kestrel.archive.SegmentPreallocator;
import io.kestrel.archive.Segments;
import io.kestrel.checks.Disaster.Site;
import io.kestrel.log.Counters;
import io.kestrel.sim.world.Program;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What a node leaves for release 0.2.0, to which it may go back until the raise. */
class GoingBackTest {
    /** The only unfinished segments that it uses or deletes. */
    private static final List<String> KNOWN_TO_THE_EARLIER_RELEASE = List.of("spare.partial", "earlier.partial");

    @Test
    @KnownIssue("other-983")
    void busyNodeOnASlowFileSystemLeavesNoFileThatTheEarlierReleaseWouldKeep() {
        Disaster cluster = Disaster.atEarlierVersion(false);
        Site site = cluster.sites.getFirst();
        site.kill();
        Program node = site.host.start("busy node");
        Segments segments =
                new Segments(site.smallFiles(node), cluster.cluster.settings().geometry(), new Counters());
        List<String> before = List.copyOf(site.drive.mount(node).list());
        Retention.Policy policy = new Retention.Policy(Long.MAX_VALUE, false, 8);
        // The log has just grown by that much.
        long earlier = -(1L << 30);

        try (var first = new SegmentPreallocator(
                        segments, policy, () -> true, node.host().memory(), earlier, 0);
                var helper = first.helper()) {
            first.prepare(0, 120 * MS);
            first.prepare(0, 240 * MS);
            helper.prepare(0, 240 * MS);
        }

        assertThat(site.drive.mount(node).list())
                .filteredOn(name -> !before.contains(name) && Segments.positionOf(name) < 0)
                .isSubsetOf(KNOWN_TO_THE_EARLIER_RELEASE);
    }
}
