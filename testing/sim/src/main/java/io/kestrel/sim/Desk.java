package io.kestrel.sim;

import io.kestrel.client.Connection;
import io.kestrel.client.Failure;
import io.kestrel.client.Publisher;
import io.kestrel.log.Geometry;
import io.kestrel.log.Topic;
import io.kestrel.sim.check.Entry;
import io.kestrel.sim.check.Publishing;
import io.kestrel.sim.world.Mark;
import io.kestrel.sim.world.RandomStream;
import io.kestrel.sim.world.World;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.agrona.concurrent.UnsafeBuffer;

/** One client ID at one gateway: what it publishes, and how it retries. */
final class Desk {
    private static final int MIN_PAYLOAD_BYTES = 8;
    private static final int SMALL_PAYLOAD_BYTES = 200;
    private static final int RECENT = 8;
    private static final int EXPIRED_BURST = 32;

    final Publishing check;

    private final Venue venue;
    private final World world;
    private final RandomStream random;
    private final Publisher publisher;
    private final boolean twin;
    private final int maxPayloadBytes;
    private final Map<Long, byte[]> offered = new HashMap<>();

    /** How many acknowledgments there had been when the last word was offered; negative until then. */
    private long acknowledgedBeforeLastWord = -1;

    Desk(Venue venue, Connection connection, int client, boolean twin) {
        this.venue = venue;
        this.world = venue.world;
        this.random = world.stream("client " + client);
        this.twin = twin;
        this.maxPayloadBytes = Math.min(connection.maxPayloadBytes(), Geometry.MAX_NEW_BYTES);
        this.check = venue.history.open(client, twin);
        this.publisher = twin ? connection.twin(client, check) : connection.publisher(client, check);
    }

    Publisher.State state() {
        return publisher.state();
    }

    void noticeOpening() {
        if (publisher.state() == Publisher.State.OPEN && !check.hasOpened()) {
            check.onOpened(publisher.lastSequenced());
        }
    }

    /** After a refusal the number comes round again, with the same bytes or with others. */
    void publish() {
        long seq = publisher.nextSeq();
        boolean again = offered.containsKey(seq) && random.chance(0.5);
        offer(seq, again ? offered.get(seq) : twin ? resultOf(seq) : freshPayload());
    }

    int client() {
        return publisher.client();
    }

    /** Asks for a time event so long after the stream's last timestamp, and returns that time. */
    long requestTimeIn(long delayNs) {
        long timeNs = venue.chronicle.timeNs() + delayNs;
        venue.chronicle.events().onTimeRequested(timeNs);
        publisher.requestTime(timeNs);
        return timeNs;
    }

    boolean mustOpenAgain() {
        return publisher
                .endedBy()
                .filter(end -> end == Failure.SHUT_OUT || end == Failure.OPEN_AGAIN)
                .isPresent();
    }

    /** Offers a used number again: an unanswered, a recent or an old one. A twin may instead run ahead, or work out a wrong result. */
    void retry() {
        if (twin && random.chance(0.5)) {
            long seq = publisher.nextSeq() + random.nextInt(RECENT);
            offer(seq, random.chance(0.3) ? freshPayload() : resultOf(seq));
            return;
        }
        long used = publisher.nextSeq() - 1;
        if (used < 1) {
            return;
        }
        long seq = used - random.nextLong(random.chance(0.5) ? Math.min(RECENT, used) : used);
        if (seq > publisher.lastSequenced()) {
            offer(seq, offered.get(seq));
        } else if (random.chance(0.7)) {
            offer(seq, venue.chronicle.claim(publisher.client(), seq, check).payload());
        } else {
            byte[] fresh = freshPayload();
            Entry first = venue.chronicle.claim(publisher.client(), seq, check);
            offer(seq, first.topic() % 2 == 0 ? withNextTopic(first.payload()) : fresh);
        }
    }

    /**
     * Offers one message at a time until one is acknowledged. A twin may lag by thousands of numbers that have expired, and
     * none of those can be, so it goes through them in bursts.
     */
    void sayLastWord() {
        if (!isFinished() && check.unanswered() == 0) {
            acknowledgedBeforeLastWord = check.acknowledged();
            int left = twin && check.wasLastToldExpired() && mayHaveExpired(publisher.nextSeq()) ? EXPIRED_BURST : 1;
            do {
                publish();
            } while (--left > 0 && mayHaveExpired(publisher.nextSeq()));
        }
    }

    private boolean mayHaveExpired(long seq) {
        var entries = venue.chronicle.entries(publisher.client());
        return seq <= entries.size() && entries.get((int) seq - 1).position() < venue.chronicle.keptFrom();
    }

    boolean isFinished() {
        return switch (publisher.state()) {
            case OPENING -> false;
            case OPEN -> acknowledgedBeforeLastWord >= 0 && check.acknowledged() > acknowledgedBeforeLastWord;
            case FENCED, LOST, REFUSED, CLOSED -> check.unanswered() == 0;
        };
    }

    void resume() {
        acknowledgedBeforeLastWord = -1;
    }

    private void offer(long seq, byte[] payload) {
        long topic = Entry.topicFor(payload);
        int start = Topic.bytes(topic);
        Publisher.Offer result = publisher.offer(seq, topic, new UnsafeBuffer(payload), start, payload.length - start);
        if (result == Publisher.Offer.ACCEPTED) {
            offered.put(seq, payload);
            check.onOffered(seq, payload);
        } else if (result == Publisher.Offer.BACK_PRESSURED) {
            world.mark(Mark.PUBLISHER_BACK_PRESSURED);
        }
    }

    /** What every twin works out for that number. */
    private byte[] resultOf(long seq) {
        return payload(publisher.client() + (seq << 20));
    }

    private static byte[] withNextTopic(byte[] payload) {
        byte[] changed = payload.clone();
        changed[0]++;
        return changed;
    }

    private byte[] freshPayload() {
        return payload(random.nextLong());
    }

    private byte[] payload(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        int length = switch (random.nextInt(16)) {
            case 0 -> maxPayloadBytes;
            case 1, 2 -> random.nextInt(MIN_PAYLOAD_BYTES, maxPayloadBytes);
            default -> random.nextInt(MIN_PAYLOAD_BYTES, SMALL_PAYLOAD_BYTES);
        };
        byte[] payload = new byte[length];
        random.nextBytes(payload);
        if (length > Topic.BYTES && random.nextBoolean()) {
            new UnsafeBuffer(payload).putLong(0, random.nextInt(Entry.TOPICS));
        }
        return payload;
    }

    @Override
    public String toString() {
        return check + " " + publisher.state() + " with " + check.unanswered() + " unanswered";
    }
}
