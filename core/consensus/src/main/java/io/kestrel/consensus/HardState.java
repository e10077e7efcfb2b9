package io.kestrel.consensus;

import io.kestrel.log.DiskState;
import io.kestrel.log.History;

/**
 * All that a node must have on disk, besides its log, before it tells a peer anything that rests on it.
 *
 * @param droppedLog where a log ended that the node has dropped to copy it afresh; or empty. See {@link VoterState#mayDropLogOnceSaved}
 * @param unreadableEnd if the disk is marked as lost only because its log broke off short of this position, and the node has followed no leader since; otherwise 0
 */
public record HardState(
        Ballot ballot, CrashVector admissions, DiskState disk, History history, LogEnd droppedLog, long unreadableEnd) {
    /** Each history has so many epochs to itself, so that a log shows how many losses it has been through. */
    private static final int EPOCHS_PER_HISTORY = 100_000_000;

    public HardState(Ballot ballot, CrashVector admissions, DiskState disk, History history) {
        this(ballot, admissions, disk, history, LogEnd.EMPTY, 0);
    }

    /** That of a folder that has not been used yet. */
    public static HardState blank(DiskState disk) {
        return new HardState(Ballot.blank(0), CrashVector.NONE, disk, History.ORIGINAL);
    }

    public HardState with(Ballot other) {
        return new HardState(other, admissions, disk, history, droppedLog, unreadableEnd);
    }

    public HardState with(CrashVector other) {
        return new HardState(ballot, other, disk, history, droppedLog, unreadableEnd);
    }

    public HardState with(DiskState other) {
        return new HardState(ballot, admissions, other, history, droppedLog, 0);
    }

    public HardState withDroppedLog(LogEnd end) {
        return new HardState(ballot, admissions, disk, history, end, unreadableEnd);
    }

    public HardState withUnreadableEnd(long position) {
        return new HardState(ballot, admissions, disk, history, droppedLog, position);
    }

    /** The admissions and the dropped log of another history mean nothing in that one. */
    public HardState in(History other, DiskState asOfThen) {
        boolean isWithin = ballot.epoch() / EPOCHS_PER_HISTORY == lossesBefore(other);
        Ballot next = isWithin ? ballot : Ballot.blank(lossesBefore(other) * EPOCHS_PER_HISTORY);
        return new HardState(next, CrashVector.NONE, asOfThen, other);
    }

    /** Whether that log has been through a loss of which this knows nothing, as when the ballot file is missing or old. */
    public boolean lacksHistoryOf(LogEnd log) {
        return log.epoch() / EPOCHS_PER_HISTORY > lossesBefore(history);
    }

    /** How many accepted losses the logs of that history have been through. */
    public static int lossesBefore(History history) {
        return history.id() == 0 ? 0 : history.epoch() / EPOCHS_PER_HISTORY + 1;
    }
}
