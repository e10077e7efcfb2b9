package io.kestrel.server.feed;

import io.kestrel.log.Budget;
import io.kestrel.log.Invariant;
import io.kestrel.transport.SendWindow;

/**
 * Translates between the stream's positions, in which a reader speaks, and the <i>offsets</i> of its {@link SendWindow}, which
 * count bytes sent. For a filtered reader it has a point for the end of each datagram that is on its way, and interpolates between
 * those. Beyond the last point the two grow alike, so for a reader of the whole stream, which has no points, they are equal.
 *
 * <p>All but the first few points are borrowed from the process's {@link Budget}. While there is no room for another, the reader is sent
 * nothing new, so one that acknowledges nothing can cost no more.
 */
final class SentLedger {
    /** A session always has room for so many. It counts them in its own reservation. */
    static final int MIN_POINTS = 64;

    /** Enough for a far reader's room in full datagrams. */
    private static final int MAX_POINTS = 1 << 15;

    private static final int POINT_BYTES = 2 * Long.BYTES;

    /** A ring is halved only once it has been at most a quarter full for so many calls of {@link #trim}, so that a steady flow allocates nothing. */
    private static final int SLACK_TRIMS = 10;

    private final Budget.Loan loan;

    /** Rings, whose length is a power of two. Both rise from the point {@link #first} to the point {@link #last}. */
    private long[] positions = new long[2];

    private long[] offsets = new long[2];
    private int first;
    private int last;

    /** While this is set, the rings are kept half empty, so that they can be halved. */
    private boolean owesHalf;

    private int slackTrims;

    SentLedger(Budget budget) {
        this.loan = budget.newLoan();
    }

    void restart() {
        first = last;
        set(0, 0);
    }

    /** A datagram of so many bytes has covered the stream from the position of that offset to {@code end}. */
    void add(long offset, int bytes, long end) {
        if (offset > at(offsets, last)) {
            // The window has jumped to where the reader is, so nothing is on its way.
            long position = positionOf(offset);
            first = last;
            set(position, offset);
        }
        append(end, offset + bytes);
    }

    /** Whether another datagram may be {@linkplain #add added}. It borrows the room for that if it must. */
    boolean makeRoom() {
        slackTrims = 4 * points() > positions.length ? 0 : slackTrims;
        if (owesHalf) {
            return points() < positions.length / 2;
        }
        return points() < positions.length || (positions.length < MAX_POINTS && resize(2 * positions.length));
    }

    /** Called at intervals. Gives back half of the rings if they have been slack for long, or are more than a fair share. */
    void trim() {
        slackTrims = 4 * points() > positions.length ? 0 : Math.min(SLACK_TRIMS, slackTrims + 1);
        owesHalf = positions.length > MIN_POINTS && (slackTrims == SLACK_TRIMS || loan.bytes() > loan.fairBytes());
        if (owesHalf && points() <= positions.length / 2) {
            owesHalf = !resize(positions.length / 2);
        }
    }

    void close() {
        loan.resize(0);
    }

    /** Nothing before that offset will be asked about again. */
    void forgetBefore(long offset) {
        first = pointBefore(offsets, offset);
    }

    /** Rounds down. Like the next, this answers for anything that has been forgotten as for the first point. */
    long offsetOf(long position) {
        return translate(positions, offsets, position);
    }

    long positionOf(long offset) {
        return translate(offsets, positions, offset);
    }

    /** The first offset whose position is at least that. */
    long offsetAfter(long position) {
        long offset = offsetOf(position);
        return positionOf(offset) < position ? offset + 1 : offset;
    }

    /** Where the datagram that holds that offset ends. */
    long datagramEnd(long offset) {
        return at(offsets, pointBefore(offsets, offset) + 1);
    }

    private long translate(long[] from, long[] to, long value) {
        int point = pointBefore(from, value);
        long beyond = Math.max(0, value - at(from, point));
        if (point == last) {
            return at(to, point) + Math.min(beyond, Long.MAX_VALUE - at(to, point));
        }
        return at(to, point) + beyond * (at(to, point + 1) - at(to, point)) / (at(from, point + 1) - at(from, point));
    }

    /** Binary search for the last point that does not exceed the value, or else the first. */
    private int pointBefore(long[] values, long value) {
        int point = at(values, last) <= value ? last : first;
        for (int left = last - point + 1; left > 1; left -= left / 2) {
            point += at(values, point + left / 2) <= value ? left / 2 : 0;
        }
        return point;
    }

    private void append(long position, long offset) {
        Invariant.requireAtMost(points() + 1, positions.length, "a datagram is sent only if the ledger has room");
        last++;
        set(position, offset);
    }

    private void set(long position, long offset) {
        positions[last & positions.length - 1] = position;
        offsets[last & offsets.length - 1] = offset;
    }

    private static long at(long[] ring, int point) {
        return ring[point & ring.length - 1];
    }

    private int points() {
        return last - first + 1;
    }

    private boolean resize(int length) {
        boolean isGranted = loan.resize(length > MIN_POINTS ? (long) length * POINT_BYTES : 0);
        if (isGranted) {
            positions = resized(positions, length);
            offsets = resized(offsets, length);
        }
        return isGranted;
    }

    private long[] resized(long[] ring, int length) {
        long[] other = new long[length];
        for (int point = first; point != last + 1; point++) {
            other[point & length - 1] = at(ring, point);
        }
        return other;
    }
}
