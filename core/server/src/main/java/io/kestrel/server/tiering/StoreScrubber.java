package io.kestrel.server.tiering;

import io.kestrel.server.runtime.NodeContext;
import io.kestrel.transport.Network;
import java.io.UncheckedIOException;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One of the threads that read the cold tier's segments as the {@link ScrubSchedule} says, and mend the copies that are not sound. */
public final class StoreScrubber {
    private static final Logger LOG = LoggerFactory.getLogger(StoreScrubber.class);

    /** While publishers wait for the stores, a thread scrubs only one segment in this time. */
    private static final long GAP_WHILE_ROOM_IS_WANTING_NS = TimeUnit.MINUTES.toNanos(10);

    private static final long PAUSE_IN_OUTAGE_NS = TimeUnit.SECONDS.toNanos(10);

    private final NodeContext node;
    private final TieringContext parts;
    private final ScrubSchedule schedule;
    private final SegmentCopier copier;

    private long yieldsUntilNs;

    public StoreScrubber(NodeContext node, Network network, TieringContext parts) {
        this.node = node;
        this.parts = parts;
        this.schedule = parts.schedule();
        this.copier = new SegmentCopier(node, network, parts, () -> {});
        this.yieldsUntilNs = node.nowNs() + GAP_WHILE_ROOM_IS_WANTING_NS;
    }

    /** Takes a step, and returns whether there was one. Outages are left to the rest of the cold tier's upkeep to report. */
    public boolean advance() {
        long startNs = node.nowNs();
        boolean yields = startNs < yieldsUntilNs && parts.isRoomWanting();
        long segment =
                yields ? -1 : schedule.take(parts.keptFrom(), parts.tier().storedEnd());
        if (segment < 0) {
            return false;
        }
        boolean isSound = false;
        long pauseNs = 0;
        try {
            isSound = copier.scrub(segment);
        } catch (UncheckedIOException e) {
            LOG.debug("The cold tier's segment at position {} is scrubbed later: {}", segment, e.getMessage());
            pauseNs = PAUSE_IN_OUTAGE_NS;
        }
        schedule.giveBack(segment, isSound, copier.lastObjectBytes(), pauseNs);
        if (!isSound) {
            // The holder of the lease may just have expired it.
            parts.tier().doubtStart();
        }
        if (pauseNs > 0) {
            schedule.want(segment);
        }
        yieldsUntilNs = node.nowNs() + GAP_WHILE_ROOM_IS_WANTING_NS;
        return true;
    }
}
