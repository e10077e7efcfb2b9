package io.kestrel.server.relay;

import io.kestrel.archive.StrideSource;
import io.kestrel.client.Cluster;
import io.kestrel.client.KestrelException;
import io.kestrel.client.Settings;
import io.kestrel.client.feed.Upstream;
import io.kestrel.client.members.MemberDirectory;
import io.kestrel.consensus.ReplicatedState;
import io.kestrel.log.Counters;
import io.kestrel.log.History;
import io.kestrel.log.TermBuffers;
import io.kestrel.server.census.ReaderCensus;
import io.kestrel.server.disk.DiskScheduler;
import io.kestrel.server.feed.Feed;
import io.kestrel.server.feed.FeedGroup;
import io.kestrel.server.feed.RelayFeeds;
import io.kestrel.server.feed.RevocationGuard;
import io.kestrel.server.forwarding.Forwarder;
import io.kestrel.server.replay.ArchiveReader;
import io.kestrel.server.replay.Sweeper;
import io.kestrel.server.runtime.Resources;
import io.kestrel.server.runtime.SharedStream;
import io.kestrel.transport.Address;
import io.kestrel.transport.Feeds;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Host;
import io.kestrel.transport.Key;
import io.kestrel.transport.Network;
import io.kestrel.transport.Socket;
import io.kestrel.transport.Worker;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongUnaryOperator;
import org.agrona.concurrent.NanoClock;

/**
 * A copy of the recent, committed stream that serves further subscribers and relays, over UDP and shared memory. It has
 * no vote and no disk: what the readers on its host need beyond its term buffers, it fetches once for all with a {@link Sweeper}. Other readers go to a node for that, and come back.
 */
public final class Relay implements AutoCloseable {
    private final ReplicatedState replicatedState;
    private final Counters counters = new Counters();
    private final Resources resources;
    private final NanoClock clock;
    private final TermBuffers terms;
    private final ReaderCensus readers;
    private final Key key;
    private final Host host;
    private final long listenAddress;
    private final MemberDirectory directory;
    private final List<Feed> senders = new ArrayList<>();
    private final List<Worker> workers = new ArrayList<>();
    private final RelayReceiver receiver;
    private Forwarder forwarder;

    /**
     * How a relay sends.
     *
     * @param threads how many feeds serve its readers
     * @param busyBytesPerSecond while a thread sends more than this, it gives its readers longer turns
     */
    public record Options(int threads, long busyBytesPerSecond) {
        /** About two thirds of what a thread can send. See journal/fan-out-at-scale.md. */
        private static final long BUSY_BYTES_PER_SECOND = 750_000_000;

        /** So many fill a link of 100 Gbit/s at half their capacity. */
        private static final int MAX_DEFAULT_THREADS = 8;

        public Options(int threads) {
            this(threads, BUSY_BYTES_PER_SECOND);
        }

        /** Leaves half of the cores to the kernel's network stack, the receiving thread and the host's subscribers. */
        public static int defaultThreads(int cores) {
            return Math.clamp(cores / 2, 1, MAX_DEFAULT_THREADS);
        }
    }

    /**
     * How long after the revocation of a relay's key is committed some reader may still believe that relay. A node that has not
     * heard of it counts as current until its lease ends, and as in touch a little longer. Its last ticket must then run out.
     */
    public static long believedForNs(Settings settings) {
        return SharedStream.leaseNs(settings) + RevocationGuard.MAX_WAIT_NS + Feeds.TICKET_LIFETIME_NS;
    }

    /** With one sending thread. */
    public Relay(Host host, Cluster cluster, Key key, long listenAddress, List<Long> upstreams) {
        this(host, cluster, key, listenAddress, upstreams, new Options(1));
    }

