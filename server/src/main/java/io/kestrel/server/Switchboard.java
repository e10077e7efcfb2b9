package io.kestrel.server;

import io.kestrel.client.Settings;
import io.kestrel.transport.Address;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Host;
import io.kestrel.transport.Secret;
import java.util.List;

/**
 * What the feeds of one node or relay share. The first has the well-known port and deals new readers out, as one
 * thread sends only about a gigabyte a second. It deals a crowd at a time, so that a few readers keep one thread busy.
 */
final class Switchboard {
    private static final int CROWD = 64;
    private static final int PLACES_FOR_PEERS = 64;

    final Secret cookies;

    private final List<Long> addresses;
    private final int maxSessions;
    private int sessions;
    private int busyFeeds;
    private long dealt;

    Switchboard(Host host, Settings settings, List<Long> addresses) {
        this.cookies = Secret.random(host.random());
        this.addresses = addresses;
        this.maxSessions = settings.maxSessions();
    }

    /**
     * It counts challenges, not sessions: readers that come all at once are challenged before any has a session. A busy
     * feed is passed over if there is another, as a catch-up needs most of a thread.
     */
    synchronized int assignPort() {
        while (Integer.bitCount(busyFeeds) < addresses.size() && (busyFeeds >> nextFeed() & 1) != 0) {
            dealt += CROWD - dealt % CROWD;
        }
        int feed = nextFeed();
        dealt++;
        return Address.port(addresses.get(feed));
    }

    synchronized void setBusy(long feedAddress, boolean isBusy) {
        int bit = 1 << addresses.indexOf(feedAddress);
        busyFeeds = isBusy ? busyFeeds | bit : busyFeeds & ~bit;
    }

    /** A peer that must catch up is let in even when subscribers have taken every place. */
    synchronized boolean takePlace(Grant grant) {
        boolean free = sessions < maxSessions + (grant.role() == Grant.Role.NODE ? PLACES_FOR_PEERS : 0);
        sessions += free ? 1 : 0;
        return free;
    }

    synchronized void leavePlace() {
        sessions--;
    }

    private int nextFeed() {
        return (int) (dealt / CROWD % addresses.size());
    }
}
