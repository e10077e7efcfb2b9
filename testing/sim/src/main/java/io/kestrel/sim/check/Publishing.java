package io.kestrel.sim.check;

import io.kestrel.client.Failure;
import io.kestrel.client.Publisher;
import io.kestrel.sim.world.Mark;
import io.kestrel.sim.world.Violation;
import io.kestrel.sim.world.World;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;

/** Checks all that one publisher is told. */
public final class Publishing implements Publisher.Listener {
    private static final long NOT_YET = Long.MAX_VALUE;

    /** Once a successor has opened: the last number that it was told of. */
    long lastAllowedSeq = Long.MAX_VALUE;

    long offers;

    private final History history;
    private final World world;
    private final Chronicle chronicle;
    private final int client;
    private final boolean twin;
    private final long createdNs;
    private final long sequencedAtCreation;
    private final Queue<History.Offer> unanswered = new ArrayDeque<>();
    /** A twin's offers whose numbers the stream has with other bytes. */
    private final List<History.Offer> divergent = new ArrayList<>();

    private boolean isShutOut;
    private long openedNs = NOT_YET;
    private long goneNs = NOT_YET;
    private long acknowledged;
    private Failure lastFailure;

    Publishing(History history, int client, boolean twin) {
        this.history = history;
        this.world = history.world;
        this.chronicle = history.chronicle;
        this.client = client;
        this.twin = twin;
        this.createdNs = world.nowNs();
        this.sequencedAtCreation = chronicle.entries(client).size();
    }

    public boolean hasOpened() {
        return openedNs != NOT_YET;
    }

    /** How many offers have been acknowledged. */
    public long acknowledged() {
        return acknowledged;
    }

    public int unanswered() {
        return unanswered.size();
    }

    public void onOpened(long lastSeq) {
        world.note("%s opens after number %d", this, lastSeq);
        openedNs = world.nowNs();
        if (lastSeq < sequencedAtCreation) {
            throw new Violation("%s opened after number %d, but %d was sequenced", this, lastSeq, sequencedAtCreation);
        }
        if (lastSeq > 0) {
            chronicle.claim(client, lastSeq, this);
        }
        for (Publishing other : history.publishers(client)) {
            if (!twin && Math.min(other.openedNs, other.goneNs) < createdNs) {
                other.lastAllowedSeq = Math.min(other.lastAllowedSeq, lastSeq);
            }
        }
        history.recheck(client, lastSeq + 1, Long.MAX_VALUE);
    }

    /** Its connection is closed, or its process dead. */
    public void onGone() {
        goneNs = Math.min(goneNs, world.nowNs());
    }

    public boolean wasLastToldExpired() {
        return lastFailure == Failure.EXPIRED;
    }

    public void onOffered(long seq, byte[] payload) {
        boolean sequenced = seq <= chronicle.entries(client).size();
        History.Offer offer = new History.Offer(this, seq, payload, world.nowNs(), sequenced);
        unanswered.add(offer);
        history.add(client, offer);
    }

    /** Just after a poll that began at that time, no offer may have waited longer than the timeout. */
    public void requireAnswersWithin(long timeoutNs, long polledNs) {
        if (!unanswered.isEmpty() && polledNs - unanswered.peek().atNs > timeoutNs) {
            throw new Violation("%s has no outcome for number %d after its timeout", this, unanswered.peek().seq);
        }
    }

    @Override
    public void onSequenced(long seq, long position, boolean duplicate) {
        History.Offer offer = answer(seq);
        Entry entry = chronicle.claim(client, seq, this);
        if (position != entry.position()) {
            throw new Violation("%s was told position %d for %s", this, position, entry);
        } else if (!Arrays.equals(offer.payload, entry.payload())) {
            throw new Violation("%s took %s, which has other bytes, for its own", this, entry);
        }
        if (offer.wasSequencedBefore && !duplicate) {
            throw new Violation("%s was not told that %s is a duplicate", this, entry);
        }
        if (!duplicate && !twin) {
            chronicle.ages().onSequenced(position, offer.atNs);
        }
        acknowledged++;
        lastFailure = null;
        world.mark(duplicate ? Mark.ACKNOWLEDGED_AS_DUPLICATE : Mark.ACKNOWLEDGED);
    }

