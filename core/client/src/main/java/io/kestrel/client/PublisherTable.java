package io.kestrel.client;

import io.kestrel.transport.Handshake;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntArrayList;

/** A connection's publishers. One that has ended stays only while it has requests or outcomes, and is then freed. */
final class PublisherTable {
    /** In the order of their opening. */
    final List<Publisher> all = new ArrayList<>();

    private final List<Publisher> byKey = new ArrayList<>();
    private final IntArrayList freeKeys = new IntArrayList();
    /** By client ID, the lone publisher that this connection has opened last. */
    private final Int2ObjectHashMap<Publisher> holders = new Int2ObjectHashMap<>();

    /** Every publisher before this index is a twin or has ended. */
    private int firstLive;

    Publisher get(int key) {
        return byKey.get(key);
    }

    /** Gives the publisher a key for its requests, unless it has one. */
    void add(Publisher publisher) {
        if (publisher.key == Publisher.NO_KEY) {
            if (freeKeys.isEmpty()) {
                freeKeys.addInt(byKey.size());
                byKey.add(null);
            }
            publisher.key = freeKeys.popInt();
            byKey.set(publisher.key, publisher);
            all.add(publisher);
        }
    }

    /** Returns the publisher that this one's opening has displaced on this connection, or null. */
    Publisher onOpened(Publisher publisher) {
        return publisher.window.twin ? holders.remove(publisher.client()) : holders.put(publisher.client(), publisher);
    }

    void removeSpent() {
        for (Publisher publisher : all) {
            if (publisher.isSpent()) {
                byKey.set(publisher.key, null);
                freeKeys.addInt(publisher.key);
                holders.remove(publisher.client(), publisher);
                publisher.key = Publisher.NO_KEY;
            }
        }
        all.removeIf(publisher -> publisher.key == Publisher.NO_KEY);
        firstLive = 0;
    }

    /** The client ID of the oldest publisher that has not ended. Twins do not count, as they live side by side. */
    int firstGateway() {
        for (; firstLive < all.size(); firstLive++) {
            Publisher publisher = all.get(firstLive);
            if (!publisher.window.twin && !publisher.window.hasEnded()) {
                return publisher.client();
            }
        }
        return Handshake.NO_GATEWAY;
    }
}
