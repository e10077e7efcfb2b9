package io.kestrel.client;

import io.kestrel.log.Ring;
import io.kestrel.transport.Answer;
import io.kestrel.transport.Open;
import io.kestrel.transport.Request;
import java.util.OptionalInt;
import java.util.concurrent.TimeUnit;

/**
 * One publisher's asking for its client ID. The first request only fetches a ticket, and the next takes the ID over on
 * the terms that {@link Open} describes.
 */
final class FenceRequest {
    /** A ticket is good for this long, and for twice as long as it took to get, so that a slow cluster can be opened too. */
    private static final long TICKET_NS = TimeUnit.SECONDS.toNanos(1);

    private static final long NO_REQUEST = -1;

    private final long beganNs;
    /** Null unless it may have the ID only as a lone holder's successor. */
    private Open.Resumer resumer;
    /** The nonce that the program has saved, if it has. Otherwise the resume draws one. */
    private OptionalInt savedNonce = OptionalInt.empty();

    /** The number of the first message that is to follow, or 0. */
    long firstSeq;
    /** The one holder from which it may take the ID, or null for any. */
    private Holder expected;
    /** That holder's, unless this is a twin which has found that others have joined since. */
    int expectedGeneration;
    /** Nobody waits for the ID after this, so it is not asked for. */
    long deadlineNs = Long.MAX_VALUE;
    /** Whether a request is in the outbox. */
    boolean isAsking;
    /** That of this publisher's own fence, or 0 if it has none yet. */
    int generation;
    /** The stream of that fence. */
    long streamId;
    /** The resume code in its fence. */
    int ownCode;
    /** Whether that fence may be from before the cluster's version was 9. */
    boolean predatesRaise;
    /** Why it has not got the ID, if a leader has said so. */
    String obstacle;

    /** A leader has said that the holder is not the publisher which this one resumes. Any thread may read it. */
    volatile boolean isNotResumed;

    /** How long before its present ticket came it had begun. */
    private long waitedNs;
    /** The leader has accepted the ticket and the order, and wants only another resume code. */
    private boolean keepsTicket;

    private long askedNs;

    /** Where its {@link Request#OPEN} is in the outbox, while {@link #isAsking}. */
    private long requestAt = NO_REQUEST;
    /** A fence that another leader or an earlier relay had appended for it may be in the stream. */
    private boolean mayHaveWon;
    /** How it ends if its next request is not recognised as the winner; null until it has looked at the holder. */
    Failure endIfUnrecognised;
    /** Set before a request with a ticket leaves. A ticket is void by the deadline, so whoever finds it false then may rely on it. */
    private volatile boolean mayFence;

    FenceRequest(long beganNs, long firstSeq) {
        this.beganNs = beganNs;
        this.firstSeq = firstSeq;
    }

    static FenceRequest takingOver(Holder holder, long firstSeq) {
        return new FenceRequest(holder.askedNs(), firstSeq).onlyFrom(holder);
    }

    static FenceRequest resuming(Holder holder, long firstSeq, long nowNs, Open.Resumer resumer) {
        FenceRequest request = new FenceRequest(nowNs, firstSeq).onlyFrom(holder);
        request.resumer = resumer;
        return request;
    }

    /** As {@link #resuming}, but if the holder is twins, it joins them. */
    static FenceRequest succeeding(Holder holder, long firstSeq, long nowNs, Open.Resumer resumer) {
        return resuming(holder, firstSeq, nowNs, holder.isTwins() ? null : resumer);
    }

    static FenceRequest ofSameProgram(Holder holder, int nonce, long nowNs) {
        FenceRequest request = succeeding(holder, 0, nowNs, Open.Resumer.SAME_PROGRAM);
        request.savedNonce = OptionalInt.of(nonce);
        request.mayHaveWon = true;
        return request;
    }

    private FenceRequest onlyFrom(Holder holder) {
        expected = holder;
        expectedGeneration = holder.generation();
        // The leader then fences nobody unless it has all that the holder was told is sequenced.
        firstSeq = Math.max(firstSeq, holder.lastSequenced() + 1);
        return this;
    }

    /** The last number that is known to be in the stream before this opening. */
    long knownLastSeq() {
        return expected == null ? 0 : expected.lastSequenced();
    }

