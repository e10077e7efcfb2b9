import io.kestrel.client.*;
import java.nio.file.Path;
import java.util.*;
import java.util.concurrent.*;

/** Arguments: cluster file, seconds, "resume" or "open". Two connections take each of 200 client IDs at once; then both publish, in turn. */
public class Pairs {
    static final int IDS = 200;

    static boolean isIn(CompletableFuture<Outcome> outcome) {
        return outcome != null && outcome.join() instanceof Outcome.Sequenced;
    }

    static long last(Gateway gateway) {
        try { return gateway.lastSequenced(); } catch (KestrelException e) { return -1; }
    }

    static CompletableFuture<Outcome> send(Gateway gateway, long seq, String text) {
        try { return gateway.publishAsync(seq, text.getBytes()); } catch (KestrelException e) { return null; }
    }

    public static void main(String[] args) throws Exception {
        Path file = Path.of(args[0]);
        boolean resumes = args[2].equals("resume");
        int[] codes = new int[IDS];
        try (Kestrel first = Kestrel.connect(file)) {
            for (int i = 0; i < IDS; i++) { Gateway g = first.gateway(i); g.lastSequenced(); codes[i] = g.resumeCode(); }
        }
        int pairs = 0, both = 0;
        for (long end = System.nanoTime() + Long.parseLong(args[1]) * 1_000_000_000L; System.nanoTime() < end && both < 3; pairs += IDS) {
            try (Kestrel one = Kestrel.connect(file); Kestrel two = Kestrel.connect(file)) {
                one.gateway(1000).lastSequenced();
                two.gateway(1001).lastSequenced();
                Gateway[] a = new Gateway[IDS], b = new Gateway[IDS];
                for (int i = 0; i < IDS; i++) {
                    a[i] = resumes ? one.resume(i, 0, codes[i]) : one.gateway(i);
                    b[i] = resumes ? two.resume(i, 0, codes[i]) : two.gateway(i);
                }
                long[] last = new long[IDS];
                for (int i = 0; i < IDS; i++) last[i] = Math.min(last(a[i]), last(b[i]));
                List<CompletableFuture<Outcome>> first = new ArrayList<>();
                for (int i = 0; i < IDS; i++) first.add(last[i] < 0 ? null : send(a[i], last[i] + 1, "a"));
                for (int i = 0; i < IDS; i++) {
                    if (isIn(first.get(i))) {
                        // Each has had a message in before the other's next, so neither can be the other's successor.
                        var second = send(b[i], last[i] + 2, "b");
                        last[i] = second == null ? -1 : last[i];
                        first.set(i, second);
                    } else first.set(i, null);
                }
                for (int i = 0; i < IDS; i++) {
                    if (isIn(first.get(i))) {
                        Outcome own = a[i].publish("a's second".getBytes());
                        var third = send(a[i], last[i] + 3, "a");
                        System.out.println("client " + i + ": b got " + first.get(i).join() + "; a's next got " + own + "; and then " + (third == null ? null : third.join()));
                        both++;
                    }
                }
            }
        }
        System.out.println(both + " of " + pairs + " pairs both held their client ID");
        System.exit(both > 0 ? 3 : 0);
    }
}
