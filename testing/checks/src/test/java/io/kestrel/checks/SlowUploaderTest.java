package io.kestrel.checks;

import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.checks.Disaster.Site;
import io.kestrel.log.Counter;
import io.kestrel.sim.world.Bucket.Sharing;
import org.junit.jupiter.api.Test;

/** Each node has two streams, and the gateway offers more than any could upload. */
class SlowUploaderTest {
    @Test
    void holderWhosePathIsFarSlowerThanTheOthersIsRelieved() {
        requireRelief(20 * SECOND);
    }

    @KnownIssue("hang-28")
    @Test
    void holderThatTakesHalfAsLongAgainIsRelieved() {
        requireRelief(2 * SECOND);
    }

    private static void requireRelief(long extraNs) {
        Disaster cluster = new Disaster(1, 3, true);
        Disaster.Writer writer = cluster.writer(1).publish(300);
        cluster.await("a node holds the lease", () -> cluster.sites.stream().anyMatch(SlowUploaderTest::holdsLease));
        Site holder = cluster.sites.stream()
                .filter(SlowUploaderTest::holdsLease)
                .findFirst()
                .orElseThrow();
        cluster.bucket.limitBandwidth(Disaster.SEGMENT_BYTES / 16, Sharing.EACH_CALL);
        cluster.bucket.slowUploads(host -> host == holder.host, extraNs);

        for (int i = 0; i < 900 && holdsLease(holder); i++) {
            writer.send(20, 500);
            cluster.world.runFor(100 * MS);
        }

        assertThat(holdsLease(holder)).isFalse();
    }

    private static boolean holdsLease(Site site) {
        return site.state().counters().get(Counter.UPLOAD_LEASE_HELD) > 0;
    }
}
