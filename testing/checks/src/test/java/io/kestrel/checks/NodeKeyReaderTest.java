package io.kestrel.checks;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Subscriber;
import io.kestrel.client.Via;
import io.kestrel.log.From;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Key;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class NodeKeyReaderTest {
    @Test
    void readerWithTheNodesKeyGetsWhatHasGoneToTheColdTier() {
        Disaster cluster = new Disaster(1, 3, true);
        Disaster.Writer writer = cluster.writer(1).publish(3000);
        Key key = cluster.key(new Grant(0, Grant.Role.NODE, 0, 0));
        List<Long> read = new ArrayList<>();

        Rig.subscribe(
                cluster.outside.start("subscriber"),
                cluster.cluster,
                key,
                From.START,
                new Subscriber.Options(Via.UDP, List.of()),
                message -> read.add(message.position()));

        cluster.await("it has read all", () -> read.size() >= writer.acknowledged.size());
        assertThat(read).isEqualTo(List.copyOf(writer.acknowledged.keySet()));
    }
}
