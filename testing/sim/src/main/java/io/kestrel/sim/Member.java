package io.kestrel.sim;

import io.kestrel.archive.Disk;
import io.kestrel.archive.cold.Store;
import io.kestrel.client.Cluster;
import io.kestrel.client.KestrelException;
import io.kestrel.client.status.NodeState;
import io.kestrel.log.Counter;
import io.kestrel.log.MemberList;
import io.kestrel.server.Node;
import io.kestrel.server.replica.DamagedMemoryException;
import io.kestrel.server.replica.StartMode;
import io.kestrel.sim.check.Holder;
import io.kestrel.sim.world.Drive;
import io.kestrel.sim.world.Machine;
import io.kestrel.sim.world.Mark;
import io.kestrel.sim.world.Program;
import io.kestrel.sim.world.World;
import io.kestrel.transport.Address;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;

/** One node with its host and its disk, through all its lives. Whatever it says of itself is checked. */
final class Member {
    private static final int PORT = 7000;
    private static final int WITNESS_VERSION_OFFSET = 4;
    private static final int WITNESS_GIVES_STANDING = 2;
    private static final Map<Counter, Moment> MOMENTS = new EnumMap<>(Map.of(
            Counter.TRUNCATIONS, Moment.TRUNCATED,
            Counter.RESETS, Moment.DROPPED_LOG,
            Counter.CATCH_UPS, Moment.BEGAN_CATCH_UP,
            Counter.SEGMENTS_RECYCLED, Moment.RECYCLED,
            Counter.REPAIRED_STRIDES, Moment.REPAIRED));

    final int id;
    final Machine machine;
    final Drive drive;
    final Holder holder;
    final Standing standing;

    /** What its own cluster file says, if that is not what the others' do. */
    Cluster ownCluster;

    private final Venue venue;
    private final World world;
    private final long[] earlierCounts = new long[Counter.values().length];
    private final long[] seenCounts = new long[Counter.values().length];
    /** The last one that listed this node. */
    private Cluster clusterFile;

    private Program program;
    private long consensusWorkNs;
    private Node node;
    private NodeState state;
    private MemberList shownList;
    private long observedNs;
    private long seenResets;
    private long droppedCommit;

    /** Its disk has healed once it has all of the stream up to here. */
    private long damagedEnd;

    private boolean hasEverBeenDamaged;
    private long firstStandingNs = Long.MAX_VALUE;

    /** It stays faulty while any of these holds, or until its next process starts. */
    private final List<BooleanSupplier> defects = new ArrayList<>();

    /** Null unless somebody has asked for it since the present process started. */
    private MemoryDamage memory;

    Member(Venue venue, int id, Machine machine) {
        this.venue = venue;
        this.world = venue.world;
        this.id = id;
        this.machine = machine;
        this.drive = new Drive(world, venue.plan.diskLatencyNs(), venue.plan.interleaving());
        this.holder = new Holder(drive);
        this.standing = new Standing(venue, this);
    }

    static String endpointOn(Machine host) {
        return Address.toString(host.address(PORT));
    }

    long address() {
        return machine.address(PORT);
    }

    /** Also once it has been removed, and another node has its slot. */
    long feedAddress() {
        return clusterFile.feedAddress(id);
    }

    void format() {
        Program format = machine.start("format");
        Store store = venue.connectStores(format);
        Node.format(venue.cluster, id, drive.mount(format), store, format.host());
        format.kill();
    }

