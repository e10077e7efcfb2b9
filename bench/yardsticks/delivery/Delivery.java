import io.kestrel.client.Cluster;
import io.kestrel.client.Message;
import io.kestrel.client.Settings;
import io.kestrel.client.Subscriber;
import io.kestrel.client.Via;
import io.kestrel.client.os.Hosts;
import io.kestrel.consensus.ReplicatedState;
import io.kestrel.log.Appender;
import io.kestrel.log.Chain;
import io.kestrel.log.Frame;
import io.kestrel.log.From;
import io.kestrel.log.TermBuffers;
import io.kestrel.server.runtime.SharedStream;
import io.kestrel.transport.Host;
import io.kestrel.transport.Key;
import io.kestrel.transport.Network;

// Times one live subscriber's deliveries from real shared memory. One thread writes and reads by turns, and only the reading is timed.

static final int MESSAGES_PER_ROUND = 2000;
static final int ROUNDS = 5000;
static final long LEASE_NS = 1_000_000_000;

long expectedSum;
long deliveredSum;

void main(String[] args) throws IOException {
    int payloadBytes = Integer.parseInt(args[0]);
    int messagesPerBatch = Integer.parseInt(args[1]);
    Settings settings = Settings.defaults(1);
    long id = new SecureRandom().nextLong();
    Host host = Hosts.of(new Cluster(id, List.of(), List.of(), settings));
    Network network = host.networks().get();
    // The subscriber asks its node for a pass, so that address is a socket of this process.
    long feed = network.open(0).address();
    Cluster cluster = new Cluster(id, List.of(feed - 1), List.of(), settings);
    Subscriber.Options options = new Subscriber.Options(Via.SHM, List.of());
    try (SharedStream stream = new SharedStream(host.memory(), settings, feed);
            Subscriber subscriber =
                    new Subscriber(host, network, cluster, Key.found(id, host.random()), From.LIVE, options)) {
        TermBuffers terms = stream.terms;
        Chain chain = new Chain(settings.geometry());
        ReplicatedState state = new ReplicatedState(id, settings.geometry());
        Appender appender = new Appender(settings.geometry(), terms, chain, state, () -> 0, 1);
        Subscriber.Handler handler = this::onMessage;
        publish(host, terms, 0);
        subscriber.poll(handler);
        double[] roundsNs = new double[ROUNDS];
        for (int round = 0; round < ROUNDS; round++) {
            append(appender, payloadBytes, messagesPerBatch);
            publish(host, terms, chain.position());
            long startNs = System.nanoTime();
            while (subscriber.position() < chain.position()) {
                subscriber.poll(handler);
            }
            roundsNs[round] = (double) (System.nanoTime() - startNs) / MESSAGES_PER_ROUND;
        }
        if (deliveredSum != expectedSum) {
            throw new IllegalStateException("the subscriber was given other messages than were written");
        }
        Arrays.sort(roundsNs);
        System.out.printf(
                "%d bytes, %d to a batch: %.1f ns a message, and %.1f in the best hundredth of the rounds%n",
                payloadBytes, messagesPerBatch, roundsNs[ROUNDS / 2], roundsNs[ROUNDS / 100]);
    } finally {
        Files.deleteIfExists(Hosts.sharedMemoryFolder(cluster));
    }
}

void onMessage(Message message) {
    deliveredSum += message.position() + message.length();
}

void append(Appender appender, int payloadBytes, int messagesPerBatch) {
    for (int i = 1; i <= MESSAGES_PER_ROUND; i++) {
        expectedSum += appender.claim(Frame.MESSAGE, 1, i, payloadBytes) + payloadBytes;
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
