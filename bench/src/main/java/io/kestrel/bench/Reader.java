package io.kestrel.bench;

import io.kestrel.transport.Network;
import io.kestrel.transport.Worker;
import java.util.List;

/** Runs one row of subscribers, and shows its progress on the {@link Board}. */
abstract class Reader implements Worker {
    final Seating.Row row;
    final Readers.Room room;
    final Stopwatch stopwatch;
    final List<Seat> seats;
    private final Network network;

    Reader(Seating.Row row, Readers.Room room) {
        this.row = row;
        this.room = room;
        this.network = room.host().networks().get();
        this.stopwatch = new Stopwatch(room.briefing(), room.board());
        this.seats = row.places().stream()
                .map(place -> Seat.of(place, room, stopwatch))
                .toList();
    }

    static Reader of(Seating.Row row, Readers.Room room) {
        return row.kind() == Seating.Kind.GROUP ? new GroupReader(row, room) : new LoneReader(row, room);
    }

    @Override
    public final String name() {
        return "reader-" + row.index();
    }

    @Override
    public final Network network() {
        return network;
    }

    /** After the thread has ended. */
    final List<Receipt> finish() {
        leave();
        network.close();
        showProgress();
        return seats.stream().map(Seat::receipt).toList();
    }

    /** Closes the subscribers. */
    abstract void leave();

    /** Of the subscriber in that seat; negative until it has found the stream. */
    abstract long position(int seat);

    final void showProgress() {
        long delivered = 0;
        int behind = 0;
        long slowest = Long.MAX_VALUE - 1;
        for (int i = 0; i < seats.size(); i++) {
            Seat seat = seats.get(i);
            long position = position(i);
            seat.onPosition(position);
            slowest = seat.hasFailed ? slowest : Math.min(slowest, position);
            delivered += seat.count;
            behind += seat.isBehind() ? 1 : 0;
        }
        room.board().setProgress(row.index(), slowest, delivered, behind);
    }
}
