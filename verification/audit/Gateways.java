import io.kestrel.client.Gateway;
import io.kestrel.client.Kestrel;
import io.kestrel.client.Outcome;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;

/**
 * Runs several gateways on one {@code Kestrel}, and prints a line of JSON for each of them every second.
 *
 * <p>The arguments are the cluster file, the seconds to run, and CLIENT:BYTES:THREADS:RATE for each gateway. A rate of
 * 0 makes a runaway, which publishes as fast as it is let. Any other is open loop, in messages a second for each
 * thread, and its latency runs from the time that a message was due. Payloads are random, so they do not compress.
 */
public final class Gateways {
    private static final long SECOND_NS = 1_000_000_000L;

    public static void main(String[] args) {
        try (Kestrel kestrel = Kestrel.connect(Path.of(args[0]))) {
            List<Load> loads = new ArrayList<>();
            for (String specification : List.of(args).subList(2, args.length)) {
                loads.add(new Load(kestrel, specification.split(":")));
            }
            loads.forEach(Load::start);
            long startNs = System.nanoTime();
            for (int second = 1; second <= Integer.parseInt(args[1]); second++) {
                sleepUntil(startNs + second * SECOND_NS);
                loads.forEach(load -> System.out.println(load.report()));
            }
        }
    }

    private static void sleepUntil(long dueNs) {
        while (System.nanoTime() - dueNs < 0) {
            LockSupport.parkNanos(dueNs - System.nanoTime());
        }
    }

    private static final class Load {
        private final Gateway gateway;
        private final int bytes;
        private final int threads;
        private final int rate;
        private List<Long> latenciesNs = new ArrayList<>();
        private long sequenced;
        private long failed;
        private long unanswered;
        private long mostUnanswered;

        Load(Kestrel kestrel, String[] fields) {
            gateway = kestrel.gateway(Integer.parseInt(fields[0]));
            bytes = Integer.parseInt(fields[1]);
            threads = Integer.parseInt(fields[2]);
            rate = Integer.parseInt(fields[3]);
            gateway.lastSequenced();
        }

        void start() {
            for (int i = 0; i < threads; i++) {
                Thread.ofPlatform().daemon().start(this::publish);
            }
        }

        private void publish() {
            byte[] message = new byte[bytes];
            for (long nextNs = System.nanoTime(); ; nextNs += rate == 0 ? 0 : SECOND_NS / rate) {
                long dueNs = nextNs;
                sleepUntil(dueNs);
                ThreadLocalRandom.current().nextBytes(message);
                onOffer();
                gateway.publishAsync(message).thenAccept(outcome -> onOutcome(outcome, dueNs));
            }
        }

        private synchronized void onOffer() {
            mostUnanswered = Math.max(mostUnanswered, ++unanswered);
        }

        private synchronized void onOutcome(Outcome outcome, long dueNs) {
            unanswered--;
            if (!(outcome instanceof Outcome.Sequenced)) {
                failed++;
                return;
            }
            sequenced++;
            if (rate > 0) {
                latenciesNs.add(System.nanoTime() - dueNs);
            }
        }

        String report() {
            List<Long> sorted;
            String counts;
            synchronized (this) {
                counts = "\"sequenced\":" + sequenced + ",\"failed\":" + failed + ",\"unanswered\":" + mostUnanswered;
                sorted = latenciesNs;
                latenciesNs = new ArrayList<>();
                sequenced = 0;
                failed = 0;
                mostUnanswered = unanswered;
            }
            Collections.sort(sorted);
            String p99Ms = sorted.isEmpty() ? "null" : String.valueOf(sorted.get(sorted.size() * 99 / 100) / 1e6);
            return "{\"time\":" + System.currentTimeMillis() / 1e3 + ",\"client\":" + gateway.client() + ",\"bytes\":"
                    + bytes + ",\"rate\":" + rate + "," + counts + ",\"p99_ms\":" + p99Ms + "}";
        }
    }
}
