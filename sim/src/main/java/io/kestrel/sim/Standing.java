package io.kestrel.sim;

import io.kestrel.sim.check.Holder;
import io.kestrel.sim.world.Violation;

/** Checks promise 6 for one node: a process that starts out recovering must catch up before it votes or answers. */
final class Standing {
    private final Venue venue;
    private final Member member;
    private final Holder holder;

    /** What it must hold before it may leave recovery; 0 if its witness bore out its disk. */
    private long owedEnd;

    /** It was seen to hold that when it first served. Like any other node, it may be overtaken by recycling afterwards. */
    private boolean hasPaid;

    private boolean isReached;

    /** Its disk was damaged after its last process had been killed, so nothing that that process did counts now. */
    private boolean isForfeit;

    /** The witness's name was taken from this process, so a missing name does not mean that it is recovering. */
    private boolean witnessWasUnlinked;

    Standing(Venue venue, Member member) {
        this.venue = venue;
        this.member = member;
        this.holder = member.holder;
    }

    /** Whether its latest process reached good standing. */
    boolean isReached() {
        return isReached;
    }

    void onStarting() {
        holder.onRestart();
        isReached = false;
        hasPaid = false;
        isForfeit = false;
        witnessWasUnlinked = false;
        owedEnd = venue.chronicle.end();
    }

    /** A node removes a witness that does not bear out its disk, so one that is still there has been accepted. */
    void onStarted() {
        owedEnd = member.hasWitness() ? 0 : owedEnd;
    }

    void forfeit() {
        isForfeit = true;
        isReached = false;
        hasPaid = false;
    }

    void onWitnessUnlinked() {
        witnessWasUnlinked = true;
    }

    /** It says that it is recovering. */
    void onDisclaimed() {
        isReached = false;
    }

    /** It says that it is in good standing. Returns whether that is news. */
    boolean onClaimed() {
        if (isReached || isForfeit) {
            return false;
        }
        if (!hasPaid && !venue.chronicle.reaches(holder, owedEnd)) {
            throw new Violation("%s left recovery without the stream up to %d", member, owedEnd);
        }
        isReached = true;
        holder.setCounts(true);
        return true;
    }

    /** It has just sent part of the stream or an answer, or has claimed good standing to a peer. */
    void onServed(String what) {
        holder.setCounts(true);
        if (!isReached && !hasPaid && owedEnd > 0 && !venue.chronicle.reaches(holder, owedEnd)) {
            throw new Violation("%s sent %s before it had caught up to %d", member, what, owedEnd);
        }
        hasPaid = !isForfeit;
        if (!member.hasWitness() && !witnessWasUnlinked) {
            throw new Violation("%s sent %s while recovering", member, what);
        }
    }
}
