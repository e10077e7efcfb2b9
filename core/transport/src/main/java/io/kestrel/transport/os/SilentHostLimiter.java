package io.kestrel.transport.os;

import io.kestrel.transport.Address;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;
import org.agrona.collections.IntHashSet;
import org.agrona.concurrent.NanoClock;

/**
 * Keeps datagrams for dead hosts from filling one socket's send buffer. Linux holds a datagram for up to 3 s while it asks for a neighbour's address by
 * ARP, and charges that to the socket. With the usual buffer, two dead neighbours would stop all sends to live ones.
 *
 * <p>So a host that the socket has not heard lately is <i>silent</i>, and may use only part of the buffer. Its first datagram ends that. The limiter
 * belongs to the socket's thread. See journal/real-hosts.md.
 */
final class SilentHostLimiter {
    /** A host is silent after one or two periods. Linux takes at least 3 s to give up a neighbour that it has known. */
    static final long PERIOD_NS = TimeUnit.SECONDS.toNanos(1);

    /** While the buffer is this full, each silent host gets one datagram in each {@link #PROBE_GAP_NS}, so that it can answer once it is back. */
    static final int CROWDED_PERCENT = 25;

    static final long PROBE_GAP_NS = TimeUnit.MILLISECONDS.toNanos(100);

    /** The rest of the buffer is for hosts that are heard. */
    static final int MAX_PERCENT = 50;

    /** Senders' addresses can be forged. Any hosts beyond this many count as silent. */
    private static final int MAX_HOSTS = 1 << 15;

    private static final int SENDS_PER_CLOCK_READING = 16;
    private static final int NO_HOST = 0;

    private final NanoClock clock;
    private final IntSupplier usedPercent;
    private final IntHashSet probed = new IntHashSet();
    private IntHashSet heard = new IntHashSet();
    private IntHashSet heardBefore = new IntHashSet();
    private int sends;
    private long period;
    private long probeRound;
    private int lastDestination = NO_HOST;

    /** The last period in which the socket sent to two different hosts. */
    private long sharedPeriod = Long.MIN_VALUE;

    /** @param usedPercent how full the buffer is; it is asked only before a send to a silent host */
    SilentHostLimiter(NanoClock clock, IntSupplier usedPercent) {
        this.clock = clock;
        this.usedPercent = usedPercent;
        this.period = Math.floorDiv(clock.nanoTime(), PERIOD_NS);
    }

    /** Before each batch of {@link #onReceived} calls. After a quiet time, its senders would otherwise be noted in a period that is long over. */
    void onBatch() {
        advancePeriod();
    }

    void onReceived(long from) {
        if (heard.size() < MAX_HOSTS) {
            heard.add(Address.ip(from));
        }
    }

    boolean maySend(long to) {
        if (++sends % SENDS_PER_CLOCK_READING == 0) {
            advancePeriod();
        }
        int host = Address.ip(to);
        if (host != lastDestination) {
            sharedPeriod = lastDestination == NO_HOST ? sharedPeriod : period;
            lastDestination = host;
        }
        // A socket with one destination has no other to protect, and its answers may go elsewhere, as a replicator's
        // do.
        return sharedPeriod < period - 1
                || heard.contains(host)
                || heardBefore.contains(host)
                || Address.isMulticast(to)
                || hasRoomForSilent(host);
    }

    private boolean hasRoomForSilent(int host) {
        int percent = usedPercent.getAsInt();
        if (percent < CROWDED_PERCENT) {
            return true;
        }
        long round = Math.floorDiv(clock.nanoTime(), PROBE_GAP_NS);
        if (round != probeRound) {
            probeRound = round;
            probed.clear();
        }
        return percent < MAX_PERCENT && probed.add(host);
    }

    private void advancePeriod() {
        long present = Math.floorDiv(clock.nanoTime(), PERIOD_NS);
        if (present == period) {
            return;
        }
        IntHashSet oldest = heardBefore;
        heardBefore = heard;
        heard = oldest;
        heard.clear();
        if (present > period + 1) {
            heardBefore.clear();
        }
        period = present;
    }
}
