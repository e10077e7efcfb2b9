import io.kestrel.archive.StrideSource;
import io.kestrel.client.Cluster;
import io.kestrel.client.Message;
import io.kestrel.client.Settings;
import io.kestrel.client.Subscriber;
import io.kestrel.client.Via;
import io.kestrel.client.members.MemberDirectory;
import io.kestrel.client.os.Hosts;
import io.kestrel.consensus.ReplicatedState;
import io.kestrel.log.Appender;
import io.kestrel.log.Chain;
import io.kestrel.log.Counter;
import io.kestrel.log.Counters;
import io.kestrel.log.Filter;
import io.kestrel.log.Frame;
import io.kestrel.log.From;
import io.kestrel.log.TermBuffers;
import io.kestrel.server.census.ReaderCensus;
import io.kestrel.server.disk.DiskScheduler;
import io.kestrel.server.feed.Feed;
import io.kestrel.server.feed.FeedGroup;
import io.kestrel.server.replay.ArchiveReader;
import io.kestrel.server.replay.Sweeper;
import io.kestrel.server.runtime.OutdatedClients;
import io.kestrel.server.runtime.SharedStream;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Host;
import io.kestrel.transport.Key;
import io.kestrel.transport.Network;
import io.kestrel.transport.Socket;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;

// Times one real feed, and its real subscribers on UDP sockets of their own. One thread writes, feeds and reads by turns.
// Arguments: readers; topics each, or 0 for the whole stream; messages in a round, which is how far the readers lag; seconds.

static final int TOPICS = 5000;
static final int PAYLOAD_BYTES = 128;
static final int MESSAGES_PER_BATCH = 64;

final SplittableRandom random = new SplittableRandom(1);
final int[] readersOfTopic = new int[TOPICS];
final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
long delivered;
long deliveredSum;

