package io.kestrel.client;

import io.kestrel.transport.Handshake;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntArrayList;

/** A connection's publishers. One that has ended stays only while it has requests or outcomes, and is then freed. */
final class PublisherTable {
    /** In the order of their opening. */
    final List<Publisher> all = new ArrayList<>();

    private final List<Publisher> byKey = new ArrayList<>();
    private final IntArrayList freeKeys = new IntArrayList();
    /** By client ID, those that have opened and have not been displaced: one lone publisher, or twins. */
    private final Int2ObjectHashMap<List<Publisher>> holders = new Int2ObjectHashMap<>();

    /** Told of each opening. */
    Consumer<Holder> onOpened = _ -> {};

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

    /** Ends those that this one's opening has displaced. An idle one would otherwise never learn that, and never be freed. */
    void onOpened(Publisher publisher) {
        List<Publisher> present = holders.computeIfAbsent(publisher.client(), _ -> new ArrayList<>(1));
        if (!present.isEmpty() && !(publisher.window.twin && present.getFirst().window.twin)) {
            present.forEach(displaced -> displaced.onDisplaced(publisher.lastSequenced()));
            present.clear();
        }
        present.add(publisher);
        onOpened.accept(publisher.holder(0));
    }

    /** Ends those that an opening on another connection has displaced. */
    void onOpenedElsewhere(Holder newer) {
        for (Publisher publisher : holders.getOrDefault(newer.client(), List.of())) {
            publisher.holder(0).endedBy(newer).ifPresent(publisher::end);
        }
    }

    void removeSpent() {
        for (Publisher publisher : all) {
            if (publisher.isSpent()) {
                byKey.set(publisher.key, null);
                freeKeys.addInt(publisher.key);
                List<Publisher> present = holders.get(publisher.client());
                if (present != null && present.remove(publisher) && present.isEmpty()) {
                    holders.remove(publisher.client());
                }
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