    @Override
    public void onFailed(long seq, Failure failure) {
        History.Offer offer = answer(seq);
        if (failure != lastFailure) {
            world.note("%s is told %s from number %d on", this, failure, seq);
        }
        lastFailure = failure;
        if (failure == Failure.CONFLICT
                && Arrays.equals(chronicle.claim(client, seq, this).payload(), offer.payload)) {
            throw new Violation("%s was told of a conflict for number %d, which has the same bytes", this, seq);
        }
        if (failure == Failure.EXPIRED || failure == Failure.MISSING) {
            Entry entry = chronicle.claim(client, seq, this);
            if (entry.position() >= (failure == Failure.EXPIRED ? chronicle.owedFrom() : chronicle.keptFrom())) {
                throw new Violation("%s was told that %s has expired, but it must be kept", this, entry);
            }
        }
        if (failure == Failure.FENCED && history.publishers(client).stream().noneMatch(this::mayBeFencedBy)) {
            throw new Violation("%s was fenced, but has no successor", this);
        }
        if (failure == Failure.SHUT_OUT || (twin && failure == Failure.CONFLICT)) {
            onShutOut();
        }
        if (failure == Failure.OPEN_AGAIN) {
            // Only a summary of two shut-outs or more can leave a twin in doubt.
            chronicle.claimShutOuts(client, 2, this);
        }
        if (failure.isRefusal()) {
            history.refuse(client, offer);
        }
        world.mark(
                switch (failure) {
                    case CONFLICT -> Mark.REFUSED_AS_CONFLICT;
                    case FULL, AFTER_GAP -> Mark.REFUSED_AS_FULL;
                    case FENCED -> Mark.PUBLISHER_TOLD_FENCED;
                    case SHUT_OUT -> Mark.TWIN_TOLD_SHUT_OUT;
                    case EXPIRED -> Mark.RETRY_TOLD_EXPIRED;
                    default -> Mark.OUTCOME_UNKNOWN;
                });
    }

    /** Takes one of this publisher's offers, and the stream's message of that number. */
    void compare(History.Offer offer, Entry entry) {
        if (twin && !Arrays.equals(offer.payload, entry.payload())) {
            divergent.add(offer);
        }
    }

    /** A message that may have expired does not count, as no leader can compare it. */
    boolean hadDivergedBefore(History.Offer offer) {
        return divergent.stream()
                .anyMatch(earlier -> earlier.turn < offer.turn
                        && earlier.seq < offer.seq
                        && chronicle.claim(client, earlier.seq, this).position() >= chronicle.keptFrom());
    }

    private void onShutOut() {
        isShutOut = true;
        chronicle.claimShutOuts(
                client,
                history.publishers(client).stream()
                        .filter(other -> other.isShutOut)
                        .count(),
                this);
        // The chronicle may not yet have read as far as the message from which this twin differs.
        chronicle.claimUntil(
                () -> !divergent.isEmpty(), this + ", shut out though all that it sent agrees with the stream,");
    }

    private boolean mayBeFencedBy(Publishing other) {
        return other != this && !twin && Math.min(other.openedNs, other.goneNs) >= createdNs;
    }

    private History.Offer answer(long seq) {
        History.Offer offer = unanswered.poll();
        if (offer == null || offer.seq != seq) {
            throw new Violation("%s got an outcome for number %d out of turn", this, seq);
        }
        return offer;
    }

    @Override
    public String toString() {
        return "publisher " + client + "." + history.publishers(client).indexOf(this);
    }
}