    /** Does nothing if it is running. */
    void start() {
        if (isRunning()) {
            return;
        }
        clusterFile = venue.cluster.ids().contains(id) ? venue.cluster : clusterFile;
        world.note("%s starts", this);
        if (holder.isFaulty() && holder.counts()) {
            // Recovery ends the log at the damage, which also costs what the node has synced since.
            willBeDamaged(venue.chronicle.end(), false);
        }
        retireCounters();
        standing.onStarting();
        state = null;
        defects.clear();
        memory = null;
        program = machine.start(toString());
        program.mayDieOf(this::isExcused);
        Disk disk = drive.mount(program);
        Store store = venue.connectStores(program);
        if (program.execute(() -> node = new Node(
                program.host(),
                ownCluster != null ? ownCluster : venue.budgets.fileOf(this, clusterFile),
                venue.keyChanges.keyForNextStart(),
                id,
                disk,
                store,
                StartMode.NORMAL))) {
            standing.onStarted();
            node.workers().forEach(program::run);
            setConsensusWorkNs(consensusWorkNs);
            afterEachCoreCycle(this::observe);
            venue.commits.watchNode(program, node);
        }
    }

    /** In this life and in later ones, each unit of its consensus thread's work takes that long. */
    void setConsensusWorkNs(long eachNs) {
        consensusWorkNs = eachNs;
        if (program != null) {
            program.tasks().stream()
                    .filter(task -> task.name().equals("core"))
                    .forEach(task -> task.chargeForWork(eachNs));
        }
    }

    /** For as long as the present process lives. */
    void afterEachCoreCycle(Runnable action) {
        program.tasks().stream()
                .filter(task -> task.name().equals("core"))
                .forEach(core -> core.afterEachCycle(action));
    }

    /** Only while it is running. */
    MemoryDamage memory() {
        memory = memory == null ? new MemoryDamage(venue, this) : memory;
        return memory;
    }

    /** Kills the process. Its kernel lives on, and tells the peers. */
    void kill() {
        if (isRunning()) {
            sendDeathNotices();
        }
        killSilently();
    }

    /** Tells each peer that this node's process has died, whether or not it has. */
    void sendDeathNotices() {
        for (Member peer : venue.members) {
            if (peer.id != id && peer.isRunning()) {
                Program watcher = peer.program;
                Node told = peer.node;
                venue.fabric.sendReset(machine, peer.machine, () -> {
                    if (watcher.isAlive()) {
                        told.onDeathNotice(id);
                    }
                });
            }
        }
    }

    private void killSilently() {
        if (isRunning()) {
            world.note("%s is killed", this);
            if (!hasStanding()) {
                world.mark(Mark.KILLED_WHILE_RECOVERING);
            }
            program.kill();
        }
    }

    void losePower() {
        killSilently();
        world.note("%s loses power", this);
        machine.losePower();
        drive.folder().losePower();
    }

