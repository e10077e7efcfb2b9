package io.kestrel.archive;

import io.kestrel.log.Batch;
import io.kestrel.log.Frame;
import io.kestrel.log.From;
import io.kestrel.log.Geometry;
import io.kestrel.log.Memory;
import io.kestrel.log.Place;
import java.util.function.Predicate;
import org.agrona.concurrent.UnsafeBuffer;

/** Finds a place in the stream by bisecting over the strides, each of which starts with its time and message count. */
public final class Seeker {
    private final StreamReader reader;
    private final Geometry geometry;
    private final UnsafeBuffer stride;
    private final Batch batch = new Batch();

    public Seeker(StreamReader reader, Memory memory) {
        this.reader = reader;
        this.geometry = reader.geometry();
        this.stride = memory.allocate(geometry.strideBytes());
    }

    public Place find(From from) {
        long oldest = reader.oldest();
        long commit = reader.commit();
        if (commit <= oldest) {
            return unavailable();
        }
        return switch (from.kind()) {
            case START -> Place.at(oldest);
            case LIVE -> Place.at(commit);
            case POSITION -> findPosition(from.value(), oldest, commit);
            case TIME -> findTime(from.value(), oldest, commit);
            case NUMBER -> findNumber(from.value(), oldest, commit);
        };
    }

    private Place findPosition(long position, long oldest, long commit) {
        if (position < 0) {
            return Place.failure(Place.Result.NOT_A_MESSAGE, position);
        }
        if (position < oldest) {
            return Place.failure(Place.Result.EXPIRED, oldest);
        }
        if (position >= commit) {
            return position == commit ? Place.at(commit) : Place.failure(Place.Result.AHEAD, commit);
        }
        if (!scan(geometry.strideStart(position), at -> at.end() > position)) {
            return unavailable();
        }
        boolean found = batch.position() == position;
        while (!found && batch.nextFrame()) {
            found = batch.framePosition() == position || batch.frameEnd() == position;
        }
        return new Place(found ? Place.Result.FOUND : Place.Result.NOT_A_MESSAGE, batch.position(), position);
    }

    /** A time that has not come yet is found at the end; the reader then skips what is too early. */
    private Place findTime(long timeNs, long oldest, long commit) {
        long start = lastStrideWhere(at -> at.timeNs() < timeNs, oldest, commit);
        if (start < 0) {
            return unavailable();
        }
        // Equal is not enough: messages with that very time may have expired.
        if (oldest > 0 && batch.timeNs() >= timeNs) {
            return Place.failure(Place.Result.EXPIRED, oldest);
        }
        return Place.at(scan(start, at -> at.timeNs() >= timeNs) ? batch.position() : start);
    }

    private Place findNumber(long number, long oldest, long commit) {
        long start = lastStrideWhere(at -> at.messagesBefore() < number, oldest, commit);
        int bytes = start < 0 ? -1 : reader.read(start, stride);
        if (bytes < 0) {
            return unavailable();
        }
        long passed = batch.wrap(stride, 0).messagesBefore();
        if (passed >= number) {
            return Place.failure(number < 1 ? Place.Result.NOT_A_MESSAGE : Place.Result.EXPIRED, oldest);
        }
        for (int offset = 0; offset < bytes; offset += batch.length()) {
            batch.wrap(stride, offset);
            while (batch.nextFrame()) {
                if (batch.type() == Frame.MESSAGE && ++passed == number) {
                    return new Place(Place.Result.FOUND, batch.position(), batch.framePosition());
                }
            }
        }
        return passed + 1 == number ? Place.at(start + bytes) : Place.failure(Place.Result.AHEAD, commit);
    }

    /** Or the oldest if there is none; negative if one cannot be read. Leaves {@link #batch} at its first batch. */
    private long lastStrideWhere(Predicate<Batch> holds, long oldest, long commit) {
        long low = oldest;
        long high = geometry.strideStart(commit - 1);
        while (low < high) {
            long middle = geometry.strideEnd(low + (high - low - 1) / 2);
            if (reader.read(middle, stride) < 0) {
                return -1;
            }
            if (holds.test(batch.wrap(stride, 0))) {
                low = middle;
            } else {
                high = middle - geometry.strideBytes();
            }
        }
        return scan(low, at -> true) ? low : -1;
    }

    /** Leaves {@link #batch} at the stride's first batch that is wanted. */
    private boolean scan(long start, Predicate<Batch> wanted) {
        int bytes = reader.read(start, stride);
        for (int offset = 0; offset < bytes; offset += batch.length()) {
            if (wanted.test(batch.wrap(stride, offset))) {
                return true;
            }
        }
        return false;
    }

    private static Place unavailable() {
        return Place.failure(Place.Result.UNAVAILABLE, 0);
    }
}
