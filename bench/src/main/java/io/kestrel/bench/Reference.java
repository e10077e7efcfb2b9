package io.kestrel.bench;

import io.kestrel.client.Message;
import java.util.Arrays;

/**
 * An independent reader, with a copy of the stream to itself, against which the readers of topics and of blocks are held. It keeps an
 * {@link Audit} too, by which it is itself held against what the gateways were told.
 */
final class Reference extends Seat {
    private final Audit audit;
    private final Digests digests;

    Reference(Seating.Place place, Readers.Room room) {
        super(place, room, null);
        this.audit = room.newAudit(place.subscriber());
        this.digests = new Digests(room.briefing().payloads().content().topics().count());
    }

    @Override
    public void onMessage(Message message) {
        if (isOfRun(message)) {
            long digest = digest(message);
            audit.onDelivered(message.client(), message.seq(), message.position(), digest);
            digests.add(message.topic(), term(message, digest));
        }
    }

    @Override
    void onLocated(long position) {
        audit.onLocated(position);
    }

    @Override
    Receipt receipt(long position) {
        return receipt(position, 0, audit);
    }

    Digests digests() {
        return digests;
    }

    /** What a subscriber that has read to the end must have. */
    static final class Digests {
        private final long[] counts;
        private final long[] sums;
        private long messages;
        private long checksum;

        Digests(int topics) {
            this.counts = new long[topics];
            this.sums = new long[topics];
        }

        /** A topic that the run does not have is left to the audit, whose hash covers it. */
        void add(long topic, long term) {
            messages++;
            if (topic >= 0 && topic < counts.length) {
                counts[(int) topic]++;
                sums[(int) topic] += term;
            }
        }

        void setChecksum(long ofBlocks) {
            checksum = ofBlocks;
        }

        long count(Seating.Place place) {
            return place.takesBlocks() ? messages : total(counts, place);
        }

        long hash(Seating.Place place) {
            return place.takesBlocks() ? checksum : total(sums, place);
        }

        private static long total(long[] byTopic, Seating.Place place) {
            return Arrays.stream(place.topics())
                    .mapToLong(topic -> byTopic[topic])
                    .sum();
        }
    }
}
