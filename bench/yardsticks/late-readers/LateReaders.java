import io.kestrel.client.Cluster;
import java.util.List;
import io.kestrel.client.Connection;
import io.kestrel.client.Failure;
import io.kestrel.client.Message;
import io.kestrel.client.Publisher;
import io.kestrel.client.Subscriber;
import io.kestrel.client.Via;
import io.kestrel.client.os.ClusterFile;
import io.kestrel.client.os.Hosts;
import io.kestrel.client.os.KeyFile;
import io.kestrel.log.Filter;
import io.kestrel.log.From;
import io.kestrel.transport.Host;
import io.kestrel.transport.Key;
import io.kestrel.transport.Network;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.Histogram;
import org.agrona.concurrent.UnsafeBuffer;

/** The publisher and the readers of the script beside this file. Times are in seconds since the moment that the script gives all of them. */
public final class LateReaders {
    private static final int BYTES = 120;
    private static final int TOPICS = 5000;
    private static final int POOL = 1 << 16;

    private final Cluster cluster;
    private final Key key;
    private final Host host;
    private final Network network;
    private final long zeroMs;

    private LateReaders(Path folder, long zeroMs, String keyFile) {
        this.cluster = ClusterFile.read(folder.resolve("cluster.toml"));
        this.key = KeyFile.read(folder.resolve(keyFile));
        this.host = Hosts.of(cluster);
        this.network = host.networks().get();
        this.zeroMs = zeroMs;
    }

    /** FOLDER ZERO_MS END publish RATE, or FOLDER ZERO_MS END read VIA TOPIC MARK REPLAY_AT. */
    public static void main(String[] args) {
        LateReaders program = new LateReaders(Path.of(args[0]), Long.parseLong(args[1]), args[3].equals("publish") ? "operator.key" : "reader.key");
        double end = Double.parseDouble(args[2]);
        if (args[3].equals("publish")) {
            program.publish(Double.parseDouble(args[4]), end);
        } else {
            int topic = Integer.parseInt(args[5]);
            Filter filter = topic < 0 ? Filter.ALL : Filter.topic(topic).orTopics(topic, topic + 9);
            Subscriber.Options options = new Subscriber.Options(Via.valueOf(args[4]), List.of()).with(filter);
            program.read(options, Double.parseDouble(args[6]), Double.parseDouble(args[7]), end);
        }
        Runtime.getRuntime().halt(0);
    }

    private double now() {
        return (System.currentTimeMillis() - zeroMs) / 1e3;
    }

    /** Prints each second's rate, and the p99 from due time to acknowledgment. */
    private void publish(double rate, double end) {
        byte[] pool = new byte[POOL * BYTES];
        SplittableRandom random = new SplittableRandom();
        random.nextBytes(pool);
        int[] topics = new int[POOL];
        Arrays.setAll(topics, _ -> (int) (TOPICS * Math.pow(random.nextDouble(), 2)));
        UnsafeBuffer messages = new UnsafeBuffer(pool);
        Histogram waits = new Histogram(2);
        long[] startNsAndFirstSeq = {0, -1};
        Connection connection = new Connection(host, network, cluster, key, Connection.Options.DEFAULTS);
        Publisher publisher = connection.publisher(900, new Publisher.Listener() {
            @Override
            public void onSequenced(long seq, long position, boolean duplicate) {
                if (seq % 64 == 0) {
                    long dueNs = startNsAndFirstSeq[0] + (long) ((seq - startNsAndFirstSeq[1]) * 1e9 / rate);
                    waits.recordValue(Math.max(0, System.nanoTime() - dueNs) / 1000);
                }
            }

            @Override
            public void onFailed(long seq, Failure failure) {}
        });
        while (publisher.offer(publisher.nextSeq(), 1, messages, 0, BYTES) != Publisher.Offer.ACCEPTED) {
            connection.poll();
        }
        for (int second = (int) now() + 1; second <= end; ) {
            // What the warm-up has left undone is forgiven.
            if (startNsAndFirstSeq[1] < 0) {
                startNsAndFirstSeq[0] = System.nanoTime();
                startNsAndFirstSeq[1] = publisher.nextSeq();
            }
            long due = startNsAndFirstSeq[1] + (long) ((System.nanoTime() - startNsAndFirstSeq[0]) * rate / 1e9);
            for (int i = 0; i < 512 && publisher.nextSeq() < due; i++) {
                int at = (int) (publisher.nextSeq() % POOL);
                if (publisher.offer(publisher.nextSeq(), topics[at], messages, at * BYTES, BYTES) != Publisher.Offer.ACCEPTED) {
                    break;
                }
            }
            if (connection.poll() == 0) {
                LockSupport.parkNanos(50_000);
            }
            if (now() >= second) {
                System.out.printf("%d:%.1fM/%.1fms ", second, waits.getTotalCount() * 64e-6, waits.getValueAtPercentile(99) / 1e3);
                waits.reset();
                startNsAndFirstSeq[1] = second++ < 8 ? -1 : startNsAndFirstSeq[1];
            }
        }
        System.out.println();
    }

    /**
     * Reads live, and prints when it was last level again, and the hash of each ten millions of the stream's messages. With a time to replay at, it
     * then goes back to where it was at the mark, and so prints the same hashes again.
     */
    private void read(Subscriber.Options options, double mark, double replayAt, double end) {
        Hasher hasher = new Hasher();
        Subscriber subscriber = new Subscriber(host, network, cluster, key, From.LIVE, options);
        if (replayAt > 0) {
            follow(subscriber, hasher, mark);
            long position = subscriber.position();
            follow(subscriber, hasher, replayAt);
            subscriber.close();
            hasher = new Hasher();
            hasher.isLate = true;
            subscriber = new Subscriber(host, network, cluster, key, From.position(position), options);
        }
        follow(subscriber, hasher, end);
        System.out.printf("level %.2f behind_mb %d%n", hasher.isLate ? 999 : hasher.levelAt, subscriber.lagBytes() >> 20);
    }

    private void follow(Subscriber subscriber, Hasher hasher, double until) {
        while (now() < until) {
            if (subscriber.poll(hasher) == 0) {
                network.await(Math.max(subscriber.patienceNs(), hasher.isLate ? 0 : 1_000_000));
            }
            if (hasher.isLate && hasher.timeNs > (System.currentTimeMillis() - 100) * 1_000_000) {
                hasher.isLate = false;
                hasher.levelAt = now();
            }
        }
    }

    private final class Hasher implements Subscriber.Handler {
        private static final long SPAN = 10_000_000;

        boolean isLate;
        double levelAt;
        long timeNs;
        private long spanEnd;
        private boolean isWhole;
        private long hash;

        @Override
        public void onMessage(Message message) {
            if (message.number() >= spanEnd) {
                if (isWhole) {
                    System.out.println("hash " + spanEnd + " " + hash);
                }
                isWhole = spanEnd > 0;
                spanEnd = (message.number() / SPAN + 1) * SPAN;
                hash = 0;
            }
            long sum = message.position();
            for (int at = 0; at < BYTES; at += Long.BYTES) {
                sum += message.buffer().getLong(message.offset() + at);
            }
            hash = hash * 31 + sum;
            timeNs = message.timeNs();
        }

        @Override
        public void onFellBehind(long position) {
            isLate = true;
        }
    }
}
