package io.kestrel.server.sequencer;

import io.kestrel.consensus.ShutOutTwins.ShutOut;
import io.kestrel.log.Counter;
import io.kestrel.log.Counters;
import io.kestrel.server.replica.Replica;
import io.kestrel.transport.TokenBucket;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells the operator of each twin that is shut out. Every node does so when it learns that the record is committed, because the
 * leader that wrote the record may die before it has logged it or been scraped.
 */
public final class ShutOutReporter {
    private static final Logger LOG = LoggerFactory.getLogger(ShutOutReporter.class);

    /** Any publisher can cause shut-outs. All are counted, but only so many are logged. */
    private static final long LINES_PER_SECOND = 10;

    private static final long BURST_LINES = 1000;

    private final Replica replica;
    private final Counters counters;
    private final LongSupplier nowNs;
    private final TokenBucket lines;

    public ShutOutReporter(Replica replica, Counters counters, LongSupplier nowNs) {
        this.replica = replica;
        this.counters = counters;
        this.nowNs = nowNs;
        this.lines = new TokenBucket(LINES_PER_SECOND, BURST_LINES, nowNs.getAsLong());
    }

    public void onCommitted(ShutOut twin) {
        // A node that fills an empty disk passes shut-outs of weeks ago, which must page nobody.
        if (!replica.hasStanding()) {
            return;
        }
        counters.increment(Counter.TWINS_SHUT_OUT);
        if (lines.available(nowNs.getAsLong()) > 0) {
            lines.spend(1);
            LOG.warn(
                    "Twin {} of client {} is shut out, as its message {} differs from the copy in the stream. Either"
                            + " may be the wrong one; see 'A twin is shut out' in the runbook",
                    twin.generation(),
                    twin.client(),
                    twin.seq());
        }
    }
}
