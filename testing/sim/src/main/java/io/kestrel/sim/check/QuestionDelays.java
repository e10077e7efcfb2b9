package io.kestrel.sim.check;

import io.kestrel.sim.world.Datagram;
import io.kestrel.sim.world.Machine;
import io.kestrel.sim.world.World;
import io.kestrel.transport.wire.DemandDecoder;
import io.kestrel.transport.wire.HeartbeatDecoder;
import io.kestrel.transport.wire.MessageHeaderDecoder;
import io.kestrel.transport.wire.OfferDecoder;
import io.kestrel.transport.wire.ReplicateDecoder;
import io.kestrel.transport.wire.ReportDecoder;
import io.kestrel.transport.wire.VoteDecoder;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.WeakHashMap;
import java.util.stream.Collectors;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * By how much each hop may overstate an age: the delay of the question that its source last answered, plus what that
 * source's clock has lost since. It goes by when the network's datagrams were sent and read, not by the times in them.
 */
public final class QuestionDelays {
    /** Stands for whichever node led, in the place of a follower's source. */
    private static final int LEADER = -1;

    /** The host that asks, and the one whose feed it asks. */
    private record Hop(int asker, int source) {}

    /** A reader's socket or a follower's host, and the host that it asks. */
    private record Path(long asker, int source) {}

    private record Question(long sentNs, long delayNs) {}

    private record Sent(long atNs, long skippedNs, Question answered) {}

    private static final class Exchanges {
        long newestSentNs = Long.MIN_VALUE;
        Question unanswered;
        Question answered;
        Question inForce;
    }

    private final World world;
    private final UnsafeBuffer view = new UnsafeBuffer(new byte[0]);
    private final MessageHeaderDecoder header = new MessageHeaderDecoder();
    private final Map<Datagram, Sent> sent = new WeakHashMap<>();
    private final Set<Datagram> readDemands = Collections.newSetFromMap(new WeakHashMap<>());
    private final Map<Path, Exchanges> paths = new HashMap<>();

    /** From a time to the greatest excess since then. */
    private final Map<Hop, NavigableMap<Long, Long>> excesses = new HashMap<>();

    private double greatestLag;
    private long skippedNs;

    public QuestionDelays(World world) {
        this.world = world;
    }

    /** Some host's boot clock misses that share of the time. */
    public void onSlowClock(double lag) {
        greatestLag = Math.max(greatestLag, lag);
    }

    /** Every host has slept that long, which delays the questions that are on their way. */
    void onTimeSkipped(long durationNs) {
        skippedNs += durationNs;
    }

    public void onSent(Datagram datagram) {
        int type = typeOf(datagram);
        Exchanges path = isAnswer(type) ? paths.get(pathOf(type, datagram.to(), datagram.from())) : null;
        if (isQuestion(type)) {
            sent.putIfAbsent(datagram, new Sent(world.nowNs(), skippedNs, null));
        } else if (path != null) {
            path.answered = path.unanswered == null ? path.answered : path.unanswered;
            path.unanswered = null;
            sent.putIfAbsent(datagram, new Sent(world.nowNs(), skippedNs, path.answered));
        }
    }

    public void onRead(Datagram datagram) {
        Sent origin = sent.get(datagram);
        int type = typeOf(datagram);
        if (origin != null && isQuestion(type)) {
            onQuestion(
                    paths.computeIfAbsent(pathOf(type, datagram.from(), datagram.to()), _ -> new Exchanges()),
                    origin,
                    type == DemandDecoder.TEMPLATE_ID && readDemands.add(datagram) && wantsOffer());
            return;
        }
        Exchanges path = paths.get(pathOf(type, datagram.to(), datagram.from()));
        if (path == null) {
            return;
        }
        Question answered = origin == null ? null : origin.answered;
        if (answered != null && (path.inForce == null || answered.sentNs > path.inForce.sentNs)) {
            path.inForce = answered;
        }
        if (path.inForce != null) {
            long driftNs = (long) Math.ceil(greatestLag * (world.nowNs() - path.inForce.sentNs));
            int source = isBetweenNodes(type) ? LEADER : Machine.indexOf(datagram.from());
            record(new Hop(Machine.indexOf(datagram.to()), source), path.inForce.delayNs + driftNs);
        }
    }

