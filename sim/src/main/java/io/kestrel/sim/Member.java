package io.kestrel.sim;

import io.kestrel.archive.Disk;
import io.kestrel.archive.cold.Store;
import io.kestrel.client.Cluster;
import io.kestrel.client.NodeState;
import io.kestrel.log.Counter;
import io.kestrel.server.Node;
import io.kestrel.server.StartMode;
import io.kestrel.sim.check.Holder;
import io.kestrel.sim.world.Drive;
import io.kestrel.sim.world.Machine;
import io.kestrel.sim.world.Mark;
import io.kestrel.sim.world.Program;
import io.kestrel.sim.world.Violation;
import io.kestrel.sim.world.World;
import java.util.EnumMap;
import java.util.Map;

/** One node with its host and its disk, through all its lives. Whatever it says of itself is checked. */
final class Member {
    private static final int PORT = 7000;
    private static final Map<Counter, Moment> MOMENTS = new EnumMap<>(Map.of(
            Counter.TRUNCATIONS, Moment.TRUNCATED,
            Counter.CATCH_UPS, Moment.BEGAN_CATCH_UP,
            Counter.SEGMENTS_RECYCLED, Moment.RECYCLED,
            Counter.REPAIRED_STRIDES, Moment.REPAIRED));

    final int id;
    final Machine machine;
    final Drive drive;
    final Holder holder;

    /** What its own cluster file says, if that is not what the others' do. */
    Cluster ownCluster;

    private final Venue venue;
    private final World world;
    private final long[] earlierCounts = new long[Counter.values().length];
    private final long[] seenCounts = new long[Counter.values().length];
    private Program program;
    private Node node;
    private NodeState state;
    private long observedNs;

    /** What it must hold before it may leave recovery, if it started without a witness. */
    private long owedEnd;

    /** It was seen to hold that when it first served. Like any other node, it may be overtaken by recycling afterwards. */
    private boolean hasPaid;

    private boolean hasStanding;

    /** Its disk has healed once it has all of the stream up to here. */
    private long damagedEnd;

    private boolean mustRestartToHeal;

    /** In this life it had a witness whose name was taken from it, so a missing name does not mean that it recovers. */
    private boolean witnessWasUnlinked;

    Member(Venue venue, int id) {
        this.venue = venue;
        this.world = venue.world;
        this.id = id;
        this.machine = venue.fabric.addMachine();
        this.drive = new Drive(world, venue.plan.diskLatencyNs(), venue.plan.interleaving());
        this.holder = new Holder(drive);
    }

    long address() {
        return machine.address(PORT);
    }

    void format() {
        Program format = machine.start("format");
        Node.format(venue.cluster, id, drive.mount(format), format.host().memory());
        format.kill();
    }

    /** Does nothing if it is running. */
    void start() {
        if (isRunning()) {
            return;
        }
        world.note("%s starts", this);
        if (holder.isFaulty() && holder.counts()) {
            // Recovery ends the log at the damage, which also costs what the node has synced since.
            willBeDamaged(venue.chronicle.end(), false);
        }
        retireCounters();
        holder.setCounts(false);
        state = null;
        hasStanding = false;
        hasPaid = false;
        mustRestartToHeal = false;
        witnessWasUnlinked = false;
        owedEnd = hasWitness() ? 0 : venue.chronicle.end();
        program = machine.start(toString());
        program.mayDieOf(this::isDiskFailure);
        Disk disk = drive.mount(program);
        Store store = venue.plan.settings().cold().exists() ? venue.bucket.connect(program) : null;
        if (program.execute(() -> node = new Node(
                program.host(),
                ownCluster != null ? ownCluster : venue.cluster,
                venue.nodeKey,
                id,
                disk,
                store,
                StartMode.NORMAL))) {
            node.workers().forEach(program::run);
            program.tasks().stream()
                    .filter(task -> task.name().equals("core"))
                    .forEach(core -> core.afterEachCycle(this::observe));
            venue.commits.watchNode(program);
        }
    }

    void kill() {
        if (isRunning()) {
            world.note("%s is killed", this);
            if (!hasStanding) {
                world.mark(Mark.KILLED_WHILE_RECOVERING);
            }
            program.kill();
        }
    }

    void losePower() {
        kill();
        world.note("%s loses power", this);
        machine.losePower();
        drive.folder().losePower();
    }

    /** Removes the witness's name, as a clean-up of shared memory does. A running node keeps its mapping. */
    void unlinkWitness() {
        if (hasWitness()) {
            world.note("%s has its witness unlinked", this);
            witnessWasUnlinked = true;
            Program cleaner = machine.start("cleaner");
            cleaner.host().memory().remove(Cluster.witnessName(id));
            cleaner.kill();
        }
    }