    /** Removes the witness's name, as a clean-up of shared memory does. A running node keeps its mapping. */
    void unlinkWitness() {
        if (hasWitness()) {
            world.note("%s has its witness unlinked", this);
            world.mark(Mark.WITNESS_UNLINKED);
            standing.onWitnessUnlinked();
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
        hasEverBeenDamaged = true;
        damagedEnd = Math.max(damagedEnd, before);
        if (needsRestart) {
            isFaultyWhile(() -> true);
            standing.forfeit();
        }
    }

    /** For damage that its segments do not show. The next process starts without it. */
    void isFaultyWhile(BooleanSupplier defect) {
        defects.add(defect);
    }

    /** It stays faulty until it has synced more than any disk holds now, which shows that a leader has taken it back. */
    void isFaultyUntilItHoldsMore() {
        long longest = venue.members.stream()
                .mapToLong(peer -> peer.state == null ? 0 : peer.state.durable())
                .max()
                .orElse(0);
        damagedEnd = Math.max(damagedEnd, Math.max(longest, venue.chronicle.end()) + 1);
    }

    /** Notices when a damaged node is back in good standing with its files repaired. */
    void checkHealing() {
        defects.removeIf(defect -> !defect.getAsBoolean());
        boolean mayHaveHealed = holder.isFaulty() && defects.isEmpty() && venue.chronicle.end() >= damagedEnd;
        if (mayHaveHealed && isRunning() && hasStanding() && firstLacking(damagedEnd) < 0) {
            world.note("%s has healed", this);
            world.mark(Mark.STORAGE_HEALED);
            holder.hasHealed();
            damagedEnd = 0;
        }
    }

    /** The first position before {@code end} that it says it has, or that must be kept, but that its disk lacks. */
    long firstLacking(long end) {
        return state == null ? 0 : venue.chronicle.firstLacking(holder, state.oldest(), end);
    }

    boolean hasWhatEveryMemberKeeps() {
        return state != null && venue.chronicle.firstLacking(holder, venue.chronicle.keptFrom(), Long.MAX_VALUE) < 0;
    }

    /** Nobody can repair what it alone has kept. */
    boolean mayHaveLostALastCopy() {
        return hasEverBeenDamaged && venue.budgets.keepsMore(this);
    }

    /** Since when it has been in good standing, in any of its lives; or the greatest number. */
    long firstStandingNs() {
        return firstStandingNs;
    }

    boolean isRunning() {
        return program != null && program.isAlive();
    }

    /** Whether its latest life reached good standing. */
    boolean hasStanding() {
        return standing.isReached();
    }

    /** One that is withdrawn does not count. */
    boolean hasWitness() {
        byte[] witness = machine.region(Cluster.witnessName(id));
        return witness != null && witness[WITNESS_VERSION_OFFSET] == WITNESS_GIVES_STANDING;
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
        return "%s is %s with a %s disk in epoch %d of leader %d: oldest %d, commit %d, durable %d, first lacking %d"
                .formatted(
                        this,
                        state.role(),
                        state.disk(),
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

    /** A node may stop only for a fault of its own disk, or of its own memory, or because it has been removed. */
    private boolean isExcused(Throwable failure) {
        if (failure instanceof KestrelException && failure.getMessage().contains("has been removed")) {
            venue.chronicle.claimUntil(() -> venue.lists.committed().hasRemoved(id), this);
            world.mark(Mark.REMOVED_NODE_STOPPED);
            return true;
        }
        if (failure instanceof DamagedMemoryException && memory != null && memory.isDamaged()) {
            world.mark(Mark.STOPPED_BY_MEMORY);
            return true;
        }
        if (!Drive.caused(failure)) {
            return false;
        }
        world.mark(Mark.STOPPED_BY_DISK);
        return true;
    }

    @SuppressWarnings("ReferenceEquality")
    void showMemberList() {
        if (node != null && node.cluster().memberList() != shownList) {
            shownList = node.cluster().memberList();
            venue.lists.onHeld(shownList);
        }
    }

    private void observe() {
        showMemberList();
        if (venue.isAiming()) {
            MOMENTS.forEach(this::announceIfCounted);
        }
        if (state != null && world.nowNs() - observedNs < World.MS) {
            return;
        }
        observedNs = world.nowNs();
        state = node.state();
        venue.chronicle.claim(state.commit(), this);
        requireOwnBytes();
        if (state.role() == NodeState.Role.LEADER) {
            venue.onLeading(this, state.epoch());
        }
        if (state.role() == NodeState.Role.RECOVERING) {
            standing.onDisclaimed();
        } else if (standing.onClaimed()) {
            firstStandingNs = Math.min(firstStandingNs, world.nowNs());
            venue.announce(Moment.GAINED_STANDING, this);
        }
    }

    /** A node refreshes its state only now and then, so for a while it may still describe a log that it has dropped. */
    private void requireOwnBytes() {
        if (count(Counter.RESETS) > seenResets) {
            seenResets = count(Counter.RESETS);
            droppedCommit = state.commit();
        }
        if (state.commit() != droppedCommit) {
            venue.chronicle.requireOn(holder, state.oldest(), Math.min(state.commit(), state.durable()), this);
        }
    }

    private void announceIfCounted(Counter counter, Moment moment) {
        if (count(counter) > seenCounts[counter.ordinal()]) {
            seenCounts[counter.ordinal()] = count(counter);
            venue.announce(moment, this);
        }
    }

    @Override
    public String toString() {
        return "node " + id;
    }
}
