package io.kestrel.sim.world;

import io.kestrel.transport.Worker;
import java.util.function.Consumer;

/** A worker's thread. It runs when woken, when a datagram waits, or when its patience is up, but always a bit late. */
public final class Task {
    private static final long NEVER = Long.MAX_VALUE;
    private static final long MAX_SLEEP_NS = 3600 * World.SECOND;
    private static final long WAKE_NS = 30 * World.US;
    private static final long TIMER_SLACK_NS = 400 * World.US;
    private static final long PREEMPTION_NS = 3 * World.MS;
    private static final double PREEMPTIONS = 0.001;

    final Program program;
    /** Decides how late this thread runs, and how long its calls take. */
    final RandomStream timing;
    /** What the worker's own code gets from its host's generator. */
    final RandomStream entropy;

    /** Is told of an exception, which then ends only this thread. If null, an exception ends the process. */
    Consumer<Throwable> onFailure;

    private final World world;
    private final Worker worker;
    private final SimNetwork network;
    private final Runnable cycle = this::cycle;
    private final Runnable work = this::work;
    private final boolean usesDisk;
    private Runnable afterCycle = () -> {};
    private long dueNs = NEVER;
    private long heldUntilNs;
    private long storeAnswersNs;
    private long workNs;
    private boolean inCycle;
    private boolean isStopped;
    private boolean woken;
    private int sleeplessCycles;
    private boolean mayBlock;
    /** The cycle that is under way, once cycles may block. */
    private Coroutine coroutine;

    Task(Program program, Worker worker) {
        this.program = program;
        this.world = program.world;
        this.worker = worker;
        this.timing = program.stream(worker.name() + " timing");
        this.entropy = program.stream(worker.name() + " entropy");
        this.network = (SimNetwork) worker.network();
        this.usesDisk = worker.name().startsWith("disk");
        network.task = this;
        runWithin(WAKE_NS);
    }

    public String name() {
        return worker.name();
    }

    /** Keeps this one thread off the processor. */
    public void hold(long durationNs) {
        heldUntilNs = Math.max(heldUntilNs, world.nowNs() + durationNs);
    }

    /** From now on, each unit of work that a cycle reports takes this long. */
    public void chargeForWork(long eachNs) {
        workNs = eachNs;
    }

    /** Cuts a hold short, or makes it last, so that it ends after that time. */
    public void endHoldAfter(long delayNs) {
        heldUntilNs = world.nowNs() + delayNs;
        resume();
    }

    /** As {@link #hold}, for a call to the store, which {@link #onStoreAnswered} can end early. */
    void awaitStore(long durationNs) {
        storeAnswersNs = Math.max(storeAnswersNs, world.nowNs() + durationNs);
    }

    /**
     * Stops the running cycle in the middle of a call until that time, while the world goes on. The cycle in which a task
     * first does so cannot stop, and pays before the next.
     */
    void blockUntil(long atNs) {
        awaitStore(atNs - world.nowNs());
        mayBlock = true;
        if (coroutine != null) {
            runAfter(0);
            coroutine.suspend();
        }
    }

    /** The time for this thread, which is ahead of the world's by what it owes for a cycle that could not stop. */
    long ownNowNs() {
        return coroutine == null ? Math.max(world.nowNs(), storeAnswersNs) : world.nowNs();
    }

    void onStoreAnswered() {
        storeAnswersNs = 0;
        resume();
    }

    /** Adds to what is done then. */
    public void afterEachCycle(Runnable action) {
        Runnable earlier = afterCycle;
        afterCycle = () -> {
            earlier.run();
            action.run();
        };
    }

    void wake() {
        woken = true;
        if (!inCycle && dueNs - world.nowNs() > WAKE_NS) {
            runWithin(timing.chance(PREEMPTIONS) ? PREEMPTION_NS : WAKE_NS);
        }
    }

    void stop() {
        isStopped = true;
    }

    boolean isInCycle() {
        return inCycle || coroutine != null;
    }

    void resume() {
        if (!inCycle) {
            runWithin(TIMER_SLACK_NS);
        }
    }

    private void runWithin(long windowNs) {
        runAfter(timing.nextLong(windowNs));
    }

    private void runAfter(long delayNs) {
        long atNs = Math.max(world.nowNs() + delayNs, Math.max(heldUntilNs, storeAnswersNs));
        if (atNs < dueNs) {
            dueNs = atNs;
            world.after(atNs - world.nowNs(), cycle);
        }
    }

    private void cycle() {
        if (world.nowNs() < dueNs || inCycle || isStopped || !program.isAlive()) {
            return;
        }
        dueNs = NEVER;
        if (program.isPaused()) {
            return;
        }
        if (world.nowNs() < Math.max(heldUntilNs, storeAnswersNs)) {
            runAfter(0);
            return;
        }
        if (usesDisk && program.lockedCalls > 0) {
            // All threads are one here, so a lock would not keep it out.
            runAfter(WAKE_NS);
            return;
        }
        Task outer = world.running;
        world.running = this;
        inCycle = true;
        boolean alive = program.execute(mayBlock ? this::workUntilBlocked : work);
        inCycle = false;
        if (alive) {
            afterCycle.run();
        }
        world.running = outer;
    }

    private void workUntilBlocked() {
        if (coroutine == null) {
            coroutine = new Coroutine(() -> {
                TraceLogging.sendTo(world);
                work();
            });
        }
        coroutine = coroutine.resume() ? null : coroutine;
    }

    private void work() {
        woken = false;
        network.endSleep();
        int done;
        try {
            done = worker.doWork();
        } catch (RuntimeException failure) {
            if (onFailure == null) {
                throw failure;
            }
            stop();
            onFailure.accept(failure);
            return;
        }
        if (done > 0) {
            hold(done * workNs);
            sleeplessCycles = 0;
            runWithin(WAKE_NS);
            return;
        }
        long patienceNs = Math.min(worker.patienceNs(), MAX_SLEEP_NS);
        if (woken || patienceNs <= 0 || network.hasInput()) {
            // A thread that spins would otherwise take most of the simulator's time.
            runWithin(Math.min(TIMER_SLACK_NS, WAKE_NS * ++sleeplessCycles));
        } else {
            sleeplessCycles = 0;
            runAfter(patienceNs + timing.nextLong(TIMER_SLACK_NS));
        }
        network.sleep();
    }

    @Override
    public String toString() {
        return program + "/" + worker.name();
    }
}
