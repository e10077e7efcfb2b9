package io.kestrel.client;

import io.kestrel.log.Geometry;
import io.kestrel.transport.Address;
import io.kestrel.transport.Impairment;
import io.kestrel.transport.Wire;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/**
 * The {@code [settings]} table of the cluster file. Only {@code segmentBytes} is fixed for the life of a cluster.
 *
 * @param segmentBytes the size of a segment and of a term; a power of two
 * @param terms how many term buffers a node keeps; a power of two, at least 4
 * @param mtu the largest IP packet to send, or {@link #AUTO_MTU}
 * @param electionTimeoutNs how long a leader may be silent
 * @param lanes how many threads take in publishers' datagrams
 * @param spinNs how long a thread that has just moved messages spins before it sleeps, unless another thread is starved of a core. That
 *     saves a wake-up after a lull. It is off below 16 cores, where other threads need the time. Turn it on if the node has cores
 *     to itself. See journal/spinning-on-a-full-host.md.
 * @param sessionWindowBytes how much of one connection's may be on its way to a node or waiting there; a power of two
 * @param maxSessions how many connections, and how many subscribers, one node or relay admits
 * @param retentionNs how long the stream is kept
 * @param diskBudgetBytes how much of a node's disk its segments may fill
 * @param expireBySize whether the oldest segment goes when the budget is reached, however young it is. Publishers then go on
 *     when the disk is full. It is off because it breaks the promise of retention. Turn it on for a bench, a test or as a last resort.
 *     See journal/switches.md.
 * @param spareSegments how many segments are pre-written ahead of the log
 * @param replayBytesPerSecond how fast one node reads its archive for all subscribers and relays, and again for peers
 * @param scrubBytesPerSecond how fast a node re-reads its archive to find rot
 * @param cold where segments go before the disk is full, so that the stream can outgrow the disks. It is off because it needs a
 *     store. Turn it on if the retention does not fit on one disk. See journal/cold-tier.md.
 * @param sharedMemory the folder under which shared memory is kept
 * @param publishRelay the {@code HOST:PORT} of the relay on this host through which its gateways publish, or empty. The leader then gets few, full datagrams, and
 *     needs half the cores for thousands of gateways. It is off because the relay adds a hand-off, and is trusted with the gateways' bytes. Turn it on
 *     for hosts with dozens of light gateways, when the leader is short of cores. See journal/forwarding-relays.md.
 * @param impairment trouble that every process injects into its links, for tests
 * @param behindAfterNs how long a live subscriber's next message may wait before it is told that it has fallen behind
 * @param multicast the first of the nodes' multicast groups, as an address with a port, or 0. With it, a follower sends one copy of the stream for any number of
 *     relays. It is off because many networks drop multicast, and because any relay in a group could forge it for the others. Turn it on in a subnet
 *     that has many relays. See journal/multicast.md.
 * @param gatewayTimeoutNs how long the leader must hear nothing from a gateway before the stream reports it as silent
 * @param catchUpPriority whether publishers give way to a voter's catch-up where a disk or link cannot carry both
 * @param keyBytesPerSecond by key ID, the most payload that the leader takes from each key that has a cap. No key has
 *     one by default, since fair queueing already protects the others. Set one to keep a key from filling the archive. See
 *     journal/switches.md.
 */
