package io.kestrel.server.audit;

import io.kestrel.client.feed.Upstream;
import io.kestrel.log.From;

/**
 * How a tool learns a history's table. Only a feed that is current vouches for one, and feeds are asked only during a search, which
 * another feed may end first. So the search is begun again until the table has come.
 */
public final class HistorySearch {
    private HistorySearch() {}

    /** Call this between polls, once a search has been begun. Returns the ID of the latest history that is known so far. */
    public static long advance(Upstream upstream, long wantedId, long nowNs) {
        long knownId = upstream.latestHistory().id();
        if (knownId < wantedId && upstream.place() != null) {
            upstream.seek(From.LIVE, nowNs);
        }
        return knownId;
    }
}
