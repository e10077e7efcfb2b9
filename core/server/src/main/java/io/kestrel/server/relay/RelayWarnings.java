package io.kestrel.server.relay;

import io.kestrel.client.feed.SourceDiagnosis;
import io.kestrel.client.feed.Upstream;
import io.kestrel.log.TermBuffers;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs why a relay does not serve. Its readers leave it for the nodes, and nothing else would say so. */
final class RelayWarnings {
    private static final Logger LOG = LoggerFactory.getLogger(RelayWarnings.class);
    private static final long GAP_NS = TimeUnit.SECONDS.toNanos(5);

    private final Upstream upstream;
    private final SourceDiagnosis diagnosis;
    private final TermBuffers terms;
    private long dueNs = Long.MIN_VALUE;
    private boolean hadNoSource;

    /** For a moment after a change of history, every source counts as being of another. */
    private long historyAtLastLook;

    RelayWarnings(Upstream upstream, TermBuffers terms) {
        this.upstream = upstream;
        this.diagnosis = upstream.diagnosis();
        this.terms = terms;
    }

    void poll(long nowNs) {
        if (nowNs >= dueNs) {
            dueNs = nowNs + GAP_NS;
            if (diagnosis.strideMismatch() != null) {
                LOG.warn(
                        "This relay has the wrong cluster file. {}",
                        diagnosis.strideMismatch().getMessage());
            } else if (!upstream.isServed()) {
                warnOfNoSource();
            }
            hadNoSource = !upstream.isServed();
            historyAtLastLook = terms.historyId();
        }
    }

    void onContradicted(long position) {
        if (diagnosis.strideMismatch() == null) {
            LOG.warn(
                    "The cluster's stream does not go on from this relay's copy at position {}, as if the cluster ran"
                            + " on old copies, or had another setting of segment; dropping the copy",
                    position);
        }
    }

    private void warnOfNoSource() {
        diagnosis.rejection().ifPresent(why -> LOG.warn("A source turned this relay away, as {}", why.advice()));
        diagnosis.versionMismatch().ifPresent(why -> LOG.warn("This relay has no source: {}", why));
        if (diagnosis.hearsOfOtherHistory() && upstream.latestHistory().id() == historyAtLastLook) {
            LOG.warn("This relay's sources serve a stream from before a loss that has been accepted. If the cluster"
                    + " has been formatted again, restart this relay; otherwise stop those hosts");
        } else if (hadNoSource
                && diagnosis.rejection().isEmpty()
                && diagnosis.versionMismatch().isEmpty()) {
            LOG.warn("This relay has no source: no member that it knows of serves it. Check `kestrel status`. If the"
                    + " cluster has been restored on other hosts, restart this relay with their cluster file");
        }
    }
}
