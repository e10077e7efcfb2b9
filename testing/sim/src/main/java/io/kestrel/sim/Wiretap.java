package io.kestrel.sim;

import io.kestrel.client.Settings;
import io.kestrel.consensus.VoteRequest;
import io.kestrel.sim.world.Datagram;
import io.kestrel.sim.world.Program;
import io.kestrel.sim.world.Violation;
import io.kestrel.transport.wire.AnnouncementDecoder;
import io.kestrel.transport.wire.CanvassDecoder;
import io.kestrel.transport.wire.DemandDecoder;
import io.kestrel.transport.wire.ExtractDecoder;
import io.kestrel.transport.wire.GreetingDecoder;
import io.kestrel.transport.wire.HeartbeatDecoder;
import io.kestrel.transport.wire.MessageHeaderDecoder;
import io.kestrel.transport.wire.ReplicateDecoder;
import io.kestrel.transport.wire.ReportDecoder;
import io.kestrel.transport.wire.SeatDecoder;
import io.kestrel.transport.wire.SupplyDecoder;
import io.kestrel.transport.wire.TakeOverDecoder;
import io.kestrel.transport.wire.VoteDecoder;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.stream.IntStream;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.concurrent.UnsafeBuffer;

/** Reads what nodes send, to check it and to spot the moments that are worth a fault. */
final class Wiretap {
    private static final int TAPE_DATAGRAMS = 48;
    private static final int SAMPLE_DATAGRAMS = 512;

    private final Venue venue;
    private final UnsafeBuffer view = new UnsafeBuffer(new byte[0]);
    private final MessageHeaderDecoder header = new MessageHeaderDecoder();
    private final HeartbeatDecoder heartbeat = new HeartbeatDecoder();
    private final ReportDecoder report = new ReportDecoder();
    private final CanvassDecoder voteRequest = new CanvassDecoder();
    private final SeatDecoder seat = new SeatDecoder();
    private final DemandDecoder demand = new DemandDecoder();
    private final VoteDecoder vote = new VoteDecoder();
    private final List<Queue<Datagram>> ballots = new ArrayList<>();
    private final List<Queue<Datagram>> chatter = new ArrayList<>();
    /** From a reader's address to the feed of which it last demanded the stream. */
    private final Long2LongHashMap sources = new Long2LongHashMap(0);

    /** By a reader's address: the flow in which it last demanded the stream, and how far it has got in that. */
    private final Long2LongHashMap flows = new Long2LongHashMap(-1);

    private final Long2LongHashMap received = new Long2LongHashMap(-1);
    private final long[] relayed;

    /** Every {@link #sampleGap}th datagram between nodes since the run began. */
    private final List<Datagram> sample = new ArrayList<>();

    private long sampleGap = 1;
    private long betweenNodes;

    Wiretap(Venue venue) {
        this.venue = venue;
        this.relayed = new long[Venue.MAX_IDS];

        for (int i = 0; i < Venue.MAX_IDS; i++) {
            ballots.add(new ArrayDeque<>());
            chatter.add(new ArrayDeque<>());
        }
    }

    /** The last that this node said to its peers, its votes first. */
    List<Datagram> tape(Member member) {
        List<Datagram> tape = new ArrayList<>(ballots.get(member.id));
        tape.addAll(chatter.get(member.id));
        return tape;
    }

    /** Some of what the other nodes have said to this one, spread evenly over the whole run. */
    List<Datagram> everSentTo(Member member) {
        return sample.stream()
                .filter(datagram -> venue.memberAt(datagram.to()) == member)
                .toList();
    }

    List<Datagram> ballots(Member member) {
        return List.copyOf(ballots.get(member.id));
    }

    /** Whether the stream was last demanded of that node, by any socket of that process. */
    boolean readsFrom(Program reader, Member member) {
        return sources.entrySet().stream()
                .anyMatch(source -> venue.memberAt(source.getValue()) == member && reader.listensOn(source.getKey()));
    }

    /** How far relays have told that node that it has brought them, in all. A jump starts a new flow, so it does not count. */
    long relayedBy(Member member) {
        return relayed[member.id];
    }

    private void onDemand(Datagram datagram) {
        long reader = datagram.from();
        boolean isSameSource = sources.put(reader, datagram.to()) == datagram.to();
        boolean isSameFlow = flows.put(reader, demand.flow()) == demand.flow();
        long before = received.put(reader, demand.received());
        Member source = venue.memberAt(datagram.to());
        if (isSameSource
                && isSameFlow
                && source != null
                && Arrays.stream(venue.relays).anyMatch(relay -> relay != null && relay.listensOn(reader))) {
            relayed[source.id] += demand.received() - before;
        }
    }