public record Settings(
        int segmentBytes,
        int terms,
        int mtu,
        long electionTimeoutNs,
        int lanes,
        long spinNs,
        int sessionWindowBytes,
        int maxSessions,
        long retentionNs,
        long diskBudgetBytes,
        boolean expireBySize,
        int spareSegments,
        long replayBytesPerSecond,
        long scrubBytesPerSecond,
        Cold cold,
        String sharedMemory,
        String publishRelay,
        Impairment impairment,
        long behindAfterNs,
        long gatewayTimeoutNs,
        long multicast,
        boolean catchUpPriority,
        Map<Long, Long> keyBytesPerSecond) {
    public static final long DEFAULT_BEHIND_AFTER_NS = TimeUnit.SECONDS.toNanos(1);
    private static final long MIN_BACKGROUND_TICK_NS = TimeUnit.MILLISECONDS.toNanos(30);
    /** Ethernet's 1,500 bytes, except that a leader sends its log in packets of up to 9,000 where it finds that they pass. */
    public static final int AUTO_MTU = 0;

    private static final int USUAL_MTU = 1500;
    private static final int JUMBO_MTU = 9000;

    /**
     * The cold tier. With one, nothing expires by size.
     *
     * @param stores each of them keeps every segment; empty for no cold tier
     * @param streams how many segments a node uploads at once, and how many strides it fetches
     * @param scrubBytesPerSecond how fast the nodes together read each store to find damage; 0 for not at all
     */
    public record Cold(List<ColdStore> stores, int streams, long scrubBytesPerSecond) {
        public static final int MAX_STORES = 4;
        public static final long DEFAULT_SCRUB_BYTES_PER_SECOND = 16 << 20;
        public static final Cold NONE = new Cold("", "", 4);

        /** With one store, or with none if its location is empty. */
        public Cold(String store, String endpoint, int streams) {
            this(
                    store.isEmpty() ? List.of() : List.of(new ColdStore(store, endpoint, "")),
                    streams,
                    DEFAULT_SCRUB_BYTES_PER_SECOND);
        }

        public boolean exists() {
            return !stores.isEmpty();
        }

        /** The locations of the stores, with commas between them. */
        public String store() {
            return stores.stream().map(ColdStore::location).collect(Collectors.joining(", "));
        }

        /** The endpoints of the stores, with commas between them. */
        public String endpoint() {
            return stores.stream().map(ColdStore::endpoint).collect(Collectors.joining(", "));
        }
    }

    /**
     * @param location a folder that every node sees, or {@code s3://BUCKET/PREFIX}
     * @param endpoint the URL of an S3-compatible service; empty for Amazon's
     * @param profile the AWS profile that has the bucket's credentials and region; empty for where the AWS SDK usually looks
     */
    public record ColdStore(String location, String endpoint, String profile) {}

    /** Safe values for a host with that many cores. */
    public static Settings defaults(int cores) {
        return new Settings(
                64 << 20,
                4,
                AUTO_MTU,
                TimeUnit.MILLISECONDS.toNanos(cores >= 8 ? 30 : 100),
                Math.clamp(cores / 5, cores >= 4 ? 2 : 1, 6),
                cores >= 16 ? TimeUnit.MILLISECONDS.toNanos(1) : 0,
                256 << 10,
                4096,
                TimeUnit.DAYS.toNanos(30),
                Long.MAX_VALUE,
                false,
                2,
                1280L << 20,
                16 << 20,
                Cold.NONE,
                "/dev/shm",
                "",
                Impairment.NONE,
                DEFAULT_BEHIND_AFTER_NS,
                TimeUnit.SECONDS.toNanos(3),
                0,
                true,
                Map.of());
    }

    public SettingsBuilder toBuilder() {
        return new SettingsBuilder(this);
    }

    /**
     * The unit of every timer that does not detect a failed leader or follower: retries, gossip between nodes, and the upload lease.
     * A shorter election timeout leaves it alone. A longer one says that the network or the hosts are slow, so it follows that.
     */
    public long backgroundTickNs() {
        return Math.max(MIN_BACKGROUND_TICK_NS, electionTimeoutNs);
    }

    /** Each node has its own group, so that a relay takes in only its source's copy. It is 0 without multicast. */
    public long multicastGroupOf(int slot) {
        return multicast == 0 ? 0 : Address.of(Address.ip(multicast) + slot, Address.port(multicast));
    }

    public Geometry geometry() {
        return Geometry.of(segmentBytes);
    }

    /** The MTU that every path is taken to have. */
    int usualMtu() {
        return mtu == AUTO_MTU ? USUAL_MTU : mtu;
    }

    public int datagramBytes() {
        return usualMtu() - Wire.IP_AND_UDP_HEADER_BYTES;
    }

    /** The longest datagram in which a leader may try to send its log, or a feed the stream. */
    public int replicationDatagramBytes() {
        return (mtu == AUTO_MTU ? JUMBO_MTU : mtu) - Wire.IP_AND_UDP_HEADER_BYTES;
    }
}
