package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Block;
import io.kestrel.client.Event;
import io.kestrel.client.GroupMember;
import io.kestrel.client.Message;
import io.kestrel.log.Filter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;

/** A group's handler with one bad habit. It records what it is given, and each rule of its calls that is broken. */
class RandomMember implements GroupMember.Handler {
    enum Habit {
        NONE,
        DAWDLES,
        BLOCKS,
        THROWS,
        INTERRUPTS,
        STEPS_ASIDE,
        IS_CLOSED_BY_ANOTHER_THREAD
    }

    final Filter filter;
    final Habit habit;
    final List<Long> positions = Collections.synchronizedList(new ArrayList<>());
    final List<String> brokenRules = Collections.synchronizedList(new ArrayList<>());

    volatile GroupMember member;
    volatile RuntimeException failure;
    volatile boolean lacksSource;

    private final int firstBadCall;
    private final CountDownLatch release;
    private final AtomicBoolean isInCall = new AtomicBoolean();
    private volatile boolean isBlocked;
    private int calls;
    private boolean isBehind;

    /** @param release ends the wait of a handler that blocks */
    RandomMember(Filter filter, Habit habit, int firstBadCall, CountDownLatch release) {
        this.filter = filter;
        this.habit = habit;
        this.firstBadCall = firstBadCall;
        this.release = release;
    }

    boolean isDueToBeClosed() {
        return habit == Habit.IS_CLOSED_BY_ANOTHER_THREAD && positions.size() >= firstBadCall;
    }

    /** Whether it is owed every further entry and notice. */
    boolean isListening() {
        return failure == null && !(isBlocked && release.getCount() > 0) && habit != Habit.IS_CLOSED_BY_ANOTHER_THREAD;
    }

    /** Those are the positions that a lone subscriber with its start and its filter is given. */
    void requireSameAs(List<Long> alone) {
        List<Long> got = List.copyOf(positions);
        assertThat(brokenRules).as("%s", this).isEmpty();
        if (failure != null) {
            assertThat(failure).as("%s", this).hasCauseInstanceOf(IOException.class);
            assertThat(habit).isEqualTo(Habit.THROWS);
        }
        assertThat(got)
                .as("%s", this)
                .isEqualTo(isListening() ? alone : alone.subList(0, Math.min(got.size(), alone.size())));
    }

    @Override
    public void onMessage(Message message) {
        call(() -> positions.add(message.position()));
    }

    @Override
    public void onEvent(Event event) {
        call(() -> positions.add(event.position()));
    }

    @Override
    public void onFellBehind(long position) {
        call(() -> isBehind = toggle(isBehind, true));
    }

    @Override
    public void onCaughtUp(long position) {
        call(() -> isBehind = toggle(isBehind, false));
    }

    @Override
    public void onSourceLost(long position) {
        call(() -> lacksSource = toggle(lacksSource, true));
    }

    @Override
    public void onSourceFound(long position) {
        call(() -> lacksSource = toggle(lacksSource, false));
    }

    @Override
    public void onFailure(RuntimeException why) {
        require(failure == null, "it fails once");
        failure = why;
    }

    @Override
    public String toString() {
        return "a member of " + filter + " that " + habit + " from call " + firstBadCall + ", at " + member.position();
    }

    void call(Runnable recording) {
        require(!isInCall.getAndSet(true), "one thread calls it at a time");
        require(!Thread.currentThread().isInterrupted(), "no neighbour's interrupt reaches it");
        require(failure == null, "nothing follows its failure");
        try {
            recording.run();
            misbehave(++calls - firstBadCall);
        } finally {
            isInCall.set(false);
        }
    }

    private void misbehave(int badCalls) {
        if (habit == Habit.DAWDLES && badCalls >= 0 && badCalls < 50) {
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(20));
        } else if (habit == Habit.INTERRUPTS) {
            Thread.currentThread().interrupt();
        } else if (habit == Habit.STEPS_ASIDE && badCalls >= 0 && member != null) {
            member.stepAside();
        } else if (habit == Habit.THROWS && badCalls == 0) {
            sneak(new IOException("Broken pipe"));
        } else if (habit == Habit.BLOCKS && badCalls == 0) {
            block();
        }
    }

    private void block() {
        isBlocked = true;
        try {
            release.await();
        } catch (InterruptedException e) {
            brokenRules.add("it is not interrupted");
        }
        isBlocked = false;
    }

    private boolean toggle(boolean before, boolean after) {
        require(before != after, "its notices alternate");
        return after;
    }

    private void require(boolean holds, String rule) {
        if (!holds) {
            brokenRules.add(rule);
        }
    }

    /** As a handler in Kotlin may. */
    @SuppressWarnings({"unchecked", "DoNotCallSuggester"})
    static <T extends Throwable> void sneak(Throwable thrown) throws T {
        throw (T) thrown;
    }

    static final class OfBlocks extends RandomMember implements GroupMember.BlockHandler {
        OfBlocks(Habit habit, int firstBadCall, CountDownLatch release) {
            super(Filter.ALL, habit, firstBadCall, release);
        }

        @Override
        public void onBlock(Block block) {
            call(() -> block.forEach(message -> positions.add(message.position())));
        }
    }
}
