package io.kestrel.client.feed;

import io.kestrel.client.Settings;
import io.kestrel.client.members.MemberDirectory;
import io.kestrel.log.Budget;
import io.kestrel.log.Chain;
import io.kestrel.log.CommitTimes;
import io.kestrel.log.Filter;
import io.kestrel.log.From;
import io.kestrel.log.History;
import io.kestrel.log.Place;
import io.kestrel.log.Ring;
import io.kestrel.log.StreamId;
import io.kestrel.log.TermBuffers;
import io.kestrel.transport.Address;
import io.kestrel.transport.Feeds;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Host;
import io.kestrel.transport.Key;
import io.kestrel.transport.LongPath;
import io.kestrel.transport.Network;
import io.kestrel.transport.Socket;
import io.kestrel.transport.Wire;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * Pulls the committed stream over UDP from the fittest of several feeds, into a ring. Subscribers, relays, and nodes
 * that catch up or repair all read through this. When its source fails, or a fitter one appears, it moves at the same
 * position. The bytes are authentic but not yet verified: that is for the owner's {@link Chain}.
 */
public final class Upstream implements AutoCloseable {

    private final RandomGenerator random;
    private final Network network;
    private final Socket socket;
    private final Budget budget;
    private final Wire wire;
    private final SourceMonitor monitor;
    private final SourceListener listener;
    private final SourceSelector sourceSelector;
    private final LongFunction<FeedSource> sourceOpener;
    private final StreamFilter filter;
    private final FlowReceiver flow;
    private final MulticastReceiver multicast;
    private final StatusSender statusSender;

    private final SweepRider rider;

    /** Tries the addresses in order of preference. With {@code wantsRelay}, it keeps looking for one, and goes back to the first. */
    public Upstream(Host host, Network network, Settings settings, Key key, List<Long> addresses, boolean wantsRelay) {
        this(host, network, settings, key, addresses, wantsRelay, false, List::of);
    }

    /** @param sweepers the feeds whose sweeps it may {@link #ride}, if they are on this host */
    public Upstream(
            Host host,
            Network network,
            Settings settings,
            Key key,
            List<Long> addresses,
            boolean wantsRelay,
            boolean needsFirst,
            Supplier<List<Long>> sweepers) {
        this.random = new SplittableRandom(host.random().nextLong());
        this.network = network;
        this.budget = host.budget();
        this.socket = network.open(0);
        this.wire = new Wire(host, settings.replicationDatagramBytes());
        this.sourceOpener = to -> new FeedSource(to, host.random().nextLong(), key, wire, socket);
        FeedSource[] sources = addresses.stream().map(sourceOpener::apply).toArray(FeedSource[]::new);
        this.sourceSelector = new SourceSelector(
                sources, wantsRelay, needsFirst, key.grant().role() != Grant.Role.NODE, new LagDetector(random));
        this.monitor =
                new SourceMonitor(host, key.grant(), random, settings.segmentBytes(), wire, socket, sourceSelector);
        this.filter = monitor.filter;
        this.flow = monitor.flow;
        this.statusSender = monitor.statusSender;
        this.multicast = new MulticastReceiver(network, wire, socket, key, flow);
        this.rider = new SweepRider(host, sweepers, monitor, sourceOpener);
        this.listener =
                new SourceListener(host, key.grant(), random, settings.segmentBytes(), monitor, multicast, rider);
    }

    public SourceDiagnosis diagnosis() {
        return monitor.diagnose();
    }

    /** The latest history in which any source has had something committed. */
    public History latestHistory() {
        return filter.latestHistory();
    }

    /** From the next {@link #seek} or {@link #follow} on, only sources of the history with that ID are used. At first it is the original. */
    public void keepTo(long history) {
        if (history != filter.historyId()) {
            filter.keepToHistory(history);
            flow.commitTimes.clear();
        }
    }

    /** From now on, no source of another {@link StreamId} is used. Another stream's histories are forgotten. */
    public void keepToStream(long id) {
        filter.keepToStream(id);
    }

    /** The stream of the source that found the {@link #place}. */
    public long streamOfPlace() {
        return listener.streamOfPlace;
    }

    /** The stream of the last source to answer that has a leader, if that is not the one that this keeps to; otherwise unknown. */
    public long otherStream() {
        return filter.otherStream();
    }

    /** Always goes back to the first follower in the order of preference, so that all relays share one node's multicast. */
    public void keepToFirstFollower() {
        sourceSelector.keepsOrder = true;
    }

    /** From now on it learns of the cluster's members from its sources, tells that directory, and may read from any member. */
    public void followMembers(MemberDirectory directory) {
        monitor.memberSources = new MemberSources(directory, sourceSelector, sourceOpener, random);
        monitor.updateSources();
    }

