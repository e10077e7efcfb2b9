package io.kestrel.transport;

import io.kestrel.log.Ring;
import java.util.concurrent.TimeUnit;

/**
 * The terms of a {@link Request#OPEN}, which let only a live, newer publisher fence another.
 *
 * <p>The request's number is a <i>ticket</i> from an earlier {@link Answer#RACED}: the generation of the client's fence,
 * and a reading of the log's clock. The generation makes the take-over a compare-and-set, so a request that was delayed cannot fence a
 * successor. The time shows how old the request is, and with the wait in its payload, when its publisher began. No
 * wall clock is involved.
 */
public final class Open {
    public static final int PAYLOAD_BYTES = 32;
    public static final long NO_TICKET = -1;

    /** An option: the request takes nothing over unless the holder's token has the same {@link #resumeCode} as its own. */
    public static final int RESUMES = 1;

    /** In a ticket: the cluster's version is at least 9, so the generation that it wins will not be used again in this history. */
    public static final long RAISED = 1L << 31;

    /**
     * The value of an {@link Answer#FENCED} that a resumption gets only because the holder has another resume code, or there is none;
     * and of an {@link Answer#OPEN_AGAIN} that it gets for {@link #MAY_BE_FREED}.
     */
    public static final long NOT_RESUMED = -1;

    /** An option: a new client ID may take a place in the table's reserve. The key's grant must be {@link Grant#isNarrow}. */
    public static final int USES_RESERVE = 2;

    /**
     * An option: the publisher will take no ticket of a later generation. So if this request is resent after it has won, it is told
     * {@link Answer#OPENED} again. For a resumption that takes {@link #HAS_NONCE} too.
     */
    public static final int ONE_GENERATION = 4;

    /**
     * An option: the request takes nothing over from a gateway unless its token has the {@link #nextResumeCode}. Otherwise it is
     * answered with {@link Answer#HOLDER}, and its ticket stays good.
     */
    public static final int NEXT_CODE = 8;

    /**
     * An option: the publisher that the request resumes had no message, and had no ticket with {@link #RAISED}. An earlier release may have
     * freed its ID, and a later holder may have its generation. So after the raise it resumes only if no key has ever been revoked.
     */
    public static final int MAY_BE_FREED = 16;

    /** An option: the resumption's token is a {@link #resumptionToken}. Two of release 0.3.0 may have the same token. */
    public static final int HAS_NONCE = 32;

    /** An option: the request is from {@link Resumer#SAME_PROGRAM}. From the cluster's version 10, its fence is no event. */
    public static final int SAME_PROGRAM = 64;

    /** Who resumes a publisher. The order is part of the log's format. */
    public enum Resumer {
        /** Any program that has the publisher's holder. */
        SUCCESSOR,
        /** The program that has been that publisher all along, and has lost nothing of what it knew. */
        SAME_PROGRAM,
        /** A relay, for a client that may never hear of it. Once that client has answered, the relay resumes again as {@link #SAME_PROGRAM}. */
        UNHEARD
    }

    /** As many as fit in a SoupBinTCP session's name, beside the client ID. */
    public static final int RESUME_CODE_BITS = 19;

    /** In a token: it resumes a publisher. Above its resume code are a nonce of 32 bits, and then its turn. */
    private static final long RESUMPTION = 1L << 62;

    private static final int TURN_SHIFT = RESUME_CODE_BITS + Integer.SIZE;
    private static final int TURN_MASK = (1 << 11) - 1;

    private static final int WAITED_NS = Request.HEADER_BYTES;
    private static final int VALID_NS = WAITED_NS + Long.BYTES;
    private static final int FIRST_SEQ = VALID_NS + Long.BYTES;
    private static final int OPTIONS = FIRST_SEQ + Long.BYTES;
    private static final long MILLISECOND_NS = TimeUnit.MILLISECONDS.toNanos(1);

    private Open() {}

