package io.kestrel.log;

/**
 * A topic is a number from 0 up that says whom or what a message is for. It is stored in front of the message's bytes, and counts
 * towards the limit of their size.
 */
public final class Topic {
    /** Stands for the topic of a message that has none. */
    public static final long NONE = -1;

    public static final int BYTES = Long.BYTES;

    private Topic() {}

    /** How much of a payload that topic takes. */
    public static int bytes(long topic) {
        return topic == NONE ? 0 : BYTES;
    }

    /** @throws IllegalArgumentException unless the number is a topic or {@link #NONE} */
    public static long requireValid(long topic) {
        if (topic < NONE) {
            throw new IllegalArgumentException("Topics start at 0, so " + topic + " is none.");
        }
        return topic;
    }
}
