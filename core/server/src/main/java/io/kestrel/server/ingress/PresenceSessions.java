package io.kestrel.server.ingress;

import io.kestrel.client.Settings;
import io.kestrel.transport.Feeds;
import io.kestrel.transport.PresencePace;
import io.kestrel.transport.Session;
import io.kestrel.transport.SessionKey;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The sessions that may report to a node's presence port, and the publishers that lately have. The lanes add and close sessions, and
 * the {@link PresenceWorker} does the rest. A session is kept after its lane has closed it: an overloaded lane may have dropped its
 * keep-alives, or be slow to finish the next handshake, and its client goes on reporting under the old key until then.
 */
public final class PresenceSessions {
    /** A further publisher is judged by the lanes' time, which is slower but as safe. */
    private static final int MAX_SIGHTINGS = 1 << 16;

    /** Enough for a new leader to be elected, and then to count a whole timeout. */
    private static final int KEPT_TIMEOUTS = 4;

    /** One session. Only {@code isClosed} is a lane's; the rest is the worker's once the session has been added. */
    static final class Reporter {
        final Session session;
        /** Null until its first report. */
        SessionKey key;

        long heardNs;

        private volatile boolean isClosed;
        private boolean isForgotten;

        private Reporter(Session session, long nowNs) {
            this.session = session;
            this.heardNs = nowNs;
        }
    }

    private record Publisher(int client, long token) {}

    private record Sighting(Reporter reporter, long timeNs) {}

    public final SocketProgress progress = new SocketProgress();

    private final Map<Long, Reporter> reporters = new ConcurrentHashMap<>();
    private final Map<Publisher, Sighting> sightings = new ConcurrentHashMap<>();
    private final int maxReporters;
    private final long keptNs;

    PresenceSessions(Settings settings) {
        this.maxReporters = 2 * settings.maxSessions();
        this.keptNs = Feeds.SESSION_TIMEOUT_NS + KEPT_TIMEOUTS * settings.gatewayTimeoutNs();
    }

    /** For any thread: whether that publisher has lately shown that its reports reach the presence port. */
    public boolean hasHeard(int client, long token) {
        return sightings.containsKey(new Publisher(client, token));
    }

    void onOpened(Session session, long nowNs) {
        reporters.put(session.presenceId(), new Reporter(session, nowNs));
    }

    void onClosed(Session session) {
        Reporter reporter = reporters.get(session.presenceId());
        if (reporter != null) {
            reporter.isClosed = true;
        }
    }

    /** Null if there is none. */
    Reporter get(long presenceId) {
        return reporters.get(presenceId);
    }

    void onHeard(Reporter reporter, int client, long token, long nowNs) {
        if (sightings.size() < MAX_SIGHTINGS || hasHeard(client, token)) {
            sightings.put(new Publisher(client, token), new Sighting(reporter, nowNs));
        }
    }

    /** A publisher is forgotten with its session, since that session's reports can no longer be read. */
    void sweep(long nowNs) {
        forgetClosed(nowNs - keptNs);
        if (reporters.size() > maxReporters) {
            // Most were replaced in a storm of handshakes, and have no client any more.
            forgetClosed(nowNs - 2 * PresencePace.MAX_GAP_NS);
        }
        if (reporters.size() > maxReporters) {
            forgetClosed(Long.MAX_VALUE);
        }
        sightings.values().removeIf(sighting -> sighting.reporter.isForgotten || nowNs - sighting.timeNs > keptNs);
    }

    private void forgetClosed(long heardBeforeNs) {
        reporters.values().removeIf(reporter -> {
            reporter.isForgotten = reporter.isClosed && reporter.heardNs < heardBeforeNs;
            return reporter.isForgotten;
        });
    }
}