    public static long ticket(int generation, long timeNs) {
        return (timeNs / MILLISECOND_NS) << Integer.SIZE | generation;
    }

    /** Of a ticket, or of a twin's token. */
    public static int generation(long ticket) {
        return (int) ticket & Integer.MAX_VALUE;
    }

    /** A ticket holds only the low 32 bits of its milliseconds, so this is the nearest time that has those. */
    public static long issuedNs(long ticket, long timeNs) {
        long nowMs = timeNs / MILLISECOND_NS;
        return (nowMs - ((int) nowMs - (int) (ticket >>> Integer.SIZE))) * MILLISECOND_NS;
    }

    public static void putTerms(Ring ring, long request, long waitedNs, long validNs, long firstSeq, int options) {
        ring.putLong(request + WAITED_NS, waitedNs);
        ring.putLong(request + VALID_NS, validNs);
        ring.putLong(request + FIRST_SEQ, firstSeq);
        ring.putLong(request + OPTIONS, options);
    }

    /** The request then only fetches a new ticket. */
    public static void voidTicket(Ring ring, long request) {
        ring.putLong(request + VALID_NS, -1);
    }

    public static boolean has(Ring ring, long request, int option) {
        return (ring.getLong(request + OPTIONS) & option) != 0;
    }

    /** A twin's token. Generations are used again after an accepted loss, so a hash of the history's ID stands above the generation. */
    public static long twinToken(int generation, long history) {
        return (long) (Long.hashCode(history) & Integer.MAX_VALUE) << Integer.SIZE | generation;
    }

    /** The token of a single publisher that resumes none. */
    public static long token(long random) {
        return random & ~RESUMPTION | Long.MIN_VALUE;
    }

    /**
     * The token with which to resume the holder of that generation. The nonce tells it from a rival's, so the log itself says which
     * resume has won. The turn tells it from the tokens of other generations and histories, and is shifted by the resumer.
     * Release 0.3.0 has the same turn, unshifted, so its resumptions count as a {@link Resumer#SUCCESSOR}'s.
     */
    public static long resumptionToken(int resumeCode, int nonce, int generation, long history, Resumer resumer) {
        long turn = ((long) generation + Long.hashCode(history) + resumer.ordinal()) & TURN_MASK;
        return Long.MIN_VALUE
                | RESUMPTION
                | turn << TURN_SHIFT
                | Integer.toUnsignedLong(nonce) << RESUME_CODE_BITS
                | resumeCode;
    }

    /** For the token of the fence with that generation, which must be a resumption. */
    public static Resumer resumer(long token, int generation, long history) {
        int shift = ((int) (token >>> TURN_SHIFT) - (generation - 1) - Long.hashCode(history)) & TURN_MASK;
        return shift < Resumer.values().length ? Resumer.values()[shift] : Resumer.SUCCESSOR;
    }

    public static boolean isResumption(long token) {
        return token < 0 && (token & RESUMPTION) != 0;
    }

    /** The low bits of a single publisher's token, which it hands on to whatever resumes it. */
    public static int resumeCode(long token) {
        return (int) token & (1 << RESUME_CODE_BITS) - 1;
    }

    public static long withResumeCode(long token, int resumeCode) {
        return token - resumeCode(token) + resumeCode;
    }

    /** The code of the gateway that replaces one with that code. Codes count up, as random ones would soon repeat. */
    public static int nextResumeCode(int resumeCode) {
        return resumeCode(resumeCode + 1L);
    }

    /** How long before the ticket reached it the publisher had begun to open. */
    public static long waitedNs(Ring ring, long request) {
        return ring.getLong(request + WAITED_NS);
    }

    /** The request takes nothing over if its ticket is older than this. */
    public static long validNs(Ring ring, long request) {
        return ring.getLong(request + VALID_NS);
    }

    /** The request takes nothing over if this number would skip ahead. */
    public static long firstSeq(Ring ring, long request) {
        return ring.getLong(request + FIRST_SEQ);
    }
}
