package io.kestrel.sim;

import static io.kestrel.sim.world.World.MS;

import io.kestrel.archive.cold.MirroredStore;
import io.kestrel.archive.cold.Store;
import io.kestrel.client.Cluster;
import io.kestrel.log.Counter;
import io.kestrel.log.MemberList;
import io.kestrel.server.relay.Relay;
import io.kestrel.sim.check.Chronicle;
import io.kestrel.sim.check.Clocks;
import io.kestrel.sim.check.CommitHistory;
import io.kestrel.sim.check.Elections;
import io.kestrel.sim.check.History;
import io.kestrel.sim.check.Holder;
import io.kestrel.sim.check.Vault;
import io.kestrel.sim.check.VoterLists;
import io.kestrel.sim.world.Bucket;
import io.kestrel.sim.world.Fabric;
import io.kestrel.sim.world.Machine;
import io.kestrel.sim.world.Program;
import io.kestrel.sim.world.RandomStream;
import io.kestrel.sim.world.TraceLogging;
import io.kestrel.sim.world.Violation;
import io.kestrel.sim.world.World;
import io.kestrel.transport.Address;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Key;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/** One simulated installation: its hosts, nodes, relays and clients, and the checks that watch them. */
final class Venue {
    /** No run gets further, so arrays by ID have this length. */
    static final int MAX_IDS = 64;

    private static final int CLIENT_HOSTS = 3;
    private static final int RELAY_PORT = 8000;
    private static final long AUDIT_GAP_NS = 5 * MS;

    final World world;
    final Plan plan;
    final Fabric fabric;
    /** The cold tier's stores, and the first of them. There is one even if the nodes use none. */
    final List<Bucket> buckets;

    final Bucket bucket;
    final StoreRot storeRot;
    final Key nodeKey;
    final KeyChanges keyChanges;
    final Budgets budgets;

    /** Those of the latest committed list, in the order of their IDs. */
    final List<Member> members = new CopyOnWriteArrayList<>();

    final List<Member> formerMembers = new ArrayList<>();

    private final List<Member> membersEver = new ArrayList<>();

    /** The former members of whose removal the operator has been told. Until then the operator keeps a node. */
    final Set<Member> reportedGone = new HashSet<>();

    final VoterLists lists;
    final List<Machine> clientHosts = new ArrayList<>();
    final List<Gateway> gateways = new ArrayList<>();
    final List<Reader> readers = new ArrayList<>();
    final Program[] relays;
    final Forwarders forwarders;
    final Chronicle chronicle;
    final CommitHistory commits;
    final History history;
    final Elections elections;
    final Wiretap wiretap;
    Cluster cluster;

    private final Map<Integer, Holder> disks = new TreeMap<>();
    private final Map<Integer, Machine> hosts = new TreeMap<>();
    private final RandomStream keys;
    private final RandomStream audits;
    private BiConsumer<Moment, Member> aim;
    private boolean hasEnded;

    /** Formats and starts the nodes and relays. */
    Venue(World world, Plan plan) {
        this(world, plan, false);
    }

    /** @param isRandom no script gives orders to expire, or changes settings or keys */
    Venue(World world, Plan plan, boolean isRandom) {
        this.world = world;
        this.keyChanges = new KeyChanges(this, isRandom);
        this.plan = plan;
        this.budgets = new Budgets(this, isRandom);
        this.fabric = new Fabric(world, plan.networkLatencyNs());
        this.buckets = IntStream.range(
                        0, Math.max(1, plan.settings().cold().stores().size()))
                .mapToObj(_ -> new Bucket(world, plan.interleaving()))
                .toList();
        this.bucket = buckets.getFirst();
        this.storeRot = new StoreRot(this);
        this.keys = world.stream("keys");
        this.audits = world.stream("audits");
        this.nodeKey = Key.found(keys.nextLong(), keys);
        this.lists = new VoterLists(plan.nodes());
        lists.setListener(this::onMembers);
        lists.setLookAtNodes(() -> this.members.forEach(Member::showMemberList));
        this.elections = new Elections(lists);
        this.forwarders = new Forwarders(this);
        this.relays = new Program[plan.relays()];
        IntStream.range(0, plan.nodes()).forEach(id -> addMember(id, fabric.addMachine()));
        IntStream.range(0, CLIENT_HOSTS).forEach(i -> clientHosts.add(fabric.addMachine()));
        this.cluster = new Cluster(
                nodeKey.clusterId(),
                members.stream().map(Member::address).toList(),
                clientHosts.stream()
                        .limit(plan.relays())
                        .map(host -> host.address(RELAY_PORT))
                        .toList(),
                plan.settings());

        this.chronicle = new Chronicle(
                disks,
                lists,
                new Vault(buckets, plan.settings().segmentBytes()),
                new Clocks(world, hosts, lists),
                plan.settings().segmentBytes(),
                plan::keptFrom);
        if (isRandom) {
            chronicle.setOwedFrom(this::owedFrom);
        }
        this.commits = new CommitHistory(world, chronicle, members::size);
        this.history = new History(world, chronicle);
        this.wiretap = new Wiretap(this);
        TraceLogging.sendTo(world);
        world.note("%s", plan);
        fabric.tap(datagram -> {
            commits.questions.onSent(datagram);
            wiretap.onDatagram(datagram);
        });
        fabric.tapReads(commits.questions::onRead);
        members.forEach(Member::format);
        members.forEach(Member::start);
        startRelays();
        audit();
    }

    private long owedFrom() {
        return plan.retention() == Plan.Retention.EXPIRE_BY_AGE
                ? chronicle
                        .ages()
                        .firstUnfinishedAt(world.nowNs() - plan.settings().retentionNs())
                : budgets.owedFrom();
    }

