package io.kestrel.sim;

import io.kestrel.client.Cluster;
import io.kestrel.client.Settings;
import io.kestrel.log.Counter;
import io.kestrel.server.retention.PeerArchives;
import io.kestrel.sim.world.RandomStream;
import io.kestrel.transport.Address;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * In some runs that expire by size, members keep more than the plan's budget: twice or four times as much, or everything. Nothing
 * that one of them keeps may be called expired.
 */
final class Budgets {
    /** The property sim.unequalBudgets sets another share, such as 1 to search among these runs alone. See journal/the-streams-start.md. */
    private static final double SHARE_OF_RUNS = Double.parseDouble(System.getProperty("sim.unequalBudgets", "0.4"));

    private static final int EVERYTHING = 0;
    private static final List<Integer> OF_FOUNDERS = List.of(1, 1, 1, 2, 4, EVERYTHING);
    private static final List<Integer> OF_LATER_MEMBERS = List.of(1, 4, EVERYTHING, EVERYTHING);

    private final Venue venue;
    private final RandomStream random;
    private final boolean areUnequal;
    private final Map<Integer, Integer> factors = new HashMap<>();

    Budgets(Venue venue, boolean mayBeUnequal) {
        this.venue = venue;
        this.random = venue.world.stream("budgets");
        this.areUnequal =
                mayBeUnequal && venue.plan.retention() == Plan.Retention.EXPIRE_BY_SIZE && random.chance(SHARE_OF_RUNS);
    }

    boolean areUnequal() {
        return areUnequal;
    }

    boolean keepsMore(Member member) {
        return factorOf(member) != 1;
    }

    /** That cluster file, with the member's own budget. */
    Cluster fileOf(Member member, Cluster file) {
        return keepsMore(member)
                ? new Cluster(file.id(), file.nodes(), file.relays(), settingsOf(member))
                        .with(file.memberList(), Address::parse)
                : file;
    }

    /**
     * Nothing from here on may be called expired. A member vouches for what its budget allows if its log has never been damaged or
     * begun afresh, and reaches what every member keeps, so that no gap can follow it.
     */
    long owedFrom() {
        long end = venue.chronicle.end();
        long owedFrom = venue.plan.keptFrom(end);
        long everyoneKeepsFrom = owedFrom;
        for (Member member : venue.members) {
            if (keepsMore(member)
                    && !member.mayHaveLostALastCopy()
                    && hasHadTimeToBeHeard(member)
                    && member.state() != null
                    && member.count(Counter.RESETS) == 0
                    && member.state().commit() >= everyoneKeepsFrom) {
                long allowedFrom = factorOf(member) == EVERYTHING
                        ? 0
                        : venue.plan.with(settingsOf(member)).keptFrom(end);
                owedFrom =
                        Math.min(owedFrom, Math.max(allowedFrom, member.state().oldest()));
            }
        }
        return owedFrom;
    }

    /** A member that has been added counts as keeping nothing until it is in good standing, and has answered the others. */
    private boolean hasHadTimeToBeHeard(Member member) {
        return member.id < venue.plan.nodes()
                || venue.world.nowNs() - 2 * PeerArchives.MAX_QUERY_GAP_NS > member.firstStandingNs();
    }

    private Settings settingsOf(Member member) {
        Settings planned = venue.plan.settings();
        return factorOf(member) == EVERYTHING
                ? venue.plan.withoutBudget()
                : planned.toBuilder()
                        .diskBudgetBytes(factorOf(member) * planned.diskBudgetBytes())
                        .build();
    }

    private int factorOf(Member member) {
        return areUnequal
                ? factors.computeIfAbsent(
                        member.id, id -> random.oneOf(id < venue.plan.nodes() ? OF_FOUNDERS : OF_LATER_MEMBERS))
                : 1;
    }
}
