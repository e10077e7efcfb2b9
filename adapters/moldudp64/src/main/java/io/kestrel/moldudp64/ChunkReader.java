package io.kestrel.moldudp64;

import io.kestrel.client.KestrelException;
import io.kestrel.feeds.FeedReader;
import io.kestrel.feeds.FeedSource;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads one chunk of a session for the {@link Backfill}, in full packets. */
final class ChunkReader implements FeedReader.Handler {
    private static final int CHUNK_BYTES = 1 << 20;

    /** A sparse feed fills a chunk slowly, and its receivers are waiting. */
    private static final long FILL_NS = TimeUnit.MILLISECONDS.toNanos(200);

    private static final long FIRST_MESSAGE_NS = TimeUnit.SECONDS.toNanos(5);
    private static final Logger LOG = LoggerFactory.getLogger(ChunkReader.class);

    private final PacketRing chunk;
    private final String session;
    private final long first;
    private final Consumer<LookBack.Unsendable> onUnsendable;

    ChunkReader(String session, int packetBytes, long first, Consumer<LookBack.Unsendable> onUnsendable) {
        this.onUnsendable = onUnsendable;
        byte[] name = session.getBytes(StandardCharsets.US_ASCII);
        this.chunk = new PacketRing(new UnsafeBuffer(new byte[CHUNK_BYTES]), packetBytes, name, first);
        this.session = session;
        this.first = first;
    }

    /** Empty if not even the first message can be read. */
    Optional<PacketRing> read(FeedSource source, long end) {
        try (FeedReader reader = source.openAt(first)) {
            long beganNs = System.nanoTime();
            while (reader.session().equals(session)
                    && reader.nextNumber() < end
                    && !isFull()
                    && System.nanoTime() - beganNs < (reader.nextNumber() == first ? FIRST_MESSAGE_NS : FILL_NS)) {
                if (reader.poll(this) == 0) {
                    reader.network().await(reader.patienceNs());
                }
            }
        } catch (KestrelException | UncheckedIOException e) {
            LOG.debug("Cannot read on from message {} for a receiver: {}", first, e.getMessage());
        }
        chunk.closePacket();
        return Optional.of(chunk).filter(read -> read.holds(first));
    }

    @Override
    public void onMessage(long number, boolean startsBatch, DirectBuffer buffer, int offset, int length) {
        if (!chunk.hasRoomFor(length)) {
            chunk.closePacket();
        }
        if (!isFull()) {
            chunk.append(number, buffer, offset, length);
        }
    }

    @Override
    public boolean onUnsendable(long number, String why) {
        chunk.closePacket();
        if (!isFull()) {
            chunk.appendEnd(number);
        }
        onUnsendable.accept(new LookBack.Unsendable(number, why));
        return true;
    }

    /** The longest packet must fit without overwriting the first. */
    private boolean isFull() {
        return chunk.slotsFrom(0) + chunk.slotsFor(Packet.MAX_BYTES) >= chunk.slots();
    }
}