    /** The greatest sum along any way by which dates can have reached a reader on that host since that time. */
    long greatestNs(Machine reader, Set<Machine> relayHosts, long sinceNs) {
        Set<Integer> relays = relayHosts.stream().map(QuestionDelays::indexOf).collect(Collectors.toSet());
        return greatestAtNs(indexOf(reader), relays, Set.of(), sinceNs);
    }

    /** Only a relay passes on what its host has asked another feed, and a way uses each hop once. */
    private long greatestAtNs(int host, Set<Integer> relays, Set<Hop> used, long sinceNs) {
        long greatestNs = greatestNs(new Hop(host, LEADER), sinceNs).orElse(0);
        if (!used.isEmpty() && !relays.contains(host)) {
            return greatestNs;
        }
        for (Hop hop : excesses.keySet()) {
            OptionalLong ownNs =
                    hop.asker == host && !used.contains(hop) ? greatestNs(hop, sinceNs) : OptionalLong.empty();
            if (ownNs.isPresent()) {
                Set<Hop> way = new HashSet<>(used);
                way.add(hop);
                greatestNs = Math.max(greatestNs, ownNs.getAsLong() + greatestAtNs(hop.source, relays, way, sinceNs));
            }
        }
        return greatestNs;
    }

    private static int indexOf(Machine host) {
        return Machine.indexOf(host.address(0));
    }

    /**
     * Of the questions that one answer may be to, the slowest counts. One that was overtaken excuses nothing, unless
     * it gets an answer of its own, and its asker has had none to a later one.
     */
    private void onQuestion(Exchanges path, Sent origin, boolean getsOwnAnswer) {
        boolean isAwaited = getsOwnAnswer && (path.inForce == null || origin.atNs > path.inForce.sentNs);
        if (origin.atNs > path.newestSentNs || isAwaited) {
            path.newestSentNs = Math.max(path.newestSentNs, origin.atNs);
            long delayNs = world.nowNs() - origin.atNs + skippedNs - origin.skippedNs;
            path.unanswered = path.unanswered == null
                    ? new Question(origin.atNs, delayNs)
                    : new Question(path.unanswered.sentNs, Math.max(delayNs, path.unanswered.delayNs));
        }
    }

    private void record(Hop hop, long excessNs) {
        NavigableMap<Long, Long> since = excesses.computeIfAbsent(hop, _ -> new TreeMap<>());
        while (!since.isEmpty() && since.lastEntry().getValue() <= excessNs) {
            since.pollLastEntry();
        }
        since.putIfAbsent(world.nowNs(), excessNs);
    }

    private OptionalLong greatestNs(Hop hop, long sinceNs) {
        Map.Entry<Long, Long> greatest =
                excesses.getOrDefault(hop, new TreeMap<>()).ceilingEntry(sinceNs);
        return greatest == null ? OptionalLong.empty() : OptionalLong.of(greatest.getValue());
    }

    private int typeOf(Datagram datagram) {
        view.wrap(datagram.bytes());
        return view.capacity() < MessageHeaderDecoder.ENCODED_LENGTH
                ? -1
                : header.wrap(view, 0).templateId();
    }

    /** Of the demand that {@link #typeOf} has just looked at. */
    private boolean wantsOffer() {
        return new DemandDecoder().wrapAndApplyHeader(view, 0, header).wantsOffer() != 0;
    }

    private static Path pathOf(int type, long asker, long source) {
        return new Path(isBetweenNodes(type) ? Machine.indexOf(asker) : asker, Machine.indexOf(source));
    }

    private static boolean isQuestion(int type) {
        return type == DemandDecoder.TEMPLATE_ID
                || type == ReportDecoder.TEMPLATE_ID
                || type == VoteDecoder.TEMPLATE_ID;
    }

    private static boolean isAnswer(int type) {
        return type == OfferDecoder.TEMPLATE_ID || type == HeartbeatDecoder.TEMPLATE_ID;
    }

    /** A follower also dates the commits that come with the log's bytes, by the last heartbeat's answer. */
    private static boolean isBetweenNodes(int type) {
        return type == ReportDecoder.TEMPLATE_ID
                || type == ReplicateDecoder.TEMPLATE_ID
                || type == VoteDecoder.TEMPLATE_ID
                || type == HeartbeatDecoder.TEMPLATE_ID;
    }
}
