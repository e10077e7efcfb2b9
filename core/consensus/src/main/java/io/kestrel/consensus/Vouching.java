package io.kestrel.consensus;

/**
 * How far a node that the operator has vouched for has got with a new admission number. Its folder may be a copy, and
 * until the number is known the host that has the original would still count. The order is part of the wire format.
 */
public enum Vouching {
    /** Nobody vouched for it, or every other node has saved its number. */
    NONE,
    /** No leader has given it a number yet, so it takes any admission of its node for its own. */
    UNNUMBERED,
    /** It has a number, which too few of the others are known to have saved. A provisional admission starts here: see {@link Quorum}. */
    UNCONFIRMED;

    private static final Vouching[] ALL = values();

    public static Vouching of(int ordinal) {
        return ordinal > 0 && ordinal < ALL.length ? ALL[ordinal] : NONE;
    }
}
