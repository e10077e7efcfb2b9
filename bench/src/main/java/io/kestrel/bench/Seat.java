package io.kestrel.bench;

import io.kestrel.client.Block;
import io.kestrel.client.GroupMember;
import io.kestrel.client.Message;
import io.kestrel.client.Subscriber;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.zip.CRC32C;

/** One subscriber's handler. It reads every byte that it asked for into a hash of its own, and shares nothing with its neighbours but a stopwatch. */
abstract class Seat implements GroupMember.Handler {
    private static final long STALL_NAP_NS = TimeUnit.MICROSECONDS.toNanos(200);

    final Seating.Place place;
    final Findings violations;
    /** Of the run's messages. Other threads read it only to show progress. */
    long count;

    volatile boolean hasFailed;

    private final Findings mishaps;
    private final Stopwatch stopwatch;
    private final Board board;
    private final int subscriber;
    private final int firstClient;
    private final int clients;
    private final long firstPosition;
    private final int timingMask;
    private final boolean isLaggard;
    private final List<Long> fellBehindNs = new ArrayList<>();
    private long startPosition = -1;
    private long reachedPosition = -1;
    private long caughtUp;

    Seat(Seating.Place place, Readers.Room room, Stopwatch stopwatch) {
        Briefing briefing = room.briefing();
        this.place = place;
        this.violations = room.violations();
        this.mishaps = room.mishaps();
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
            return place.takesBlocks() ? new Reference.OfBlocks(place, room) : new Reference(place, room);
        } else if (place.takesBlocks()) {
            return new OfBlocks(place, room, stopwatch);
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

    /** For its {@link Reader}'s thread. The first position that is not negative is where the subscriber joined the stream. */
    final void onPosition(long position) {
        startPosition = startPosition < 0 ? position : startPosition;
        reachedPosition = position;
    }

    /** Once the subscriber is closed. */
    final Receipt receipt() {
        return new Receipt(place, startPosition, reachedPosition, count, hash(), audit(), fellBehindNs, caughtUp);
    }

    /** As {@link Receipt#hash}. */
    long hash() {
        return 0;
    }

    /** As {@link Receipt#audit}. */
    Audit audit() {
        return null;
    }

    @Override
    public final void onFailure(RuntimeException why) {
        hasFailed = true;
        mishaps.add("subscriber " + subscriber + " was told: " + why.getMessage());
    }

    @Override
    public final void onFellBehind(long position) {
        fellBehindNs.add(board.nowNs());
    }

    @Override
    public final void onCaughtUp(long position) {
        caughtUp++;
    }

    /** Other threads ask only to show progress. */
    final boolean isBehind() {
        return fellBehindNs.size() > caughtUp;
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
        if (Payloads.carriesDueTime(message.length())) {
            stopwatch.record(message.buffer(), message.offset(), message.client(), message.seq());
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
        Audit audit() {
            return audit;
        }
    }

    /** Keeps a CRC32C of all the stream's bytes, headers and records included. */
    private static final class OfBlocks extends Seat implements GroupMember.BlockHandler {
        private final CRC32C checksum = new CRC32C();
        private final Subscriber.Handler sampler = this::timeIfSampled;

        OfBlocks(Seating.Place place, Readers.Room room, Stopwatch stopwatch) {
            super(place, room, stopwatch);
        }

        @Override
        public void onBlock(Block block) {
            int messages = block.messages();
            dawdleIfTold(Math.max(1, messages));
            block.addTo(checksum);
            if (countAndSample(messages)) {
                // Counted again, to find the message that is to be timed.
                count -= messages;
                block.forEach(sampler);
            }
        }

        @Override
        long hash() {
            return checksum.getValue();
        }

        private void timeIfSampled(Message message) {
            if (countAndSample(1) && isOfRun(message)) {
                time(message);
            }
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
        long hash() {
            return sum;
        }

        private void complainOfOrder(long position) {
            violations.add("subscriber " + place.subscriber() + " got position " + position + " after " + lastPosition);
        }
    }
}
