package io.kestrel.checks;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.archive.cold.StoreIdentity;
import io.kestrel.log.From;
import io.kestrel.sim.world.World;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** An S3 server that comes back without its volume answers for a while with an empty bucket of the same name. */
class EmptyBucketTest {
    private final Disaster cluster = new Disaster(1, 3, true);
    private final Map<String, byte[]> visible = cluster.bucket.objects();

    @Test
    void nothingIsRecycledOnAnEmptyBucketsWordAndItIsGivenNoIdentity() {
        requireNoLossWhenSwappedAfter(3000);
    }

    @Test
    void emptyBucketThatAppearsBeforeTheFirstUploadCostsNoMessage() {
        requireNoLossWhenSwappedAfter(10);
    }

    private void requireNoLossWhenSwappedAfter(int messagesBefore) {
        Disaster.Writer writer = cluster.writer(1).publish(messagesBefore);
        cluster.world.runFor(World.SECOND);
        Map<String, byte[]> real = Map.copyOf(visible);
        visible.clear();

        for (int i = 0; i < 150 && writer.failures.isEmpty(); i++) {
            writer.publish(10);
        }
        cluster.world.runFor(30 * World.SECOND);
        boolean wasAdopted = visible.containsKey(StoreIdentity.NAME);
        visible.clear();
        visible.putAll(real);
        cluster.world.runFor(12 * World.SECOND);

        Disaster.Reader reader = cluster.reader(From.START).awaitOrError(writer.acknowledged.lastKey());
        assertThat(reader.error).isNull();
        assertThat(reader.delivered.entrySet().containsAll(writer.acknowledged.entrySet()))
                .isTrue();
        assertThat(wasAdopted).isFalse();
        assertThat(cluster.writer(2).publish(2000).failures).isEmpty();
    }
}
