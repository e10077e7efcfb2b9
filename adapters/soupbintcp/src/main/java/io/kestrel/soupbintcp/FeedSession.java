package io.kestrel.soupbintcp;

import io.kestrel.client.KestrelException;
import io.kestrel.feeds.Feed;
import io.kestrel.feeds.FeedReader;
import io.kestrel.feeds.FeedSource;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteOrder;
import java.time.Duration;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** A {@link Feed} as a session: packet n is the client's message n. It reads under the user's key throughout. */
final class FeedSession implements Service, FeedReader.Handler, AutoCloseable {
    private final UnsafeBuffer packet = new UnsafeBuffer(new byte[Link.HEADER_BYTES + Link.MAX_PAYLOAD_BYTES]);
    private final Link link;
    private final FeedReader reader;
    private final long first;

    FeedSession(Link link, FeedSource source, Login login) {
        this.link = link;
        if (Feed.isSession(login.session())) {
            source.requireSession(login.session());
        }
        long number = login.number().orElse(-1);
        this.reader = number > 0 ? source.openAt(number) : number == 0 ? source.openAtNewest() : source.openAtNext();
        this.first = reader.nextNumber();
    }

    @Override
    public String name() {
        return reader.session();
    }

    @Override
    public long first() {
        return first;
    }

    @Override
    public void accept(byte[] payload) {
        throw new KestrelException(Reading.ONLY_READS);
    }

    @Override
    public void sendNext(Link to, Duration patience) throws IOException {
        try {
            long before = reader.nextNumber();
            int work = reader.poll(this);
            // Other clients' traffic may keep every poll busy.
            if (work == 0 || reader.nextNumber() == before) {
                link.flush();
            }
            if (work == 0) {
                reader.network().await(Math.min(patience.toNanos(), reader.patienceNs()));
            }
        } catch (UncheckedIOException e) {
            throw e.getCause();
        }
    }

    @Override
    public boolean owesAnswers() {
        return false;
    }

    @Override
    public void onMessage(long number, boolean startsBatch, DirectBuffer buffer, int offset, int length) {
        packet.putShort(0, (short) (1 + length), ByteOrder.BIG_ENDIAN);
        packet.putByte(Short.BYTES, (byte) Link.SEQUENCED_DATA);
        packet.putBytes(Link.HEADER_BYTES, buffer, offset, length);
        try {
            link.sendPackets(packet.byteArray(), Link.HEADER_BYTES + length);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void onFellBehind(String why) {
        tell("Fell behind. " + why);
    }

    @Override
    public void onCaughtUp() {
        tell("Caught up.");
    }

    @Override
    public void close() {
        reader.close();
    }

    private void tell(String notice) {
        try {
            link.send(Link.DEBUG, notice);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
