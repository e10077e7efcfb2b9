package io.kestrel.sim.world;

import io.kestrel.transport.Address;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** A host: an address, three clocks, and shared memory that outlives processes but not the power. */
public final class Machine {
    private static final int FIRST_IP = 10 << 24 | 1;
    private static final long TICK_NS = 4 * World.MS;
    private static final long WALL_START_NS = 1_800_000_000L * World.SECOND;

    final World world;
    final Fabric fabric;
    final int index;
    final Map<String, byte[]> regions = new TreeMap<>();
    final List<Program> programs = new ArrayList<>();

    private final RandomStream random;
    private long bootId;
    private long clockOffsetNs;
    private long bootOffsetNs;
    private long wallStepsNs;
    private long wallOffsetNs;
    private long furthestWallOffsetNs;
    private long pausedNs;
    /** The share of real time that the boot clock misses. */
    private double bootClockLag;

    private int nextPort = 20_000;

    /** What lasts until a host is rebooted: its shared memory, its boot ID, and the origins of its monotonic clocks. */
    public record Uptime(Map<String, byte[]> regions, long bootId, long clockOffsetNs, long bootOffsetNs) {
        /** Of a host that has never slept. */
        public Uptime(Map<String, byte[]> regions, long clockOffsetNs) {
            this(regions, clockOffsetNs | 1, clockOffsetNs, clockOffsetNs);
        }
    }

    Machine(World world, Fabric fabric, int index) {
        this.world = world;
        this.fabric = fabric;
        this.index = index;
        this.random = world.stream("clocks of host " + index);
        this.wallOffsetNs = WALL_START_NS + random.nextLong(20 * World.MS);
        boot();
    }

    public static int indexOf(long address) {
        return Address.ip(address) - FIRST_IP;
    }

    public long address(int port) {
        return Address.of(FIRST_IP + index, port);
    }

    public Program start(String name) {
        Program program = new Program(this, name);
        programs.add(program);
        return program;
    }

    /** Its disk, if it has one, is its owner's to cut off. */
    public void losePower() {
        List.copyOf(programs).forEach(Program::kill);
        regions.clear();
        boot();
    }

    /** Stops all its processes, until {@link #wake} or {@link #wakeFromSleep}. */
    public void pause() {
        pausedNs = world.nowNs();
        programs.forEach(Program::pause);
    }

    /** @param clocksRan false if the pause was hidden from the host, as from a virtual machine's */
    public void wake(boolean clocksRan) {
        long hiddenNs = clocksRan ? 0 : world.nowNs() - pausedNs;
        clockOffsetNs -= hiddenNs;
        jumpBootClock(-hiddenNs);
        jumpWallClock(-hiddenNs);
        programs.forEach(Program::resume);
    }

    /** Ends a pause that was a sleep: the monotonic clock stood still, and the other two ran. */
    public void wakeFromSleep() {
        clockOffsetNs -= world.nowNs() - pausedNs;
        programs.forEach(Program::resume);
    }

    /** Sleeps that long within an instant of the world's time. If every host does, days can pass. */
    public void sleep(long durationNs) {
        jumpBootClock(durationNs);
        moveWallClock(durationNs);
    }

    /** A fault of the hardware or the hypervisor, as nobody can set that clock. */
    public void jumpBootClock(long byNs) {
        bootOffsetNs += byNs;
    }

    /** From now on its boot clock runs slow by that share, as every crystal does by a little against a quicker one. */
    public void slowBootClock(double share) {
        long beforeNs = bootTimeNs();
        bootClockLag = share;
        jumpBootClock(beforeNs - bootTimeNs());
    }

    public void jumpWallClock(long byNs) {
        wallStepsNs += Math.abs(byNs);
        moveWallClock(byNs);
    }

    /** The sum of its wall clock's steps in either direction. A sleep is no step. */
    public long wallStepsNs() {
        return wallStepsNs;
    }

    private void moveWallClock(long byNs) {
        furthestWallOffsetNs = Math.max(furthestWallOffsetNs, wallOffsetNs);
        wallOffsetNs += byNs;
    }

    /** What its wall clock would say if it were now as far ahead as it has ever been. */
    public long furthestWallTimeNs() {
        return world.nowNs() + Math.max(furthestWallOffsetNs, wallOffsetNs);
    }

    /** Null if there is none. */
    public byte[] region(String name) {
        return regions.get(name);
    }

    /** A later loss of power leaves the result alone. */
    public Uptime uptime() {
        return new Uptime(new TreeMap<>(regions), bootId, clockOffsetNs, bootOffsetNs);
    }

    /** Becomes a host that was set aside without a reboot. Nothing may be running. */
    public void resume(Uptime uptime) {
        regions.clear();
        regions.putAll(uptime.regions);
        bootId = uptime.bootId;
        clockOffsetNs = uptime.clockOffsetNs;
        bootOffsetNs = uptime.bootOffsetNs;
    }

    long nanoTime() {
        return world.nowNs() + clockOffsetNs;
    }

    long bootTimeNs() {
        return world.nowNs() - (long) (world.nowNs() * bootClockLag) + bootOffsetNs;
    }

    long bootId() {
        return bootId;
    }

    long tickNs() {
        return wallTimeNs() / TICK_NS * TICK_NS;
    }

    public long wallTimeNs() {
        return world.nowNs() + wallOffsetNs;
    }

    int freePort() {
        return nextPort++;
    }

    private void boot() {
        clockOffsetNs = random.spread(World.SECOND, 1_000_000 * World.SECOND) - world.nowNs();
        bootOffsetNs = clockOffsetNs;
        bootId = clockOffsetNs | 1;
    }

    @Override
    public String toString() {
        return "host " + index;
    }
}
