package io.kestrel.sim;

import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.US;

import io.kestrel.sim.world.Machine;
import io.kestrel.sim.world.Mark;
import io.kestrel.sim.world.Program;
import io.kestrel.sim.world.RandomStream;
import io.kestrel.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** The faults of a random run that force elections, and then strike the candidates or the winners. */
final class ElectionStrikes {
    private final Venue venue;
    private final World world;
    private final RandomStream random;
    private final Faults faults;
    private final Outages outages;
    private final List<Frozen> frozen = new ArrayList<>();
    private int leadersToSilence;
    /** Null unless the next candidate is to be frozen. */
    private Consumer<Member> nextFreeze;

    /** {@code faults} holds all that keeps the candidate frozen, so that it can be thawed early. */
    private record Frozen(Member candidate, Faults faults) {}

    ElectionStrikes(Venue venue, Faults faults, Outages outages) {
        this.venue = venue;
        this.world = venue.world;
        this.random = world.stream("election faults");
        this.faults = faults;
        this.outages = outages;
    }

    void churn() {
        leadersToSilence = 1 + random.nextInt(6);
        venue.leader().ifPresent(this::silence);
    }

    /**
     * Forces an election, unless so many are frozen that the rest could not go on.
     *
     * @param beforeThaw is told when a frozen candidate's time is up
     */
    void freezeNextCandidate(Consumer<Member> beforeThaw) {
        if (frozen.size() + 1 < venue.majority()) {
            nextFreeze = beforeThaw;
            venue.leader().ifPresent(this::silence);
        }
    }

    void onMoment(Moment moment, Member member) {
        if (moment == Moment.ELECTED && leadersToSilence > 0) {
            leadersToSilence--;
            faults.later(random.chance(0.5) ? 0 : random.spread(1, 2000) * US, () -> silence(member));
        } else if (moment == Moment.STOOD
                && nextFreeze != null
                && !frozenCandidates().contains(member)) {
            freeze(member, nextFreeze);
            nextFreeze = null;
        }
    }

    List<Member> frozenCandidates() {
        return frozen.stream().map(Frozen::candidate).toList();
    }

    void thawAll() {
        List.copyOf(frozen).forEach(this::thaw);
    }

    /** Publishers still reach it, so its log grows. */
    private void silence(Member leader) {
        long timeoutNs = venue.plan.settings().electionTimeoutNs();
        faults.partition(List.of(leader.machine), somePeers(0.9), random.spread(timeoutNs, 3 * timeoutNs));
    }

    /**
     * Only some peers hear the candidate. Moments later it is cut off, with the votes that it has by then, and its
     * election cannot time out: either its whole process stands still, or the write of its ballot hangs.
     */
    private void freeze(Member candidate, Consumer<Member> beforeThaw) {
        world.mark(Mark.CANDIDATE_FROZEN);
        Faults own = new Faults(venue);
        Frozen entry = new Frozen(candidate, own);
        frozen.add(entry);
        long lastsNs = 5 * venue.plan.settings().electionTimeoutNs() + outages.duration(random);
        Program process = candidate.program();
        own.cut(List.of(candidate.machine), somePeers(random.oneOf(List.of(0.0, 0.3, 1.0))), lastsNs);
        boolean diskHangs = random.chance(0.5);
        if (diskHangs) {
            process.tasks().stream()
                    .filter(task -> task.name().equals("disk-writer"))
                    .forEach(writer -> {
                        writer.hold(lastsNs);
                        own.undoAfter(lastsNs, () -> writer.endHoldAfter(random.spread(MS, 200 * MS)));
                    });
        }
        own.later(random.spread(100, 10_000) * US, () -> {
            own.isolate(candidate, lastsNs);
            if (!diskHangs) {
                own.pause(process, lastsNs);
            }
        });
        faults.later(lastsNs, () -> {
            if (frozen.contains(entry)) {
                beforeThaw.accept(candidate);
            }
        });
        faults.undoAfter(lastsNs, () -> thaw(entry));
    }

    private void thaw(Frozen entry) {
        frozen.remove(entry);
        entry.faults.heal();
    }

    private List<Machine> somePeers(double share) {
        return venue.members.stream()
                .map(peer -> peer.machine)
                .filter(_ -> random.chance(share))
                .toList();
    }
}
