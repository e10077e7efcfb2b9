package io.kestrel.client;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;

/**
 * Numbers the calls of a group's handlers, and lets another thread act on the group while one is under way. The group's thread is then in the user's code,
 * and the group is in a consistent state. This is Dekker's algorithm with an asymmetric fence: a call costs two plain stores and a load,
 * and the other thread pays for both sides.
 */
final class Turns {
    static final long NONE = 0;

    private static final VarHandle CURRENT = findCurrent();

    private volatile long current;
    private long count;
    private volatile boolean isWanted;

    void begin(GroupMember member) {
        begin(member.mark.words(), member.mark.at());
    }

    /** For the member whose {@link Mark} is there. */
    void begin(long[] marks, int at) {
        long turn = ++count;
        Mark.setTurn(marks, at, turn);
        CURRENT.setRelease(this, turn);
    }

    void end() {
        // HotSpot's compilers keep an opaque store ahead of the read. The processor may not, which the fence makes up
        // for.
        CURRENT.setOpaque(this, NONE);
        if (isWanted) {
            awaitOtherThread();
        }
    }

    /** For any thread: the number of the call that is under way, or {@link #NONE}. */
    long current() {
        return current;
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
            if (turn != NONE && current == turn) {
                action.run();
            }
        } finally {
            isWanted = false;
        }
    }

    private synchronized void awaitOtherThread() {}

    private static VarHandle findCurrent() {
        try {
            return MethodHandles.lookup().findVarHandle(Turns.class, "current", long.class);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("Turns has lost a field.", e);
        }
    }
}