    /** Null without a cold tier. */
    Store connectStores(Program program) {
        return plan.settings().cold().exists()
                ? MirroredStore.of(
                        buckets.stream().map(each -> each.connect(program)).toList())
                : null;
    }

    /** Starts those that are not running. Each prefers the one before it, so two make a chain. */
    void startRelays() {
        for (int i = 0; i < relays.length; i++) {
            if (relays[i] == null || !relays[i].isAlive()) {
                relays[i] = clientHosts.get(i).start("relay " + i);
                List<Long> addresses = cluster.relays();
                Key key = key(Grant.Role.RELAY, 0, 0);
                Relay.Options options = new Relay.Options(plan.settings().lanes(), -1);
                Relay relay =
                        new Relay(relays[i].host(), cluster, key, addresses.get(i), addresses.subList(0, i), options);
                relay.workers().forEach(relays[i]::run);
                commits.watchRelay(relays[i]);
            }
        }
    }

    Key key(Grant.Role role, int firstClient, int lastClient) {
        return nodeKey.issue(new Grant(keys.nextLong(), role, firstClient, lastClient));
    }

    Machine anyHost(RandomStream random) {
        return random.oneOf(fabric.machines());
    }

    int majority() {
        return lists.committed().voterIds().size() / 2 + 1;
    }

    /** How many nodes may be faulty at once: a minority of every list that is in force. */
    int toleratedFaults() {
        return (lists.committedOrAskedFor().stream().mapToInt(List::size).min().orElseThrow() - 1) / 2;
    }

    private Member addMember(int id, Machine host) {
        Member member = new Member(this, id, host);
        members.add(member);
        membersEver.add(member);
        disks.put(id, member.holder);
        hosts.put(id, member.machine);
        return member;
    }

    /** Starts the node of a new member, and lists it in the cluster file. Programs that are running keep their old file, and a removed node is left running. */
    private void onMembers(MemberList list) {
        world.note("the members are now %s", list);
        members.stream().filter(member -> !list.contains(member.id)).forEach(formerMembers::add);
        members.removeAll(formerMembers);
        MemberList inFile = MemberList.ofFounders(plan.nodes());
        for (MemberList.Member listed : list.members()) {
            inFile = listed.endpoint().isEmpty() ? inFile : inFile.withListed(listed.id(), listed.endpoint());
            if (!hosts.containsKey(listed.id())) {
                Machine host = fabric.machines().stream()
                        .filter(machine -> Member.endpointOn(machine).equals(listed.endpoint()))
                        .findAny()
                        .orElseThrow();
                world.after(0, addMember(listed.id(), host)::start);
            }
        }
        cluster = cluster.with(inFile, Address::parse);
    }

    /** Of the nodes that believe that they lead, the one with the latest epoch. */
    Optional<Member> leader() {
        return members.stream()
                .filter(Member::leads)
                .max(Comparator.comparingInt(member -> member.state().epoch()));
    }

    /** The node that has that address among its ports, or null. */
    Member memberAt(long address) {
        Member present = memberAt(members, address);
        return present != null ? present : memberAt(formerMembers, address);
    }

    /** Whether a node has had that address, and no present member has it. */
    boolean isOfRemovedNode(long address) {
        return memberAt(members, address) == null && memberAt(membersEver, address) != null;
    }

    private static Member memberAt(List<Member> members, long address) {
        for (Member member : members) {
            if (address >= member.address() && address < member.address() + Cluster.PORTS) {
                return member;
            }
        }
        return null;
    }

    long count(Counter counter) {
        return members.stream().mapToLong(member -> member.count(counter)).sum();
    }

    /** The listener is called from the middle of a worker's cycle, so it may only schedule. Null stops it. */
    void aim(BiConsumer<Moment, Member> listener) {
        aim = listener;
    }

    boolean isAiming() {
        return aim != null;
    }

    void announce(Moment moment, Member member) {
        if (aim != null) {
            aim.accept(moment, member);
        }
    }

    void onLeading(Member member, int epoch) {
        if (elections.onLeading(member.id, epoch)) {
            // A leader sends no reports, so it may be in good standing for a while before anything shows that.
            member.holder.setCounts(true);
            if (member.standing.isSuperseded()) {
                throw new Violation("%s leads epoch %d from a host that has been replaced", member, epoch);
            }
            announce(Moment.ELECTED, member);
        }
    }

    /** Runs the world until that has come about, which it must within the limit. */
    void await(String what, long limitNs, BooleanSupplier condition) {
        world.note("waiting until %s", what);
        if (!world.runUntil(condition, limitNs)) {
            describe();
            throw new Violation("no progress: waited %d ms in vain until %s", limitNs / MS, what);
        }
    }

    void describe() {
        members.forEach(member -> world.note("%s", member.describe()));
        gateways.forEach(gateway -> world.note("%s", gateway));
        readers.forEach(reader -> world.note("%s", reader));
    }

    /** Ends every process, and the audits. */
    void end() {
        hasEnded = true;
        fabric.machines().forEach(Machine::losePower);
    }

    private void audit() {
        if (hasEnded) {
            return;
        }
        chronicle.audit(audits);
        members.forEach(Member::checkHealing);
        gateways.removeIf(gateway -> !gateway.isAlive());
        readers.stream().filter(Reader::knowsThatItIsStranded).forEach(reader -> reader.program.kill());
        readers.removeIf(reader -> !reader.isAlive());
        world.after(AUDIT_GAP_NS, this::audit);
    }
}
