package io.kestrel.sim.world;

import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Virtual time, the events that wait in it, and the seed of all chance. */
public final class World {
    public static final long US = 1_000;
    public static final long MS = 1_000_000;
    public static final long SECOND = 1_000_000_000;

    /**
     * An event comes at least this long after its cause, so that a worker which never sleeps still sees its deadlines pass.
     * Events themselves take no time, or those of one worker would delay all the others.
     */
    private static final long TICK_NS = 20;

    private static final long MAX_INTERLEAVE_NS = 600 * US;

    /** How long after the end of a run the calls that are under way may still let time pass. */
    private static final long MAX_OVERRUN_NS = 50 * MS;

    private final PriorityQueue<Event> events = new PriorityQueue<>();
    public final CipherAudit ciphers = new CipherAudit();

    private final long seed;
    private final Map<String, Integer> streamsByName = new HashMap<>();
    private final RandomStream script;
    private final Consumer<String> trace;
    private final long[] marks = new long[Mark.values().length];
    private long nowNs;
    private long horizonNs;
    private long serial;
    private long hash;

    /** The worker whose cycle is running, if any. */
    Task running;

    private record Event(long atNs, long serial, Runnable action) implements Comparable<Event> {
        @Override
        public int compareTo(Event other) {
            return atNs != other.atNs ? Long.compare(atNs, other.atNs) : Long.compare(serial, other.serial);
        }
    }

    /** @param trace takes a line for each event of note; null if nobody reads them */
    public World(long seed, Consumer<String> trace) {
        this.seed = seed;
        this.script = stream("script");
        this.trace = trace;
    }

    public long nowNs() {
        return nowNs;
    }

    public void after(long delayNs, Runnable action) {
        events.add(new Event(nowNs + Math.max(delayNs, TICK_NS), serial++, action));
    }

    public void runFor(long durationNs) {
        horizonNs = nowNs + durationNs + MAX_OVERRUN_NS;
        runTo(nowNs + durationNs);
    }

    /**
     * Lets the rest of the world go on in the middle of the running worker's call. The call cannot return before the
     * cycles that began inside it, whose own calls nest in turn, so its length grows exponentially with the number of
     * busy workers. Within a run that is a stall worth having. Past the horizon, only what is already due runs.
     */
    void interleave() {
        Task caller = running;
        running = null;
        runTo(Math.min(nowNs + caller.timing.nextLong(MAX_INTERLEAVE_NS), Math.max(nowNs, horizonNs)));
        running = caller;
    }

    private void runTo(long endNs) {
        while (!events.isEmpty() && events.peek().atNs <= endNs) {
            Event event = events.poll();
            nowNs = Math.max(nowNs, event.atNs);
            absorb(event.serial ^ nowNs);
            event.action.run();
        }
        nowNs = Math.max(nowNs, endNs);
    }

    /** Returns false if the condition did not come true in time. */
    public boolean runUntil(BooleanSupplier condition, long limitNs) {
        long endNs = nowNs + limitNs;
        while (!condition.getAsBoolean()) {
            if (nowNs >= endNs) {
                return false;
            }
            runFor(MS);
        }
        return true;
    }

    /**
     * Makes a new stream, whose numbers depend only on the seed, the name, and how many streams of that name came before.
     * Each task, link, drive, client and source of faults has its own, so that no part's draws move those of another.
     */
    public RandomStream stream(String name) {
        return new RandomStream(seed, name, streamsByName.merge(name, 1, Integer::sum));
    }

    /** The stream for a test's own choices. No part of the simulator draws from it. */
    public RandomStream random() {
        return script;
    }

    /** A draw from {@link #random}. */
    public boolean chance(double probability) {
        return script.chance(probability);
    }

    /** A draw from {@link #random}. */
    public long spread(long least, long most) {
        return script.spread(least, most);
    }

    /** A draw from {@link #random}. */
    public <T> T oneOf(List<T> choices) {
        return script.oneOf(choices);
    }

    public void mark(Mark mark) {
        marks[mark.ordinal()]++;
    }

    public long count(Mark mark) {
        return marks[mark.ordinal()];
    }

    boolean isTraced() {
        return trace != null;
    }

    @SuppressWarnings("AnnotateFormatMethod") // the annotation would be a dependency of its own
    public void note(String format, Object... arguments) {
        if (trace != null) {
            String who = running == null ? "-" : running.toString();
            trace.accept(String.format(Locale.ROOT, "%11.6f %-24s %s", nowNs / 1e9, who, format.formatted(arguments)));
        }
    }

    /** Sums up every event and datagram so far, so that two runs can be compared. */
    public long hash() {
        return hash;
    }

    void absorb(long value) {
        hash = Long.rotateLeft((hash ^ value) * 0x9E37_79B9_7F4A_7C15L, 29);
    }
}
