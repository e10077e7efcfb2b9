package io.kestrel.transport;

import io.kestrel.log.Topic;

/**
 * The topics on which a key may publish. A message without a topic is always allowed, because a reader of a topic is
 * never sent one. See journal/keys-write-their-own-topics.md.
 *
 * @param lastTopic inclusive. If it is less than {@code firstTopic}, the key has no topics.
 */
public record WriteLimit(long firstTopic, long lastTopic) {
    /** The key is not limited, like every key from before wire version 9. */
    public static final WriteLimit ANY_TOPIC = new WriteLimit(0, Long.MAX_VALUE);

    public static final WriteLimit NO_TOPIC = new WriteLimit(0, -1);

    /** From a datagram's fields. The flag is zero or null unless the sender's key is limited. */
    public static WriteLimit decode(byte isLimited, long firstTopic, long lastTopic) {
        return isLimited > 0 ? new WriteLimit(firstTopic, lastTopic) : ANY_TOPIC;
    }

    public boolean isLimited() {
        return !equals(ANY_TOPIC);
    }

    public boolean allows(long topic) {
        return topic == Topic.NONE || (topic >= firstTopic && topic <= lastTopic);
    }

    /** Whether it allows no topic outside that inclusive range. */
    public boolean isWithin(long first, long last) {
        return lastTopic < firstTopic || (firstTopic >= first && lastTopic <= last);
    }

    /** Why a message with that topic is not taken, and the remedy. */
    public String refusalOf(long topic) {
        return "this key may write " + this + ", not topic " + topic
                + "; make one that may with `kestrel key add --write`";
    }

    @Override
    public String toString() {
        if (!isLimited()) {
            return "any topic";
        }
        if (lastTopic < firstTopic) {
            return "no topic";
        }
        return firstTopic == lastTopic ? "only topic " + firstTopic : "only topics " + firstTopic + "-" + lastTopic;
    }
}
