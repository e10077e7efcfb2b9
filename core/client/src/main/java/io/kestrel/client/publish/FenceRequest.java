package io.kestrel.client.publish;

import io.kestrel.log.Ring;
import io.kestrel.transport.Answer;
import io.kestrel.transport.Open;
import io.kestrel.transport.Request;
import java.util.concurrent.TimeUnit;

/**
 * One publisher's asking for its client ID. The first request only fetches a ticket, and the next takes the ID over on
 * the terms that {@link Open} describes.
 */
public final class FenceRequest {
    /** A ticket is good for this long, and for twice as long as it took to get, so that a slow cluster can be opened too. */
    private static final long TICKET_NS = TimeUnit.SECONDS.toNanos(1);

    public static final int ANEW = -1;

    private final long beganNs;
    /** That of the publisher which this one resumes, or {@link #ANEW}. */
    private final int resumeCode;

    /** The number of the first message that is to follow, or 0. */
    long firstSeq;
    /** Unless negative, it takes the ID only from the fence of this generation. */
    public int onlyGeneration = -1;
    /** Nobody waits for the ID after this, so it is not asked for. */
    public long deadlineNs = Long.MAX_VALUE;
    /** Whether a request is in the outbox. */
    public boolean isAsking;
    /** That of this publisher's own fence, or 0 if it has none yet. */
    public int generation;
    /** Why it has not got the ID, if a leader has said so. */
    public String obstacle;

    /** A leader has said that the holder is not the publisher which this one resumes. Any thread may read it. */
    public volatile boolean isNotResumed;

    /** How long before its present ticket came it had begun. */
    private long waitedNs;
    /** The leader has accepted the ticket and the order, and wants only another resume code. */
    private boolean keepsTicket;

    private long askedNs;

    /** Where the request is in the outbox, while {@link #isAsking}. */
    private long requestAt;
    /** A fence that another leader appended for it may be in the stream. */
    private boolean mayHaveWon;
    /** Set before a request with a ticket leaves. A ticket is void by the deadline, so whoever finds it false then may rely on it. */
    private volatile boolean mayFence;

    public FenceRequest(long beganNs, long firstSeq, int resumeCode) {
        this.beganNs = beganNs;
        this.firstSeq = firstSeq;
        this.resumeCode = resumeCode;
    }

    /** A single publisher's token. */
    public long tokenFrom(long random) {
        return Open.token(resumeCode == ANEW ? random : Open.withResumeCode(random, resumeCode));
    }

    /** A single publisher's token, once it has a ticket. */
    public long tokenWith(long token, long ticket, long history, long nowNs) {
        return resumes() && ticket != Open.NO_TICKET
                ? Open.resumptionToken(token, ticket, nowNs - beganNs, history)
                : token;
    }

    /** Whether it may have the ID only as its holder's successor. */
    public boolean resumes() {
        return resumeCode != ANEW;
    }

    /** Whether that ticket shows that the ID has been opened since the one holder that this opening may displace. */
    public boolean isOvertaken(long ticket) {
        return onlyGeneration >= 0 && Open.generation(ticket) != onlyGeneration;
    }

    /** Whether the fence that has overtaken this opening may be its own. A leader recognises only those that resume nothing. */
    public boolean mayBeOwnFence(long ticket) {
        return resumes() && mayHaveWon && Open.generation(ticket) == onlyGeneration + 1;
    }

    /** For any thread: whether a request of its has taken the ID from another, or may yet, for all that it knows. */
    public boolean mayFence() {
        return mayFence;
    }

    /**
     * A request can win only the generation in its ticket, so one that was resent may have won if that has moved on. If a newer
     * publisher has the ID, it no longer matters.
     */
    public void onAnswer(Answer kind, long ticket, long value, boolean wasResent) {
        mayHaveWon |= kind == Answer.RACED
                && wasResent
                && ticket != Open.NO_TICKET
                && Open.generation(value) != Open.generation(ticket);
        keepsTicket = kind == Answer.HOLDER;
        isNotResumed = kind == Answer.LOST || (kind == Answer.FENCED && value == Open.NOT_RESUMED);
        mayFence = kind == Answer.OPENED
                || (mayHaveWon && kind != Answer.FENCED && kind != Answer.LOST && kind != Answer.OPEN_AGAIN);
    }

    public void putTerms(Ring ring, long request, boolean usesReserve, long nowNs) {
        if (Request.seq(ring, request) != Open.NO_TICKET) {
            mayFence = true;
        }
        int options = (resumes() ? Open.RESUMES : Open.NEXT_CODE)
                | (usesReserve ? Open.USES_RESERVE : 0)
                | (onlyGeneration >= 0 ? Open.ONE_GENERATION : 0);
        waitedNs = keepsTicket ? waitedNs : nowNs - beganNs;
        long ticketNs = TICKET_NS + (isAsking ? 2 * (nowNs - askedNs) : 0);
        Open.putTerms(ring, request, waitedNs, Math.min(nowNs + ticketNs, deadlineNs) - nowNs, firstSeq, options);
        isAsking = true;
        askedNs = nowNs;
        requestAt = request;
    }

    /** The log's clock may have stood still between two leaders, so the new one cannot tell how old the last one's ticket is. */
    public void onNewLeader(Ring ring) {
        if (isAsking) {
            Open.voidTicket(ring, requestAt);
        }
    }
}
