package io.kestrel.sim;

import io.kestrel.archive.Segments;
import io.kestrel.server.replica.HardStateFile;
import io.kestrel.sim.world.Drive;
import io.kestrel.sim.world.Folder;
import io.kestrel.sim.world.Mark;
import io.kestrel.sim.world.RandomStream;
import io.kestrel.sim.world.World;

/**
 * A drive that reports success for writes that it has not carried out. A lost write leaves the old bytes in place; a
 * misdirected write also destroys those at some other place, in any file.
 */
final class StrayWrites implements Drive.Watcher {
    private final World world;
    private final RandomStream random;
    private final Damage damage;
    private final Member member;
    private final boolean misdirects;

    private int writesLeft;
    private boolean struckSmallFile;

    private StrayWrites(Venue venue, Damage damage, Member member, boolean misdirects, int writes) {
        this.world = venue.world;
        this.random = world.stream("stray writes of " + member);
        this.damage = damage;
        this.member = member;
        this.misdirects = misdirects;
        this.writesLeft = writes;
    }

    /** That many of the node's next writes go astray, unless that would make a majority faulty. */
    static StrayWrites start(Venue venue, Damage damage, Member member, boolean misdirects, int writes) {
        StrayWrites stray = new StrayWrites(venue, damage, member, misdirects, writes);
        member.drive.watchLast(stray);
        return stray;
    }

    void stop() {
        writesLeft = 0;
    }

    /** Whether a file that is not a segment was hit. A node reads those only when it starts. */
    boolean struckSmallFile() {
        return struckSmallFile;
    }

    @Override
    public boolean onWrite(Drive.Write write) {
        if (writesLeft == 0 || !damage.isAllowedOn(member)) {
            return false;
        }
        writesLeft--;
        world.note("%s loses its write to %s at %d", member, write.file(), write.offset());
        world.mark(misdirects ? Mark.WRITE_MISDIRECTED : Mark.WRITE_LOST);
        overwrite(write.file(), write.offset(), write.replaced());
        if (misdirects) {
            land(write);
        }
        return true;
    }

    private void land(Drive.Write write) {
        Folder folder = member.drive.folder();
        String file = random.chance(0.5) ? write.file() : random.oneOf(folder.names());
        if (folder.length(file) > 0) {
            int offset = random.nextInt(folder.length(file)) & -Drive.SECTOR_BYTES;
            world.note("it lands in %s at %d", file, offset);
            overwrite(file, offset, write.bytes());
        }
    }

    private void overwrite(String file, int offset, byte[] bytes) {
        long segment = Segments.positionOf(file);
        member.willBeDamaged(segment < 0 ? 0 : segment + offset + bytes.length, false);
        member.holder.mayHoldStaleBatches();
        if (segment < 0) {
            struckSmallFile = true;
            member.isFaultyWhile(() -> true);
        }
        if (file.equals(HardStateFile.FILE)) {
            member.standing.onBallotDamaged();
        }
        member.drive.folder().overwrite(file, offset, bytes);
    }
}
