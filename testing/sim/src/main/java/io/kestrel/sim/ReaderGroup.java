package io.kestrel.sim;

import static io.kestrel.sim.world.World.MS;

import io.kestrel.client.Block;
import io.kestrel.client.Bookmark;
import io.kestrel.client.Event;
import io.kestrel.client.GroupMember;
import io.kestrel.client.KestrelException;
import io.kestrel.client.Message;
import io.kestrel.client.Subscriber;
import io.kestrel.client.SubscriberGroup;
import io.kestrel.log.Filter;
import io.kestrel.log.From;
import io.kestrel.sim.check.Reading;
import io.kestrel.sim.check.Timeliness;
import io.kestrel.sim.world.Machine;
import io.kestrel.sim.world.Mark;
import io.kestrel.sim.world.RandomStream;
import io.kestrel.sim.world.Violation;
import io.kestrel.transport.Key;
import java.util.ArrayList;
import java.util.List;

/**
 * A process with a group of subscribers, each of which is checked as a lone one is. In its first moments members arrive from anywhere. Some later
 * leave within a call of their handler, by throwing or closing, and resume; and some step aside.
 */
final class ReaderGroup extends Reader {
    private static final int MAX_MISHAPS = 6;

    private final RandomStream dice = world.stream("members of a group");
    private final SubscriberGroup group;
    /** What the key may read. */
    private final Filter readable;

    private final List<Seat> seats = new ArrayList<>();
    private int arrivalsLeft = 1 + dice.nextInt(6);
    private int mishapsLeft = MAX_MISHAPS;
    private long arrivalDueNs;

    ReaderGroup(Venue venue, Machine machine, From from, Subscriber.Options options) {
        super(venue, machine, options);
        Key key = keyFor(options.filter());
        this.readable = key.grant().readable();
        this.group = new SubscriberGroup(program.host(), network(), venue.cluster, key, options);
        join(from, null, options.filter());
    }

    @Override
    boolean lacksSource() {
        return seats.stream().anyMatch(seat -> seat.lacksSource);
    }

    @Override
    long position() {
        return seats.stream().mapToLong(seat -> seat.member.position()).min().orElse(-1);
    }

    @Override
    boolean isFinished() {
        return !isAlive() || (arrivalsLeft == 0 && seats.stream().allMatch(seat -> seat.check.hasReachedTheEnd()));
    }

    @Override
    public int doWork() {
        while (arrivalsLeft > 0 && world.nowNs() >= arrivalDueNs) {
            arrivalsLeft--;
            arrivalDueNs = world.nowNs() + (dice.chance(0.5) ? 0 : dice.spread(MS, 300 * MS));
            Filter filter = anyFilter(venue);
            join(dice.oneOf(places(venue, dice)), null, readable.passesAllMessages() ? filter : readable);
        }
        int work = group.poll();
        for (Seat seat : seats) {
            if (seat.member.isLocated()) {
                seat.check.onPosition(seat.member.position());
            }
        }
        if (seats.size() > 1 && group.readers() == 1) {
            world.mark(Mark.GROUP_SHARED_ONE_READER);
        }
        if (seats.isEmpty() && arrivalsLeft == 0) {
            group.close();
            program.kill();
        }
        return work;
    }

    @Override
    public long patienceNs() {
        return group.patienceNs();
    }

    @Override
    public String toString() {
        return "a group with " + group.readers() + " readers for " + seats;
    }

    private void join(From from, Bookmark bookmark, Filter filter) {
        Seat seat = filter.equals(Filter.ALL) && dice.chance(0.5) ? new BlockSeat(from) : new Seat(from, filter);
        seat.member = bookmark == null ? group.join(from, filter, seat) : group.join(bookmark, filter, seat);
        seat.bookmark = bookmark;
        seats.add(seat);
    }

    /** What a handler throws on purpose. */
    private static final class Mishap extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    private class Seat implements GroupMember.Handler {
        final Filter filter;
        final Reading check;
        final Timeliness timeliness;
        GroupMember member;
        Bookmark bookmark;
        boolean lacksSource;

        Seat(From from, Filter filter) {
            this.filter = filter;
            this.check = new Reading(world, venue.chronicle, from, filter, program.toString());
            long behindAfterNs = venue.plan.settings().behindAfterNs();
            this.timeliness = new Timeliness(venue.commits, program.machine(), behindAfterNs, from, check);
        }

        @Override
        public void onMessage(Message message) {
            timeliness.onMessage(message);
            tryMishap();
        }

        @Override
        public void onEvent(Event event) {
            timeliness.onEvent(event);
            tryMishap();
        }

        @Override
        public void onFellBehind(long position) {
            timeliness.onFellBehind(position);
        }

        @Override
        public void onCaughtUp(long position) {
            timeliness.onCaughtUp(position);
        }

        @Override
        public void onSourceLost(long position) {
            lacksSource = true;
        }

        @Override
        public void onSourceFound(long position) {
            lacksSource = false;
        }

        @Override
        public void onFailure(RuntimeException why) {
            if (why instanceof Mishap) {
                resume();
            } else if (why instanceof KestrelException error && !(why.getCause() instanceof Error)) {
                boolean awaitsBookmark = bookmark != null && !member.isLocated();
                long needed = awaitsBookmark ? bookmark.batchPosition() : member.position();
                checkError(error, check, awaitsBookmark || member.isLocated(), needed);
                seats.remove(this);
            } else {
                throw why.getCause() instanceof Violation broken ? broken : new Violation(why, toString());
            }
        }

        void tryMishap() {
            if (mishapsLeft == 0 || !dice.chance(0.01)) {
                return;
            }
            mishapsLeft--;
            switch (dice.nextInt(3)) {
                case 0 -> throw new Mishap();
                case 1 -> member.stepAside();
                default -> {
                    member.close();
                    resume();
                }
            }
        }

        private void resume() {
            seats.remove(this);
            Bookmark last = dice.chance(0.5) ? member.bookmark().orElse(null) : null;
            join(From.position(last == null ? member.position() : last.position()), last, filter);
            world.mark(Mark.GROUP_MEMBER_RESUMED);
        }

        @Override
        public String toString() {
            return check + " at " + member.position();
        }
    }

    private final class BlockSeat extends Seat implements GroupMember.BlockHandler {
        private long expected = -1;

        BlockSeat(From from) {
            super(from, Filter.ALL);
        }

        @Override
        public void onBlock(Block block) {
            if (expected >= 0 && block.position() != expected) {
                throw new Violation("%s got a block from %d after one up to %d", this, block.position(), expected);
            }
            expected = block.nextPosition();
            block.forEach(timeliness);
            world.mark(Mark.DELIVERED_BLOCK);
            tryMishap();
        }

        @Override
        public void onMessage(Message message) {
            throw new Violation("%s takes blocks, and got a message", this);
        }
    }
}
