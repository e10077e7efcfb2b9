package io.kestrel.server.runtime;

import io.kestrel.client.status.OutdatedClient;
import io.kestrel.log.ClusterVersion;
import io.kestrel.transport.Address;
import io.kestrel.transport.Feeds;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Key;
import io.kestrel.transport.Session;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The clients and relays of one node that an upgrade, or a change of the nodes' key, has yet to reach. The node knows a client by its
 * session, and a relay's reader by the ticket that it renews. Any thread may call this; a client that is up to date takes no lock.
 */
public final class OutdatedClients {
    /** More than a full cluster's gateways and subscribers, each with a key of its own. */
    private static final int MAX_LISTED = 1 << 14;

    private static final class Use {
        int sessions;
        long ticketLapsesNs = Long.MIN_VALUE;
    }

    private final Key nodeKey;
    private final Map<OutdatedClient, Use> uses = new TreeMap<>(OutdatedClient.ORDER);

    OutdatedClients(Key nodeKey) {
        this.nodeKey = nodeKey;
    }

    public void onOpened(Session session) {
        note(session.grant(), session.address(), session.version(), 1, Long.MIN_VALUE);
    }

    public void onClosed(Session session) {
        note(session.grant(), session.address(), session.version(), -1, Long.MIN_VALUE);
    }

    public void onTicket(Grant reader, long relay, int version, long nowNs) {
        note(reader, relay, version, 0, nowNs + Feeds.SESSION_TIMEOUT_NS);
    }

    /** One page of the list, in {@link OutdatedClient#ORDER}. */
    public synchronized List<OutdatedClient> page(int skipped, int most, long nowNs) {
        if (skipped == 0) {
            uses.values().removeIf(use -> use.sessions == 0 && nowNs >= use.ticketLapsesNs);
        }
        return uses.keySet().stream().skip(skipped).limit(most).toList();
    }

    private void note(Grant grant, long address, int version, int moreSessions, long ticketLapsesNs) {
        boolean hasOldKey = nodeKey.roots().isOutdated(grant.keyId());
        if (grant.role() == Grant.Role.NODE || (version >= ClusterVersion.NEWEST && !hasOldKey)) {
            return;
        }
        OutdatedClient client = new OutdatedClient(grant.keyId(), Address.ip(address), version, hasOldKey);
        synchronized (this) {
            Use use = uses.computeIfAbsent(client, _ -> new Use());
            use.sessions = Math.max(0, use.sessions + moreSessions);
            use.ticketLapsesNs = Math.max(use.ticketLapsesNs, ticketLapsesNs);
            if ((use.sessions == 0 && use.ticketLapsesNs == Long.MIN_VALUE) || uses.size() > MAX_LISTED) {
                uses.remove(client);
            }
        }
    }
}
