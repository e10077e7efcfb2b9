import io.kestrel.client.Block;
import io.kestrel.client.Cluster;
import io.kestrel.client.GroupMember;
import io.kestrel.client.Message;
import io.kestrel.client.Settings;
import io.kestrel.client.Subscriber;
import io.kestrel.client.SubscriberGroup;
import io.kestrel.client.Via;
import io.kestrel.client.os.Hosts;
import io.kestrel.consensus.ReplicatedState;
import io.kestrel.log.Appender;
import io.kestrel.log.Chain;
import io.kestrel.log.Filter;
import io.kestrel.log.Frame;
import io.kestrel.log.From;
import io.kestrel.log.TermBuffers;
import io.kestrel.log.Topic;
import io.kestrel.server.runtime.SharedStream;
import io.kestrel.transport.Host;
import io.kestrel.transport.Key;
import io.kestrel.transport.Network;

// Times a group's deliveries from real shared memory, as Delivery.java does a lone subscriber's. Its arguments are the kind of member (each,
// blocks or topics), how many there are, and the messages in a batch. Messages have 120 bytes and one of 5,000 topics, the busiest with 1.5%.
// A fourth argument runs so many groups in this process, each with a thread and a stream of its own. All should cost the same.

static final int MESSAGES_PER_ROUND = 2000;
static final int PAYLOAD_BYTES = 120;
static final int TOPICS = 5000;
static final int TOPICS_EACH = 10;
static final long RUN_NS = 4_000_000_000L;
static final long LEASE_NS = 1_000_000_000;

final SplittableRandom random = new SplittableRandom();
final double[] popularity = new double[TOPICS];
final long[] sumByTopic = new long[TOPICS];

static class Summer implements GroupMember.Handler {
    long[] topics = LongStream.range(0, TOPICS).toArray();
    long sum;
    long count;

    @Override
    public void onMessage(Message message) {
        sum += message.position() + message.length();
        count++;
    }
}

static final class Hasher extends Summer implements GroupMember.BlockHandler {
    final CRC32C crc = new CRC32C();

    @Override
    public void onBlock(Block block) {
        block.addTo(crc);
        count += block.messages();
    }
}

void main(String[] args) throws Exception {
    Phaser ready = new Phaser(args.length > 3 ? Integer.parseInt(args[3]) : 1);
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
        List<Future<String>> lines = new ArrayList<>();
        for (int i = 0; i < ready.getRegisteredParties(); i++) {
            var own = getClass().getDeclaredConstructor().newInstance();
            lines.add(threads.submit(() -> own.measure(args, ready)));
        }
        for (Future<String> line : lines) {
            IO.println(line.get());
        }
    }
}

String measure(String[] args, Phaser ready) throws IOException {
    Arrays.setAll(popularity, rank -> 1.0 / (rank + 11));
    Arrays.parallelPrefix(popularity, Double::sum);
    Settings settings = Settings.defaults(1);
    long id = new SecureRandom().nextLong();
    Host host = Hosts.of(new Cluster(id, List.of(), List.of(), settings));
    Network network = host.networks().get();
    long feed = network.open(0).address();
    Cluster cluster = new Cluster(id, List.of(feed - 1), List.of(), settings);
    Subscriber.Options options = new Subscriber.Options(Via.SHM, List.of());
    try (SharedStream stream = new SharedStream(host.memory(), settings, feed);
            SubscriberGroup group = new SubscriberGroup(host, network, cluster, Key.found(id, host.random()), options)) {
        List<Summer> members = new ArrayList<>();
        GroupMember last = null;
        for (int i = 0; i < Integer.parseInt(args[1]); i++) {
            Summer member = args[0].equals("blocks") ? new Hasher() : new Summer();
            Filter filter = Filter.ALL;
            if (args[0].equals("topics")) {
                member.topics = LongStream.generate(this::anyTopic).distinct().limit(TOPICS_EACH).toArray();
                filter = Filter.ofTopics(member.topics);
            }
            members.add(member);
            last = group.join(From.LIVE, filter, member);
        }
        TermBuffers terms = stream.terms;
        Chain chain = new Chain(settings.geometry());
        ReplicatedState state = new ReplicatedState(id, settings.geometry());
        Appender appender = new Appender(settings.geometry(), terms, chain, state, () -> 0, 1);
        while (!last.isLocated()) {
            publish(host, terms, 0);
            group.poll();
        }
        ready.arriveAndAwaitAdvance();
        List<Double> roundsNs = new ArrayList<>();
        for (long endNs = System.nanoTime() + RUN_NS; System.nanoTime() < endNs; ) {
            append(appender, terms, Integer.parseInt(args[2]));
            publish(host, terms, chain.position());
            long startNs = System.nanoTime();
            while (last.position() < chain.position()) {
                group.poll();
            }
            roundsNs.add((double) (System.nanoTime() - startNs) / MESSAGES_PER_ROUND);
        }
        members.forEach(member -> check(member, members.getFirst(), (long) roundsNs.size() * MESSAGES_PER_ROUND));
        double fanOut = members.stream().mapToDouble(member -> member.count).sum() / roundsNs.size() / MESSAGES_PER_ROUND;
        Collections.sort(roundsNs);
        double messageNs = roundsNs.get(roundsNs.size() / 2);
        // A busy host slows most rounds down, but seldom all.
        double bestNs = roundsNs.get(roundsNs.size() / 100);
        return String.format(
                "%s, %s members, %s to a batch: %.1f ns a message, %.2f ns a delivery (%.2f in the best hundredth), %.5f cores a member at 2M a second",
                args[0], args[1], args[2], messageNs, messageNs / fanOut, bestNs / fanOut, messageNs * 2e-3 / members.size());
    } finally {
        Files.deleteIfExists(Hosts.sharedMemoryFolder(cluster));
    }
}

void check(Summer member, Summer first, long messages) {
    boolean isRight = member instanceof Hasher hasher
            ? hasher.count == messages && hasher.crc.getValue() == ((Hasher) first).crc.getValue()
            : member.sum == Arrays.stream(member.topics).map(topic -> sumByTopic[(int) topic]).sum();
    if (!isRight) {
        throw new IllegalStateException("a member was given other messages than were written");
    }
}

long anyTopic() {
    int found = Arrays.binarySearch(popularity, random.nextDouble(popularity[TOPICS - 1]));
    return found < 0 ? -found - 1 : found;
}

void append(Appender appender, TermBuffers terms, int messagesPerBatch) {
    for (int i = 1; i <= MESSAGES_PER_ROUND; i++) {
        long topic = anyTopic();
        long position = appender.claim(Frame.TOPIC_MESSAGE, 1, i, Topic.BYTES + PAYLOAD_BYTES);
        terms.ring().buffer().putLong(terms.ring().offset(position) + Frame.HEADER_BYTES, topic);
        sumByTopic[(int) topic] += position + PAYLOAD_BYTES;
        if (i % messagesPerBatch == 0 || i == MESSAGES_PER_ROUND) {
            appender.flush();
        }
    }
}

void publish(Host host, TermBuffers terms, long commit) {
    terms.commitTimes().record(commit, host.bootClock().nanoTime());
    terms.publish(commit);
    terms.markCurrentUntil(System.nanoTime() + LEASE_NS);
    terms.markConfirmed(System.nanoTime());
}
