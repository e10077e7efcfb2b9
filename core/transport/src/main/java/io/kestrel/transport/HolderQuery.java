package io.kestrel.transport;

/** The two questions that a {@link Request#ASK_HOLDER} can put, and the layout of the {@link Answer#HOLDER} to the first. */
public final class HolderQuery {
    /** Asks for the holder's kind, generation and resume code. */
    public static final long FENCE = 0;
    /** Asks for the client's last number. */
    public static final long LAST_SEQ = 1;

    /** In the answer to {@link #FENCE}, above the resume code: as {@link Open#RAISED}. */
    public static final long RAISED = 1L << 30;

    /** The cluster's version is at least 10, so every leader and relay from now on knows a resume by its nonce. */
    public static final long KNOWS_NONCES = 1L << 29;

    /** The log has reported the holder as closed or silent. */
    public static final long DEPARTED = 1L << 28;

    private static final int RESUMER_SHIFT = 26;
    private static final int RESUMER_MASK = 3;
    private static final int FIELD_BITS = 31;

    /** Who has a client ID. The order is part of the wire format. */
    public enum Kind {
        /** The ID has never been opened, or has been freed, or an accepted loss has ended its publishers. */
        NOBODY,
        GATEWAY,
        /** A gateway that has resumed the one before it. */
        RESUMED_GATEWAY,
        TWINS
    }

    private HolderQuery() {}

    /** As {@link #FENCE}, and tells the leader that it lacks that number, which the client was told is sequenced. */
    public static long rollbackReport(long lostSeq) {
        return -lostSeq;
    }

    /** The number in a {@link #rollbackReport}; not positive for any other query. */
    public static long lostSeq(long query) {
        return -query;
    }

    public static long encode(Kind kind, int generation, int resumeCode) {
        return ((long) kind.ordinal() << FIELD_BITS | generation) << FIELD_BITS | resumeCode;
    }

    /** The bits that say who has made a {@link Kind#RESUMED_GATEWAY}. */
    public static long encode(Open.Resumer resumer) {
        return (long) resumer.ordinal() << RESUMER_SHIFT;
    }

    public static Open.Resumer resumer(long value) {
        return Open.Resumer.values()[(int) (value >>> RESUMER_SHIFT) & RESUMER_MASK];
    }

    public static Kind kind(long value) {
        return Kind.values()[(int) (value >>> 2 * FIELD_BITS)];
    }

    public static int generation(long value) {
        return (int) (value >>> FIELD_BITS) & Integer.MAX_VALUE;
    }

    public static int resumeCode(long value) {
        return Open.resumeCode(value);
    }
}
