package io.kestrel.checks;

import static io.kestrel.checks.Disaster.SEGMENT_BYTES;
import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.archive.cold.Index;
import io.kestrel.checks.Disaster.Site;
import io.kestrel.client.Cluster;
import io.kestrel.log.Counter;
import io.kestrel.log.Frame;
import io.kestrel.log.From;
import io.kestrel.server.replica.StartMode;
import io.kestrel.sim.world.Bucket;
import io.kestrel.sim.world.ObjectDamage;
import java.util.List;

/** The steps that the tests of damage in the cold stores share. */
abstract class ColdScenario {
    Disaster cluster;
    Disaster.Writer writer;

    void begin(Disaster newCluster) {
        cluster = newCluster;
        writer = cluster.writer(1);
    }

    /** About 45 messages fill a segment, and a disk holds 16 segments. */
    void publish(int count) {
        for (int i = 0; i < count; i += 10) {
            writer.publish(10);
            cluster.world.runFor(SECOND / 50);
        }
        cluster.world.runFor(SECOND);
    }

    /** Returns the position of the message that a forgery changes. */
    long damage(Bucket store, int segmentNumber, ObjectDamage kind) {
        long message = writer.acknowledged.ceilingKey((long) segmentNumber * SEGMENT_BYTES + SEGMENT_BYTES / 2);
        kind.apply(store.objects(), message + Frame.HEADER_BYTES, SEGMENT_BYTES);
        return message;
    }

    static void makeAsReleased(Bucket store) {
        store.objects().replaceAll((name, bytes) -> Index.isName(name) ? ObjectDamage.unsigned(bytes) : bytes);
    }

    static List<Long> segmentsIn(Bucket store) {
        return store.objects().keySet().stream()
                .filter(Index::isName)
                .map(Index::segmentOf)
                .toList();
    }

    long total(Counter counter) {
        return cluster.sites.stream()
                .mapToLong(site -> site.state().counters().getOrDefault(counter, 0L))
                .sum();
    }

    void loseEveryDiskAndAcceptThat() {
        loseEveryDiskAndAcceptThat(cluster.cluster);
    }

    void loseEveryDiskAndAcceptThat(Cluster file) {
        loseEveryDiskAndAcceptThat(file, StartMode.ACCEPT_LOSS);
    }

    void loseEveryDiskAndAcceptThat(Cluster file, StartMode mode) {
        cluster.sites.forEach(Site::wipe);
        cluster.sites.forEach(site -> site.start(file, site.id == 0 ? mode : StartMode.NORMAL));
        cluster.world.runFor(10 * SECOND);
    }

    void requireWholeStream() {
        assertThat(writer.failures).isEmpty();
        requireStreamBefore(Long.MAX_VALUE);
    }

    void requireStreamBefore(long end) {
        Disaster.Reader reader = cluster.reader(From.START).awaitOrError(writer.acknowledged.lowerKey(end));
        assertThat(reader.error).isNull();
        assertThat(reader.delivered).isEqualTo(writer.acknowledged.headMap(end));
        reader.program.kill();
    }
}
