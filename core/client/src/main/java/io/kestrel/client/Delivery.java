package io.kestrel.client;

import io.kestrel.log.Topic;

/**
 * One message of the stream, which the receiver may keep.
 *
 * @param nextPosition where a subscriber that has handled this message resumes
 * @param number as {@link Message#number}
 * @param timeNs when the leader sequenced it, in nanoseconds since 1970
 * @param isTimeUncertain as {@link Message#isTimeUncertain}
 * @param topic as {@link Message#topic}
 */
public record Delivery(
        long position,
        long nextPosition,
        long number,
        int client,
        long seq,
        long timeNs,
        byte[] bytes,
        boolean isTimeUncertain,
        long topic)
        implements StreamEntry {

    public Delivery(long position, long nextPosition, long number, int client, long seq, long timeNs, byte[] bytes) {
        this(position, nextPosition, number, client, seq, timeNs, bytes, false, Topic.NONE);
    }
}
