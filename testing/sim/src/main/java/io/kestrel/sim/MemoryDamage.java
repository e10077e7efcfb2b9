package io.kestrel.sim;

import io.kestrel.archive.Segments;
import io.kestrel.client.Cluster;
import io.kestrel.log.Batch;
import io.kestrel.log.TermBuffers;
import io.kestrel.sim.world.Drive;
import io.kestrel.sim.world.Folder;
import io.kestrel.sim.world.Mark;
import io.kestrel.sim.world.Program;
import io.kestrel.sim.world.RandomStream;
import io.kestrel.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Flips bits in one process's term buffers, which are the memory that checksums cover. The node is faulty until the
 * buffers have moved past those bits or the process has ended, and until its disk is rid of any that it wrote.
 */
final class MemoryDamage implements Drive.Watcher {
    private final Venue venue;
    private final World world;
    private final RandomStream random;
    private final Member member;
    private final Program process;
    private final TermBuffers terms;
    private final List<Flip> flips = new ArrayList<>();

    private record Flip(long position, byte sound, byte flipped) {}

    /** The node must be running. */
    MemoryDamage(Venue venue, Member member) {
        this.venue = venue;
        this.world = venue.world;
        this.random = world.stream("memory damage of " + member);
        this.member = member;
        this.process = member.program();
        String name = Cluster.streamName(member.feedAddress());
        this.terms = TermBuffers.attach(process.host().memory().open(name, true).buffer());
        member.drive.watchFirst(this);
    }

    /** The oldest position in memory. */
    long floor() {
        return terms.floor();
    }

    /** Where the batches in memory end, synced or not. */
    long end() {
        Batch batch = new Batch();
        long end = Math.max(floor(), member.state() == null ? 0 : member.state().commit());
        int strideBytes = venue.plan.settings().geometry().strideBytes();
        while (batch.wrap(terms.ring().buffer(), terms.ring().offset(end)).position() == end
                && batch.end() > end
                && batch.end() <= end - end % strideBytes + strideBytes) {
            end = batch.end();
        }
        return end;
    }

    void flipBit(long position) {
        flipBit(position, random.nextInt(Byte.SIZE));
    }

    void flipBit(long position, int bit) {
        world.note("%s has a flipped bit in its memory at %d", member, position);
        world.mark(Mark.MEMORY_BIT_FLIPPED);
        member.willBeDamaged(position + 1, false);
        member.isFaultyWhile(() -> floor() <= position);
        UnsafeBuffer ring = terms.ring().buffer();
        int offset = terms.ring().offset(position);
        byte present = ring.getByte(offset);
        // A byte may be hit twice.
        byte sound = flips.stream()
                .filter(flip -> flip.position == position && flip.flipped == present)
                .map(Flip::sound)
                .findFirst()
                .orElse(present);
        byte flipped = (byte) (present ^ 1 << bit);
        ring.putByte(offset, flipped);
        flips.add(new Flip(position, sound, flipped));
    }

    boolean isDamaged() {
        return flips.stream().anyMatch(flip -> flip.position >= floor());
    }

    /**
     * A flipped bit that is written counts as damage to the disk, so the checker is shown the sound write first. A batch may have arrived
     * over the earlier flips, and have their very bytes by chance. So the flips are undone one by one, newest first, and each result is shown.
     */
    @Override
    public boolean onWrite(Drive.Write write) {
        if (!process.isAlive()) {
            return false;
        }
        long segment = Segments.positionOf(write.file());
        List<Flip> written = flips.stream()
                .filter(flip -> segment >= 0 && carries(write, flip.position - segment - write.offset(), flip))
                .toList();
        if (!written.isEmpty()) {
            world.mark(Mark.FLIPPED_BIT_WRITTEN);
            Folder folder = member.drive.folder();
            for (Flip flip : written.reversed()) {
                put(folder, write.file(), flip.position - segment, flip.sound);
                member.willBeDamaged(0, false);
            }
            written.forEach(flip -> put(folder, write.file(), flip.position - segment, flip.flipped));
        }
        return true;
    }

    private boolean carries(Drive.Write write, long index, Flip flip) {
        return flip.position >= floor()
                && index >= 0
                && index < write.bytes().length
                && write.bytes()[(int) index] == flip.flipped;
    }

    private static void put(Folder folder, String file, long offset, byte value) {
        folder.overwrite(file, (int) offset, new byte[] {value});
    }
}
