import io.kestrel.log.Filter;

/** What a reader asks for. With neither a topic nor a client, which are then -1, it asks for every message. */
record Part(long topic, int client, boolean events) {
    /** The text is TOPIC,CLIENT,EVENTS. */
    static Part parse(String text) {
        String[] fields = text.split(",");
        return new Part(Long.parseLong(fields[0]), Integer.parseInt(fields[1]), Boolean.parseBoolean(fields[2]));
    }

    Filter toFilter() {
        Filter filter = isWhole() ? Filter.ALL : Filter.NONE;
        filter = topic < 0 ? filter : filter.orTopic(topic);
        filter = client < 0 ? filter : filter.orClient(client);
        return events ? filter.withEvents() : filter;
    }

    /** The check's own reading of docs/programming.md#topics, which does not rely on {@link Filter}. */
    boolean has(Rows stream, int row) {
        if (stream.kind(row) != Rows.Kind.MESSAGE) {
            return events;
        }
        return isWhole() || stream.client(row) == client || (topic >= 0 && stream.topic(row) == topic);
    }

    private boolean isWhole() {
        return topic < 0 && client < 0;
    }
}
