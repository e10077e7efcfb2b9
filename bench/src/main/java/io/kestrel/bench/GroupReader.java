package io.kestrel.bench;

import io.kestrel.client.GroupMember;
import io.kestrel.client.Subscriber;
import io.kestrel.client.SubscriptionGroup;
import io.kestrel.log.From;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** A row whose subscribers are one group. The group has threads of its own, so this worker only looks on. */
final class GroupReader extends Reader {
    private static final long GLANCE_NS = TimeUnit.MILLISECONDS.toNanos(10);

    private final SubscriptionGroup group;
    private final List<GroupMember> members;

    GroupReader(Seating.Row row, Readers.Room room) {
        super(row, room);
        Subscriber.Options options = new Subscriber.Options(
                room.briefing().via(), row.places().getFirst().feeds());
        this.group = new SubscriptionGroup(room.hostOfSubscriber(), room.cluster(), room.key(), options);
        this.members = seats.stream().map(this::join).toList();
    }

    @Override
    public int doWork() {
        showProgress();
        return 0;
    }

    @Override
    public boolean latencyMatters() {
        return false;
    }

    @Override
    public long patienceNs() {
        return GLANCE_NS;
    }

    @Override
    void leave() {
        group.close();
    }

    @Override
    long position(int seat) {
        return members.get(seat).position();
    }

    /** Checksums of blocks can be compared only if all begin at the same byte. */
    private GroupMember join(Seat seat) {
        From from = seat.place.takesBlocks() ? From.position(room.briefing().firstPosition()) : From.LIVE;
        return group.join(from, seat.place.filter(), seat);
    }
}