    void onDatagram(Datagram datagram) {
        Member sender = venue.memberAt(datagram.from());
        view.wrap(datagram.bytes());
        int type = header.wrap(view, 0).templateId();
        boolean mayBeJumbo = (type == ReplicateDecoder.TEMPLATE_ID
                        || type == SupplyDecoder.TEMPLATE_ID
                        || type == ExtractDecoder.TEMPLATE_ID)
                && venue.fabric.routeMtu() > 0;
        Settings settings = venue.plan.settings();
        if (datagram.bytes().length > (mayBeJumbo ? settings.replicationDatagramBytes() : settings.datagramBytes())) {
            throw new Violation("a datagram of %d bytes does not fit the MTU", datagram.bytes().length);
        }
        if (sender == null) {
            if (type == DemandDecoder.TEMPLATE_ID
                    && demand.wrapAndApplyHeader(view, 0, header).received() >= 0) {
                onDemand(datagram);
            }
            return;
        }
        switch (type) {
            case SupplyDecoder.TEMPLATE_ID -> sender.standing.onServed("part of the stream");
            case SeatDecoder.TEMPLATE_ID -> {
                if (seat.wrapAndApplyHeader(view, 0, header).sweep() >= 0) {
                    sender.standing.onServed("a seat in a sweep");
                }
            }
            case HeartbeatDecoder.TEMPLATE_ID -> onHeartbeat(sender, venue.memberAt(datagram.to()));
            case ReportDecoder.TEMPLATE_ID -> onReport(sender);
            case VoteDecoder.TEMPLATE_ID -> onVote(sender, venue.memberAt(datagram.to()));
            case CanvassDecoder.TEMPLATE_ID -> onVoteRequest(sender);
            case TakeOverDecoder.TEMPLATE_ID -> venue.announce(Moment.HANDED_OVER, sender);
            default -> {}
        }
        if (type >= GreetingDecoder.TEMPLATE_ID && type <= AnnouncementDecoder.TEMPLATE_ID) {
            addToSample(datagram);
        }
        if (datagram.from() == sender.address()) {
            boolean ballot = type == VoteDecoder.TEMPLATE_ID || type == CanvassDecoder.TEMPLATE_ID;
            Queue<Datagram> tape = (ballot ? ballots : chatter).get(sender.id);
            tape.add(datagram);
            if (tape.size() > TAPE_DATAGRAMS) {
                tape.remove();
            }
        }
    }

    private void addToSample(Datagram datagram) {
        if (betweenNodes++ % sampleGap == 0) {
            sample.add(datagram);
        }
        if (sample.size() == SAMPLE_DATAGRAMS) {
            List<Datagram> half = IntStream.range(0, SAMPLE_DATAGRAMS / 2)
                    .mapToObj(i -> sample.get(2 * i))
                    .toList();
            sample.clear();
            sample.addAll(half);
            sampleGap *= 2;
        }
    }

    private void onHeartbeat(Member sender, Member follower) {
        heartbeat.wrapAndApplyHeader(view, 0, header);
        venue.onLeading(sender, heartbeat.epoch());
        venue.chronicle.claim(heartbeat.commit(), sender);
        if (follower != null) {
            follower.standing.onHeartbeat(heartbeat.epoch(), heartbeat.timeNs());
        }
        if (heartbeat.admitAt() != Long.MAX_VALUE) {
            venue.elections.onAdmission(sender.id, heartbeat.epoch(), heartbeat.admitAt(), heartbeat.commit());
        }
    }

    private void onReport(Member sender) {
        report.wrapAndApplyHeader(view, 0, header);
        venue.elections.onReport(sender.id, report.epoch());
        if (report.standing() != 0) {
            sender.standing.onServed("a report that counts");
            sender.standing.onFollowing(report.epoch(), report.echoNs());
        } else {
            sender.standing.onReportedRecovering();
            venue.announce(Moment.REPORTED_WHILE_RECOVERING, sender);
        }
    }

    private void onVoteRequest(Member sender) {
        venue.announce(Moment.CANVASSED, sender);
        if (voteRequest.wrapAndApplyHeader(view, 0, header).round() == VoteRequest.Round.VOTE.ordinal()) {
            venue.announce(Moment.STOOD, sender);
        }
    }

    private void onVote(Member sender, Member candidate) {
        vote.wrapAndApplyHeader(view, 0, header);
        if (vote.granted() == 0 || vote.round() == VoteRequest.Round.TRIAL.ordinal() || candidate == null) {
            return;
        }
        if (vote.standing() != 0) {
            sender.standing.onServed("a vote that counts");
        }
        boolean counts = vote.standing() != 0 && !sender.standing.isSuperseded();
        venue.elections.onVote(sender.id, counts, vote.askedEpoch(), candidate.id);
        venue.announce(Moment.VOTED, sender);
    }
}
