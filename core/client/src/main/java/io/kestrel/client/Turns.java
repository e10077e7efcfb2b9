package io.kestrel.client;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Makes every call of a group's handlers, so that nothing which a handler throws or leaves on its thread reaches a neighbour. It numbers
 * the calls, and lets another thread act on the group while one is under way. The group's thread is then in the user's code, and the group
 * is in a consistent state. This is Dekker's algorithm with an asymmetric fence: a call costs a plain store at each end and a load, and the
 * other thread pays for both sides.
 */
final class Turns {
    static final long NONE = 0;

    private static final int NO_SLOT = -1;
    private static final VarHandle CURRENT = findCurrent();

    private final Runnable clearInterrupt;

    /** The count of calls in its upper half, which may wrap, and in its lower the callee's slot plus two, or one if it is {@link #callee}. */
    private volatile long current;

    private long count;
    private volatile boolean isWanted;
    private MemberSlots slots;
    private GroupMember callee;

    /** @param clearInterrupt is run after each call */
    Turns(Runnable clearInterrupt) {
        this.clearInterrupt = clearInterrupt;
    }

    /** The slots that are named from now on are these. */
    void useSlots(MemberSlots ofReader) {
        slots = ofReader;
    }

    /** Returns what the handler threw, or null. */
    <T> Throwable call(GroupMember member, BiConsumer<GroupMember.Handler, T> method, T argument) {
        callee = member;
        return call(NO_SLOT, member.handler, method, argument);
    }

    /** As the other {@code call}, for the member in that slot, whose own object is not touched. */
    <T> Throwable call(int slot, GroupMember.Handler handler, BiConsumer<GroupMember.Handler, T> method, T argument) {
        Throwable thrown = null;
        CURRENT.setRelease(this, ++count << Integer.SIZE | slot + 2);
        try {
            method.accept(handler, argument);
        } catch (Throwable e) {
            thrown = e;
        }
        // HotSpot's compilers keep an opaque store ahead of the read. The processor may not, which the fence makes up
        // for.
        CURRENT.setOpaque(this, NONE);
        if (isWanted) {
            awaitOtherThread();
        }
        clearInterrupt.run();
        return thrown;
    }

    /** For any thread: the number of the call that is under way, or {@link #NONE}. */
    long current() {
        return current;
    }

    /**
     * Runs the action on the member that is being called, if that call is still under way, and does not let the group's thread go on before it is done.
     *
     * @param fence makes every thread of the process pass a memory fence
     */
    synchronized void runDuring(long turn, Runnable fence, Consumer<GroupMember> action) {
        isWanted = true;
        try {
            fence.run();
            if (turn != NONE && current == turn) {
                int slot = (int) turn - 2;
                action.accept(slot == NO_SLOT ? callee : slots.members[slot]);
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
