package io.kestrel.sim;

import static io.kestrel.sim.world.World.SECOND;

import io.kestrel.client.Publisher;
import io.kestrel.client.Subscriber;
import io.kestrel.client.Via;
import io.kestrel.log.From;
import io.kestrel.sim.check.Events;
import io.kestrel.sim.world.Machine;
import io.kestrel.sim.world.Mark;
import io.kestrel.sim.world.Program;
import io.kestrel.sim.world.RandomStream;
import io.kestrel.sim.world.Violation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.Predicate;

/** What must come about once the faults have stopped. */
final class Aftermath {
    /** Less than a session's timeout, so that nothing may wait for a dead one to end. */
    static final long LIMIT_NS = 5 * SECOND;

    /** The scrub pauses for 10 s after a failed call, and at the slowest pace five of its rounds take some 20 s. */
    private static final long MENDING_LIMIT_NS = 40 * SECOND;

    private static final long RESTART_NS = SECOND / 20;
    /** Several times the wait for a marker, and for a heartbeat. */
    private static final long REST_NS = SECOND / 5;

    private static final long TIMER_NS = SECOND / 10;

    /** Timestamps follow a step forward of more than this only after {@link #STEPOUT_NS}; see journal/stepped-clocks.md. */
    private static final long STEP_NS = 3 * SECOND;

    private static final long STEPOUT_NS = 120 * SECOND;
    private static final int PROBE_CLIENT = 900;

    private final Venue venue;
    private final RandomStream random;
    private Gateway probe;
    private boolean someAreHalfConnected;

    Aftermath(Venue venue) {
        this.venue = venue;
        this.random = venue.world.stream("aftermath");
    }

    /** If a sound majority is in good standing, it must serve on its own, whatever becomes of the others. */
    void requireServiceFromBareMajority() {
        List<Member> sound = new ArrayList<>(venue.members);
        sound.removeIf(member -> !member.hasStanding() || !member.hasWitness() || member.holder.isFaulty());
        sound.removeIf(member -> member.standing.mayHaveToRecover() || mayBeStopping(member));
        sound.removeIf(member -> !venue.lists.mayVote(member.id));
        if (!isMajority(sound)) {
            return;
        }
        Collections.shuffle(sound, random);
        List<Member> chosen = bareMajorityOf(sound);
        List<Member> others = new ArrayList<>(venue.members);
        others.removeAll(chosen);
        Faults faults = new Faults(venue);
        if (random.chance(0.5)) {
            others.forEach(Member::kill);
        } else {
            someAreHalfConnected = true;
            others.forEach(other -> halfConnect(other, faults));
        }
        chosen.forEach(Member::start);
        // A reader from the start, and a retry of an old number, rightly wait for a member that may keep more.
        boolean lacksAKeeper = others.stream().anyMatch(venue.budgets::keepsMore);
        requirePublishing(gateway -> !lacksAKeeper || gateway.equals(probe));
        // Gateways that can finish are given time to, lest they make the reader's place expire.
        venue.world.runUntil(() -> venue.gateways.stream().allMatch(Gateway::isFinished), LIMIT_NS);
        From from = lacksAKeeper ? firstThatAllKeep() : From.START;
        Reader reader = Reader.start(venue, connectedHost(), from, Subscriber.Options.DEFAULTS);
        new Homecoming(venue, "a bare majority has served a replay", reader::equals).require(LIMIT_NS);
        reader.program.kill();
        faults.heal();
        someAreHalfConnected = false;
        venue.world.mark(Mark.BARE_MAJORITY_SERVED);
    }

    private From firstThatAllKeep() {
        return venue.chronicle.entries().stream()
                .filter(entry -> entry.position() >= venue.chronicle.keptFrom())
                .findFirst()
                .map(entry -> From.position(entry.position()))
                .orElse(From.LIVE);
    }

    /** With everything running again, everybody finishes and every disk is whole. */
    void requireFullRecovery() {
        venue.members.forEach(this::keepRunning);
        venue.formerMembers.stream()
                .filter(former -> !venue.reportedGone.contains(former))
                .forEach(Member::start);
        venue.startRelays();
        requirePublishing(_ -> true);
        venue.await(
                "every node is in good standing",
                LIMIT_NS,
                () -> venue.members.stream().allMatch(Member::hasStanding));
        venue.await(
                "every node has a witness",
                LIMIT_NS,
                () -> venue.members.stream().allMatch(Member::hasWitness));
        Program operator = Operator.start(venue, venue.anyHost(random), OptionalInt.empty());
        Reader.start(venue, venue.anyHost(random), From.START, Subscriber.Options.DEFAULTS);
        venue.await("a leader is confirmed", LIMIT_NS, () -> !operator.isAlive());
        new Homecoming(venue, "every subscriber is at the end", _ -> true).require(LIMIT_NS);
        for (Member member : venue.members) {
            if (member.mayHaveLostALastCopy() && member.holder.isFaulty()) {
                venue.await(member + " has what every member keeps", LIMIT_NS, member::hasWhatEveryMemberKeeps);
                continue;
            }
            venue.await(member + " has the whole stream", LIMIT_NS, () -> member.firstLacking(Long.MAX_VALUE) < 0);
            venue.await(member + " has sealed it", LIMIT_NS, () -> venue.chronicle.isSealedOn(member.holder));
        }
        if (venue.budgets.areUnequal()) {
            venue.await(
                    "the log's start has passed nothing that a member keeps",
                    LIMIT_NS,
                    () -> !venue.chronicle.hasLoggedStartPassedWhatIsOwed());
        }
        if (venue.plan.settings().cold().exists()) {
            venue.await("the cold tier has it", LIMIT_NS, venue.chronicle::isOffloaded);
            venue.storeRot.end();
            venue.await("the stores have mended each other", MENDING_LIMIT_NS, venue.chronicle::isMirrored);
        }
    }

