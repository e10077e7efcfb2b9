package io.kestrel.server.replica;

import io.kestrel.archive.LogBreak;
import io.kestrel.consensus.Ballot;
import io.kestrel.consensus.HardState;
import io.kestrel.consensus.LogEnd;
import io.kestrel.consensus.Vouching;
import io.kestrel.log.DiskState;
import io.kestrel.server.replica.DurabilityMark.Testimony;
import java.util.EnumSet;
import java.util.Set;
import java.util.function.LongToIntFunction;
import java.util.function.Supplier;

/**
 * The verdict on a node's disk at a start. {@link #decide} is a pure function of the evidence, by these rules in order:
 *
 * <ol>
 *   <li>A disk that holds all that this boot's witness has seen is current, and its node counts at once.
 *   <li>A disk is <i>lost</i> if the witness, its own files or the operator show that the node once had more. If only a break in
 *       the log showed that, and a later start reads past the break before any leader has written there, the mark is taken back.
 *   <li>Otherwise a folder that the file system shows to be a copy is <i>copied</i>, until the operator says that it was only moved.
 *       That word counts only after a start without it, so a flag that was left in a service file vouches for no later backup.
 *   <li>The operator may vouch for a disk against which nothing is known, and its node then counts at once too.
 * </ol>
 *
 * Any other node counts only once its peers have admitted it.
 *
 * @param state with the mark against the disk, if there is one
 * @param logBreak where the log breaks off short of what the disk says was committed
 * @param knownEnd how far there is evidence that the stream once reached
 */
