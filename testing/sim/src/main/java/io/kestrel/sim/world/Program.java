package io.kestrel.sim.world;

import io.kestrel.log.Budget;
import io.kestrel.transport.Address;
import io.kestrel.transport.Host;
import io.kestrel.transport.KnownMembers;
import io.kestrel.transport.Network;
import io.kestrel.transport.Worker;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.agrona.concurrent.UnsafeBuffer;

/** A process: workers that are paused and killed together, and the {@link Host} that they see. */
public final class Program {
    /** What the launcher gives a node or a relay. */
    private static final long HEAP_BYTES = 528 << 20;

    final World world;
    final Machine machine;
    final List<SimNetwork> networks = new ArrayList<>();

    /** How many of its threads are inside a disk call that they may be making under a lock. */
    int lockedCalls;

    private final String name;
    private final SimMemory memory;
    private final RandomStream entropy;
    private final Host host;
    private final List<Task> tasks = new ArrayList<>();
    private Predicate<Throwable> isExpected = failure -> false;
    private boolean alive = true;
    private boolean paused;

    Program(Machine machine, String name) {
        this.world = machine.world;
        this.machine = machine;
        this.name = name;
        this.memory = new SimMemory(machine);
        this.entropy = stream("entropy");
        this.host = new Host(
                machine::nanoTime,
                machine::bootTimeNs,
                () -> machine::tickNs,
                machine::wallTimeNs,
                this::nextRandom,
                memory,
                this::newNetwork,
                (worker, _, onFailure) -> startThread(worker, onFailure),
                address -> address,
                Address::parse,
                new KnownMembers(),
                world.ciphers.newEncryption(stream("salts")),
                new Budget(HEAP_BYTES));
    }

    public Machine machine() {
        return machine;
    }

    public Host host() {
        return host;
    }

    public void run(Worker worker) {
        tasks.add(new Task(this, worker));
    }

    public List<Task> tasks() {
        return tasks;
    }

    /** Names the throwables that may end this process. Any other is a violation. */
    public void mayDieOf(Predicate<Throwable> expected) {
        isExpected = expected;
    }

    /** Runs some of the process's own code. Returns whether it is still alive. */
    public boolean execute(Runnable code) {
        try {
            code.run();
        } catch (Violation violation) {
            throw violation;
        } catch (Killed killed) {
            return false;
        } catch (RuntimeException | Error failure) {
            if (alive && !isExpected.test(failure)) {
                throw new Violation(failure, world.running == null ? name : world.running.toString());
            }
            world.note("%s stops: %s", name, failure);
            kill();
        }
        return alive;
    }

    /** All that it has ever taken outside the heap, which a real process frees only at a collection. */
    public long allocatedBytes() {
        return memory.allocatedBytes;
    }

    public boolean isAlive() {
        return alive;
    }

    /** Whether one of its workers is inside a disk call, during which the world has gone on. */
    public boolean isMidCycle() {
        return tasks.stream().anyMatch(Task::isInCycle);
    }

    boolean isPaused() {
        return paused;
    }

    public void pause() {
        paused = true;
    }

    public void resume() {
        paused = false;
        tasks.forEach(Task::resume);
    }

    /** Its sockets close, and its shared regions stay. */
    public void kill() {
        alive = false;
        networks.forEach(SimNetwork::close);
        machine.programs.remove(this);
    }

    public boolean listensOn(long address) {
        return networks.stream()
                .flatMap(network -> network.sockets.stream())
                .anyMatch(socket -> socket.address() == address);
    }

    /** The shared regions that it has made and still maps. */
    public List<UnsafeBuffer> regions() {
        return memory.created;
    }

    /** Makes a new stream for a part of this process. */
    RandomStream stream(String part) {
        return world.stream(machine + "/" + name + "/" + part);
    }

    /** Each thread has its own generator, and so has the code that runs outside all of them. */
    private long nextRandom() {
        Task task = world.running;
        return (task != null && task.program == this ? task.entropy : entropy).nextLong();
    }

    private AutoCloseable startThread(Worker worker, Consumer<Throwable> onFailure) {
        Task task = new Task(this, worker);
        task.onFailure = onFailure;
        tasks.add(task);
        return task::stop;
    }

    private Network newNetwork() {
        SimNetwork network = new SimNetwork(this);
        networks.add(network);
        return network;
    }

    @Override
    public String toString() {
        return name;
    }
}
