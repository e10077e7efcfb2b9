package io.kestrel.sim;

import io.kestrel.sim.check.Holder;
import io.kestrel.sim.world.Mark;
import io.kestrel.sim.world.Violation;
import java.util.HashMap;
import java.util.Map;

/**
 * Checks promise 6 for one node: a process that starts out recovering must catch up before it votes or answers.
 *
 * <p>A host is <i>superseded</i> if it returns after another has been admitted in its place. Its witness bears out its
 * disk, so it claims good standing until a peer tells it. Meanwhile its votes count for nothing, it may not lead, and it
 * may not report in good standing to a leader that knows. From then on it is like any other recovering node.
 */
final class Standing {
    private final Venue venue;
    private final Member member;
    private final Holder holder;

    /** What it must hold before it may leave recovery; 0 if its witness bore out its disk. */
    private long owedEnd;

    /** It was seen to hold that when it first served. Like any other node, it may be overtaken by recycling afterwards. */
    private boolean hasPaid;

    private boolean isRecovering;
    private boolean isReached;

    /** Its disk was damaged after its last process had been killed, so nothing that that process did counts now. */
    private boolean isForfeit;

    /** The witness's name was taken from this process, so a missing name does not mean that it is recovering. */
    private boolean witnessWasUnlinked;

    private boolean ballotIsDamaged;
    private boolean hasReturned;
    private boolean isSuperseded;

    /** For each epoch whose leader knows that this host is superseded, the time on its first heartbeat to this host. */
    private final Map<Integer, Long> toldNs = new HashMap<>();

    /** It has just reported that it is recovering, which its periodically refreshed state may not say yet. */
    private boolean claimIsOutdated;

    private int recoveries;
    private int recoveredInEpoch;

    Standing(Venue venue, Member member) {
        this.venue = venue;
        this.member = member;
        this.holder = member.holder;
    }

    /** Whether its latest process reached good standing. */
    boolean isReached() {
        return isReached;
    }

    /** How often the node has left recovery, on any host. */
    int recoveries() {
        return recoveries;
    }

    /**
     * Whether it is in good standing on a host that returned, and has not recovered since. A deposed leader may have
     * begun to admit the other host, and the node must then recover when it hears of that, which may be much later.
     */
    boolean mayHaveToRecover() {
        return hasReturned;
    }

    boolean isSuperseded() {
        return isSuperseded;
    }

    /** For a node that is stopped, and has just been moved to another host. */
    void setSuperseded(boolean superseded) {
        isSuperseded = superseded;
        hasReturned = true;
        toldNs.clear();
    }

    void onStarting() {
        if (ballotIsDamaged) {
            ballotIsDamaged = false;
            venue.elections.forgetVotesOf(member.id);
        }
        holder.onRestart();
        isReached = false;
        hasPaid = false;
        isForfeit = false;
        claimIsOutdated = false;
        witnessWasUnlinked = false;
        owedEnd = venue.chronicle.end();
    }

    /** A node withdraws a witness that does not bear out its disk, so one that still gives standing has been accepted. */
    void onStarted() {
        isSuperseded &= member.hasWitness();
        isRecovering = isSuperseded || !member.hasWitness();
        owedEnd = isRecovering ? owedEnd : 0;
        if (isSuperseded) {
            venue.world.mark(Mark.SUPERSEDED_HOST_CLAIMED_STANDING);
        }
    }

    void forfeit() {
        isForfeit = true;
        isReached = false;
        hasPaid = false;
    }

    /** The running process remembers its votes, but the next one may not. */
    void onBallotDamaged() {
        ballotIsDamaged = true;
    }

    void onWitnessUnlinked() {
        witnessWasUnlinked = true;
    }

    /** It says that it is recovering. */
    void onDisclaimed() {
        onReportedRecovering();
        isRecovering |= isReached;
        isReached = false;
        claimIsOutdated = false;
    }

    void onReportedRecovering() {
        if (isSuperseded && !isForfeit) {
            venue.world.mark(Mark.SUPERSEDED_HOST_WAS_TOLD);
            isSuperseded = false;
            claimIsOutdated = true;
        }
    }

    /** A leader has just sent it a heartbeat. */
    void onHeartbeat(int epoch, long timeNs) {
        if (isSuperseded && epoch >= recoveredInEpoch) {
            toldNs.putIfAbsent(epoch, timeNs);
        }
    }

    /** It reports in good standing, and has seen that epoch's heartbeat of that time. */
    void onFollowing(int epoch, long echoNs) {
        if (isSuperseded && echoNs >= toldNs.getOrDefault(epoch, Long.MAX_VALUE)) {
            throw new Violation("%s follows in good standing from a host that has been replaced", member);
        }
    }

    /** It says that it is in good standing. Returns whether that is news. */
    boolean onClaimed() {
        if (isReached || isForfeit || isSuperseded || claimIsOutdated) {
            return false;
        }
        if (!hasPaid && !venue.chronicle.reaches(holder, owedEnd)) {
            throw new Violation("%s left recovery without the stream up to %d", member, owedEnd);
        }
        isReached = true;
        holder.setCounts(true);
        countRecovery();
        return true;
    }

    /** It has just sent part of the stream or an answer, or has claimed good standing to a peer. */
    void onServed(String what) {
        if (isSuperseded) {
            return;
        }
        holder.setCounts(true);
        if (!isReached && !hasPaid && owedEnd > 0 && !venue.chronicle.reaches(holder, owedEnd)) {
            throw new Violation("%s sent %s before it had caught up to %d", member, what, owedEnd);
        }
        hasPaid = !isForfeit;
        claimIsOutdated = false;
        if (!member.hasWitness() && !witnessWasUnlinked) {
            throw new Violation("%s sent %s while recovering", member, what);
        }
        if (witnessWasUnlinked && member.hasWitness()) {
            venue.world.mark(Mark.WITNESS_MADE_AGAIN);
            witnessWasUnlinked = false;
        }
        countRecovery();
    }

    private void countRecovery() {
        if (isRecovering && !isForfeit) {
            isRecovering = false;
            hasReturned = false;
            recoveries++;
            recoveredInEpoch = venue.elections.latestEpoch();
        }
    }
}
