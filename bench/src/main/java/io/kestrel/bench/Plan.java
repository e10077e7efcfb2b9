package io.kestrel.bench;

import io.kestrel.client.Cluster;
import io.kestrel.client.KestrelException;
import io.kestrel.client.Via;
import io.kestrel.transport.Key;
import java.io.Serializable;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/**
 * What to run.
 *
 * @param faults in any order; their times count from the end of the warm-up
 */
public record Plan(Target target, Load load, Audience audience, List<Fault> faults, Services services) {
    /** Each is a JVM of about 100 MB. */
    private static final int MAX_READING_PROCESSES = 1000;

    public Plan(Target target, Load load, Audience audience, List<Fault> faults) {
        this(target, load, audience, faults, new Services(0, 1, null));
    }

    /**
     * @param copies how many copies of a service answer the messages; 0 for no service
     * @param resultsEach how many results the service gives for a message
     * @param snapshotGap how often one more copy takes a snapshot; null for never
     */
    public record Services(int copies, int resultsEach, Duration snapshotGap) {
        private static final int MAX_RESULTS_EACH = 1000;

        public Services {
            require(
                    resultsEach >= 1 && resultsEach <= MAX_RESULTS_EACH,
                    "Give --results-each from 1 to " + MAX_RESULTS_EACH + ".");
            require(copies > 0 || resultsEach == 1, "--results-each needs a service; add --service-copies 2.");
        }
    }

    /**
     * The relays of a run's own cluster. They form a tree, which is filled row by row.
     *
     * @param roots how many read from the nodes
     * @param fanOut how many read from each relay
     * @param threads how many sending threads each has; 0 for a share of this host's cores
     */
    public record Relays(int count, int roots, int fanOut, int threads) {
        /** Negative if that relay reads from the nodes. */
        int parentOf(int relay) {
            return Math.floorDiv(relay - roots, fanOut);
        }

        /** How many feed other relays. They are the first. */
        int inner() {
            return Math.max(0, parentOf(count - 1) + 1);
        }
    }

    /** The cluster under test. */
    public sealed interface Target {}

    /**
     * A cluster that is started on this host and removed afterwards.
     *
     * @param parent where its folder goes; null for a temporary folder on disk
     * @param freshParent where a wiped node's new folder goes; null for where its old one was
     * @param logs where to keep the processes' logs; null to remove them too
     * @param nodeCores how many cores each node has to itself; 0 if all processes share all cores
     */
    public record Own(
            int nodes,
            Relays relays,
            Path parent,
            Path freshParent,
            Map<String, String> settings,
            Path logs,
            int nodeCores)
            implements Target {
        public Own(int nodes, Relays relays, Path parent, Path freshParent, Map<String, String> settings, Path logs) {
            this(nodes, relays, parent, freshParent, settings, logs, 0);
        }
    }

    /** A cluster that is running already. */
    public record Existing(Cluster cluster, Key key) implements Target {}

    /**
     * @param sockets how many connections the gateways share
     * @param firstClient the client ID of the first gateway; the others follow
     * @param runaway whether one more gateway sends as fast as it can
     * @param usesRelays whether each connection publishes through one of the relays, as if that were its host's
     */
    public record Load(
            Traffic traffic,
            int sockets,
            Via via,
            int firstClient,
            boolean runaway,
            boolean usesRelays,
            Content content) {
        public Load(Traffic traffic, int sockets, Via via, int firstClient, boolean runaway) {
            this(traffic, sockets, via, firstClient, runaway, false, Content.PLAIN);
        }

        int clients() {
            return traffic.gateways() + (runaway ? 1 : 0);
        }
    }

    /** @param isReports whether the messages are execution reports, or else random bytes */
    public record Content(Topics topics, boolean isReports) implements Serializable {
        static final Content PLAIN = new Content(Topics.NONE, false);
    }

    /** Who reads the stream, and from where. */
    public record Audience(int subscribers, Via via, Sources sources, Interests interests, Housing housing) {
        public Audience(int subscribers, Via via, Sources sources) {
            this(subscribers, via, sources, new Interests(subscribers, 0, false), new Housing(0, 0, 0, 0));
        }

        /** With the witnesses. */
        int everyone() {
            return subscribers + housing.witnesses();
        }
    }

    /**
     * @param wholeStream how many subscribers read everything
     * @param topicsEach how many topics each of the others reads
     * @param blocks whether those that read everything are handed blocks, or else messages
     */
    public record Interests(int wholeStream, int topicsEach, boolean blocks) {}

    /**
     * @param groups how many groups the subscribers form, each with a thread; 0 if each subscriber reads for itself
     * @param processes over how many processes they are spread; 0 to keep them in the run's own
     * @param cores how many cores those processes have to themselves, together; 0 if they share all
     * @param witnesses how many further subscribers read every message, each alone in a process
     */
    public record Housing(int groups, int processes, int cores, int witnesses) {}

    /** The times by which latencies are filed. The fault's is 0 if there is none. */
    record Period(long warmupNs, long durationNs, long firstFaultNs) implements Serializable {}

    /** Either each subscriber chooses, or all read from one sender of that kind. */
    public enum Sources {
        ANY,
        LEADER,
        FOLLOWER,
        RELAY,
        /** Each subscriber names one of the relays that feed no other, as if that were its host's. */
        LEAVES
    }

