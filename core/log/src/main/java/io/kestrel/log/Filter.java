package io.kestrel.log;

import java.util.StringJoiner;

/**
 * The part of the stream that a subscriber wants. A message passes if the filter names its topic <em>or</em> its client ID.
 *
 * <pre>{@code
 * Filter dropCopy = Filter.topic(12).orClient(12); // what is for broker 12, and what it sent
 * Filter engine = Filter.ALL.withEvents();
 * }</pre>
 */
public final class Filter {

    /** Every message, and no events. */
    public static final Filter ALL = new Filter(true, Ranges.NONE, Ranges.NONE, false);
    /** No message and no events, until some are added. */
    public static final Filter NONE = new Filter(false, Ranges.NONE, Ranges.NONE, false);

    private final boolean passesAllMessages;
    private final Ranges topics;
    private final Ranges clients;
    private final boolean passesEvents;

    private Filter(boolean passesAllMessages, Ranges topics, Ranges clients, boolean passesEvents) {
        this.passesAllMessages = passesAllMessages;
        this.topics = topics;
        this.clients = clients;
        this.passesEvents = passesEvents;
    }

    public static Filter topic(long topic) {
        return NONE.orTopic(topic);
    }

    public static Filter client(int client) {
        return NONE.orClient(client);
    }

    public Filter orTopic(long topic) {
        return orTopics(topic, topic);
    }

    /** Both ends are included. */
    public Filter orTopics(long first, long last) {
        return new Filter(passesAllMessages, topics.with(first, last), clients, passesEvents);
    }

    public Filter orClient(int client) {
        return orClients(client, client);
    }

    /** Both ends are included. */
    public Filter orClients(int first, int last) {
        return new Filter(passesAllMessages, topics, clients.with(first, last), passesEvents);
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

    /** Whether it passes every message that the other does. */
    public boolean covers(Filter other) {
        return passesAllMessages
                || (!other.passesAllMessages && topics.containsAll(other.topics) && clients.containsAll(other.clients));
    }

    @Override
    public String toString() {
        StringJoiner named = new StringJoiner(" or ").setEmptyValue("no messages");
        if (topics.count() > 0) {
            named.add("topic " + topics);
        }
        if (clients.count() > 0) {
            named.add("client " + clients);
        }
        return (passesAllMessages ? "all messages" : named.toString()) + (passesEvents ? ", with events" : "");
    }
}
