package io.kestrel.log;
import java.util.*; import java.util.concurrent.atomic.*;
/** Throw-away: every process changes its switches together, by the host's clock. */
public final class T {
    public static final long SLICE = Long.getLong("t.slicems", 600) * 1_000_000;
    public static final String[] V = System.getProperty("t.v", "").split("/", -1);
    public static volatile int aim, fixed, run, slice, nice, spin, wake, round, gain, a, yld, merge, notice, rest, any, behind, b, div, root, streak, dbl, pref;
    public static final LongAdder pace = new LongAdder(), load = new LongAdder(), ex = new LongAdder(), ns = new LongAdder(), sent = new LongAdder();
    public static int at(long t) { long s = t / SLICE; List<Integer> l = new ArrayList<>(); for (int i = 0; i < V.length; i++) l.add(i); Collections.shuffle(l, new Random(s / V.length * 0x9E3779B97F4A7C15L)); return l.get((int) (s % V.length)); }
    static void set(int v) {
        Map<String, Integer> m = new HashMap<>();
        for (String p : (System.getProperty("t.all", "") + "," + V[v]).split(",")) if (p.contains(":")) m.put(p.split(":")[0], Integer.parseInt(p.split(":")[1]));
        try { for (var f : T.class.getFields()) if (f.getType() == int.class) f.setInt(null, m.getOrDefault(f.getName(), -1)); } catch (Exception x) { throw new IllegalStateException(x); }
    }
    public static int or(int v, int d) { return v < 0 ? d : v; }
    static long cpu() { return ProcessHandle.current().info().totalCpuDuration().get().toNanos(); }
    static { set(at(System.nanoTime())); Thread.ofPlatform().daemon().name("trial").start(new Runnable() { public void run() { try { for (;;) {
        long t = System.nanoTime(); int v = at(t); set(v); long end = (t / SLICE + 1) * SLICE;
        Thread.sleep(SLICE / 3_000_000); pace.reset(); load.reset(); ex.reset(); ns.reset(); sent.reset(); long c0 = cpu(), t0 = System.nanoTime();
        Thread.sleep(java.time.Duration.ofNanos(Math.max(0, end - System.nanoTime()) + 1000));
        long dt = System.nanoTime() - t0, n = Math.max(1, ns.sum());
        if (ex.sum() > 100) System.err.println("PACE " + v + " " + pace.sum() / n + " " + 100 * load.sum() / n + " " + ex.sum() * 1_000_000 / dt + " " + sent.sum() * 1_000_000 / dt + " " + 100 * (cpu() - c0) / dt);
    } } catch (InterruptedException x) { } } }); }
}
