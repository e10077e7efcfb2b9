package io.kestrel.server.feed;

import io.kestrel.transport.TokenBucket;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.Hashing;

/**
 * Decides which NAKs a {@link MulticastSender} answers to the whole group: those for a gap that a second member reports too. The others hold their NAKs
 * back for a random time, so that repair suppresses most of them. Such repairs have a budget, as every member must take them in.
 */
final class CommonLosses {
    private static final int REMEMBERED_GAPS = 64;
    /** A NAK that comes within this time of the repair has probably crossed it. */
    private static final long HOLD_OFF_NS = TimeUnit.MILLISECONDS.toNanos(5);

    private static final int FRESH_BYTES_PER_REPAIR_BYTE = 16;
    private static final long FREE_BYTES_PER_SECOND = 64 << 10;
    private static final long BURST_BYTES = 256 << 10;

    enum Verdict {
        REPAIR_ALONE,
        REPAIR_TO_ALL,
        JUST_REPAIRED
    }

    private static final class Gap {
        long from;
        long to;
        long firstAsker;
        long holdOffUntilNs;
    }

    private final Gap[] gaps = new Gap[REMEMBERED_GAPS];
    private final TokenBucket budget;

    CommonLosses(long nowNs) {
        Arrays.setAll(gaps, _ -> new Gap());
        this.budget = new TokenBucket(FREE_BYTES_PER_SECOND, BURST_BYTES, nowNs);
    }

    void onSent(int freshBytes) {
        budget.spend(-freshBytes / FRESH_BYTES_PER_REPAIR_BYTE);
    }

    Verdict onNak(long session, long from, long to, long nowNs) {
        Gap gap = gaps[Hashing.hash(from, REMEMBERED_GAPS - 1)];
        if (gap.from != from || gap.to != to) {
            gap.from = from;
            gap.to = to;
            gap.firstAsker = session;
            gap.holdOffUntilNs = Long.MIN_VALUE;
        }
        if (nowNs < gap.holdOffUntilNs) {
            return Verdict.JUST_REPAIRED;
        }
        if (session == gap.firstAsker || budget.available(nowNs) < to - from) {
            return Verdict.REPAIR_ALONE;
        }
        budget.spend(to - from);
        gap.holdOffUntilNs = nowNs + HOLD_OFF_NS;
        return Verdict.REPAIR_TO_ALL;
    }
}
