package io.kestrel.archive;

import io.kestrel.log.Batch;
import io.kestrel.log.From;
import io.kestrel.log.Geometry;
import io.kestrel.log.Memory;
import io.kestrel.log.Place;
import java.util.function.Predicate;
import org.agrona.concurrent.UnsafeBuffer;

/** Finds a place in the stream by bisecting over the strides, each of which starts with its time and message count. */
public final class Seeker {
    private static final long NONE = -1;
    /** Damage that no listing shows is walked stride by stride, as a sound one may lie anywhere in it. This bounds that walk. */
    private static final int MISSES_BEFORE_GALLOPING = 1024;

    private final StreamReader reader;
    private final Geometry geometry;
    private final UnsafeBuffer stride;
    private final Batch batch = new Batch();

    public Seeker(StreamReader reader, Memory memory) {
        this.reader = reader;
        this.geometry = reader.geometry();
        this.stride = memory.allocate(geometry.strideBytes());
    }

    /** The answer to a search that ended at a read with that result of {@link StreamReader#read}. */
    public static Place failure(long readResult) {
        return Place.failure(readResult == StreamReader.MISSING ? Place.Result.MISSING : Place.Result.UNAVAILABLE, 0);
    }

    /** Says {@code EXPIRED} of whatever is before this reader's oldest position. The caller must find out whether it has. */
    public Place find(From from) {
        long oldest = reader.oldest();
        long commit = reader.commit();
        if (commit <= oldest) {
            return failure(StreamReader.UNREADABLE);
        }
        return switch (from.kind()) {
            case START -> Place.at(oldest);
            case LIVE -> Place.at(commit);
            case POSITION -> findPosition(from.value(), oldest, commit);
            case TIME -> findTime(from.value(), oldest, commit);
            case NUMBER -> findNumber(from.value(), oldest, commit);
            // The strides are not in the order of any one client's numbers.
            case SEQ -> failure(StreamReader.UNREADABLE);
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
        int bytes = reader.read(geometry.strideStart(position), stride);
        if (!scan(bytes, at -> at.end() > position)) {
            return failure(bytes);
        }
        boolean found = batch.position() == position;
        while (!found && batch.nextFrame()) {
            found = batch.framePosition() == position || batch.frameEnd() == position;
        }
        return new Place(found ? Place.Result.FOUND : Place.Result.NOT_A_MESSAGE, batch.position(), position);
    }

    /** The place may be a little early, as the reader skips what is stamped before its time. */
    private Place findTime(long timeNs, long oldest, long commit) {
        long start = lastStrideWhere(at -> at.timeNs() < timeNs, oldest, commit);
        int bytes = start < 0 ? (int) start : reader.read(start, stride);
        if (bytes < 0) {
            return failure(bytes);
        }
        // Equal is not enough: messages with that very time may have expired.
        if (oldest > 0 && batch.wrap(stride, 0).timeNs() >= timeNs) {
            return Place.failure(Place.Result.EXPIRED, oldest);
        }
        if (scan(bytes, at -> at.timeNs() >= timeNs)) {
            return Place.at(batch.position());
        }
        return start + bytes < commit ? Place.at(start) : Place.failure(Place.Result.AHEAD, commit);
    }

    private Place findNumber(long number, long oldest, long commit) {
        long start = lastStrideWhere(at -> at.messagesBefore() < number, oldest, commit);
        int bytes = start < 0 ? (int) start : reader.read(start, stride);
        if (bytes < 0) {
            return failure(bytes);
        }
        long passed = batch.wrap(stride, 0).messagesBefore();
        if (passed >= number) {
            return number < 1 ? Place.failure(Place.Result.NOT_A_MESSAGE, oldest) : Place.expired(oldest, passed);
        }
        for (int offset = 0; offset < bytes; offset += batch.length()) {
            batch.wrap(stride, offset);
            while (batch.nextFrame()) {
                if (batch.isMessage() && ++passed == number) {
                    return new Place(Place.Result.FOUND, batch.position(), batch.framePosition());
                }
            }
        }
        if (passed + 1 == number) {
            return Place.at(start + bytes);
        }
        return start + bytes < commit ? failure(StreamReader.MISSING) : Place.failure(Place.Result.AHEAD, commit);
    }

    /**
     * Or the oldest if there is none; or the negative result of a read that failed. Strides that are missing are passed
     * over, so that a hole in the cold tier fails only the searches whose answer is in it.
     */
    private long lastStrideWhere(Predicate<Batch> holds, long oldest, long commit) {
        long low = oldest;
        long high = geometry.strideStart(commit - 1);
        long beyond = NONE;
        while (low < high) {
            long middle = geometry.strideEnd(low + (high - low - 1) / 2);
            long probe = middle;
            int bytes = reader.readAsHint(probe, stride);
            for (int misses = 0; bytes == StreamReader.MISSING && probe < high; misses++) {
                long step = (long) geometry.strideBytes() << Math.max(0, misses - MISSES_BEFORE_GALLOPING);
                probe = Math.min(high, Math.max(probe + step, reader.nextAfterMissing(probe)));
                bytes = reader.readAsHint(probe, stride);
            }
            if (bytes == StreamReader.MISSING) {
                high = middle - geometry.strideBytes();
            } else if (bytes < 0) {
                return bytes;
            } else if (holds.test(batch.wrap(stride, 0))) {
                low = probe;
            } else {
                beyond = probe;
                high = middle - geometry.strideBytes();
            }
        }
        int lowBytes = low == oldest ? 0 : confirm(low, holds);
        int beyondBytes = beyond == NONE ? 0 : confirm(beyond, holds.negate());
        return lowBytes < 0 ? lowBytes : beyondBytes < 0 ? beyondBytes : low;
    }

    /**
     * Repeats a probe on proven bytes, and returns a negative result unless they bear it out. Proving hashes a whole segment, so
     * it is done only for the two probes that enclose the answer. The stream is in order, so those two imply the others.
     */
    private int confirm(long probe, Predicate<Batch> expected) {
        int bytes = reader.read(probe, stride);
        return bytes < 0 || expected.test(batch.wrap(stride, 0)) ? bytes : StreamReader.UNREADABLE;
    }

    /** Leaves {@link #batch} at the stride's first batch that is wanted. */
    private boolean scan(int bytes, Predicate<Batch> wanted) {
        for (int offset = 0; offset < bytes; offset += batch.length()) {
            if (wanted.test(batch.wrap(stride, offset))) {
                return true;
            }
        }
        return false;
    }
}
