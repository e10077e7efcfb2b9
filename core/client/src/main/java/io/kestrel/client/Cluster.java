package io.kestrel.client;

import io.kestrel.log.MemberList;
import io.kestrel.transport.Address;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;

/**
 * Who the members are, and their settings. The cluster file names the founders, and a {@code MemberDirectory} follows later changes.
 * A method that takes a node takes its ID or its {@linkplain MemberList slot}.
 *
 * @param nodes each founder's first {@link Address}, by node id
 * @param relays addresses of the relays that subscribers should prefer
 * @param members each founder's {@code HOST:PORT} as the file has it, which is the same wherever the file is read
 * @param memberList the members as far as they are known
 * @param addedAddresses by slot, the first address of each member that is no founder; otherwise 0
 */
public record Cluster(
        long id,
        List<Long> nodes,
        List<Long> relays,
        Settings settings,
        List<String> members,
        MemberList memberList,
        List<Long> addedAddresses) {
    /** How many ports a node may use, from its own upward: peers (and metrics, over TCP), the feed, lanes, further feeds, the digest worker, replicators. */
    public static final int PORTS = 20;

    /** How many TCP ports a node has for {@link #lifelineAddress}. */
    public static final int LIFELINES = 2;

    /** The replicators for later slots take the ports of the last lanes. */
    private static final int REPLICATOR_PORTS = 5;

    private static final int MAX_FEEDS = 4;
    public static final int MAX_LANES = PORTS - 2 - MAX_FEEDS - REPLICATOR_PORTS;

    public Cluster {
        nodes = List.copyOf(nodes);
        relays = List.copyOf(relays);
        members = List.copyOf(members);
        addedAddresses = List.copyOf(addedAddresses);
    }

    /** With the founders alone. */
    public Cluster(long id, List<Long> nodes, List<Long> relays, Settings settings, List<String> members) {
        this(
                id,
                nodes,
                relays,
                settings,
                members,
                MemberList.ofFounders(nodes.size()),
                Collections.nCopies(MemberList.SLOTS, 0L));
    }

    /** For nodes that are named by their addresses. */
    public Cluster(long id, List<Long> nodes, List<Long> relays, Settings settings) {
        this(id, nodes, relays, settings, nodes.stream().map(Address::toString).toList());
    }

    /** A checksum of the list of founders. Nodes work together only if theirs are equal. */
    public long membersChecksum() {
        CRC32C crc = new CRC32C();
        crc.update(String.join(",", members).getBytes(StandardCharsets.UTF_8));
        return (long) members.size() << Integer.SIZE | crc.getValue();
    }

    /** With that list of members. The slot of a member that has left keeps its address. */
    public Cluster with(MemberList list, ToLongFunction<String> addressOfEndpoint) {
        List<Long> addresses = new ArrayList<>(addedAddresses);
        for (MemberList.Member member : list.members()) {
            addresses.set(
                    member.slot(), member.endpoint().isEmpty() ? 0 : addressOfEndpoint.applyAsLong(member.endpoint()));
        }
        return new Cluster(id, nodes, relays, settings, members, list, addresses);
    }

    /** With another first address for the member with that ID. */
    public Cluster withAddress(int memberId, long address) {
        List<Long> founders = new ArrayList<>(nodes);
        List<Long> added = new ArrayList<>(addedAddresses);
        (memberId < size() ? founders : added).set(MemberList.slotOf(memberId), address);
        return new Cluster(id, founders, relays, settings, members, memberList, added);
    }

    public Cluster withRelays(List<Long> others) {
        return new Cluster(id, nodes, others, settings, members, memberList, addedAddresses);
    }

    /** As a gateway sees it whose cluster file names that relay as its {@code publish_relay}. */
    public Cluster publishingThrough(long relay) {
        Settings changed =
                settings.toBuilder().publishRelay(Address.toString(relay)).build();
        return new Cluster(id, nodes, relays, changed, members, memberList, addedAddresses);
    }

    /** The IDs of the voters and the standbys, in order. */
    public List<Integer> ids() {
        return memberList.ids();
    }

    /** That member's {@code HOST:PORT}, as the operator wrote it. */
    public String endpoint(int memberId) {
        String added =
                memberList.find(memberId).map(MemberList.Member::endpoint).orElse("");
        return added.isEmpty() && memberId < members.size() ? members.get(memberId) : added;
    }

    /** How many founders there were. */
    public int size() {
        return nodes.size();
    }

    public long peerAddress(int node) {
        int slot = MemberList.slotOf(node);
        long added = addedAddresses.get(slot);
        return added == 0 && slot < nodes.size() ? nodes.get(slot) : added;
    }

    public long feedAddress(int node) {
        return peerAddress(node) + 1;
    }

    /** {@link #feedAddress}, and then those to which it sends a crowd of readers on. There are no more than lanes. */
    public List<Long> feedAddresses(int node) {
        return IntStream.range(0, Math.min(MAX_FEEDS, settings.lanes()))
                .mapToObj(feed -> feed == 0 ? feedAddress(node) : laneAddress(node, MAX_LANES - 1) + feed)
                .toList();
    }

    public long laneAddress(int node, int lane) {
        return peerAddress(node) + 2 + lane;
    }

    /** One of the TCP ports by which a node's kernel tells its peers that its process has died. */
    public long lifelineAddress(int node, int lifeline) {
        return peerAddress(node) + 1 + lifeline;
    }

    /** Where a node answers for its archive. */
    public long notaryAddress(int node) {
        return peerAddress(node) + 1 + MAX_LANES + MAX_FEEDS;
    }

    /** Where a leader hears from that follower about the flow of its log. */
    public long replicatorAddress(int leader, int follower) {
        int slot = MemberList.slotOf(follower);
        return slot < REPLICATOR_PORTS
                ? peerAddress(leader) + PORTS - REPLICATOR_PORTS + slot
                : laneAddress(leader, MAX_LANES - 1 - (slot - REPLICATOR_PORTS));
    }

    /** Where a node hears that gateways are alive, apart from their messages. No node needs a replicator for itself. */
    public long presenceAddress(int node) {
        return replicatorAddress(node, node);
    }

    /** A member's slot must be below this. It is less than {@link MemberList#SLOTS} if the lanes leave too few ports for replicators. */
    public int usableSlots() {
        return usableSlots(settings.lanes());
    }

    /** Those of a node with so many lanes. */
    public static int usableSlots(int lanes) {
        return Math.min(MemberList.SLOTS, REPLICATOR_PORTS + MAX_LANES - lanes);
    }

    /** Some of the relays and then all the voters, each in random order, so that readers spread themselves. */
    public List<Long> feeds(int maxRelays, RandomGenerator random) {
        List<Long> someRelays = new ArrayList<>(relays);
        List<Long> ofNodes = new ArrayList<>(
                memberList.voterIds().stream().map(this::feedAddress).toList());
        Collections.shuffle(someRelays, random);
        Collections.shuffle(ofNodes, random);
        List<Long> feeds = new ArrayList<>(someRelays.subList(0, Math.min(maxRelays, someRelays.size())));
        feeds.addAll(ofNodes);
        return feeds;
    }

    /** The feeds of the voters and the standbys. */
    public List<Long> memberFeeds() {
        return ids().stream().map(this::feedAddress).toList();
    }

    /** The name of the shared-memory region in which the source with that feed address keeps its term buffers. */
    public static String streamName(long feedAddress) {
        return Address.host(feedAddress) + "-" + Address.port(feedAddress) + ".stream";
    }

    /** The name of the region in which a relay keeps the index of its {@link #streamName}. */
    public static String indexName(long feedAddress) {
        return Address.host(feedAddress) + "-" + Address.port(feedAddress) + ".index";
    }

    /** The name of the roster of those who read {@link #streamName}. */
    public static String readersName(long feedAddress) {
        return Address.host(feedAddress) + "-" + Address.port(feedAddress) + ".readers";
    }

    /** The name of the region that holds that sweep of the source with that feed address. */
    public static String sweepName(long feedAddress, int sweep) {
        return Address.host(feedAddress) + "-" + Address.port(feedAddress) + ".sweep-" + sweep;
    }

    /** The name of the inbox in which the lane with that address takes publishers' pipes. */
    public static String inboxName(long laneAddress) {
        return Address.host(laneAddress) + "-" + Address.port(laneAddress) + ".inbox";
    }

    public static String witnessName(int node) {
        return "node-" + node + ".witness";
    }
}
