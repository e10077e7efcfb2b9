package io.kestrel.sim.world;

import io.kestrel.transport.Address;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** A host: an address, two clocks, and shared memory that outlives processes but not the power. */
public final class Machine {
    private static final int FIRST_IP = 10 << 24 | 1;
    private static final long WALL_START_NS = 1_800_000_000L * World.SECOND;

    final World world;
    final Fabric fabric;
    final int index;
    final Map<String, byte[]> regions = new TreeMap<>();
    final List<Program> programs = new ArrayList<>();

    private final RandomStream random;
    private long clockOffsetNs;
    private long wallOffsetNs;
    private long furthestWallOffsetNs;
    private long pausedNs;
    private int nextPort = 20_000;

    /** What lasts until a host is rebooted: its shared memory, and the origin of its monotonic clock. */
    public record Uptime(Map<String, byte[]> regions, long clockOffsetNs) {}

    Machine(World world, Fabric fabric, int index) {
        this.world = world;
        this.fabric = fabric;
        this.index = index;
        this.random = world.stream("clocks of host " + index);
        this.wallOffsetNs = WALL_START_NS + random.nextLong(20 * World.MS);
        boot();
    }

    static int indexOf(long address) {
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

    /** Stops all its processes, until {@link #wake}. */
    public void pause() {
        pausedNs = world.nowNs();
        programs.forEach(Program::pause);
    }

    /** @param clocksRan false if the pause was hidden from the host, as from a virtual machine's */
    public void wake(boolean clocksRan) {
        long hiddenNs = clocksRan ? 0 : world.nowNs() - pausedNs;
        clockOffsetNs -= hiddenNs;
        jumpWallClock(-hiddenNs);
        programs.forEach(Program::resume);
    }

    public void jumpWallClock(long byNs) {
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
        return new Uptime(new TreeMap<>(regions), clockOffsetNs);
    }

    /** Becomes a host that was set aside without a reboot. Nothing may be running. */
    public void resume(Uptime uptime) {
        regions.clear();
        regions.putAll(uptime.regions);
        clockOffsetNs = uptime.clockOffsetNs;
    }

    long nanoTime() {
        return world.nowNs() + clockOffsetNs;
    }

    long bootId() {
        return clockOffsetNs | 1;
    }

    long wallTimeNs() {
        return world.nowNs() + wallOffsetNs;
    }

    int freePort() {
        return nextPort++;
    }

    private void boot() {
        clockOffsetNs = random.spread(World.SECOND, 1_000_000 * World.SECOND) - world.nowNs();
    }

    @Override
    public String toString() {
        return "host " + index;
    }
}
