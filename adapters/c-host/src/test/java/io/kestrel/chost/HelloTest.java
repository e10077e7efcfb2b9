package io.kestrel.chost;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.client.KestrelException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Random;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class HelloTest {
    private static final int FIXED_BYTES = 96;
    private static final String KEY = """
            # A Kestrel key.
            cluster = "0000000000000001"
            id = "0000000000000002"
            role = "publish_subscribe"
            first_client = 12
            last_client = 12
            write = "%s"
            topics = "7,100-199"
            reads_own_clients = true
            """.formatted("ab".repeat(32));

    private final UnsafeBuffer memory = new UnsafeBuffer(ByteBuffer.allocateDirect(Region.BYTES));
    private final Region region = new Region(memory);

    @Test
    void keyIsTakenWithEitherKindOfLineEnd() {
        assertThat(helloWith(KEY).key.grant().mayPublishAs(12)).isTrue();
        assertThat(helloWith(KEY.replace("\n", "\r\n")).key.grant().readable().passes(1, 150))
                .isTrue();
    }

    @Test
    void keyIsTakenWithTheInvisibleCharactersThatAnEditorOrAMailerAdds() {
        byte[] saved = ("\uFEFF" + KEY.replace("role", "\u200Brole")).getBytes(StandardCharsets.UTF_8);
        put(KEY);
        memory.putInt(Region.SMALL_RING + 4, saved.length);
        memory.putBytes(Region.SMALL_RING + FIXED_BYTES, saved);

        assertThat(new Hello(region).key.grant().mayPublishAs(12)).isTrue();
    }

    @Test
    void textThatWouldBeCostlyToParseIsNoKey() {
        for (String costly : new String[] {
            "a = " + "[".repeat(400_000),
            "a.".repeat(200_000) + "a = 1",
            "a = " + "\"\\".repeat(200_000),
            "a = 1\n".repeat(50_000)
        }) {
            assertThatThrownBy(() -> helloWith(costly))
                    .isInstanceOf(Ending.class)
                    .hasMessageContaining("is no key");
        }
    }

    /** Any other exception would have the session dropped, and its library would come back with the same hello. */
    @Test
    void damagedHelloIsTakenOrEndsItsSessionWithASentence() {
        Random random = new Random(1);
        int ended = 0;
        for (int round = 0; round < 3000; round++) {
            put(KEY);
            for (int damages = 1 + random.nextInt(3); damages > 0; damages--) {
                memory.putByte(Region.SMALL_RING + random.nextInt(FIXED_BYTES + KEY.length()), (byte) random.nextInt());
            }
            try {
                Hello hello = new Hello(region);
                var _ = hello.isSubscribers();
                var _ = hello.holder();
                var _ = hello.bookmark().isPresent() ? null : hello.from();
            } catch (Ending | KestrelException | IllegalArgumentException e) {
                assertThat(e.getMessage()).isNotBlank();
                ended++;
            }
        }
        assertThat(ended).isBetween(1000, 2900);
    }

    private Hello helloWith(String key) {
        put(key);
        return new Hello(region);
    }

    private void put(String key) {
        memory.putInt(0, Region.VERSION);
        memory.setMemory(Region.SMALL_RING, FIXED_BYTES, (byte) 0);
        memory.putInt(Region.SMALL_RING + 4, key.length());
        memory.putBytes(Region.SMALL_RING + FIXED_BYTES, key.getBytes(StandardCharsets.US_ASCII));
    }
}
