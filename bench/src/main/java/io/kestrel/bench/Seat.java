package io.kestrel.bench;

import io.kestrel.client.Message;
import io.kestrel.client.Subscriber;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.agrona.DirectBuffer;

/** One subscriber's handler. It reads every byte that it asked for into a hash of its own, and shares nothing with its neighbours but a stopwatch. */
abstract class Seat implements Subscriber.Handler {
    private static final long STALL_NAP_NS = TimeUnit.MICROSECONDS.toNanos(200);

    final Seating.Place place;
    final Findings violations;
    /** Of the run's messages. Other threads read it only to show progress. */
    long count;

    private final Stopwatch stopwatch;
    private final Board board;
    private final int subscriber;
    private final int firstClient;
    private final int clients;
    private final long firstPosition;
    private final int timingMask;
    private final boolean isLaggard;
    private long fellBehind;
    private long caughtUp;

    Seat(Seating.Place place, Readers.Room room, Stopwatch stopwatch) {
        Briefing briefing = room.briefing();
        this.place = place;
        this.violations = room.violations();
        this.stopwatch = stopwatch;
        this.board = room.board();
        this.subscriber = place.subscriber();
        this.firstClient = briefing.firstClient();
        this.clients = briefing.clients();
        this.firstPosition = briefing.firstPosition();
        this.timingMask = briefing.timingMask();
        this.isLaggard = briefing.hasLaggard() && subscriber == 0;
    }

    static Seat of(Seating.Place place, Readers.Room room, Stopwatch stopwatch) {
        if (place.subscriber() == Seating.REFERENCE) {
            return new Reference(place, room);
        }
        return place.topics().length > 0 ? new OfTopics(place, room, stopwatch) : new Whole(place, room, stopwatch);
    }

    /** All that is known of a message, as a term for a sum. */
    static long term(Message message, long digest) {
        return Payloads.mix(Payloads.absorb(digest, message.position(), message.seq()) + message.client());
    }

    static long digest(Message message) {
        return Payloads.digest(message.topic(), message.buffer(), message.offset(), message.length());
    }

    /** Notes where the subscriber joined the stream. */
    void onLocated(long position) {}

    /** Once its thread has ended. */
    abstract Receipt receipt(long position);

    final Receipt receipt(long position, long hash, Audit audit) {
        return new Receipt(place, position, count, hash, audit, fellBehind, caughtUp);
    }

    @Override
    public final void onFellBehind(long position) {
        fellBehind++;
    }

    @Override
    public final void onCaughtUp(long position) {
        caughtUp++;
    }

    final boolean isOfRun(Message message) {
        return Integer.compareUnsigned(message.client() - firstClient, clients) < 0
                && message.position() >= firstPosition;
    }

    /** Call it before the bytes are read, so that a message torn during the stall would show. */
    final void dawdleIfTold(int messages) {
        if (isLaggard && board.dawdleNs() > 0) {
            long startNs = System.nanoTime();
            for (long eachNs; (System.nanoTime() - startNs) / messages < (eachNs = board.dawdleNs()); ) {
                if (eachNs > STALL_NAP_NS) {
                    LockSupport.parkNanos(STALL_NAP_NS);
                }
            }
        }
    }

    /** Counts that many deliveries, and returns whether one of them is to be timed. */
    final boolean countAndSample(int messages) {
        count += messages;
        return (count + subscriber & timingMask) < messages;
    }

    final void time(Message message) {
        DirectBuffer buffer = message.buffer();
        if (Payloads.carriesDueTime(message.length())) {
            stopwatch.record(buffer, message.offset(), message.client(), message.seq());
        }
    }

    /** Reads every message, one by one. */
    private static final class Whole extends Seat {
        private final Audit audit;

        Whole(Seating.Place place, Readers.Room room, Stopwatch stopwatch) {
            super(place, room, stopwatch);
            this.audit = room.newAudit(place.subscriber());
        }

        @Override
        public void onMessage(Message message) {
            dawdleIfTold(1);
            if (isOfRun(message)) {
                audit.onDelivered(message.client(), message.seq(), message.position(), digest(message));
                if (countAndSample(1)) {
                    time(message);
                }
            }
        }

        @Override
        void onLocated(long position) {
            audit.onLocated(position);
        }

        @Override
        Receipt receipt(long position) {
            return receipt(position, 0, audit);
        }
    }

    /** Its sum says which messages it was given, and it checks their order as it goes. */
    private static final class OfTopics extends Seat {
        private long lastPosition = -1;
        private long sum;

        OfTopics(Seating.Place place, Readers.Room room, Stopwatch stopwatch) {
            super(place, room, stopwatch);
        }

        @Override
        public void onMessage(Message message) {
            dawdleIfTold(1);
            if (isOfRun(message)) {
                long position = message.position();
                if (position <= lastPosition) {
                    complainOfOrder(position);
                }
                lastPosition = position;
                sum += term(message, digest(message));
                if (countAndSample(1)) {
                    time(message);
                }
            }
        }

        @Override
        Receipt receipt(long position) {
            return receipt(position, sum, null);
        }

        private void complainOfOrder(long position) {
            violations.add("subscriber " + place.subscriber() + " got position " + position + " after " + lastPosition);
        }
    }
}
