package io.kestrel.sim;

import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.US;

import io.kestrel.sim.world.Mark;
import io.kestrel.sim.world.RandomStream;
import io.kestrel.sim.world.World;
import java.util.Arrays;
import java.util.List;

/** The faults of a random run that leave a node faulty. None strikes if it would make a majority so. */
final class StorageStrikes {
    private static final int MAX_STRAY_WRITES = 30;

    private final Venue venue;
    private final World world;
    private final RandomStream random;
    private final Faults faults;
    private final Outages outages;
    private final Damage damage;
    private final SpareHosts hosts;

    StorageStrikes(Venue venue, Faults faults, Outages outages) {
        this.venue = venue;
        this.world = venue.world;
        this.random = world.stream("storage faults");
        this.faults = faults;
        this.outages = outages;
        this.damage = new Damage(venue);
        this.hosts = new SpareHosts(venue, damage);
    }

    void strike(Fault kind, Member member) {
        if (!damage.isAllowedOn(member)) {
            return;
        }
        switch (kind) {
            case WIPE -> outages.takeDown(random, member, () -> damage.wipe(member, coin()));
            case RESTORE -> outages.takeDown(random, member, () -> damage.restore(member, coin()));
            case SWAP_HOST -> swapHost(member);
            case OLDER_FILE -> outages.takeDown(random, member, () -> restoreOneFile(member));
            case LOST_WRITES -> strayWrites(member, false);
            case MISDIRECTED_WRITES -> strayWrites(member, true);
            case FLIP_BIT -> flipBit(member);
            case FLIP_MEMORY_BIT -> flipMemoryBit(member);
            case CUT_SEGMENT -> outages.takeDown(random, member, () -> cutSegment(member));
            case SPOIL_FILE ->
                outages.takeDown(random, member, () -> damage.spoil(member, coin() ? "ballot" : "start", coin()));
            default -> throw new IllegalArgumentException(kind + " leaves no node faulty");
        }
    }

    /** Half the time the node loses its whole disk, as only then does it forget both its log and its votes. */
    void strikeAnyhow(Member member) {
        List<Fault> all =
                Arrays.stream(Fault.values()).filter(Fault::leavesNodeFaulty).toList();
        strike(random.oneOf(coin() ? all : List.of(Fault.WIPE, Fault.RESTORE)), member);
    }

    /** Keeps a copy of its disk, for a later {@link Fault#RESTORE} or {@link Fault#OLDER_FILE}. */
    void backUp(Member member) {
        damage.backUp(member);
    }

    /** A move to a new host is often rolled back, whether or not that host has been admitted by then. */
    private void swapHost(Member member) {
        if (!hosts.hasSpare(member) && coin()) {
            faults.later(100 * MS + outages.duration(random), () -> strike(Fault.SWAP_HOST, member));
        }
        outages.takeDown(random, member, () -> hosts.swap(member));
    }

    private void restoreOneFile(Member member) {
        damage.restoreOneFile(member, coin()).ifPresent(position -> mayReplay(member, position));
    }

    /** Damage to a small file shows at the next start, so the fault ends with one. */
    private void strayWrites(Member member, boolean misdirects) {
        int writes = (int) random.spread(1, MAX_STRAY_WRITES + 1);
        StrayWrites stray = StrayWrites.start(venue, damage, member, misdirects, writes);
        long position = member.state() == null ? 0 : member.state().commit();
        faults.undoAfter(outages.duration(random), () -> {
            stray.stop();
            if (stray.struckSmallFile() || random.chance(0.3)) {
                outages.takeDown(random, member, member::kill);
            }
            mayReplay(member, position);
        });
    }

    private void flipBit(Member member) {
        damage.flipBit(member, damage.anyPosition(member));
        if (coin()) {
            outages.takeDown(random, member, coin() ? member::kill : member::losePower);
        }
    }

    /** Half the time it waits for the next batch, and hits that before it has been sent or written. */
    private void flipMemoryBit(Member member) {
        if (!member.isRunning()) {
            return;
        }
        MemoryDamage memory = member.memory();
        long end = memory.end();
        if (coin()) {
            flipBetween(member, memory.floor(), end);
            return;
        }
        boolean[] armed = {true};
        faults.undoAfter(outages.duration(random), () -> armed[0] = false);
        member.afterEachCoreCycle(() -> {
            if (armed[0] && memory.end() > end) {
                armed[0] = false;
                world.mark(Mark.NEW_BATCH_GARBLED);
                flipBetween(member, Math.max(end, memory.floor()), memory.end());
            }
        });
    }

    private void flipBetween(Member member, long from, long to) {
        if (from < to && damage.isAllowedOn(member)) {
            member.memory().flipBit(damage.anyPosition(from, to));
        }
    }

    private void cutSegment(Member member) {
        damage.cutSegment(member, damage.anyPosition(member), coin(), coin());
    }

    /** The scrub goes round these small archives within moments, so a reader must be waiting if it is to come first. */
    private void mayReplay(Member member, long position) {
        if (coin()) {
            faults.later(random.spread(1, 2000) * US, () -> Reader.startOn(venue, member, position));
        }
    }

    private boolean coin() {
        return random.chance(0.5);
    }
}
