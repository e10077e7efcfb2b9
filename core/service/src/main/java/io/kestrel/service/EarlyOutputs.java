package io.kestrel.service;

import org.agrona.DirectBuffer;

/**
 * A cursor over outputs that a copy has just worked out, and has not seen in the stream. They follow from committed inputs, so every sound copy gives
 * them the same bytes and numbers. The cursor and its bytes are valid only during the handler's call.
 *
 * <p>Numbers rise by one within a call, and skip what the stream had first between calls. {@code io.kestrel.outputs.OutputReader} fills those gaps.
 */
public final class EarlyOutputs {
    /**
     * With its number, this names an output that has no position yet. After an accepted loss, the same number may stand for other bytes.
     *
     * @param history as {@link io.kestrel.client.Subscriber#historyStart}, in the outputs' cluster
     * @param inputHistory the same in the inputs' cluster
     */
    public record Origin(int client, long history, long inputHistory) {}

    private final OutputQueue queue;
    private final Origin origin;
    private long entry;
    private long nextEntry;
    /** Counts only this copy's outputs, and those before its snapshot. */
    private long number = -1;

    private long kept;

    EarlyOutputs(OutputQueue queue, Origin origin) {
        this.queue = queue;
        this.origin = origin;
    }

    /** Moves to the next output, and returns whether there is one. */
    public boolean next() {
        if (nextEntry == queue.tail()) {
            return false;
        }
        entry = nextEntry;
        nextEntry = queue.next(entry);
        number++;
        return true;
    }

    public Origin origin() {
        return origin;
    }

    /** The sequence number that it will have in the stream. */
    public long number() {
        return number + kept;
    }

    public long topic() {
        return queue.topic(entry);
    }

    public DirectBuffer buffer() {
        return queue.buffer;
    }

    public int offset() {
        return queue.offset(entry);
    }

    /** Of the message as the stream will have it, with the trailer that {@link Output} reads. */
    public int length() {
        return queue.length(entry);
    }

    /**
     * Passes over that many of the service's first outputs, which are not in the queue, and returns whether any is left.
     *
     * @param keptOfThose as {@link OutputMatcher#kept}
     */
    boolean skipThrough(long removed, long keptOfThose) {
        kept = keptOfThose;
        if (number() < removed) {
            number = removed - kept;
            nextEntry = queue.head();
        }
        return nextEntry < queue.tail();
    }
}
