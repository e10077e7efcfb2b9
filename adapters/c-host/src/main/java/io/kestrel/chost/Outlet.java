package io.kestrel.chost;

import java.nio.charset.StandardCharsets;

/** The ring of records from the relay to one library. Whatever that library says it has consumed, no write leaves its own region. */
final class Outlet {
    /** The order is c/src/region.h's, from 1. */
    enum Kind {
        OPENED,
        ENDED,
        OBSTACLE,
        SEQUENCED,
        REFUSED,
        UNKNOWN,
        ENTRY,
        PROGRESS
    }

    static final int HEADER_BYTES = 8;

    private static final int MAX_TEXT_BYTES = 1000;
    /** Kept for the record that ends the session. */
    private static final int RESERVE_BYTES = HEADER_BYTES + MAX_TEXT_BYTES;

    private final Region region;
    private final int start;
    private final int capacity;
    private long produced;
    private long published;
    /** The library had left room up to here when it was last asked. */
    private long limit;

    private String obstacle = "";

    /** The hello must have been copied, or not be needed, since this may overwrite it. */
    Outlet(Region region) {
        boolean reads = Hello.isSubscribers(region);
        this.region = region;
        this.start = reads ? Region.LARGE_RING : Region.SMALL_RING;
        this.capacity = reads ? Region.LARGE_RING_BYTES : Region.SMALL_RING_BYTES;
        this.limit = (long) capacity - RESERVE_BYTES;
    }

    long produced() {
        return produced;
    }

    boolean hasRoom(int bytes) {
        if (produced + bytes > limit) {
            long consumed = region.consumed();
            if (consumed < produced - capacity || consumed > produced) {
                throw Ending.damaged();
            }
            limit = consumed + capacity - RESERVE_BYTES;
        }
        return produced + bytes <= limit;
    }

    /** Returns the record's offset in the region. Its length includes the header. A library that keeps to its limits leaves room. */
    int claim(Kind kind, int detail, int length) {
        if (!hasRoom(Region.padded(length))) {
            throw Ending.damaged();
        }
        return append(kind, detail, length);
    }

    /** Says why the session is not served, or with an empty text that it is. A repeat is left out, and so is one that finds no room. */
    void putObstacle(String text) {
        if (!text.equals(obstacle) && hasRoom(Region.OVERHANG_BYTES + RESERVE_BYTES)) {
            obstacle = text;
            putText(Kind.OBSTACLE, 0, text);
        }
    }

    /** As {@link #claim}, for the record that also ends any obstacle. */
    int claimOpened(int length) {
        obstacle = "";
        return claim(Kind.OPENED, 0, length);
    }

    void putEnd(Ending ending) {
        putText(Kind.ENDED, ending.why.code(), ending.getMessage());
    }

    void publish() {
        if (published != produced) {
            published = produced;
            region.publish(produced);
        }
    }

    private void putText(Kind kind, int detail, String text) {
        byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
        int length = Math.min(bytes.length, MAX_TEXT_BYTES);
        region.buffer.putBytes(append(kind, detail, HEADER_BYTES + length) + HEADER_BYTES, bytes, 0, length);
    }

    private int append(Kind kind, int detail, int length) {
        int at = start + (int) (produced & (capacity - 1));
        region.buffer.putLong(at, (long) detail << 48 | (kind.ordinal() + 1L) << 32 | length);
        produced += Region.padded(length);
        return at;
    }
}
