package io.kestrel.transport;

import java.util.concurrent.TimeUnit;

/**
 * A client's retransmission timer for one server, which its probes and Hellos share. A server that answers late is probably
 * overloaded, and every question that is repeated meanwhile makes it later still: see journal/asking-a-slow-node.md.
 *
 * <p>No answer says which copy of a question it follows, so it is timed from the last copy. A loss thus adds nothing, while
 * a queue adds a part of the gap between two copies, until that gap has outgrown the queue.
 */
public final class AnswerTime {
    private static final long MAX_GAP_NS = TimeUnit.MILLISECONDS.toNanos(500);
    /** An answer behind a queue comes half a gap after the last copy, on average, and the gap must grow all the same. */
    private static final int ANSWERS_PER_GAP = 3;

    /** A time slice or a full link can delay an answer this long. Quick repeats then matter more, as they repair losses. */
    private static final long PROMPT_NS = TimeUnit.MILLISECONDS.toNanos(10);

    private static final long NOT_ASKED = Long.MAX_VALUE;

    private long askedNs = NOT_ASKED;
    private long gapNs;

    /** The least time from the last question to the next. One that has been answered delays nothing. */
    public long gapNs() {
        return askedNs == NOT_ASKED ? 0 : gapNs;
    }

    /** How long to wait for this server, where a prompt one would be given up after that time. */
    public long patienceNs(long usualNs) {
        return usualNs + 2 * gapNs;
    }

    public void onAsked(long nowNs) {
        askedNs = nowNs;
    }

    public void onAnswered(long nowNs) {
        if (askedNs != NOT_ASKED) {
            long tookNs = nowNs - askedNs;
            gapNs = Math.clamp(tookNs < PROMPT_NS ? 0 : ANSWERS_PER_GAP * tookNs, gapNs / 2, MAX_GAP_NS);
            askedNs = NOT_ASKED;
        }
    }
}
