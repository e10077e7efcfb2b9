package io.kestrel.client;

/**
 * Where a {@link GroupMember} keeps what changes at each call of its handler: its bookmark, and the number of that call. While it has a slot
 * those words are in its reader's array, so that a delivery need not touch the member.
 */
record Mark(long[] words, int at) {
    static final int WORDS = 4;

    private static final int BATCH = 1;
    private static final int CHECKSUM = 2;
    private static final int TURN = 3;

    static Mark unset() {
        return new Mark(new long[] {GroupMember.UNPLACED, 0, 0, Turns.NONE}, 0);
    }

    /** The handler is about to be given the entry with that bookmark. */
    static void set(long[] words, int at, long end, long batchPosition, long checksum) {
        words[at] = end;
        words[at + BATCH] = batchPosition;
        words[at + CHECKSUM] = checksum;
    }

    static void setTurn(long[] words, int at, long turn) {
        words[at + TURN] = turn;
    }

    void set(LastEntry entry) {
        set(words, at, entry.position(), entry.batchPosition(), entry.checksum());
    }

    long position() {
        return words[at];
    }

    long turn() {
        return words[at + TURN];
    }

    /** Null if it has never been set. */
    Bookmark toBookmark(long streamId) {
        return position() < 0 ? null : new Bookmark(position(), streamId, words[at + BATCH], words[at + CHECKSUM]);
    }

    Mark copyTo(long[] otherWords, int otherAt) {
        System.arraycopy(words, at, otherWords, otherAt, WORDS);
        return new Mark(otherWords, otherAt);
    }
}
