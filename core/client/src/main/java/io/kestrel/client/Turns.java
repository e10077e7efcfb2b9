package io.kestrel.client;

import java.util.concurrent.atomic.AtomicLong;

/**
 * Numbers the calls of a group's handlers, and lets another thread act on the group while one is under way. The group's thread is then in the user's code,
 * and the group is in a consistent state. This is Dekker's algorithm with an asymmetric fence: a call costs two plain stores and a load,
 * and the other thread pays for both sides.
 */
final class Turns {
    static final long NONE = 0;

    private final AtomicLong current = new AtomicLong();
    private long count;
    private volatile boolean isWanted;

    void begin(GroupMember member) {
        begin(member.mark.words(), member.mark.at());
    }

    /** For the member whose {@link Mark} is there. */
    void begin(long[] marks, int at) {
        long turn = ++count;
        Mark.setTurn(marks, at, turn);
        current.setRelease(turn);
    }

    void end() {
        // HotSpot's compilers keep an opaque store ahead of the read. The processor may not, which the fence makes up
        // for.
        current.setOpaque(NONE);
        if (isWanted) {
            awaitOtherThread();
        }
    }

    /** For any thread: the number of the call that is under way, or {@link #NONE}. */
    long current() {
        return current.get();
    }

    /**
     * Runs the action if that call is still under way, and does not let the group's thread go on before it is done.
     *
     * @param fence makes every thread of the process pass a memory fence
     */
    synchronized void runDuring(long turn, Runnable fence, Runnable action) {
        isWanted = true;
        try {
            fence.run();
            if (turn != NONE && current.get() == turn) {
                action.run();
            }
        } finally {
            isWanted = false;
        }
    }

    private synchronized void awaitOtherThread() {}
}
