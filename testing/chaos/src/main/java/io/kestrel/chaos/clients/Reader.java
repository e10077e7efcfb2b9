package io.kestrel.chaos.clients;

import io.kestrel.chaos.history.Diary;
import io.kestrel.chaos.history.Event;
import io.kestrel.client.KestrelException;
import io.kestrel.client.Message;
import io.kestrel.client.Subscriber;
import io.kestrel.client.Via;
import io.kestrel.client.subscribe.ExpiredException;
import io.kestrel.log.From;
import io.kestrel.transport.Address;
import io.kestrel.transport.Network;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** One subscriber. */
final class Reader implements Subscriber.Handler, AutoCloseable {
    private static final long MIN_NAP_NS = TimeUnit.MICROSECONDS.toNanos(500);

    private final Network network;
    private final Diary diary;
    private final Subscriber subscriber;
    private boolean located;
    private boolean hasExpired;
    private long owed;
    private String error = "";
    private long deliveries;
    private volatile Event.Delivered latest;

    /** @param feeds empty for any */
    Reader(Venue venue, Network network, Diary diary, From from, Via via, List<Long> feeds) {
        this.network = network;
        this.diary = diary;
        String source = via + " " + feeds.stream().map(Address::toString).toList();
        diary.write(new Event.Subscribed(System.nanoTime(), from.kind(), from.value(), source));
        subscriber =
                new Subscriber(venue.host, network, venue.cluster, venue.key, from, new Subscriber.Options(via, feeds));
    }

    long deliveries() {
        return deliveries;
    }

    long position() {
        return subscriber.position();
    }

    /** Any thread. Null before the first delivery. */
    Event.Delivered latest() {
        return latest;
    }

    void readWhile(BooleanSupplier wanted) {
        try {
            while (error.isEmpty() && wanted.getAsBoolean()) {
                int work = subscriber.poll(this);
                if (!located && subscriber.isLocated()) {
                    located = true;
                    diary.write(new Event.Located(System.nanoTime()));
                }
                if (work == 0) {
                    network.await(Math.max(MIN_NAP_NS, subscriber.patienceNs()));
                }
            }
        } catch (KestrelException e) {
            error = e.getMessage();
            hasExpired = e instanceof ExpiredException;
        }
    }

    /** Whether its place has expired while it read messages from before that time. */
    boolean expiredBefore(long wallNs) {
        return hasExpired && latest != null && latest.timeNs() < wallNs;
    }

    /** Another reader takes over what this one was owed. */
    void forgiveDebt() {
        owed = 0;
    }

    /** Reads up to a position that it is owed, and gives up only when it has stood still for that long. */
    void readTo(long position, long patienceNs) {
        owed = position;
        for (long before = -1; subscriber.position() > before && subscriber.position() < position; ) {
            long stood = subscriber.position();
            long endNs = System.nanoTime() + patienceNs;
            readWhile(() -> subscriber.position() == stood && System.nanoTime() < endNs);
            before = stood;
        }
    }

    @Override
    public void onMessage(Message m) {
        deliveries++;
        latest = new Event.Delivered(
                System.nanoTime(),
                m.number(),
                m.position(),
                m.nextPosition(),
                m.client(),
                m.seq(),
                m.timeNs(),
                Diary.digest(m.bytes()));
        diary.write(latest);
    }

    @Override
    public void onFellBehind(long position) {
        diary.write(new Event.FellBehind(System.nanoTime()));
    }

    @Override
    public void onCaughtUp(long position) {
        diary.write(new Event.CaughtUp(System.nanoTime()));
    }

    @Override
    public void close() {
        diary.write(new Event.Left(System.nanoTime(), subscriber.position(), owed, error));
        subscriber.close();
    }
}
