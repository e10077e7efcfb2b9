package io.kestrel.sim;

import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;

import io.kestrel.log.Counter;
import io.kestrel.sim.world.Violation;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Requires that the awaited subscribers reach the end in time. Those that chose the same node may want more in that time than
 * its setting lets it send. So they may go on, a moment at a time, if that node has sent all that it may in every
 * moment, and they or its relays got all of it, lately in fair shares. The last moment, in which they finish, is not held to that.
 */
final class Homecoming {
    private static final long MOMENT_NS = 500 * MS;

    private final Venue venue;
    private final String goal;
    private final Predicate<Reader> isAwaited;
    /** Where each unfinished reader was when this moment began, or when it found its place. */
    private final Map<Reader, Long> starts = new HashMap<>();

    private final Map<Reader, Long> positions = new HashMap<>();
    /** How far the readers of each node have got in this moment, in all. */
    private final Map<Member, Long> gains = new HashMap<>();

    private final Map<Member, Long> replayedBefore = new LinkedHashMap<>();
    private final Map<Member, Long> relayedBefore = new HashMap<>();

    Homecoming(Venue venue, String goal, Predicate<Reader> isAwaited) {
        this.goal = goal;
        this.isAwaited = isAwaited;
        this.venue = venue;
    }

    void require(long limitNs) {
        venue.world.note("waiting until %s", goal);
        long beganNs = venue.world.nowNs();
        long allowed = venue.plan.settings().replayBytesPerSecond() * (MOMENT_NS / MS) / (SECOND / MS);
        long nearlyAll = allowed - allowed / 20;
        Set<Member> slack = new HashSet<>();
        List<Member> excused = venue.members;
        for (long waitedNs = MOMENT_NS; ; waitedNs += MOMENT_NS) {
            starts.clear();
            positions.clear();
            gains.clear();
            venue.members.forEach(member -> replayedBefore.put(member, member.count(Counter.REPLAY_BYTES_SENT)));
            venue.members.forEach(member -> relayedBefore.put(member, venue.wiretap.relayedBy(member)));
            boolean allAreThere = venue.world.runUntil(this::look, MOMENT_NS);
            boolean onlyTheExcusedAreLate = waitedNs <= limitNs || excused.containsAll(thatReplayed());
            if (allAreThere && onlyTheExcusedAreLate) {
                return;
            }
            venue.members.stream()
                    .filter(member -> Math.min(replayedBy(member), receivedFrom(member)) < nearlyAll)
                    .forEach(slack::add);
            excused = venue.members.stream()
                    .filter(member -> !slack.contains(member))
                    .toList();
            boolean heldByTheSetting = onlyTheExcusedAreLate && !excused.isEmpty() && eachHadHalfAShareOf(allowed);
            if (waitedNs >= limitNs && !heldByTheSetting) {
                venue.describe();
                throw new Violation(
                        "no progress: waited %d ms in vain until %s", (venue.world.nowNs() - beganNs) / MS, goal);
            }
        }
    }

    private boolean look() {
        boolean allAreThere = true;
        for (Reader reader : venue.readers) {
            allAreThere &= reader.isFinished() || !isAwaited.test(reader);
            if (!reader.isFinished() && reader.position() >= 0) {
                starts.putIfAbsent(reader, reader.position());
            }
            if (starts.containsKey(reader)) {
                noteGain(reader);
            }
        }
        return allAreThere;
    }

    /** A reader may change its node within a moment, so each step is put down to the node that it then reads from. */
    private void noteGain(Reader reader) {
        Long before = positions.put(reader, reader.position());
        if (before != null && reader.position() > before) {
            venue.members.stream()
                    .filter(member -> venue.wiretap.readsFrom(reader.program, member))
                    .forEach(member -> gains.merge(member, reader.position() - before, Long::sum));
        }
    }

    private long replayedBy(Member member) {
        return member.count(Counter.REPLAY_BYTES_SENT) - replayedBefore.getOrDefault(member, 0L);
    }

    /** By its readers and its relays. */
    private long receivedFrom(Member member) {
        return gains.getOrDefault(member, 0L)
                + venue.wiretap.relayedBy(member)
                - relayedBefore.getOrDefault(member, 0L);
    }

    private List<Member> thatReplayed() {
        return venue.members.stream().filter(member -> replayedBy(member) > 0).toList();
    }

    private boolean eachHadHalfAShareOf(long bytes) {
        long sharers = starts.entrySet().stream()
                .filter(start ->
                        isAwaited.test(start.getKey()) || start.getKey().position() > start.getValue())
                .count();
        return venue.readers.stream()
                .filter(reader -> isAwaited.test(reader) && !reader.isFinished())
                .allMatch(reader ->
                        starts.containsKey(reader) && reader.position() - starts.get(reader) >= bytes / sharers / 2);
    }
}
