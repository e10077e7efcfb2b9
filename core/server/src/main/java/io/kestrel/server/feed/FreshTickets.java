package io.kestrel.server.feed;

import io.kestrel.transport.Feeds;
import io.kestrel.transport.Grant;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.agrona.collections.LongHashSet;

/**
 * The tickets for one relay that a node has lately issued or confirmed, each by its {@link RetiredKeys#wordOf word}. The relay's feeds
 * share it, as a reader may fetch its ticket through one and show it to another. Two generations keep each for one or two lifetimes.
 */
final class FreshTickets {
    /** By reader, for a feed that is handed a session and never sees its ticket. Only a ticket that has opened is here. */
    final Map<Grant, Long> shownWords = new ConcurrentHashMap<>();

    private LongHashSet young = new LongHashSet();
    private LongHashSet old = new LongHashSet();
    private long youngSinceNs;

    FreshTickets(long nowNs) {
        this.youngSinceNs = nowNs;
    }

    synchronized void add(long ticketWord, long nowNs) {
        age(nowNs);
        young.add(ticketWord);
    }

    synchronized void remove(long ticketWord) {
        young.remove(ticketWord);
        old.remove(ticketWord);
    }

    synchronized boolean contains(long ticketWord, long nowNs) {
        age(nowNs);
        return young.contains(ticketWord) || old.contains(ticketWord);
    }

    private void age(long nowNs) {
        long lifetimes = (nowNs - youngSinceNs) / Feeds.TICKET_LIFETIME_NS;
        youngSinceNs += lifetimes * Feeds.TICKET_LIFETIME_NS;
        for (long turn = 0; turn < Math.min(2, lifetimes); turn++) {
            LongHashSet emptied = old;
            emptied.clear();
            old = young;
            young = emptied;
        }
    }
}
