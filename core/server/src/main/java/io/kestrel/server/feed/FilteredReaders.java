package io.kestrel.server.feed;

import io.kestrel.log.Filter;
import io.kestrel.log.FilterTable;
import io.kestrel.log.Frame;
import io.kestrel.log.Topic;
import io.kestrel.transport.Grant;
import java.util.BitSet;
import org.agrona.DirectBuffer;
import org.agrona.collections.Long2LongHashMap;

/** Numbers a feed's filtered readers, and says which of them want a frame. Their keys must allow their filters. */
final class FilteredReaders {
    /** In the table of events, an event of time has this topic, and a gateway's has its client ID alone. */
    private static final long TIME = 0;

    /** Events go by a key's client IDs alone, so their table needs only this small a part of the entries. */
    private static final int ENTRIES_PER_EVENT_ENTRY = 8;

    private final FilterTable messages;
    private final FilterTable events;
    private final BitSet numbers = new BitSet();
    private final Long2LongHashMap joinsByReader = new Long2LongHashMap(-1);
    private FilterTable matchedIn;
    private long joins;

    /** @param feeds how many share this process's {@link FilterTable#MAX_ENTRIES} */
    FilteredReaders(int feeds) {
        int entries = FilterTable.MAX_ENTRIES / feeds;
        this.messages = new FilterTable(entries - entries / ENTRIES_PER_EVENT_ENTRY);
        this.events = new FilterTable(entries / ENTRIES_PER_EVENT_ENTRY);
        this.matchedIn = messages;
    }

    /** Returns the reader's number. */
    int add(Filter filter, Grant grant) {
        int reader = numbers.nextClearBit(0);
        numbers.set(reader);
        joinsByReader.put(reader, ++joins);
        Filter readable = grant.readable();
        Filter wantedEvents = readable.passesAllMessages()
                ? readable
                : Filter.topic(TIME).or(Filter.NONE.topics(), readable.clients());
        messages.add(reader, filter);
        events.add(reader, filter.passesEvents() ? wantedEvents : Filter.NONE);
        return reader;
    }

    void remove(int reader) {
        numbers.clear(reader);
        messages.remove(reader);
        events.remove(reader);
    }

    /** How many readers have ever been added. */
    long joins() {
        return joins;
    }

    /** What {@link #joins} became when that reader was added. */
    long joinOf(int reader) {
        return joinsByReader.get(reader);
    }

    /** Every reader's number is less than this. */
    int numbers() {
        return numbers.length();
    }

    /** As {@link FilterTable#match}, for the message or event at that offset. */
    int match(DirectBuffer buffer, int frame) {
        int type = Frame.typeOf(buffer.getInt(frame));
        long topic = type == Frame.TOPIC_MESSAGE
                ? buffer.getLong(frame + Frame.HEADER_BYTES)
                : type == Frame.TIME_EVENT ? TIME : Topic.NONE;
        matchedIn = Frame.isMessage(type) ? messages : events;
        return matchedIn.match(Frame.client(buffer, frame), topic);
    }

    int matched(int index) {
        return matchedIn.matched(index);
    }
}
