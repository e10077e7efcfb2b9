package io.kestrel.server.integrity;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.random.RandomGenerator;

/**
 * A feed serves the newest segments from memory, so an audit has the {@link Scrubber} read those from the disk first. The audit puts a
 * random <i>ticket</i> in its queries in place of a segment. Those are answered once a reading has ended that began after the first of
 * them came, and the answer's count of damage includes what it found.
 */
public final class DiskRereads {
    private static final long TICKETS_END = Long.MIN_VALUE / 2;
    private static final int MAX_TICKETS = 64;

    /** The number of the reading that each ticket waits for. It belongs to the digest worker's thread. */
    private final SequencedMap<Long, Long> awaited = new LinkedHashMap<>();

    private volatile long wanted;
    private volatile long begun;
    private volatile long ended;

    public static long newTicket(RandomGenerator random) {
        return random.nextLong(Long.MIN_VALUE, TICKETS_END);
    }

    public static boolean isTicket(long segment) {
        return segment < TICKETS_END;
    }

    /** For the digest worker's thread: asks for a reading if the ticket is new, and returns whether that has ended. */
    boolean redeem(long ticket) {
        long reading = awaited.computeIfAbsent(ticket, _ -> begun + 1);
        if (awaited.size() > MAX_TICKETS) {
            awaited.pollFirstEntry();
        }
        if (reading > wanted) {
            wanted = reading;
        }
        return ended >= reading;
    }

    /** For the scrubber's thread, between readings: returns whether it must begin one. */
    boolean beginIfWanted() {
        long reading = wanted;
        boolean isWanted = reading > ended;
        begun = reading;
        return isWanted;
    }

    void onEnded() {
        ended = begun;
    }
}
