package io.kestrel.client;

/**
 * Finds the members that hold up the others of a {@link GroupReader}. As in a sampling profiler, the kernel's tick shows who takes the time,
 * so no call of a handler needs a clock of its own: a member is charged all the time by which the tick has moved during its call. Each is
 * judged over its own last few charges, by its cost for a byte of the stream, so it does not matter how many others are as slow.
 */
final class SlowMemberDetector {
    /** What one member has been charged since the reader was as these fields say. */
    static final class Account {
        private int charges;
        private long chargedNs;
        private long allChargedNs;
        private long passed;
        private long lagNs;
    }

    /** A pause of the process is charged to whoever was running, so a few charges prove nothing. */
    private static final int MIN_CHARGES = 4;
    /** Twice what a reader of its own costs. Moving a member that is cheaper would only add to the load. */
    private static final double WORTH_A_READER_NS_PER_BYTE = 0.5;
    /** A replay whose handlers take this long cannot keep the stream's peak. */
    private static final double CRAWLING_NS_PER_BYTE = 4;
    /** A replay loses no ground by which to tell when enough have left. So of many equals, only those leave that take tens of microseconds for a message. */
    private static final double CRAWLING_ALONE_NS_PER_BYTE = 256;

    private static final int LEAST_SHARE = 16;

    final long harmfulLagNs;

    private final Subscriber subscriber;
    /** A fast stream may leave memory well before it is stale. */
    private final long harmfulLagBytes;

    private long chargedNs;

    SlowMemberDetector(Subscriber subscriber, Cluster cluster) {
        this.subscriber = subscriber;
        this.harmfulLagNs = SubscriberGroup.harmfulLagNs(cluster);
        this.harmfulLagBytes = cluster.settings().segmentBytes() / 2;
    }

    /**
     * The tick has moved by so much during a member's call, when the reader had passed that position. Returns whether the member must be set aside.
     * The tick follows the wall clock, which may step.
     */
    boolean charge(Account account, long tickNs, long passed, boolean hasNeighbours) {
        long costNs = Math.clamp(tickNs, 0, harmfulLagNs);
        long lagNs = subscriber.lagNs();
        chargedNs += costNs;
        if (account.charges++ == 0) {
            open(account, passed, lagNs);
            return false;
        }
        account.chargedNs += costNs;
        if (account.charges < MIN_CHARGES) {
            return false;
        }
        double bytes = Math.max(1, passed - account.passed);
        double ownCost = account.chargedNs / bytes;
        double allCost = (chargedNs - account.allChargedNs) / bytes;
        boolean isWorthAReader = ownCost >= WORTH_A_READER_NS_PER_BYTE;
        boolean losesGround = (subscriber.isLive() || subscriber.cursor.isBehind()) && lagNs > account.lagNs;
        if (!isWorthAReader || !losesGround) {
            open(account, passed, lagNs);
        }
        boolean isLate = lagNs > harmfulLagNs || subscriber.lagBytes() > harmfulLagBytes;
        boolean crawls = ownCost >= CRAWLING_ALONE_NS_PER_BYTE
                || (allCost >= CRAWLING_NS_PER_BYTE && LEAST_SHARE * ownCost >= allCost);
        return isWorthAReader && ((losesGround && isLate) || (crawls && hasNeighbours && !subscriber.isLive()));
    }

    private void open(Account account, long passed, long lagNs) {
        account.charges = 1;
        account.chargedNs = 0;
        account.allChargedNs = chargedNs;
        account.passed = passed;
        account.lagNs = lagNs;
    }
}
