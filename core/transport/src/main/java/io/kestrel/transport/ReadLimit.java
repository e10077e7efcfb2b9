package io.kestrel.transport;

import io.kestrel.log.Filter;
import io.kestrel.log.Ranges;
import java.nio.ByteBuffer;
import java.util.Objects;

/**
 * What a key may read, if that is not the whole stream: a set of topics, the messages of the key's own client IDs, or both. On the
 * wire it is two words and some flags. For one range of topics, the words are its first topic and the first beyond it. For more,
 * they are a <i>digest</i> of the set, and a reader shows a feed the set itself.
 *
 * @param topics empty if this came from the wire with a digest; no part of the limit's identity
 */
public record ReadLimit(long firstTopic, long endTopic, byte flags, Ranges topics) {
    private static final byte OWN_CLIENTS = 1;
    private static final byte DIGEST = 2;

    private static final Secret NO_SECRET = Secret.fromHex("00".repeat(Secret.BYTES));

    /** The key is not limited. On the wire this is all zeros. */
    public static final ReadLimit NONE = new ReadLimit(0, 0, false);

    /** If the two topics are equal, the key has none. */
    public ReadLimit(long firstTopic, long endTopic, boolean hasOwnClients) {
        this(firstTopic, endTopic, Wire.flag(hasOwnClients), rangeOf(firstTopic, endTopic - 1));
    }

    /** The key's ID salts the digest, so nobody can prepare two sets that share one. */
    public static ReadLimit of(Ranges topics, boolean hasOwnClients, long keyId) {
        if (Filter.ofTopics(topics).topics().count() <= 1) {
            long[] bounds = topics.count() == 0 ? new long[] {0, -1} : topics.bounds();
            return new ReadLimit(bounds[0], bounds[1] + 1, hasOwnClients);
        }
        ByteBuffer digest = ByteBuffer.wrap(
                NO_SECRET.derive("key", keyId).derive("topics", topics.bounds()).bytes());
        return new ReadLimit(digest.getLong(), digest.getLong(), (byte) (DIGEST | Wire.flag(hasOwnClients)), topics);
    }

    public static ReadLimit decode(long firstTopic, long endTopic, byte flags) {
        return new ReadLimit(
                firstTopic, endTopic, flags, (flags & DIGEST) != 0 ? Ranges.NONE : rangeOf(firstTopic, endTopic - 1));
    }

    public boolean hasOwnClients() {
        return (flags & OWN_CLIENTS) != 0;
    }

    public boolean hasDigest() {
        return (flags & DIGEST) != 0;
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof ReadLimit limit
                && firstTopic == limit.firstTopic
                && endTopic == limit.endTopic
                && flags == limit.flags;
    }

    @Override
    public int hashCode() {
        return Objects.hash(firstTopic, endTopic, flags);
    }

    private static Ranges rangeOf(long first, long last) {
        return first < 0 || last < first ? Ranges.NONE : Ranges.ofBounds(first, last);
    }
}
