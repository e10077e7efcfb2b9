package io.kestrel.consensus;

/** One client ID's line in the table: who holds it, its last number, and where its recent messages are. */
public final class Client {
    /** The position of a message that is no longer remembered. */
    public static final long FORGOTTEN = -1;

    static final int FIRST_RECENT = 16;

    final int id;
    int generation;
    long token;
    long lastSeq;
    /** Holds the positions of the numbers from {@code firstRecent} to {@code lastSeq}. */
    long[] recent = new long[FIRST_RECENT];

    long firstRecent = 1;

    Client(int id) {
        this.id = id;
    }

    /** How many fences it has had. */
    public int generation() {
        return generation;
    }

    public long token() {
        return token;
    }

    public long lastSeq() {
        return lastSeq;
    }

    public long positionOf(long seq) {
        return seq >= firstRecent && seq <= lastSeq ? recent[(int) seq & recent.length - 1] : FORGOTTEN;
    }

    boolean isRecentFull() {
        return lastSeq - firstRecent + 1 == recent.length;
    }

    void growRecent() {
        long[] larger = new long[recent.length * 8];
        for (long seq = firstRecent; seq <= lastSeq; seq++) {
            larger[(int) seq & larger.length - 1] = positionOf(seq);
        }
        recent = larger;
    }
}
