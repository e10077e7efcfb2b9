package io.kestrel.sim;

import static io.kestrel.sim.world.World.MS;

import io.kestrel.client.status.NodeState;
import io.kestrel.log.Counter;
import io.kestrel.sim.world.Bucket;
import io.kestrel.sim.world.Mark;
import io.kestrel.sim.world.ObjectDamage;
import io.kestrel.sim.world.RandomStream;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Keeps damaging the stores of a list, beside the other faults. It never takes a segment's last sound copy. */
final class StoreRot {
    /** A rechained index keeps its sound object, so the checker could not tell whether it has been mended. */
    private static final List<ObjectDamage> KINDS = Arrays.stream(ObjectDamage.values())
            .filter(kind -> kind != ObjectDamage.FORGED_AND_RECHAINED)
            .toList();

    private final Venue venue;
    private final RandomStream random;
    private final long gapNs;
    /** When each segment was last damaged. */
    private final Map<Long, Long> struckNs = new HashMap<>();

    private boolean isOver;

    StoreRot(Venue venue) {
        this.venue = venue;
        this.random = venue.world.stream("store rot");
        this.gapNs = random.spread(10 * MS, 500 * MS);
        if (venue.buckets.size() > 1) {
            venue.world.after(gapNs, this::strike);
        }
    }

    void end() {
        isOver = true;
    }

    /**
     * Whether that is a full standby, and the segment that it must let go next has been damaged since that time. A standby must
     * find a segment sound in every store, and leaves the mending to the voters, so new damage can keep it waiting for any length of time.
     */
    boolean holdsUp(Member member, long sinceNs) {
        NodeState state = member.isRunning() ? member.state() : null;
        return !isOver
                && state != null
                && !venue.lists.committed().isVoter(member.id)
                && state.durable() - state.oldest() >= venue.plan.settings().diskBudgetBytes()
                && struckNs.getOrDefault(state.oldest(), Long.MIN_VALUE) > sinceNs;
    }

    /**
     * Whether that node has no room, and a segment that it has set aside has been damaged since that time. It mends the store from
     * such a file, and lets the file go only if its next round finds the segment sound.
     */
    boolean keepsFilesAside(Member member, long sinceNs) {
        return !isOver
                && member.isRunning()
                && member.state() != null
                && member.state().counters().get(Counter.ARCHIVE_ROOM_BYTES) == 0
                && member.segmentsAside().anyMatch(segment -> struckNs.getOrDefault(segment, Long.MIN_VALUE) > sinceNs);
    }

    /** Damages the segment with that position in one store, if every store has it. */
    void strikeAt(long position) {
        if (!isOver && venue.chronicle.isInEveryStore(position)) {
            Bucket store = random.oneOf(venue.buckets);
            ObjectDamage kind = random.oneOf(KINDS);
            venue.world.note("position %d in store %d: %s", position, venue.buckets.indexOf(store), kind);
            venue.world.mark(Mark.OBJECT_DAMAGED_IN_STORE);
            store.damage(kind, position, venue.plan.settings().segmentBytes());
            struckNs.put(venue.plan.settings().geometry().segmentStart(position), venue.world.nowNs());
        }
    }

    private void strike() {
        if (isOver) {
            return;
        }
        strikeAt(random.nextLong(venue.chronicle.end() + 1));
        venue.world.after(random.nextLong(2 * gapNs), this::strike);
    }
}
