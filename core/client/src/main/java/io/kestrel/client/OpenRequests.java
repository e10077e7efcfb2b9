package io.kestrel.client;

import io.kestrel.client.publish.Outbox;
import io.kestrel.log.Ring;
import io.kestrel.transport.Answer;
import io.kestrel.transport.Grant;
import io.kestrel.transport.HolderQuery;
import io.kestrel.transport.Open;
import io.kestrel.transport.Request;
import org.agrona.concurrent.NanoClock;

/** Writes the requests with which a connection's publishers ask for their client IDs, and acts on the answers. */
record OpenRequests(
        Outbox outbox,
        Ring ring,
        NanoClock clock,
        Grant grant,
        long timeoutNs,
        PublisherTable publishers,
        CommandRequests commands) {
    private static final String TABLE_FULL = "the cluster has no room for another client ID; use one that it knows";
    private static final String ONLY_RESERVE_LEFT = TABLE_FULL + ", or try a key for at most "
            + Grant.MAX_NARROW_CLIENTS + " IDs, for which it keeps a reserve";
    private static final String ARCHIVE_FULL =
            "the cluster has no room to hand the client ID over; ask the operator to free space, then try again";
    private static final String NOTHING_TO_RESUME =
            "nobody has this client ID, and the cluster has no record of a publisher to resume, as when a revocation has"
                    + " freed an unused ID, or it has lost part of the stream; unless another publisher is to have it, open it anew with the client ID";
    private static final String MAY_BE_FREED =
            "the publisher to resume had no message and is from before the cluster's version was raised, so a revocation may have"
                    + " freed its client ID for another; unless another publisher is to have it, open it anew with the client ID";

    /** The caller must have found room in the outbox. */
    void add(Publisher publisher, long ticket) {
        long nowNs = clock.nanoTime();
        // Any positive token asks for a twin's, which the leader makes from the generation.
        long token = publisher.window.twin ? 1 : publisher.token;
        long at = outbox.add(publisher.key, 0, Open.PAYLOAD_BYTES, nowNs + timeoutNs);
        Request.putHeader(ring, at, Request.OPEN, publisher.client(), ticket, token, Open.PAYLOAD_BYTES);
        publisher.opening.putTerms(ring, at, grant.isNarrow(), nowNs);
    }

    /** Takes the answer to the oldest request, which is at that place. */
    void settle(Publisher publisher, long at, Answer kind, long value) {
        long ticket = Request.seq(ring, at);
        int generation = Open.generation(ticket) + 1;
        boolean wasResent = !outbox.firstWasSentOnce();
        outbox.removeFirst();
        publisher.opening.onAnswer(kind, ticket, value, wasResent);
        if (kind == Answer.RACED && publisher.opening.expectsOtherStream(publisher.streamId())) {
            publisher.opening.onRivalFound();
            publisher.end(Failure.OTHER_STREAM);
        } else if (kind == Answer.RACED && publisher.opening.expectsOtherHistory(publisher.history())) {
            publisher.opening.isNotResumed = publisher.opening.resumes();
            publisher.end(Failure.LOST);
        } else if (kind == Answer.RACED && publisher.opening.isOvertaken(value)) {
            if (onOvertaken(publisher, value)) {
                return;
            }
        } else if (kind == Answer.RACED && publisher.wantsToOpen(clock.nanoTime())) {
            add(publisher, value);
            return;
        } else if (kind == Answer.HOLDER && publisher.wantsToOpen(clock.nanoTime())) {
            if (HolderQuery.kind(value) != HolderQuery.Kind.NOBODY) {
                publisher.token =
                        Open.withResumeCode(publisher.token, Open.nextResumeCode(HolderQuery.resumeCode(value)));
            }
            add(publisher, ticket - Open.generation(ticket) + HolderQuery.generation(value));
            return;
        }
        publisher.opening.isAsking = false;
        publisher.foundClientTableFull = kind == Answer.TABLE_FULL;
        switch (kind) {
            case RACED, HOLDER -> {}
            case OPENED -> {
                publisher.opening.predatesRaise = (ticket & Open.RAISED) == 0;
                publisher.onOpened(value, generation);
                publishers.onOpened(publisher);
            }
            case FENCED -> {
                // Nobody has an ID whose next fence is its first.
                if (generation == 1 && publisher.opening.resumes()) {
                    publisher.end(Failure.OPEN_AGAIN, NOTHING_TO_RESUME);
                } else {
                    publisher.end(Failure.FENCED, publisher.whyFenced());
                }
            }
            case OPEN_AGAIN ->
                publisher.end(
                        Failure.OPEN_AGAIN, publisher.isNotResumed() ? MAY_BE_FREED : Failure.OPEN_AGAIN.reason());
            case LOST -> publisher.end(Failure.LOST);
            case GAP -> {
                if (value < publisher.lastSequenced()) {
                    publisher.onRollback();
                } else {
                    publisher.onOpeningRefused(publisher.whySkipsAhead(value));
                }
            }
            case FULL -> publisher.onOpeningRefused(ARCHIVE_FULL);
            default -> publisher.onOpeningRefused(grant.isNarrow() ? TABLE_FULL : ONLY_RESERVE_LEFT);
        }
    }

    /** That ticket has another generation than the one holder which the opening may displace. Returns whether it goes on asking. */
    private boolean onOvertaken(Publisher publisher, long ticket) {
        FenceRequest opening = publisher.opening;
        boolean mayHaveWon = opening.mayHaveWon(Open.generation(ticket));
        if (opening.showsRollback(ticket)) {
            publisher.onRollback();
        } else if (Open.generation(ticket) == 0 && (opening.resumes() || opening.isOfSameProgram())) {
            publisher.end(Failure.OPEN_AGAIN, NOTHING_TO_RESUME);
        } else if (mayHaveWon && opening.endIfUnrecognised == Failure.OPEN_AGAIN) {
            publisher.end(Failure.OPEN_AGAIN);
        } else if (mayHaveWon && opening.endIfUnrecognised == Failure.FENCED) {
            endAsFenced(publisher);
        } else if (opening.isOfSameProgram() || (mayHaveWon && (publisher.window.twin || opening.resumes()))) {
            opening.onLooking();
            var _ = commands.ask(Request.ASK_HOLDER, publisher.client(), HolderQuery.LAST_SEQ)
                    .thenAccept(lastSeq -> onLastSeq(publisher, ticket, lastSeq));
            return true;
        } else {
            publisher.end(Failure.FENCED);
        }
        return false;
    }

    /** Openings since a rollback hide it from the generation, so only the last number shows it. */
    private void onLastSeq(Publisher publisher, long ticket, long lastSeq) {
        if (lastSeq < publisher.lastSequenced() && !publisher.opening.expectsOtherHistory(publisher.history())) {
            publisher.onRollback();
        }
        if (outbox.hasRoomForControl()) {
            var _ = commands.ask(Request.ASK_HOLDER, publisher.client(), HolderQuery.FENCE)
                    .thenAccept(holder -> onHolder(publisher, ticket, holder));
        } else {
            // The opening starts over once there is room.
            publisher.opening.isAsking = false;
            publisher.attend();
        }
    }

    /**
     * A twin displaces no twin, so it goes on from whichever have the ID. A lone resume asks the leader whether the fence has its nonce, by
     * repeating its request under a ticket that cannot win. Until the raise, a leader or the relay that made the fence may be too old to tell.
     */
    private void onHolder(Publisher publisher, long ticket, long holder) {
        FenceRequest opening = publisher.opening;
        HolderQuery.Kind kind = HolderQuery.kind(holder);
        opening.isAsking = false;
        publisher.attend();
        if (opening.expectsOtherHistory(publisher.history()) || publisher.state() != Publisher.State.OPENING) {
            // The next request, if there is one, ends it.
            return;
        }
        if (publisher.window.twin && kind == HolderQuery.Kind.TWINS) {
            opening.expectedGeneration = HolderQuery.generation(holder);
        } else if (opening.resumes()
                && opening.mayHaveWon(Open.generation(ticket))
                && kind == HolderQuery.Kind.RESUMED_GATEWAY
                && HolderQuery.resumeCode(holder) == Open.resumeCode(publisher.token)) {
            opening.endIfUnrecognised = (holder & HolderQuery.KNOWS_NONCES) != 0 ? Failure.FENCED : Failure.OPEN_AGAIN;
            add(publisher, ticket - Open.generation(ticket) + opening.expectedGeneration);
            opening.voidTicket(ring);
        } else {
            endAsFenced(publisher);
        }
    }

    private static void endAsFenced(Publisher publisher) {
        publisher.opening.onRivalFound();
        publisher.end(Failure.FENCED);
    }
}
