package io.kestrel.server.retention;

/**
 * What a new history does with the order to expire that the lost one was given. Its first leader logs this.
 *
 * @param position where the stream starts if the messages are kept, and otherwise where the order ends
 * @param keeps the operator has chosen to undo the order
 */
public record ExpiryChoice(long position, boolean keeps) {
    /** There was no order, or this node was not told of it. Nothing is then deleted. */
    public static final ExpiryChoice NONE = new ExpiryChoice(0, false);
}
