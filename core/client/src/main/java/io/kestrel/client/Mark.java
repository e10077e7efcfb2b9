package io.kestrel.client;

import java.lang.invoke.VarHandle;

/**
 * Where a {@link GroupMember} keeps its bookmark. While it has a slot those words are in its reader's array, so that a delivery need not
 * touch the member. The position is written before and after the rest, and read in the opposite order, as in Lamport's concurrent
 * reading and writing. So another thread never takes the words of two entries for one bookmark.
 */
record Mark(long[] words, int at) {
    static final int WORDS = 4;

    private static final int BATCH = 1;
    private static final int CHECKSUM = 2;
    private static final int WRITTEN = 3;

    static Mark unset() {
        return new Mark(new long[] {MemberPlace.UNPLACED, 0, 0, MemberPlace.UNPLACED}, 0);
    }

    /** The handler is about to be given the entry with that bookmark. */
    static void set(long[] words, int at, long end, long batchPosition, long checksum) {
        words[at] = end;
        VarHandle.storeStoreFence();
        words[at + BATCH] = batchPosition;
        words[at + CHECKSUM] = checksum;
        VarHandle.storeStoreFence();
        words[at + WRITTEN] = end;
    }

    void set(LastEntry entry) {
        set(words, at, entry.position(), entry.batchPosition(), entry.checksum());
    }

    long position() {
        return words[at];
    }

    /** Null if it has never been set, or if the words were another member's by the time that they had been read. */
    Bookmark toBookmark(long streamId) {
        while (true) {
            long end = words[at + WRITTEN];
            VarHandle.loadLoadFence();
            long batchPosition = words[at + BATCH];
            long checksum = words[at + CHECKSUM];
            VarHandle.loadLoadFence();
            if (end == position()) {
                return end <= batchPosition ? null : new Bookmark(end, streamId, batchPosition, checksum);
            }
        }
    }

    Mark copyTo(long[] otherWords, int otherAt) {
        set(otherWords, otherAt, position(), words[at + BATCH], words[at + CHECKSUM]);
        return new Mark(otherWords, otherAt);
    }
}
