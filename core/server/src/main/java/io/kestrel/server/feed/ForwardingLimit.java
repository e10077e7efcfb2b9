package io.kestrel.server.feed;

import io.kestrel.transport.Address;
import io.kestrel.transport.TokenBucket;
import org.agrona.collections.IntHashSet;

/**
 * Limits the ticket requests that a relay forwards for senders without a session. Anyone can send those, and a flood of them must
 * neither reach the nodes nor keep readers from renewing their tickets. All of the relay's feeds share one limit.
 */
final class ForwardingLimit {
    private static final int STRANGERS_PER_SECOND = 5000;
    private static final int MAX_RELAY_HOSTS = 4096;

    private final TokenBucket strangers;
    /** Those of the relays that have been let in, which limit their own strangers. */
    private final IntHashSet relayHosts = new IntHashSet();

    ForwardingLimit(long nowNs) {
        this.strangers = new TokenBucket(STRANGERS_PER_SECOND, STRANGERS_PER_SECOND, nowNs);
    }

    synchronized void onRelayAdmitted(long address) {
        if (relayHosts.size() == MAX_RELAY_HOSTS) {
            relayHosts.clear();
        }
        relayHosts.add(Address.ip(address));
    }

    synchronized boolean tryForward(long from, long nowNs) {
        if (relayHosts.contains(Address.ip(from))) {
            return true;
        }
        boolean may = strangers.available(nowNs) > 0;
        strangers.spend(may ? 1 : 0);
        return may;
    }
}
