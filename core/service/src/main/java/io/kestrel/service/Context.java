package io.kestrel.service;

import org.agrona.DirectBuffer;

/** What a {@link Service}'s handler may do. It is valid only during the handler's call. */
public interface Context {
    /** The position of the present input: the message or event being handled, or the one that has made a timer fire. */
    long position();

    /** The present input's timestamp, in nanoseconds since 1970. It is the same in every copy, and never goes back. */
    long timeNs();

    /**
     * Adds an output. It is published after the handler returns, with a trailer that {@link Output} reads.
     *
     * @param topic from 0 up, or {@link io.kestrel.log.Topic#NONE}
     * @throws IllegalArgumentException if the output, its topic and the trailer exceed a message's 64 KiB
     */
    void emit(long topic, DirectBuffer buffer, int offset, int length);

    /** As {@link #emit(long, DirectBuffer, int, int)}. */
    void emit(long topic, byte[] bytes);

    /** Sets or moves the timer with that ID. Timers fire in the order of their times, and then of their IDs. A time that has passed counts as the next nanosecond. */
    void schedule(long id, long timeNs);

    /** Does nothing if there is no such timer. */
    void cancel(long id);
}
