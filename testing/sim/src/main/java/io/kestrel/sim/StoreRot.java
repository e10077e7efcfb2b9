package io.kestrel.sim;

import static io.kestrel.sim.world.World.MS;

import io.kestrel.sim.world.Bucket;
import io.kestrel.sim.world.Mark;
import io.kestrel.sim.world.ObjectDamage;
import io.kestrel.sim.world.RandomStream;
import java.util.Arrays;
import java.util.List;

/** Keeps damaging the stores of a list, beside the other faults. It never takes a segment's last sound copy. */
final class StoreRot {
    /** A rechained index keeps its sound object, so the checker could not tell whether it has been mended. */
    private static final List<ObjectDamage> KINDS = Arrays.stream(ObjectDamage.values())
            .filter(kind -> kind != ObjectDamage.FORGED_AND_RECHAINED)
            .toList();

    private final Venue venue;
    private final RandomStream random;
    private final long gapNs;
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

    private void strike() {
        if (isOver) {
            return;
        }
        strikeAt(random.nextLong(venue.chronicle.end() + 1));
        venue.world.after(random.nextLong(2 * gapNs), this::strike);
    }

    /** Damages the segment with that position in one store, if every store has it. */
    void strikeAt(long position) {
        if (!isOver && venue.chronicle.isInEveryStore(position)) {
            Bucket store = random.oneOf(venue.buckets);
            ObjectDamage kind = random.oneOf(KINDS);
            venue.world.note("position %d in store %d: %s", position, venue.buckets.indexOf(store), kind);
            venue.world.mark(Mark.OBJECT_DAMAGED_IN_STORE);
            store.damage(kind, position, venue.plan.settings().segmentBytes());
        }
    }
}
