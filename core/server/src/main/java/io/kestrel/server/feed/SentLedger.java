package io.kestrel.server.feed;

import io.kestrel.transport.SendWindow;

/**
 * Translates between the stream's positions, in which a reader speaks, and the <i>offsets</i> of its {@link SendWindow}, which
 * count bytes sent. For a filtered reader it has a point for the end of each datagram that is on its way, and interpolates between
 * those. Beyond the last point the two grow alike, so for a reader of the whole stream, which has no points, they are equal.
 */
final class SentLedger {
    /** Enough for a far reader's room in full datagrams. A reader that acknowledges nothing can cost no more. */
    private static final int MAX_POINTS = 30_000;

    /** Rings, whose length is a power of two. Both rise from the point {@link #first} to the point {@link #last}. */
    private long[] positions = new long[2];

    private long[] offsets = new long[2];
    private int first;
    private int last;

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

    boolean isFull() {
        return last - first >= MAX_POINTS;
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
        if (last - first + 1 == positions.length) {
            positions = doubled(positions);
            offsets = doubled(offsets);
        }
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

    /** Two copies end to end, so that each point is found under the longer mask too. */
    private static long[] doubled(long[] ring) {
        long[] longer = new long[2 * ring.length];
        System.arraycopy(ring, 0, longer, 0, ring.length);
        System.arraycopy(ring, 0, longer, ring.length, ring.length);
        return longer;
    }
}
