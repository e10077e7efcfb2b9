package io.kestrel.consensus;

import io.kestrel.log.DiskState;
import io.kestrel.log.History;

/** All that a node must have on disk, besides its log, before it tells a peer anything that rests on it. */
public record HardState(Ballot ballot, Admissions admissions, DiskState disk, History history) {
    /** Epochs jump here with the first accepted loss, so that a log shows by itself whether it has been through one. */
    private static final int FIRST_EPOCH_AFTER_A_LOSS = 1_000_000_000;

    /** That of a folder that has not been used yet. */
    public static HardState blank(DiskState disk) {
        return new HardState(Ballot.blank(0), Admissions.NONE, disk, History.ORIGINAL);
    }

    public HardState with(Ballot other) {
        return new HardState(other, admissions, disk, history);
    }

    public HardState with(Admissions other) {
        return new HardState(ballot, other, disk, history);
    }

    public HardState with(DiskState other) {
        return new HardState(ballot, admissions, other, history);
    }

    /** The admissions of another history mean nothing in that one. */
    public HardState in(History other, DiskState asOfThen) {
        boolean jumps = other.id() != 0 && ballot.epoch() < FIRST_EPOCH_AFTER_A_LOSS;
        boolean returns = other.id() == 0 && ballot.epoch() >= FIRST_EPOCH_AFTER_A_LOSS;
        Ballot next = jumps ? Ballot.blank(FIRST_EPOCH_AFTER_A_LOSS) : returns ? Ballot.blank(0) : ballot;
        return new HardState(next, Admissions.NONE, asOfThen, other);
    }

    /** Whether that log has been through a loss of which this knows nothing, as when the ballot file is missing or old. */
    public boolean lacksHistoryOf(LogEnd log) {
        return history.id() == 0 && log.epoch() >= FIRST_EPOCH_AFTER_A_LOSS;
    }
}
