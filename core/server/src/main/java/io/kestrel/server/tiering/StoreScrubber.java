package io.kestrel.server.tiering;

import io.kestrel.transport.Network;
import java.io.UncheckedIOException;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One of the threads that read the cold tier's segments as the {@link ScrubSchedule} says, and mend the copies that are not sound. */
final class StoreScrubber extends ColdJob {
    private static final Logger LOG = LoggerFactory.getLogger(StoreScrubber.class);

    /** While publishers wait for the stores, a thread scrubs only one segment in this time. */
    private static final long GAP_WHILE_ROOM_IS_WANTING_NS = TimeUnit.MINUTES.toNanos(10);

    private static final long PAUSE_IN_OUTAGE_NS = TimeUnit.SECONDS.toNanos(10);

    private final SegmentCopier copier;

    private long yieldsUntilNs;

    StoreScrubber(ColdServices parts, Network network) {
        super(parts, network);
        this.copier = new SegmentCopier(this, () -> {});
        this.yieldsUntilNs = node.nowNs() + GAP_WHILE_ROOM_IS_WANTING_NS;
    }

    /**  Outages are left to the rest of the cold tier's upkeep to report. */
    @Override
    boolean step() {
        long startNs = node.nowNs();
        boolean yields = startNs < yieldsUntilNs && parts.isRoomWanting();
        long segment = yields ? -1 : parts.schedule.take(parts.keptFrom(), tier.storedEnd());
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
        parts.schedule.giveBack(segment, isSound, copier.lastObjectBytes(), pauseNs);
        if (!isSound) {
            // The holder of the lease may just have expired it.
            tier.doubtStart();
        }
        if (pauseNs > 0) {
            parts.schedule.want(segment);
        }
        yieldsUntilNs = node.nowNs() + GAP_WHILE_ROOM_IS_WANTING_NS;
        return true;
    }
}
