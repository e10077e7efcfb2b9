package io.kestrel.bench;

import io.kestrel.client.KestrelException;
import io.kestrel.client.Subscriber;
import io.kestrel.client.Via;
import io.kestrel.log.Filter;
import io.kestrel.log.From;
import io.kestrel.transport.Network;
import io.kestrel.transport.Worker;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** The thread of one row of subscribers, which it polls in turn. Each has its own cursor, copy and {@link Seat}. */
final class Reader implements Worker {
    private static final long MAX_SLEEP_NS = TimeUnit.MILLISECONDS.toNanos(10);

    final Stopwatch stopwatch;
    private final Seating.Row row;
    private final Readers.Room room;
    private final Network network;
    private final Member[] members;
    private final boolean selects;

    Reader(Seating.Row row, Readers.Room room) {
        this.row = row;
        this.room = room;
        this.network = room.host().networks().get();
        this.stopwatch = new Stopwatch(room.briefing(), room.board());
        this.members = row.places().stream().map(Member::new).toArray(Member[]::new);
        this.selects = room.briefing().via() == Via.UDP;
    }

    @Override
    public String name() {
        return "reader-" + row.index();
    }

    @Override
    public Network network() {
        return network;
    }

    @Override
    public int doWork() {
        if (selects) {
            network.select();
        }
        int work = 0;
        long delivered = 0;
        long slowest = Long.MAX_VALUE - 1;
        for (Member member : members) {
            if (!member.ended) {
                work += member.poll();
                long position = member.position();
                member.seat.onLocated(position);
                slowest = Math.min(slowest, position);
            }
            delivered += member.seat.count;
        }
        room.board().setProgress(row.index(), slowest, delivered);
        return work;
    }

    @Override
    public boolean latencyMatters() {
        return room.briefing().maySpin() && row.kind() != Seating.Kind.BYSTANDER;
    }

    @Override
    public long patienceNs() {
        long patienceNs = MAX_SLEEP_NS;
        for (Member member : members) {
            patienceNs = member.ended ? patienceNs : Math.min(patienceNs, member.subscriber.patienceNs());
        }
        return patienceNs;
    }

    List<Seat> seats() {
        return Arrays.stream(members).map(member -> member.seat).toList();
    }

    /** After the thread has ended. */
    List<Receipt> close() {
        List<Receipt> receipts = Arrays.stream(members)
                .map(member -> member.seat.receipt(member.position()))
                .toList();
        for (Member member : members) {
            member.subscriber.close();
        }
        network.close();
        return receipts;
    }

    private static Filter filterOf(Seating.Place place) {
        Filter filter = place.topics().length == 0 ? Filter.ALL : Filter.NONE;
        for (int topic : place.topics()) {
            filter = filter.orTopic(topic);
        }
        return filter;
    }

    private final class Member {
        final Seat seat;
        final Subscriber subscriber;
        boolean ended;

        Member(Seating.Place place) {
            Subscriber.Options options = new Subscriber.Options(room.briefing().via(), place.feeds());
            this.seat = Seat.of(place, room, stopwatch);
            this.subscriber = new Subscriber(
                    room.hostOfSubscriber(),
                    network,
                    room.cluster(),
                    room.key(),
                    From.LIVE,
                    options.with(filterOf(place)));
        }

        int poll() {
            try {
                return subscriber.poll(seat);
            } catch (KestrelException e) {
                ended = true;
                subscriber.close();
                room.mishaps().add("subscriber " + seat.place.subscriber() + " was told: " + e.getMessage());
                return 0;
            }
        }

        long position() {
            return subscriber.isLocated() ? subscriber.position() : -1;
        }
    }
}
