package io.kestrel.consensus;

import io.kestrel.log.DiskState;
import io.kestrel.log.History;

/** All that a node must have on disk, besides its log, before it tells a peer anything that rests on it. */
public record HardState(Ballot ballot, Admissions admissions, DiskState disk, History history) {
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
        return new HardState(ballot, Admissions.NONE, asOfThen, other);
    }
}
