package io.kestrel.bench;

import io.kestrel.client.KestrelException;
import io.kestrel.client.Subscriber;
import io.kestrel.client.Via;
import io.kestrel.log.From;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/** Polls a row's subscribers in turn. Each has a copy of the stream to itself. */
final class LoneReader extends Reader {
    private static final long MAX_SLEEP_NS = TimeUnit.MILLISECONDS.toNanos(10);

    private final Subscriber[] subscribers;
    private final boolean selects;

    LoneReader(Seating.Row row, Readers.Room room) {
        super(row, room);
        this.subscribers = row.places().stream().map(this::subscribe).toArray(Subscriber[]::new);
        this.selects = room.briefing().via() == Via.UDP;
    }

    @Override
    public int doWork() {
        if (selects) {
            network().select();
        }
        int work = 0;
        for (int i = 0; i < subscribers.length; i++) {
            try {
                work += isPolled(i) ? subscribers[i].poll(seats.get(i)) : 0;
            } catch (KestrelException e) {
                subscribers[i].close();
                seats.get(i).onFailure(e);
            }
        }
        showProgress();
        return work;
    }

    @Override
    public boolean latencyMatters() {
        return room.briefing().maySpin() && row.kind() != Seating.Kind.BYSTANDER;
    }

    @Override
    public long patienceNs() {
        long patienceNs = MAX_SLEEP_NS;
        for (int i = 0; i < subscribers.length; i++) {
            patienceNs = isPolled(i) ? Math.min(patienceNs, subscribers[i].patienceNs()) : patienceNs;
        }
        return patienceNs;
    }

    @Override
    void leave() {
        Arrays.stream(subscribers).forEach(Subscriber::close);
    }

    @Override
    long position(int seat) {
        return subscribers[seat].isLocated() ? subscribers[seat].position() : -1;
    }

    private boolean isPolled(int seat) {
        return !seats.get(seat).hasFailed
                && !room.board().isAbsent(seats.get(seat).place.subscriber());
    }

    private Subscriber subscribe(Seating.Place place) {
        Subscriber.Options options = new Subscriber.Options(room.briefing().via(), place.feeds()).with(place.filter());
        return new Subscriber(room.hostOfSubscriber(), network(), room.cluster(), room.key(), From.LIVE, options);
    }
}
