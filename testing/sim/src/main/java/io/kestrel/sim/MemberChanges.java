package io.kestrel.sim;

import io.kestrel.client.status.MemberChangeClient;
import io.kestrel.client.status.StatusClient;
import io.kestrel.log.MemberChange;
import io.kestrel.log.MemberList;
import io.kestrel.sim.world.Machine;
import io.kestrel.sim.world.Mark;
import io.kestrel.sim.world.RandomStream;
import io.kestrel.sim.world.Violation;
import io.kestrel.sim.world.World;
import io.kestrel.transport.Address;
import io.kestrel.transport.Grant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** An operator who adds, promotes and removes members through the real client, one at a time, whatever else is going wrong. */
final class MemberChanges {
    /** The property sim.memberChanges sets another share, such as 1 to search for bugs in these changes alone. See journal/members.md. */
    private static final double SHARE_OF_RUNS = Double.parseDouble(System.getProperty("sim.memberChanges", "0.2"));

    /** Of the runs with unequal {@link Budgets}. */
    private static final double SHARE_WITH_A_STANDBY = 0.6;

    private static final long PATIENCE_NS = 150 * World.MS;

    private static final int KEPT_FORMER_MEMBERS = 2;

    private final Venue venue;
    private final RandomStream random;
    private Request request;
    private Machine spareHost;
    private boolean isActive;

    MemberChanges(Venue venue) {
        this.venue = venue;
        this.random = venue.world.stream("member changes");
    }

    void startInSomeRuns() {
        isActive = random.chance(SHARE_OF_RUNS);
        if (venue.budgets.areUnequal() && random.chance(SHARE_WITH_A_STANDBY)) {
            ask(addition());
        }
        askForNext();
    }

    void stop() {
        isActive = false;
        giveUp();
    }

    /** The process asks until the change is committed, or until the next is asked for. */
    Request ask(MemberChange change) {
        giveUp();
        venue.world.note("an operator asks for %s", change);
        request = new Request(venue, random.oneOf(venue.clientHosts), change);
        request.program.run(request);
        return request;
    }

    /** On a new host, or once there are many, at the address of the node that left first. */
    MemberChange addition() {
        if (spareHost == null || venue.memberAt(Address.parse(Member.endpointOn(spareHost))) != null) {
            spareHost = venue.formerMembers.size() > KEPT_FORMER_MEMBERS
                    ? vacate(venue.formerMembers.removeFirst())
                    : venue.fabric.addMachine();
        }
        return MemberChange.add(Member.endpointOn(spareHost));
    }

    private static Machine vacate(Member former) {
        former.kill();
        return former.machine;
    }

    private void giveUp() {
        if (request != null) {
            request.program.kill();
        }
    }

    private void askForNext() {
        if (!isActive) {
            return;
        }
        if (request == null || !request.isAlive() || venue.world.nowNs() - request.startedNs > PATIENCE_NS) {
            MemberList list = venue.lists.committed();
            List<MemberChange> choices = new ArrayList<>();
            for (int id : list.standbyIds()) {
                choices.addAll(Collections.nCopies(3, MemberChange.promote(id)));
            }
            choices.add(MemberChange.remove(random.oneOf(list.ids())));
            choices.add(MemberChange.remove(random.oneOf(list.voterIds())));
            if (list.standbyIds().size() < 2 && list.nextId() + MemberList.SLOTS < Venue.MAX_IDS) {
                choices.addAll(Collections.nCopies(3, addition()));
            }
            choices.removeIf(
                    change -> change.objectionIn(list, MemberList.SLOTS).isPresent());
            long faulty = venue.members.stream()
                    .filter(member -> member.holder.isFaulty())
                    .count();
            choices.removeIf(change -> 2 * faulty
                    >= change.applyTo(list, MemberList.SLOTS).voterIds().size());
            if (!choices.isEmpty()) {
                ask(random.oneOf(choices));
            }
            if (!venue.formerMembers.isEmpty() && random.chance(0.3)) {
                random.oneOf(venue.formerMembers).start();
            }
        }
        venue.world.after(random.spread(World.MS, 200 * World.MS), this::askForNext);
    }

    /** One run of {@code kestrel member}. */
    static final class Request extends Actor {
        final MemberChangeClient client;

        private final MemberChange change;
        private final long startedNs;
        private final boolean isOfVoter;

        private Request(Venue venue, Machine machine, MemberChange change) {
            super(venue, machine, "member command");
            this.change = change;
            this.startedNs = world.nowNs();
            this.isOfVoter = venue.lists.committed().isVoter(change.id());
            this.client = new MemberChangeClient(
                    program.host(),
                    network(),
                    venue.cluster,
                    venue.key(Grant.Role.ADMIN, 0, Integer.MAX_VALUE),
                    change);
        }

        @Override
        public int doWork() {
            int work = client.poll();
            MemberList told = client.cluster().memberList();
            venue.chronicle.claimUntil(() -> venue.lists.committed().version() >= told.version(), program);
            venue.reportedGone.addAll(venue.formerMembers.stream()
                    .filter(former -> told.hasRemoved(former.id))
                    .toList());
            MemberList list = venue.lists.committed();
            if (told.version() > 0 && told.version() == list.version() && !told.equals(list)) {
                throw new Violation("%s was told of %s, but %s is committed", program, told, list);
            }
            if (client.isDone()) {
                markSuccess(told);
                program.kill();
            } else if (change.objectionIn(list, MemberList.SLOTS).isEmpty()) {
                venue.lists.onAskedFor(change.applyTo(list, MemberList.SLOTS));
            }
            return work;
        }

        @Override
        public long patienceNs() {
            return StatusClient.PATIENCE_NS;
        }

        private void markSuccess(MemberList list) {
            if (change.kind() == MemberChange.Kind.ADD) {
                world.mark(change.subjectIn(list) < MemberList.SLOTS ? Mark.STANDBY_ADDED : Mark.SLOT_REUSED);
            } else if (isOfVoter != list.isVoter(change.id())) {
                world.mark(isOfVoter ? Mark.VOTER_REMOVED : Mark.STANDBY_PROMOTED);
            }
        }
    }
}