record Standing(
        HardState state,
        boolean isWitnessed,
        Vouching vouching,
        LogBreak logBreak,
        long knownEnd,
        Set<Remark> remarks) {
    /**
     * What a start finds.
     *
     * @param found in the ballot file; null if that is missing or damaged
     * @param epochBefore the epoch of the log's batch that ends at a position
     * @param logBreak takes a search of the last segment, so it is asked for only if the witness does not settle the matter
     * @param testimony null if the node has left no witness in this boot
     */
    record Evidence(
            int node,
            HardState found,
            LogEnd log,
            LongToIntFunction epochBefore,
            Supplier<LogBreak> logBreak,
            boolean isCopy,
            Testimony testimony,
            StartMode mode) {}

    /** What the operator is told of a verdict. */
    enum Remark {
        BEHIND_WITNESS("This disk holds less than the node has written: it was replaced, restored or damaged"),
        COPY("The data folder is a copy, and may be an old one, so it counts only once the node has caught up. If most"
                + " of the nodes' folders are copies, the cluster waits, and `kestrel status` says what to do"),
        MOVED("Taking this copy for the node's latest folder on the operator's word; never start the original again"),
        EARLY_MOVED(
                "This folder is a new copy, and --moved may be left over from an earlier one; start once without --moved,"
                        + " and give the flag only if `kestrel status` then asks for it."),
        NEEDLESS_MOVED("--moved changes nothing for this folder; leave the flag out"),
        NEEDLESS_BACKUP(
                "--from-backup changes nothing, as this host has seen the node bring its folder up to date; leave the flag out"),
        LATE_BACKUP(
                "The node has already run on this backup without --from-backup. If the others have too, stop them all before any is"
                        + " started with the flag, and accept the loss: what was published since has used lost positions again, and docs/internals/recovery-cases.md says how to give that up"),
        TRUSTED("Trusting this disk on the operator's word: if it is not current, sequenced messages may be lost"),
        CANNOT_TRUST_EMPTY("An empty disk cannot be trusted; start without --trust-disk to copy from the peers."),
        CANNOT_TRUST_LOST("This disk is known to lack what the node once had, so it cannot be trusted; start"
                + " without --trust-disk to copy from the peers, or see `kestrel status`."),
        CANNOT_TRUST_COPY(
                "--trust-disk is ignored, as this folder is a copy; add --moved only if you are sure that it was copied after the node last ran");

        final String text;

        Remark(String text) {
            this.text = text;
        }

        boolean refusesStart() {
            return this == CANNOT_TRUST_EMPTY || this == CANNOT_TRUST_LOST;
        }
    }

    static Standing decide(Evidence evidence) {
        StartMode mode = evidence.mode();
        Testimony testimony = evidence.testimony();
        Set<Remark> remarks = EnumSet.noneOf(Remark.class);
        HardState state = evidence.found() != null ? evidence.found() : HardState.blank(DiskState.LOST);

        boolean isWitnessed = testimony != null && bearsOut(evidence, state);
        if (isWitnessed && mode.isFromBackup()) {
            isWitnessed = !testimony.mayBeBackup();
            remarks.add(isWitnessed ? Remark.NEEDLESS_BACKUP : Remark.LATE_BACKUP);
        }
        LogBreak logBreak = isWitnessed ? LogBreak.NONE : evidence.logBreak().get();
        long knownEnd = logBreak.statedCommit();
        boolean isContradicted = !isWitnessed && testimony != null && contradicts(evidence, state);
        if (isContradicted) {
            remarks.add(Remark.BEHIND_WITNESS);
            boolean isSameHistory = testimony.history() == state.history().id();
            knownEnd = Math.max(knownEnd, isSameHistory ? testimony.durable().position() : 0);
        }

        boolean isReadableAgain = state.unreadableEnd() > 0
                && evidence.log().position() >= state.unreadableEnd()
                && logBreak.equals(LogBreak.NONE);
        DiskState before = isReadableAgain ? DiskState.INTACT : state.disk();
        DiskState disk = isWitnessed ? before : mark(evidence, before, isContradicted || logBreak.isDamage());
        disk = state.lacksHistoryOf(evidence.log()) ? DiskState.RESTORED : disk;
        if (disk == DiskState.COPIED && mode.wasMoved() && evidence.isCopy()) {
            remarks.add(Remark.EARLY_MOVED);
        } else if (disk == DiskState.COPIED) {
            remarks.add(mode.wasMoved() ? Remark.MOVED : Remark.COPY);
            disk = mode.wasMoved() ? beforeItWasCopied(state, evidence.log()) : disk;
        } else if (mode.wasMoved()) {
            remarks.add(Remark.NEEDLESS_MOVED);
        }

        Vouching vouching = isWitnessed ? testimony.vouching() : Vouching.NONE;
        if (mode.has(StartMode.Flag.TRUSTS_DISK) && !isWitnessed) {
            remarks.add(answerToTrust(disk, evidence.log()));
            vouching = remarks.contains(Remark.TRUSTED) ? Vouching.UNNUMBERED : vouching;
        }
        long unreadableEnd = disk == DiskState.LOST && isOnlyBrokenOff(evidence, state, knownEnd)
                ? Math.max(knownEnd, state.unreadableEnd())
                : 0;
        return new Standing(
                state.with(disk).withUnreadableEnd(unreadableEnd), isWitnessed, vouching, logBreak, knownEnd, remarks);
    }

    /** Whether the node counts toward majorities from its start. */
    boolean isGood() {
        return isWitnessed || vouching != Vouching.NONE;
    }

    Standing with(Ballot ballot) {
        return new Standing(state.with(ballot), isWitnessed, vouching, logBreak, knownEnd, remarks);
    }

    /** The verdict once the start has changed the log, so that neither witness nor operator speaks for it any more. */
    Standing forfeited(HardState newState, LogBreak newBreak) {
        return new Standing(newState, false, Vouching.NONE, newBreak, knownEnd, remarks);
    }

    /** A mark outlasts restarts. That of a copy from the cold tier says more than the operator's word of a backup. */
    private static DiskState mark(Evidence evidence, DiskState disk, boolean onceHadMore) {
        if (onceHadMore || (evidence.mode().isFromBackup() && disk != DiskState.RESTORED)) {
            return DiskState.LOST;
        }
        boolean isUnmarked = disk == DiskState.INTACT || disk == DiskState.FORMATTED;
        return evidence.isCopy() && isUnmarked ? DiskState.COPIED : disk;
    }

    /** Whether nothing counts against the disk that reads which fail for a time would not explain. */
    private static boolean isOnlyBrokenOff(Evidence evidence, HardState state, long knownEnd) {
        return (state.disk() == DiskState.INTACT || state.unreadableEnd() > 0)
                && knownEnd > evidence.log().position()
                && !evidence.isCopy()
                && !evidence.mode().isFromBackup()
                && (evidence.testimony() == null || !isBallotOld(evidence, state));
    }

    private static DiskState beforeItWasCopied(HardState state, LogEnd log) {
        HardState blank = HardState.blank(state.disk()).with(state.ballot());
        return log.equals(LogEnd.EMPTY) && state.equals(blank) ? DiskState.FORMATTED : DiskState.INTACT;
    }

    private static Remark answerToTrust(DiskState disk, LogEnd log) {
        if (log.epoch() == 0) {
            return Remark.CANNOT_TRUST_EMPTY;
        }
        return switch (disk) {
            case INTACT -> Remark.TRUSTED;
            case COPIED -> Remark.CANNOT_TRUST_COPY;
            case LOST, FORMATTED, RESTORED -> Remark.CANNOT_TRUST_LOST;
        };
    }

    /**
     * A node clears the mark against its disk before it makes a witness, so a marked ballot is an older one. A disk from
     * a later admission than the witness's was written on another host, so the witness cannot say that it is current.
     */
    private static boolean bearsOut(Evidence evidence, HardState state) {
        Testimony testimony = evidence.testimony();
        LogEnd durable = testimony.durable();
        return testimony.givesStanding()
                && state.disk() != DiskState.LOST
                && state.disk() != DiskState.COPIED
                && state.ballot().covers(testimony.ballot())
                && state.admissions().covers(testimony.admissions())
                && state.admissions().of(evidence.node())
                        == testimony.admissions().of(evidence.node())
                && state.history().id() == testimony.history()
                && !state.droppedLog().isBehind(testimony.droppedLog())
                && evidence.log().position() >= durable.position()
                && evidence.epochBefore().applyAsInt(durable.position()) == durable.epoch();
    }

    /** Whether the disk is older than the witness. One that has gone on elsewhere is not, and then the witness proves nothing. */
    private static boolean contradicts(Evidence evidence, HardState state) {
        Testimony testimony = evidence.testimony();
        return isBallotOld(evidence, state)
                || (state.history().id() == testimony.history()
                        && evidence.log().isBehind(testimony.durable()));
    }

    private static boolean isBallotOld(Evidence evidence, HardState state) {
        Testimony testimony = evidence.testimony();
        if (state.history().id() != testimony.history()) {
            return state.history().id() < testimony.history();
        }
        Ballot ballot = state.ballot();
        boolean lacksVote = !ballot.covers(testimony.ballot())
                && (ballot.epoch() < testimony.ballot().epoch() || ballot.votedFor() == Ballot.NOBODY);
        boolean lacksRecord = !state.admissions().covers(testimony.admissions())
                || state.droppedLog().isBehind(testimony.droppedLog());
        boolean wasAdmittedElsewhere =
                state.admissions().of(evidence.node()) > testimony.admissions().of(evidence.node());
        return lacksVote || (lacksRecord && !wasAdmittedElsewhere);
    }
}
