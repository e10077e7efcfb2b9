package io.kestrel.transport;

/**
 * What a key may read, if that is not the whole stream: a range of topics, the messages of the key's own client IDs, or both.
 *
 * @param endTopic the first topic beyond the range. If it equals {@code firstTopic}, the key has no topics.
 */
public record ReadLimit(long firstTopic, long endTopic, boolean hasOwnClients) {
    /** The key is not limited. On the wire this is all zeros. */
    public static final ReadLimit NONE = new ReadLimit(0, 0, false);
}
