package io.kestrel.client;

import java.util.Arrays;
import java.util.Objects;

/**
 * Finds the member that holds up the others of a {@link GroupReader}. As in a sampling profiler, the kernel's tick shows who takes the
 * time, so no call of a handler needs a clock of its own. A member is blamed only while the reader loses ground or crawls.
 */
final class SlowMemberDetector {
    /** A member is slow if it is blamed at so many of {@link #TICKS_PER_WINDOW} ticks. */
    private static final int STRIKES = 4;

    private static final int TICKS_PER_WINDOW = 16;
    /** A replay crawls if its handlers take a tick for less. With a tick of 4 ms, that is about the stream's peak. */
    private static final int REPLAY_BYTES_PER_TICK = 1 << 20;

    final long harmfulLagNs;

    private final Subscriber subscriber;
    private final MemberSlots slots;
    /** A fast stream may leave memory well before it is stale. */
    private final long harmfulLagBytes;

    private int ticks;
    private long lagAtTickNs;
    private long passedAtTick;

    SlowMemberDetector(Subscriber subscriber, MemberSlots slots, Cluster cluster) {
        this.subscriber = subscriber;
        this.slots = slots;
        this.harmfulLagNs = SubscriberGroup.harmfulLagNs(cluster);
        this.harmfulLagBytes = cluster.settings().segmentBytes() / 2;
    }

    /** A tick has come during that member's turn, when the reader had passed that position. A member that proves slow steps aside. */
    void onTick(GroupMember member, long passed, boolean hasNeighbours) {
        if (++ticks % TICKS_PER_WINDOW == 0) {
            Arrays.stream(slots.members).filter(Objects::nonNull).forEach(each -> each.strikes = 0);
        }
        long lagNs = subscriber.lagNs();
        boolean isHarmful = subscriber.isLive()
                ? lagNs > lagAtTickNs && (lagNs > harmfulLagNs || subscriber.lagBytes() > harmfulLagBytes)
                : passed - passedAtTick < REPLAY_BYTES_PER_TICK && hasNeighbours;
        lagAtTickNs = lagNs;
        passedAtTick = passed;
        if (isHarmful && ++member.strikes >= STRIKES) {
            member.strikes = 0;
            member.stepAside();
        }
    }
}