    /** Whether the cluster has accepted a loss since the one holder that this opening may displace. */
    boolean expectsOtherHistory(long presentHistory) {
        return expected != null && expected.history() != presentHistory;
    }

    /** Whether the cluster has been formatted again since that holder. */
    boolean expectsOtherStream(long presentStreamId) {
        return expected != null && expected.isOfOtherStreamThan(presentStreamId);
    }

    /** Whether that ticket lacks a fence of the expected holder. An ID is freed only if it has never had a message. */
    boolean showsRollback(long ticket) {
        return knownLastSeq() > 0 && Open.generation(ticket) < expectedGeneration;
    }

    /** A single publisher's token. */
    long tokenFrom(long random) {
        return resumes()
                ? Open.resumptionToken(
                        expected.resumeCode(),
                        savedNonce.orElse((int) random),
                        expectedGeneration,
                        expected.history(),
                        resumer)
                : Open.token(random);
    }

    /** Whether it may have the ID only as its holder's successor. */
    boolean resumes() {
        return resumer != null;
    }

    /** Whether it acts for the very program that the expected holder names. */
    boolean isOfSameProgram() {
        return savedNonce.isPresent() || resumer == Open.Resumer.SAME_PROGRAM;
    }

    /** Whether that ticket shows that the ID has been opened since the one holder that this opening may displace. */
    boolean isOvertaken(long ticket) {
        return expected != null && Open.generation(ticket) != expectedGeneration;
    }

    /** Whether the fence of that generation may be this opening's own. */
    boolean mayHaveWon(int presentGeneration) {
        return mayHaveWon && presentGeneration == expectedGeneration + 1;
    }

    /** It waits for the answer to a question, which has no ticket. */
    void onLooking() {
        requestAt = NO_REQUEST;
    }

    /** The leader's answer to that question, or to the request after it, has shown that another has the ID. */
    void onRivalFound() {
        isNotResumed = resumes();
        mayFence = false;
    }

    /** For any thread: whether a request of its has taken the ID from another, or may yet, for all that it knows. */
    boolean mayFence() {
        return mayFence;
    }

    /**
     * A request can win only the generation in its ticket, so one that was resent may have won if that has moved on. If a newer
     * publisher has the ID, it no longer matters.
     */
    void onAnswer(Answer kind, long ticket, long value, boolean wasResent) {
        mayHaveWon |= kind == Answer.RACED
                && wasResent
                && ticket != Open.NO_TICKET
                && Open.generation(value) != Open.generation(ticket);
        keepsTicket = kind == Answer.HOLDER;
        isNotResumed = kind == Answer.LOST
                || ((kind == Answer.FENCED || kind == Answer.OPEN_AGAIN) && value == Open.NOT_RESUMED)
                || (kind == Answer.RACED && resumes() && isOvertaken(value) && !mayHaveWon(Open.generation(value)));
        mayFence = kind == Answer.OPENED
                || (mayHaveWon && kind != Answer.FENCED && kind != Answer.LOST && kind != Answer.OPEN_AGAIN);
    }

    void putTerms(Ring ring, long request, boolean usesReserve, long nowNs) {
        if (Request.seq(ring, request) != Open.NO_TICKET) {
            mayFence = true;
        }
        int options = (resumes() ? Open.RESUMES | Open.HAS_NONCE : Open.NEXT_CODE)
                | (isOfSameProgram() ? Open.SAME_PROGRAM : 0)
                | (usesReserve ? Open.USES_RESERVE : 0)
                | (expected != null ? Open.ONE_GENERATION : 0)
                | (resumes() && expected.predatesRaise() && knownLastSeq() == 0 ? Open.MAY_BE_FREED : 0);
        waitedNs = keepsTicket ? waitedNs : nowNs - beganNs;
        long ticketNs = TICKET_NS + (isAsking ? 2 * (nowNs - askedNs) : 0);
        Open.putTerms(ring, request, waitedNs, Math.min(nowNs + ticketNs, deadlineNs) - nowNs, firstSeq, options);
        isAsking = true;
        askedNs = nowNs;
        requestAt = request;
    }

    /** The log's clock may have stood still between two leaders, so the new one cannot tell how old the last one's ticket is. */
    void voidTicket(Ring ring) {
        if (isAsking && requestAt != NO_REQUEST) {
            Open.voidTicket(ring, requestAt);
        }
    }
}