    /** Starts an orderly stop, and returns its second half. */
    Runnable retire() {
        Program retiring = program;
        if (isRunning()) {
            world.note("%s retires", this);
            node.retire();
        }
        return () -> {
            if (retiring.isAlive() && !retiring.isMidCycle()) {
                retiring.execute(node::close);
            }
            retiring.kill();
        };
    }

    /** To be called just before the disk is damaged, at positions before that one. */
    void willBeDamaged(long before, boolean needsRestart) {
        holder.willBeDamaged();
        damagedEnd = Math.max(damagedEnd, before);
        mustRestartToHeal |= needsRestart;
        hasStanding &= !needsRestart;
        hasPaid &= !needsRestart;
    }

    /** Notices when a damaged node is back in good standing with its files repaired. */
    void checkHealing() {
        boolean mayHaveHealed = holder.isFaulty() && !mustRestartToHeal && venue.chronicle.end() >= damagedEnd;
        if (mayHaveHealed && isRunning() && hasStanding && firstLacking(damagedEnd) < 0) {
            world.note("%s has healed", this);
            world.mark(Mark.STORAGE_HEALED);
            holder.hasHealed();
            damagedEnd = 0;
        }
    }

    /** The first position before {@code end} that it says it has, or that must be kept, but that its disk lacks. */
    long firstLacking(long end) {
        return venue.chronicle.firstLacking(holder, state.oldest(), end);
    }

    boolean isRunning() {
        return program != null && program.isAlive();
    }

    /** Whether its latest life reached good standing. */
    boolean hasStanding() {
        return hasStanding;
    }

    boolean hasWitness() {
        return machine.hasRegion(Cluster.witnessName(id));
    }

    boolean leads() {
        return isRunning() && state != null && state.role() == NodeState.Role.LEADER;
    }

    Program program() {
        return program;
    }

    /** What it last said of itself; null if nothing yet in this life. */
    NodeState state() {
        return state;
    }

    /** Over all its lives. */
    long count(Counter counter) {
        return earlierCounts[counter.ordinal()]
                + (node == null ? 0 : node.counters().get(counter));
    }

    String describe() {
        if (!isRunning() || state == null) {
            return this + " is down";
        }
        return "%s is %s in epoch %d of leader %d: oldest %d, commit %d, durable %d, first lacking %d"
                .formatted(
                        this,
                        state.role(),
                        state.epoch(),
                        state.leader(),
                        state.oldest(),
                        state.commit(),
                        state.durable(),
                        firstLacking(Long.MAX_VALUE));
    }

    private void retireCounters() {
        for (Counter counter : Counter.values()) {
            earlierCounts[counter.ordinal()] = count(counter);
        }
        node = null;
    }

    private boolean isDiskFailure(Throwable failure) {
        if (!Drive.caused(failure)) {
            return false;
        }
        world.mark(Mark.STOPPED_BY_DISK);
        return true;
    }

    private void observe() {
        if (venue.isAiming()) {
            MOMENTS.forEach(this::announceIfCounted);
        }
        if (state != null && world.nowNs() - observedNs < World.MS) {
            return;
        }
        observedNs = world.nowNs();
        state = node.state();
        venue.chronicle.claim(state.commit(), this);
        if (state.role() == NodeState.Role.LEADER) {
            venue.onLeading(this, state.epoch());
        }
        if (state.role() == NodeState.Role.RECOVERING) {
            hasStanding = false;
        } else if (!hasStanding && !mustRestartToHeal) {
            if (!hasPaid && !venue.chronicle.reaches(holder, owedEnd)) {
                throw new Violation("%s left recovery without the stream up to %d", this, owedEnd);
            }
            hasStanding = true;
            holder.setCounts(true);
            venue.announce(Moment.GAINED_STANDING, this);
        }
    }

    private void announceIfCounted(Counter counter, Moment moment) {
        if (count(counter) > seenCounts[counter.ordinal()]) {
            seenCounts[counter.ordinal()] = count(counter);
            venue.announce(moment, this);
        }
    }

    /** It has just sent part of the stream or an answer, or has claimed good standing to a peer. */
    void onServed(String what) {
        holder.setCounts(true);
        if (!hasStanding && !hasPaid && owedEnd > 0 && !venue.chronicle.reaches(holder, owedEnd)) {
            throw new Violation("%s sent %s before it had caught up to %d", this, what, owedEnd);
        }
        hasPaid = !mustRestartToHeal;
        if (!hasWitness() && !witnessWasUnlinked) {
            throw new Violation("%s sent %s while recovering", this, what);
        }
    }

    @Override
    public String toString() {
        return "node " + id;
    }
}