    /** After {@link #followMembers}: as {@link MemberDirectory#forget}. */
    public void forgetMembers() {
        monitor.memberSources.forget();
        monitor.updateSources();
    }

    /** Tells the sources that this node has no vote, so that they do not hurry its copy at the log's expense. */
    public void markAsStandby() {
        statusSender.isStandby = true;
    }

    /** It reads from those of its sources only while no other will do. */
    public void useAsLastResort(List<Long> addresses) {
        for (FeedSource source : sourceSelector.sources) {
            source.isLastResort = addresses.contains(source.address);
        }
    }

    /** Tells the sources where this relay listens, so that an operator can find its readers. */
    public void markAsRelayAt(long listenAddress) {
        statusSender.relayAddress = Address.of(Address.ip(listenAddress), Address.port(listenAddress));
    }

    /** For a relay's sweep, which needs none of what a node multicasts. */
    public void markAsSweep() {
        listener.takesInvitations = false;
    }

    /** For a relay: uses no source whose stream comes through the relay with that ID, which is not 0. */
    public void avoidRelay(int id) {
        listener.ownRelay = id;
    }

    /** The ID of a relay that the stream comes through, counted from the source; 0 if there is none. */
    public int relayAt(int hop) {
        return sourceSelector.active().isDownstream ? 0 : sourceSelector.active().relays[hop];
    }

    /** Whether this is a standby or a relay whose source is at the end of a {@link LongPath}. */
    public boolean isFarFromSource() {
        return flow.isFar;
    }

    /** The address of the present source. */
    public long sourceAddress() {
        return sourceSelector.active().address;
    }

    /** The size of the present source's segments, as it has told that. */
    public int sourceSegmentBytes() {
        return sourceSelector.active().segmentBytes;
    }

    /** A node's word that this reader has been let in, with which a node that is out of touch lets it in too; 0 until it has one. */
    public long pass() {
        return monitor.pass();
    }

    /** A ticket for the source with that address never expires. */
    public void trustRelay(long address) {
        for (FeedSource source : sourceSelector.sources) {
            source.ticket.isTrusted = source.address == address;
        }
    }

    /** Does nothing if that is 0. */
    public void showPass(long given) {
        monitor.showPass(given);
    }

    /** Before the first {@link #follow}: the sources send only what passes that filter, which {@link #extracts} then holds. */
    public void askOnlyFor(Filter wanted) {
        statusSender.readerFilter = wanted;
        flow.setExtracts(wanted == null ? null : new ExtractReceiver(budget));
    }

    /** Null unless it {@linkplain #askOnlyFor has a filter}. */
    public ExtractReceiver extracts() {
        return flow.extracts;
    }

    /** Stops any flow and looks for a place, which {@link #place} then returns. */
    public void seek(From from, long atNs) {
        flow.stop();
        monitor.restart(atNs);
        statusSender.readPosition = -1;
        monitor.seekRequest.start(from);
    }

    /** As {@link #seek}, for a reader that has read nothing, and so has no history yet, even if it knows its stream. */
    public void seekFirstPlace(From from, long atNs) {
        filter.isNewReader = true;
        seek(from, atNs);
    }

    public Place place() {
        return monitor.seekRequest.place();
    }

    /** Starts to fill the ring from that position, as far as each {@link #poll} allows. */
    public void follow(Ring into, long position, long atNs) {
        filter.isNewReader = false;
        flow.start(into, position);
        monitor.restart(atNs);
    }

    /**
     * For a subscriber, before each poll. Returns the ring of a sweep on this host that has that position or will soon bring it, and stops the
     * flow meanwhile. Otherwise it returns null, and the flow goes on from there.
     */
    public TermBuffers ride(Ring into, long position, boolean isLate, long atNs) {
        monitor.nowNs = atNs;
        // A seat would only put off the verdict on a position that no node has.
        boolean wantsSeat = isLate && !diagnosis().seemsGone();
        if (!wantsSeat) {
            rider.close();
        }
        TermBuffers sweep = wantsSeat ? rider.poll(position, atNs) : null;
        if (sweep != null && flow.isOn()) {
            flow.stop();
            monitor.restart(atNs);
        } else if (sweep == null && !flow.isOn()) {
            follow(into, position, atNs);
        }
        return sweep;
    }

    /** From now on the present source is told how far the owner has handled the stream, even if no bytes are asked for. */
    public void setReadPosition(long position) {
        statusSender.readPosition = position;
    }

    public boolean reportsPosition() {
        return statusSender.readPosition >= 0;
    }

    /** Stops, and tells the sources to forget this reader. */
    public void stop() {
        flow.stop();
        statusSender.readPosition = -1;
        monitor.seekRequest.stop();
        for (FeedSource source : sourceSelector.sources) {
            source.leave(wire, socket, monitor.nowNs);
        }
        socket.flush();
    }

