package io.kestrel.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.log.Geometry;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecentPositionsTest {
    private static final int RING_ENTRIES = 1 << 16;
    private static final int CLIENTS = 12;

    /** The position also counts the entries, as each message adds one. */
    private record Message(long position, long author) {}

    /** Each client sends half as much as the one before, so the busiest meet the limit of 8,192 and the lightest the ring's end. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void positionsAndAuthorsAgreeWithAPlainListThroughLapsAndTruncations(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        RecentPositions recent = new RecentPositions(Geometry.of(4096));
        List<ClientRecord> clients = new ArrayList<>();
        List<List<Message>> sent = new ArrayList<>();
        for (int id = 0; id < CLIENTS; id++) {
            clients.add(new ClientRecord(id, recent));
            clients.getLast().hasHadTwins = id % 2 == 0;
            sent.add(new ArrayList<>());
        }

        for (long position = 1; position <= 4 * RING_ENTRIES; position++) {
            int id = Math.min(CLIENTS - 1, Long.numberOfTrailingZeros(random.nextLong()));
            ClientRecord client = clients.get(id);
            List<Message> own = sent.get(id);
            if (random.nextInt(500) == 0) {
                int kept = Math.max(0, own.size() - random.nextInt(100));
                client.undoFrom(kept + 1);
                own.subList(kept, own.size()).clear();
            }
            client.twin = client.hasHadTwins ? random.nextInt(3) : 0;
            own.add(new Message(position, client.twin));
            client.onMessage(own.size(), position);

            int seq = Math.max(1, own.size() - random.nextInt(1 << random.nextInt(15)));
            Message asked = own.get(seq - 1);
            boolean isRemembered = seq > own.size() - 8192 && asked.position > position - RING_ENTRIES;
            assertThat(client.positionOf(seq)).isEqualTo(isRemembered ? asked.position : ClientRecord.FORGOTTEN);
            assertThat(client.twinOf(seq)).isEqualTo(isRemembered ? asked.author : 0);
            assertThat(client.positionOf(own.size() + 1)).isEqualTo(ClientRecord.FORGOTTEN);
            assertThat(client.positionOf(0)).isEqualTo(ClientRecord.FORGOTTEN);
        }
    }
}