    /** {@code upstreams} are feeds in order of preference. The nodes' own are tried after them. */
    public Relay(Host host, Cluster cluster, Key givenKey, long listenAddress, List<Long> upstreams, Options options) {
        if (!givenKey.grant().keepsCopy() || givenKey.clusterId() != cluster.id()) {
            throw new KestrelException("A relay needs a relay key of this cluster; make one with `kestrel key add`.");
        }
        boolean ofNodes = givenKey.grant().role() == Grant.Role.NODE;
        this.key = ofNodes ? givenKey.issue(new Grant(givenKey.grant().keyId(), Grant.Role.RELAY, 0, 0)) : givenKey;
        this.clock = host.clock();
        this.host = host;
        this.listenAddress = listenAddress;
        this.resources = new Resources(host);
        Settings settings = cluster.settings();
        try {
            Map<Network, Socket> sockets = listen(listenAddress, options.threads);
            SharedStream stream = new SharedStream(host.memory(), settings, listenAddress);
            resources.add(stream::close);
            this.terms = stream.terms;
            SharedIndex index =
                    new SharedIndex(host.memory(), Cluster.indexName(listenAddress), terms, settings.geometry());
            resources.add(index::close);
            this.readers = new ReaderCensus(host, stream);
            replicatedState = new ReplicatedState(cluster.id(), settings.geometry());
            replicatedState.revokedKeys().followRenewals(Key::serialOf, LongUnaryOperator.identity());
            host.encryption().followClusterVersion(replicatedState.version()::inForce);
            DiskScheduler scheduler = new DiskScheduler(clock, settings, terms::commit, counters);
            ArchiveReader archive =
                    new ArchiveReader(host, terms, StrideSource.NONE, settings.geometry(), scheduler, null, _ -> -1);
            this.directory = new MemberDirectory(host, cluster);
            boolean sharesSender = settings.multicast() != 0;
            List<Long> shuffled = cluster.feeds(0, host.random());
            List<Long> ofTheNodes = sharesSender
                    ? cluster.memberList().voterIds().stream()
                            .map(cluster::feedAddress)
                            .toList()
                    : shuffled;
            FeedGroup group = new FeedGroup(host, settings, List.of(listenAddress), options.threads, readers);

            for (Map.Entry<Network, Socket> bound : sockets.entrySet()) {

                Feed.Station station = new Feed.Station(
                        key,
                        directory,
                        senders.isEmpty(),
                        group,
                        terms,
                        StrideSource.NONE,
                        replicatedState,
                        () -> false,
                        () -> true,
                        null,
                        options.busyBytesPerSecond,
                        0,
                        null,
                        null);
                senders.add(new Feed(host, settings, bound.getKey(), bound.getValue(), station, archive, counters));
            }
            List<Long> feeds = new ArrayList<>(upstreams);
            ofTheNodes.stream().filter(node -> !upstreams.contains(node)).forEach(feeds::add);
            Network network = resources.network();
            // Or a relay that started before its parent would stay on a node, and the tree would flatten.
            boolean wantsRelay = !cluster.memberFeeds().containsAll(upstreams);
            Upstream upstream = new Upstream(host, network, settings, key, feeds, wantsRelay);
            if (sharesSender) {
                upstream.keepToFirstFollower();
            }
            upstream.followMembers(directory);
            upstream.markAsRelayAt(listenAddress);
            resources.add(upstream::close);
            workers.add(archive.addThread(resources.network()));
            workers.addAll(senders);
            this.receiver = new RelayReceiver(
                    host, settings, network, upstream, terms, index, replicatedState, new RelayFeeds(senders));
            workers.add(receiver);
            Network sweepNetwork = resources.network();
            Sweeper sweeper = new Sweeper(
                    host, sweepNetwork, settings.geometry(), listenAddress, terms, counters, (ring, start) -> {
                        Upstream own = new Upstream(host, sweepNetwork, settings, key, feeds, wantsRelay);
                        // A directory has one writer.
                        own.followMembers(new MemberDirectory(host, directory.cluster()));
                        return new UpstreamSupply(own, settings.geometry(), ring, start, clock.nanoTime());
                    });
            resources.add(sweeper::close);
            archive.shareReplaysThrough(sweeper);
            workers.add(sweeper);
        } catch (RuntimeException e) {
            resources.close();
            throw e;
        }
    }

    /** Opens a socket for each thread, all on one port, so that readers and firewalls need to know only that. */
    private Map<Network, Socket> listen(long address, int threads) {
        Map<Network, Socket> sockets = new LinkedHashMap<>();
        for (int i = 0; i < threads; i++) {
            Network network = resources.network();
            if (threads > 1) {
                if (i == 0) {
                    // This fails if another relay has the port. A shared socket would silently take some of its
                    // readers.
                    network.open(address).close();
                }
                network.sharePort(Address.port(address));
            }
            sockets.put(network, network.open(address));
        }
        return sockets;
    }

    /** Adds a worker that forwards this host's gateways, with a key that is granted for that. Call it before the workers start. */
    public void forwardGateways(Key forwardKey) {
        forwarder = new Forwarder(host, resources.network(), directory::cluster, forwardKey, listenAddress);
        resources.add(forwarder::close);
        workers.add(forwarder);
    }

    /** For any thread: how many of its gateways' sessions it forwards. */
    public int tunnels() {
        return forwarder == null ? 0 : forwarder.tunnels();
    }

    public List<Worker> workers() {
        return List.copyOf(workers);
    }

    /** Always a relay's key, even if the relay was given the nodes'. */
    public Key key() {
        return key;
    }

    public ReaderCensus readers() {
        return readers;
    }

    public Counters counters() {
        return counters;
    }

    /** For any thread: whether that key's revocation has been relayed, or a change of the nodes' key has retired it. */
    public boolean isRevoked(long keyId) {
        return replicatedState.isRevokedForGood(keyId) || senders.stream().anyMatch(feed -> feed.isRetired(keyId));
    }

    /** For any thread. The relay is sent nothing of its own revocation's record, and so has only its sources' word. */
    public boolean isOwnKeyRevoked() {
        return receiver.isKeyRevoked;
    }

    /** As {@link #isRevoked}, without the retired keys, and with no allocation. */
    public boolean isRevokedForGood(long keyId) {
        return replicatedState.isRevokedForGood(keyId);
    }

    /** For any thread: {@link #commit} as clients name it, or 0 while the relay starts again. */
    public long endPosition() {
        History history = terms.history();
        long commit = terms.commit();
        return history == null || commit == 0 || history.id() != terms.historyId() ? 0 : history.positionOf(commit);
    }

    /** How far it has the stream. */
    public long commit() {
        return terms.commit();
    }

    public boolean isCurrent() {
        return terms.isCurrent(clock.nanoTime());
    }

    /** After the workers have stopped. */
    @Override
    public void close() {
        resources.close();
    }

    /** With the latest members that this relay has learned of. For any thread. */
    public Cluster cluster() {
        return directory.cluster();
    }
}
