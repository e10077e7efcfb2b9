package io.kestrel.log;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.stream.LongStream;

/**
 * The part of the stream that a subscriber wants. A message passes if the filter names its topic <em>or</em> its client ID.
 *
 * <pre>{@code
 * Filter dropCopy = Filter.topic(12).orClient(12); // what is for broker 12, and what it sent
 * Filter watchList = Filter.ofTopics(symbols);
 * Filter engine = Filter.ALL.withEvents();
 * }</pre>
 *
 * <p>A method that would make a filter of more than {@link #MAX_RANGES} throws an {@link IllegalArgumentException}.
 */
public final class Filter {
    /** A filter names at most so many separate topics or ranges of topics, and as many of client IDs. */
    public static final int MAX_RANGES = 10_000;

    private static final int MAX_RANGES_IN_TEXT = 20;
    private static final VarHandle TAG = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.nativeOrder());

    /** Every message, and no events. */
    public static final Filter ALL = new Filter(true, Ranges.NONE, Ranges.NONE, false);
    /** No message and no events, until some are added. */
    public static final Filter NONE = new Filter(false, Ranges.NONE, Ranges.NONE, false);

    private final boolean passesAllMessages;
    private final Ranges topics;
    private final Ranges clients;
    private final boolean passesEvents;

    private Filter(boolean passesAllMessages, Ranges topics, Ranges clients, boolean passesEvents) {
        if (!isWithinLimit(topics, clients)) {
            throw new IllegalArgumentException("At most " + MAX_RANGES
                    + " separate topics or client IDs may be named; join some into ranges, or read everything.");
        }
        this.passesAllMessages = passesAllMessages;
        this.topics = topics;
        this.clients = clients;
        this.passesEvents = passesEvents;
    }

    public static Filter topic(long topic) {
        return NONE.orTopic(topic);
    }

    public static Filter ofTopics(long... topics) {
        return ofTopics(Ranges.ofBounds(Arrays.stream(topics)
                .flatMap(topic -> LongStream.of(topic, topic))
                .toArray()));
    }

    public static Filter ofTopics(Ranges topics) {
        return new Filter(false, topics, Ranges.NONE, false);
    }

    /** Passes all that any of those does. Beyond {@link #MAX_RANGES}, that takes a filter which passes every message. */
    public static Filter covering(Collection<Filter> filters) {
        Ranges topics = Ranges.union(filters.stream().map(Filter::topics).toList());
        Ranges clients = Ranges.union(filters.stream().map(Filter::clients).toList());
        Filter union = filters.stream().anyMatch(Filter::passesAllMessages) || !isWithinLimit(topics, clients)
                ? ALL
                : new Filter(false, topics, clients, false);
        return filters.stream().anyMatch(Filter::passesEvents) ? union.withEvents() : union;
    }

    public static Filter client(int client) {
        return NONE.orClient(client);
    }

    public Filter orTopic(long topic) {
        return orTopics(topic, topic);
    }

    /** Both ends are included. */
    public Filter orTopics(long first, long last) {
        return or(Ranges.ofBounds(first, last), Ranges.NONE);
    }

    public Filter orClient(int client) {
        return orClients(client, client);
    }

    /** Both ends are included. */
    public Filter orClients(int first, int last) {
        return or(Ranges.NONE, Ranges.ofBounds(first, last));
    }

    public Filter or(Ranges moreTopics, Ranges moreClients) {
        return new Filter(
                passesAllMessages,
                Ranges.union(List.of(topics, moreTopics)),
                Ranges.union(List.of(clients, moreClients)),
                passesEvents);
    }

    /** Adds the events of time, and those of every gateway whose messages the subscriber's key may read. */
    public Filter withEvents() {
        return new Filter(passesAllMessages, topics, clients, true);
    }

    public boolean passesAllMessages() {
        return passesAllMessages;
    }

    public boolean passesEvents() {
        return passesEvents;
    }

    public Ranges topics() {
        return topics;
    }

    public Ranges clients() {
        return clients;
    }

    /** @param topic may be {@link Topic#NONE} */
    public boolean passes(int client, long topic) {
        return passesAllMessages || topics.contains(topic) || clients.contains(client);
    }

    /** All that a {@link TermIndex} says of whom a message is for. */
    static int tag(int client, long topic) {
        return Ranges.hash(client) << Ranges.HASH_BITS | Ranges.hash(topic);
    }

    /** Lists the ranks of the tags whose messages it may pass, and returns how many. It has no branch that depends on a tag. */
    int sift(byte[] tags, int offset, int count, int[] ranks) {
        long always = passesAllMessages ? 1 : 0;
        boolean hasClients = clients.count() > 0;
        int found = 0;
        for (int rank = 0; rank < count; rank++) {
            int tag = (int) TAG.get(tags, offset + rank * Integer.BYTES);
            ranks[found] = rank;
            found += (int) (always | topics.sift(tag) | (hasClients ? clients.sift(tag >>> Ranges.HASH_BITS) : 0));
        }
        return found;
    }

    /** Whether it passes every message that the other does. */
    public boolean covers(Filter other) {
        return passesAllMessages
                || (!other.passesAllMessages && topics.containsAll(other.topics) && clients.containsAll(other.clients));
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Filter filter
                && passesEvents == filter.passesEvents
                && covers(filter)
                && filter.covers(this);
    }

    @Override
    public int hashCode() {
        return passesAllMessages ? 0 : Objects.hash(topics, clients);
    }

    @Override
    public String toString() {
        StringJoiner named = new StringJoiner(" or ").setEmptyValue("no messages");
        if (topics.count() > 0) {
            named.add(describe("topic", topics));
        }
        if (clients.count() > 0) {
            named.add(describe("client", clients));
        }
        return (passesAllMessages ? "all messages" : named.toString()) + (passesEvents ? ", with events" : "");
    }

    private static String describe(String kind, Ranges ranges) {
        return ranges.count() > MAX_RANGES_IN_TEXT
                ? ranges.count() + " " + kind + "s or ranges of them"
                : kind + " " + ranges;
    }

    private static boolean isWithinLimit(Ranges topics, Ranges clients) {
        return Math.max(topics.count(), clients.count()) <= MAX_RANGES;
    }
}