void main(String[] args) throws IOException, ReflectiveOperationException {
    int readers = Integer.parseInt(args[0]);
    int topicsEach = Integer.parseInt(args[1]);
    int roundMessages = Integer.parseInt(args[2]);
    long runNs = Long.parseLong(args[3]) * 1_000_000_000;
    Settings settings = Settings.defaults(1);
    long id = new SecureRandom().nextLong();
    Host host = Hosts.of(new Cluster(id, List.of(), List.of(), settings));
    Network feedNetwork = host.networks().get();
    Network network = host.networks().get();
    Socket socket = feedNetwork.open(0);
    Cluster cluster = new Cluster(id, List.of(socket.address() - 1), List.of(), settings);
    Key key = Key.found(id, host.random());
    try (SharedStream stream = new SharedStream(host.memory(), settings, socket.address())) {
        TermBuffers terms = stream.terms;
        Chain chain = new Chain(settings.geometry());
        ReplicatedState state = new ReplicatedState(id, settings.geometry());
        Appender appender = new Appender(settings.geometry(), terms, chain, state, () -> 0, 1);
        Counters counters = new Counters();
        StrideSource noDisk = (StrideSource) java.lang.reflect.Proxy.newProxyInstance(
                StrideSource.class.getClassLoader(),
                new Class<?>[] {StrideSource.class},
                (_, method, values) -> method.invoke(StrideSource.NONE, values));
        FeedGroup group = new FeedGroup(host, settings, List.of(socket.address()), new ReaderCensus(host, stream));
        var outdated = OutdatedClients.class.getDeclaredConstructor(Key.class);
        outdated.setAccessible(true);
        Feed.Station station = new Feed.Station(
                key, new MemberDirectory(host, cluster), false, group, terms, noDisk, state, () -> false, () -> true,
                null, 0, 0, outdated.newInstance(key), null);
        DiskScheduler scheduler = new DiskScheduler(host.clock(), settings, terms::commit, counters);
        ArchiveReader archive = new ArchiveReader(host, terms, noDisk, settings.geometry(), scheduler, null, _ -> -1);
        archive.shareReplaysThrough(new Sweeper(host, feedNetwork, settings.geometry(), 0, terms, counters, null));
        Feed feed = new Feed(host, settings, feedNetwork, socket, station, archive, counters);
        Key readerKey = key.issue(new Grant(2, Grant.Role.SUBSCRIBE, 0, 0));
        Subscriber[] subscribers = new Subscriber[readers];
        Arrays.setAll(subscribers, _ -> new Subscriber(
                host, network, cluster, readerKey, From.LIVE,
                new Subscriber.Options(Via.UDP, List.of(socket.address())).with(anyFilter(topicsEach))));
        Subscriber.Handler handler = this::onMessage;
        terms.setStreamId(1);
        while (!Arrays.stream(subscribers).allMatch(Subscriber::isLocated)) {
            terms.markCurrentUntil(System.nanoTime() + 5_000_000_000L);
            terms.markConfirmed(System.nanoTime());
            feed.doWork();
            network.await(0);
            Arrays.stream(subscribers).forEach(subscriber -> subscriber.poll(handler));
        }
        long due = 0, dueSum = 0, seq = 0, feedNs = 0, readNs = 0, warmDeliveries = -1, warmBytes = 0;
        for (long startNs = System.nanoTime(); System.nanoTime() - startNs < runNs; ) {
            if (warmDeliveries < 0 && System.nanoTime() - startNs > runNs / 2) {
                feedNs = readNs = 0;
                warmDeliveries = delivered;
                warmBytes = counters.get(Counter.FEED_BYTES_SENT);
            }
            for (int i = 1; i <= roundMessages; i++) {
                int topic = anyTopic();
                long position = appender.claim(Frame.TOPIC_MESSAGE, 1, seq + i, PAYLOAD_BYTES);
                appender.buffer().putLong(appender.payloadOffset(position), topic);
                due += readersOfTopic[topic];
                dueSum += readersOfTopic[topic] * (position + topic);
                if (i % MESSAGES_PER_BATCH == 0) {
                    appender.flush();
                }
            }
            appender.flush();
            seq += roundMessages;
            terms.commitTimes().record(chain.position(), host.bootClock().nanoTime());
            terms.publish(chain.position());
            while (delivered < due) {
                terms.markCurrentUntil(System.nanoTime() + 5_000_000_000L);
                terms.markConfirmed(System.nanoTime());
                long beforeNs = threads.getCurrentThreadCpuTime();
                boolean hasSent = false;
                for (int cycle = 0; cycle <= readers / 32 && feed.doWork() > 0; cycle++) {
                    hasSent = true;
                }
                long betweenNs = threads.getCurrentThreadCpuTime();
                network.await(0);
                int work = 0;
                for (Subscriber subscriber : subscribers) {
                    work += subscriber.poll(handler);
                }
                feedNs += hasSent ? betweenNs - beforeNs : 0;
                readNs += work > 0 ? threads.getCurrentThreadCpuTime() - betweenNs : 0;
            }
        }
        if (deliveredSum != dueSum) {
            throw new IllegalStateException("the subscribers were given other messages than were written");
        }
        double deliveries = delivered - warmDeliveries;
        double bytes = counters.get(Counter.FEED_BYTES_SENT) - warmBytes;
        System.out.printf(
                "%d readers of %s, %d messages behind: a delivery takes %.0f bytes, %.0f ns in the feed and %.0f in the reader; %.0f ns in the feed for 1,400 bytes%n",
                readers, topicsEach == 0 ? "everything" : topicsEach + " topics", roundMessages, bytes / deliveries,
                feedNs / deliveries, readNs / deliveries, 1400 * feedNs / bytes);
    } finally {
        Files.deleteIfExists(Hosts.sharedMemoryFolder(cluster));
    }
}

void onMessage(Message message) {
    delivered++;
    deliveredSum += message.position() + message.topic();
}

// By the law of Zipf and Mandelbrot, so that the busiest has 1.5% of the stream; and scattered.
int anyTopic() {
    long rank = (long) (10.5 * (Math.pow(1 + TOPICS / 10.5, random.nextDouble()) - 1));
    return (int) (rank * 2_654_435_761L % TOPICS);
}

Filter anyFilter(int count) {
    Filter filter = count == 0 ? Filter.ALL : Filter.NONE;
    for (int topic : IntStream.generate(this::anyTopic).distinct().limit(count).toArray()) {
        filter = filter.orTopic(topic);
    }
    for (int topic = 0; topic < TOPICS; topic++) {
        readersOfTopic[topic] += filter.passes(1, topic) ? 1 : 0;
    }
    return filter;
}