    /**
     * Whether the owner must {@link #distrust} the batch at that position, of which its chain has given that verdict. A commit
     * is the end of a batch, so a batch that reaches past the source's commit has a damaged length. On a quiet stream the
     * bytes that would let its checksum fail never come.
     */
    public boolean isBroken(Chain.Link link, long position) {
        FeedSource source = sourceSelector.active();
        boolean isAllThere = position < source.commit && source.commit <= received() && !source.isOfOtherHistory;
        return link == Chain.Link.BROKEN || (link == Chain.Link.INCOMPLETE && isAllThere);
    }

    /** What the present source sent did not verify: starts again from there, elsewhere if possible. */
    public void distrust(long position, long atNs) {
        sourceSelector.active().shun(atNs);
        follow(flow.ring(), position, atNs);
    }

    /** What the present source supplies is too little: tries another, even the leader, and stays with the faster. */
    public void seekFasterSource(long bytesPerSecond) {
        monitor.judge().onTooSlow(bytesPerSecond);
    }

    /** The present source supplies enough, whatever it did before. */
    public void keepSource() {
        sourceSelector.active().slowBytesPerSecond = -1;
    }

    /** The ring holds everything from the start of the flow to here. */
    public long received() {
        return flow.window.received();
    }

    /** Whether the source had to take that position from its archive. */
    public boolean cameFromArchive(long position) {
        return flow.cameFromArchive(position);
    }

    /** The source's commit position, as of a moment ago. */
    public long commit() {
        return sourceSelector.active().commit;
    }

    /** When what has been received was committed, by this host's boot clock, and how far the stream is known to go. */
    public CommitTimes commitTimes() {
        return flow.commitTimes;
    }

    /** When the source was last asked how far the stream goes, of the times that it has answered. */
    public long endAskedNs() {
        return sourceSelector.active().offerAskedNs;
    }

    /** The earliest time, by this host's boot clock, at which the source can have said where the stream ends. */
    public long endProvenNs() {
        return sourceSelector.active().offeredBootNs;
    }

    /** No proof from the present source is younger than this when it arrives. */
    public long leastRoundTripNs() {
        return sourceSelector.active().leastRoundTripNs;
    }

    /** While this is set, a source that has sent all it has keeps saying so, even if the owner does not poll. */
    public void setAwaitsLevel(boolean awaits) {
        statusSender.awaitsLevel = awaits;
    }

    /** Whether the source is answering and in touch with a leader. */
    public boolean isCurrent() {
        return isServed() && sourceSelector.active().has(Feeds.CURRENT);
    }

    /** Whether the source is answering, and is current or a relay whose own sources lead to one that is. */
    public boolean isInTouch() {
        return isServed() && sourceSelector.active().has(Feeds.CURRENT | Feeds.IN_TOUCH);
    }

    /**
     * Until when a relay that reaches {@link #commit} is current, by this host's clock, and never for longer than a whole lease
     * after the offer. It is allowed the wait for the next offer, or a few hops would use up a short lease. A path that is too
     * long to show a ring gets no allowance, so that a lease cannot go round for ever.
     */
    public long currentUntilNs(long leaseNs) {
        FeedSource source = sourceSelector.active();
        long allowanceNs = source.relays[Feeds.MAX_HOPS - 1] == 0 ? 2 * monitor.askGapNs() : 0;
        return source.offeredNs + Math.min(leaseNs, source.currentForNs + allowanceNs);
    }

    /** All that the cluster had committed before this time, by this host's clock, is before {@link #commit}. */
    public long confirmedNs() {
        return sourceSelector.active().confirmedNs;
    }

    /** Whether the source is answering, and has what is needed or may yet get it. */
    public boolean isServed() {
        return monitor.judge().isServed();
    }

    /** The ring is free up to {@code newLimit}, which never goes back within a flow. */
    public int poll(long newLimit, long atNs) {
        monitor.nowNs = atNs;
        boolean moved = newLimit != flow.limit;
        flow.limit = newLimit;
        long before = received();
        int datagrams = listener.receive(atNs, network.sleptNs());
        statusSender.isInGroup = multicast.hears(atNs);
        statusSender.onLook(datagrams == 0, atNs - network.sleptNs());
        if (datagrams == 0) {
            sourceSelector.lag.onIdle(flow.roomBytes(), atNs);
        } else if (received() > before) {
            sourceSelector.active().onProgress();
        }
        monitor.poll(datagrams > 0 || moved);
        return received() > before ? datagrams : 0;
    }

    /** When to poll again if no datagram comes. */
    public long dueNs() {
        return Math.min(monitor.dueNs(), rider.dueNs());
    }

    @Override
    public void close() {
        stop();
        if (flow.extracts != null) {
            flow.extracts.close();
        }
        multicast.close();
        socket.close();
        rider.close();
    }
}