    /** Every gateway that has gone is reported, and a time that is asked for is written. */
    void requireEvents() {
        Events events = venue.chronicle.events();
        venue.await(
                "every gateway that has gone is reported",
                LIMIT_NS,
                () -> events.presentClients().stream().allMatch(this::hasGateway));
        if (slowestClocksLeadNs() > STEP_NS) {
            // The stream is quiet, or a step of every clock is being held. A timer must keep its time in both cases.
            requireTimeIn(TIMER_NS, LIMIT_NS);
        }
        // The delay goes by the slowest clock, as timestamps are slow while they are ahead of the clocks.
        long leadNs = slowestClocksLeadNs();
        // Timestamps that trail though no clock has stepped have no excuse.
        boolean mayHoldStep = leadNs > STEP_NS
                && venue.members.stream()
                                .mapToLong(member -> member.machine.wallStepsNs())
                                .sum()
                        > STEP_NS;
        requireTimeIn(Math.max(0, leadNs + TIMER_NS), mayHoldStep ? STEPOUT_NS + LIMIT_NS : LIMIT_NS);
    }

    /** How far the slowest node's wall clock is ahead of the last timestamp. */
    private long slowestClocksLeadNs() {
        long slowestNs = venue.members.stream()
                .mapToLong(member -> member.machine.wallTimeNs())
                .min()
                .orElseThrow();
        return slowestNs - venue.chronicle.timeNs();
    }

    private void requireTimeIn(long delayNs, long limitNs) {
        long timeNs = probe.desks.getFirst().requestTimeIn(delayNs);
        probe.network().wake();
        venue.await(
                "the time is written", limitNs, () -> venue.chronicle.events().hasTimeFrom(timeNs));
    }

    /** Once nobody asks for anything, the log stops growing. */
    void requireRest() {
        long[] end = {-1};
        long[] grewNs = {0};
        venue.await("the idle cluster writes nothing", LIMIT_NS, () -> {
            if (venue.chronicle.end() > end[0]) {
                end[0] = venue.chronicle.end();
                grewNs[0] = venue.world.nowNs();
            }
            return venue.world.nowNs() - grewNs[0] >= REST_NS;
        });
    }

    private List<Member> bareMajorityOf(List<Member> sound) {
        List<Member> chosen = sound;
        for (Member spare : sound.reversed()) {
            List<Member> fewer =
                    chosen.stream().filter(member -> member != spare).toList();
            chosen = isMajority(fewer) ? fewer : chosen;
        }
        return chosen;
    }

    /** While a change of members is open, that takes a majority of each list. */
    private boolean isMajority(List<Member> members) {
        return venue.lists.isMajorityOfEach(id -> members.stream().anyMatch(member -> member.id == id));
    }

    private boolean hasGateway(int client) {
        return venue.gateways.stream()
                .filter(Gateway::isAlive)
                .flatMap(gateway -> gateway.desks.stream())
                .anyMatch(desk -> desk.client() == client && desk.state() == Publisher.State.OPEN);
    }

    /** Damage to a node's memory may come to light only now. The node is then started again, as by systemd. */
    private void keepRunning(Member member) {
        boolean mayBeStopping = mayBeStopping(member);
        member.start();
        if (member.holder.isFaulty() || mayBeStopping) {
            venue.world.after(RESTART_NS, () -> keepRunning(member));
        }
    }

    /** A call that has just failed on one of a node's threads may rightly stop that node once another thread hears of it. */
    private boolean mayBeStopping(Member member) {
        return member.isRunning() && member.drive.hasFailedSince(venue.world.nowNs() - RESTART_NS);
    }

    /** The node runs, but some of its links to its peers stay cut, which also strands publishers on their hosts. */
    private void halfConnect(Member member, Faults faults) {
        member.start();
        for (Member peer : venue.members) {
            if (peer != member && random.chance(0.5)) {
                faults.cut(List.of(member.machine), List.of(peer.machine), 10 * LIMIT_NS);
            }
            if (peer != member && random.chance(0.5)) {
                faults.cut(List.of(peer.machine), List.of(member.machine), 10 * LIMIT_NS);
            }
        }
        venue.gateways.stream()
                .filter(gateway -> !venue.clientHosts.contains(gateway.program.machine()))
                .forEach(gateway -> gateway.stop(false));
    }

    /** A new client joins those that are there, because all of them may have been fenced. */
    private void requirePublishing(Predicate<Gateway> isAwaited) {
        startProbe();
        venue.gateways.forEach(Gateway::finish);
        venue.await("every publisher has finished", LIMIT_NS, () -> {
            if (probe.desks.getFirst().state() == Publisher.State.REFUSED) {
                throw new Violation("a new client was turned away after the faults had stopped");
            }
            return probe.acknowledged() > 0
                    && venue.gateways.stream().filter(isAwaited).allMatch(Gateway::isFinished);
        });
    }

    private Machine connectedHost() {
        return someAreHalfConnected ? random.oneOf(venue.clientHosts) : venue.anyHost(random);
    }

    private void startProbe() {
        if (probe != null) {
            probe.stop(true);
        }
        probe = Gateway.start(venue, connectedHost(), Gateway.Load.steady(PROBE_CLIENT), Via.AUTO);
        probe.finish();
    }
}
