package io.kestrel.bench;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.kestrel.client.Cluster;
import io.kestrel.client.Subscriber;
import io.kestrel.client.Via;
import io.kestrel.client.status.NodeState;
import io.kestrel.log.From;
import io.kestrel.transport.Host;
import io.kestrel.transport.Network;
import io.kestrel.transport.os.WorkerThread;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/** All the subscribers, on a bounded number of threads. If one is to lag, it has a thread to itself. */
final class Subscribers implements AutoCloseable {
    private static final double SHM_DELIVERIES_PER_READER = 8_000_000;
    private static final double UDP_DELIVERIES_PER_READER = 200_000;

    final CommonLoss commonLoss;
    private final Rig rig;
    private final List<Reader> readers = new ArrayList<>();
    private final List<Audit> audits = new ArrayList<>();
    private final List<WorkerThread> threads;
    private final int leader;
    private boolean closed;

    Subscribers(Rig rig, NodeState leader) {
        this.rig = rig;
        this.leader = leader.node();
        this.commonLoss = new CommonLoss();
        Plan plan = rig.plan();
        int count = plan.audience().subscribers();
        int alone = plan.has(Fault.Kind.STALL_SUBSCRIBER) || plan.has(Fault.Kind.SLOW_SUBSCRIBER) ? 1 : 0;
        int shared = sharedThreads(count - alone);
        for (int i = 0; i < alone + shared; i++) {
            Network network = rig.host().networks().get();
            readers.add(new Reader("reader-" + i, rig, network, leader.commit()));
        }
        Host real = rig.host();
        Host host = real.with(new SharedMappings(real.memory(), real.clock()));
        for (int i = 0; i < count; i++) {
            Subscriber.Options options = new Subscriber.Options(
                    plan.audience().via(), feeds(plan.audience().sources(), i));
            Reader reader = readers.get(i < alone ? 0 : alone + i % shared);
            audits.add(new Audit(i, plan.load().firstClient(), plan.load().clients(), rig.violations()));
            reader.add(
                    new Subscriber(
                            plan.has(Fault.Kind.DROP_FOR_ALL_SUBSCRIBERS) ? commonLoss.afflict(host) : host,
                            reader.network(),
                            rig.cluster(),
                            rig.key(),
                            From.LIVE,
                            options),
                    audits.get(i));
        }
        threads = readers.stream().map(rig::start).toList();
    }

    int threads() {
        return threads.size();
    }

    /** Negative until all have found the stream. */
    long slowestPosition() {
        return readers.stream().mapToLong(Reader::slowestPosition).min().orElse(Long.MAX_VALUE);
    }

    long deliveries() {
        return readers.stream().mapToLong(Reader::deliveries).sum();
    }

    /** The thread of the subscriber that is to lag. */
    Reader laggard() {
        return readers.getFirst();
    }

    /** The feed that all use, or else one that its share of them do. */
    long busiestFeed() {
        Plan.Sources sources = rig.plan().audience().sources();
        Plan.Sources usual = rig.cluster().relays().isEmpty() ? Plan.Sources.FOLLOWER : Plan.Sources.RELAY;
        return feeds(sources == Plan.Sources.ANY ? usual : sources, 0).getFirst();
    }

    /** Once closed. */
    List<Audit> audits() {
        return audits;
    }

    /** Once closed. */
    Latencies latencies() {
        Latencies all = new Latencies(rig.plan());
        readers.forEach(reader -> all.add(reader.latencies));
        return all;
    }

    /** Once closed: as {@link WorstWaits#aroundNs}, of the deliveries that were timed. */
    long worstWaitAroundNs(long atNs) {
        return readers.stream()
                .mapToLong(reader -> reader.worstWaits.aroundNs(atNs))
                .max()
                .orElse(0);
    }

    /** Once closed. */
    Optional<Audit> furthest() {
        return audits.stream().max(Comparator.comparingLong(Audit::lastPosition));
    }

    /** Once closed. */
    void writeTo(ObjectNode json) {
        json.put("subscribers", audits.size());
        json.put("via", rig.plan().audience().via().name().toLowerCase(Locale.ROOT));
        json.put("fell_behind", readers.stream().mapToLong(Reader::fellBehind).sum());
        json.put("caught_up", readers.stream().mapToLong(Reader::caughtUp).sum());
        furthest()
                .ifPresent(audit -> json.put("stream_messages", audit.count())
                        .put("stream_hash", HexFormat.of().toHexDigits(audit.runningHash())));
    }

    @Override
    public void close() {
        if (!closed) {
            closed = true;
            readers.forEach(reader -> reader.dawdle(0));
            threads.forEach(WorkerThread::close);
            readers.forEach(Reader::close);
        }
    }

    private int sharedThreads(int subscribers) {
        boolean udp = rig.plan().audience().via() == Via.UDP;
        double wanted =
                subscribers * rig.traffic().rate() / (udp ? UDP_DELIVERIES_PER_READER : SHM_DELIVERIES_PER_READER);
        return Math.min(
                subscribers,
                Math.clamp((long) Math.ceil(wanted), 1, Math.max(1, udp ? Rig.CORES / 2 : Rig.CORES * 2 / 3)));
    }

    private List<Long> feeds(Plan.Sources sources, int subscriber) {
        Cluster cluster = rig.cluster();
        return switch (sources) {
            case ANY -> List.of();
            case LEADER -> List.of(cluster.feedAddress(leader));
            case FOLLOWER -> List.of(cluster.feedAddress((leader + 1) % cluster.size()));
            case RELAY -> List.of(cluster.relays().getFirst());
            case LEAVES -> {
                int inner = rig.plan().target() instanceof Plan.Own own
                        ? own.relays().inner()
                        : 0;
                yield List.of(cluster.relays()
                        .get(inner + subscriber % (cluster.relays().size() - inner)));
            }
        };
    }
}