    /** @throws KestrelException if the parts do not fit together */
    public Plan {
        faults = faults.stream().sorted(Comparator.comparingLong(Fault::atNs)).toList();
        for (Fault fault : faults) {
            require(fault.atNs() < load.traffic().durationNs(), fault + " comes after the end; raise --seconds.");
            if (fault.kind().strikesNode()) {
                require(target instanceof Own, fault + " needs nodes that bench has started; leave out --cluster.");
            } else if (fault.kind() == Fault.Kind.KILL_RELAY || fault.kind() == Fault.Kind.PAUSE_RELAYS) {
                require(
                        target instanceof Own own && own.relays().count() > 0,
                        fault + " needs a relay that bench has started; add --relays 1.");
            } else if (fault.kind() == Fault.Kind.PAUSE_READERS) {
                require(audience.housing().processes() > 0, fault + " needs a process; add --subscriber-processes 2.");
            } else if (fault.kind() == Fault.Kind.SCATTER_SUBSCRIBERS) {
                require(
                        audience.subscribers() > 0 && audience.housing().groups() == 0,
                        fault + " needs subscribers that each read for themselves; leave out --subscriber-groups.");
            } else if (fault.kind() == Fault.Kind.KILL_SERVICE) {
                require(services.copies() > 0, fault + " needs a service; add --service-copies 2.");
            } else if (fault.kind() != Fault.Kind.STEP_DOWN) {
                require(audience.subscribers() > 0, fault + " needs a subscriber; raise --subscribers.");
            }
            require(
                    fault.kind() != Fault.Kind.DROP_FOR_ALL_SUBSCRIBERS || audience.via() == Via.UDP,
                    fault + " needs datagrams to drop; use --via udp.");
            require(
                    fault.kind() != Fault.Kind.DROP_FOR_ALL_SUBSCRIBERS
                            || audience.housing().processes() == 0,
                    fault + " strikes only bench's own process; leave out --subscriber-processes.");
        }
        requireFit(audience, load.content().topics(), target);
        require(
                services.copies() == 0 || (services.copies() > 0 && target instanceof Own),
                "Give --service-copies 1 or more, and leave out --cluster.");
        require(
                services.copies() > 0 || services.snapshotGap() == null,
                "--snapshot-every needs a service; add --service-copies 2.");
        int relays = switch (target) {
            case Own own -> own.relays().count();
            case Existing existing -> existing.cluster().relays().size();
        };
        require(
                (audience.sources() != Sources.RELAY && audience.sources() != Sources.LEAVES) || relays > 0,
                "There is no relay to read from; add --relays 1.");
        require(!load.usesRelays() || relays > 0, "There is no relay to publish through; add --relays 1.");
    }

    /** Whether the nodes are kept off the cores of the gateways, readers and relays. */
    boolean keepsNodesApart() {
        return target instanceof Own own && own.nodeCores() > 0;
    }

    boolean has(Fault.Kind kind) {
        return faults.stream().anyMatch(fault -> fault.kind() == kind);
    }

    /** Whether the first subscriber is to be slow or to stall. */
    boolean hasLaggard() {
        return has(Fault.Kind.STALL_SUBSCRIBER) || has(Fault.Kind.SLOW_SUBSCRIBER);
    }

    Topics topics() {
        return load.content().topics();
    }

    Period period() {
        Traffic traffic = load.traffic();
        return new Period(
                traffic.warmupNs(),
                traffic.durationNs(),
                faults.isEmpty() ? 0 : faults.getFirst().atNs());
    }

    private static void requireFit(Audience audience, Topics topics, Target target) {
        Interests interests = audience.interests();
        Housing housing = audience.housing();
        int subscribers = audience.subscribers();
        require(
                interests.wholeStream() >= 0 && interests.wholeStream() <= subscribers,
                "Give --whole-stream from 0 to the number of --subscribers.");
        require(
                interests.wholeStream() == subscribers
                        || (interests.topicsEach() >= 1 && interests.topicsEach() <= topics.count()),
                "Those who do not read the whole stream need topics; give --topics-each from 1 to the number of --topics.");
        require(
                !interests.blocks() || housing.groups() > 0,
                "Only a group hands over blocks; add --subscriber-groups 1.");
        require(
                housing.groups() >= 0 && housing.groups() <= subscribers,
                "Give --subscriber-groups from 0 to the number of --subscribers.");
        require(
                housing.processes() >= 0
                        && housing.processes() <= (housing.groups() > 0 ? housing.groups() : subscribers),
                "Give --subscriber-processes from 0 to the number of groups, or without groups, of --subscribers.");
        require(
                housing.witnesses() >= 0 && housing.witnesses() + housing.processes() <= MAX_READING_PROCESSES,
                "Give --witnesses 0 or more, and with --subscriber-processes at most " + MAX_READING_PROCESSES + ".");
        require(
                housing.witnesses() + housing.processes() == 0 || target instanceof Own,
                "Processes of subscribers need a cluster that bench has started; leave out --cluster.");
        int free = Runtime.getRuntime().availableProcessors()
                - (target instanceof Own own ? own.nodes() * own.nodeCores() : 0);
        require(
                housing.cores() == 0 || (housing.cores() > 0 && housing.processes() > 0 && housing.cores() < free),
                "--subscriber-cores needs --subscriber-processes, and must leave a core for the rest; give fewer.");
    }

    private static void require(boolean condition, String complaint) {
        if (!condition) {
            throw new KestrelException(complaint);
        }
    }
}
