package io.kestrel.sim;

import io.kestrel.archive.Segments;
import io.kestrel.client.status.NodeState;
import io.kestrel.sim.check.Holder;
import io.kestrel.sim.world.Folder;
import io.kestrel.sim.world.Mark;
import io.kestrel.sim.world.RandomStream;
import io.kestrel.sim.world.World;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;

/** Lasting harm to what a disk holds. The promises cover it only on a minority, so it keeps count. */
final class Damage {
    private final Venue venue;
    private final World world;
    private final RandomStream random;
    private final Folder[] backups;

    Damage(Venue venue) {
        this.venue = venue;
        this.world = venue.world;
        this.random = world.stream("disk damage");
        this.backups = new Folder[Venue.MAX_IDS];
    }

    /** A node is faulty until it is back in good standing and repaired. */
    boolean isAllowedOn(Member member) {
        long faulty = venue.members.stream()
                .filter(other -> other == member || other.holder.isFaulty())
                .count();
        return faulty <= venue.toleratedFaults();
    }

    void backUp(Member member) {
        if (!member.holder.isFaulty()) {
            backups[member.id] = member.drive.folder().copy();
        }
    }

    void wipe(Member member, boolean reboot) {
        stop(member, reboot, "is wiped");
        member.drive.replace(new Folder(world));
    }

    /** Without a reboot, the witness is still there. */
    void restore(Member member, boolean reboot) {
        if (backups[member.id] != null) {
            stop(member, reboot, "is restored from an old copy");
            boolean isSnapshot = world.stream("kind of backup").nextBoolean();
            member.drive.replace(isSnapshot ? backups[member.id].copy() : backups[member.id].copyFiles());
        }
    }

    /**
     * One file that has changed since the backup is put back, as from a backup that was taken file by file. Returns the
     * first position that this changes, if the file is a segment.
     */
    OptionalLong restoreOneFile(Member member, boolean reboot) {
        Folder backup = backups[member.id];
        Folder folder = member.drive.folder();
        if (backup == null) {
            return OptionalLong.empty();
        }
        stop(member, reboot, "gets an older copy of a file");
        List<String> changed = backup.names().stream()
                .filter(name -> folder.names().contains(name) && folder.syncedBytes(name) != null)
                .filter(name -> !Arrays.equals(backup.syncedBytes(name), folder.syncedBytes(name)))
                .toList();
        if (changed.isEmpty()) {
            return OptionalLong.empty();
        }
        String file = random.oneOf(changed);
        int offset = Arrays.mismatch(backup.syncedBytes(file), folder.syncedBytes(file));
        world.note("it is %s, which differs from offset %d", file, offset);
        world.mark(Mark.OLDER_FILE_RESTORED);
        member.holder.mayHoldStaleBatches();
        folder.restore(file, backup);
        long segment = Segments.positionOf(file);
        return segment < 0 ? OptionalLong.empty() : OptionalLong.of(segment + offset);
    }

    /** A file that is not a segment gets a flipped bit, is cut short or is lost. */
    void spoil(Member member, String file, boolean reboot) {
        stop(member, reboot, "has a damaged " + file);
        Folder folder = member.drive.folder();
        if (!folder.names().contains(file) || folder.length(file) == 0) {
            return;
        }
        int length = folder.length(file);
        switch (random.nextInt(4)) {
            case 0 -> folder.lose(file);
            case 1 -> folder.truncate(file, random.nextInt(length));
            default -> {
                int sector = random.nextInt(length) & -512;
                folder.flipBit(file, Math.min(length - 1, sector + random.nextInt(32)), anyBit());
            }
        }
    }

    /** Whether or not the node is running. */
    void flipBit(Member member, long position) {
        String file = segmentOf(position);
        if (member.drive.folder().names().contains(file)) {
            world.note("%s has a flipped bit at %d", member, position);
            member.willBeDamaged(position + 1, false);
            member.drive.folder().flipBit(file, offsetOf(position), anyBit());
        }
    }

    /** The segment ends at that position, or is lost whole. */
    void cutSegment(Member member, long position, boolean whole, boolean reboot) {
        String file = segmentOf(position);
        stop(member, reboot, (whole ? "loses " : "loses the end of ") + file);
        Folder folder = member.drive.folder();
        if (whole && folder.names().contains(file)) {
            folder.lose(file);
        } else if (folder.names().contains(file)) {
            folder.truncate(file, Math.min(folder.length(file), offsetOf(position)));
        }
    }

    /** Somewhere in what the node last said it held: as often near the end as anywhere else. */
    long anyPosition(Member member) {
        NodeState state = member.state();
        long from = state == null ? 0 : state.oldest();
        long to = Math.max(from + 1, state == null ? venue.chronicle.end() : state.durable());
        return anyPosition(from, to);
    }

    long anyPosition(long from, long to) {
        return random.chance(0.5) ? to - random.spread(1, to - from) : random.nextLong(from, to);
    }

    /** Stops the node, whose disk is about to be changed. */
    void stop(Member member, boolean reboot, String what) {
        if (reboot) {
            member.losePower();
        } else {
            member.kill();
        }
        world.note("%s %s", member, what);
        member.willBeDamaged(venue.chronicle.end(), true);
        venue.elections.forgetVotesOf(member.id);
    }

    private String segmentOf(long position) {
        return Holder.segmentName(position - offsetOf(position));
    }

    private int offsetOf(long position) {
        return (int) (position % venue.plan.settings().segmentBytes());
    }

    private int anyBit() {
        return random.nextInt(Byte.SIZE);
    }
}
