package io.kestrel.archive;

import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** How long the archive's room will last, from how fast it has shrunk lately, and when to say so. */
public final class Forecast {
    static final long NEVER = Long.MAX_VALUE;

    private static final long SHORTEST_WINDOW_NS = TimeUnit.SECONDS.toNanos(1);
    private static final long WINDOW_NS = TimeUnit.MINUTES.toNanos(10);
    private static final long NOTICE_NS = TimeUnit.DAYS.toNanos(1);
    private static final long REMINDER_NS = TimeUnit.MINUTES.toNanos(10);

    private record Sample(long atNs, long roomBytes) {}

    private Sample older;
    private Sample newer;
    private Sample warned;
    private long timeLeftNs = NEVER;

    /** Returns whether a warning is due: at first, each time that the room has halved, and as a reminder. */
    boolean update(long roomBytes, long usableBytes, long nowNs) {
        if (older == null || roomBytes > older.roomBytes) {
            older = new Sample(nowNs, roomBytes);
            newer = older;
        } else if (nowNs - newer.atNs >= WINDOW_NS) {
            older = newer;
            newer = new Sample(nowNs, roomBytes);
        }
        long lostBytes = older.roomBytes - roomBytes;
        boolean shrinks = lostBytes > 0 && nowNs - older.atNs >= SHORTEST_WINDOW_NS;
        timeLeftNs =
                roomBytes == 0 ? 0 : shrinks ? (long) ((double) roomBytes / lostBytes * (nowNs - older.atNs)) : NEVER;
        if (roomBytes >= usableBytes / 2) {
            // Room that hovers about the half is not news each time.
            warned = roomBytes >= usableBytes / 4 * 3 ? null : warned;
            return false;
        }
        boolean low = timeLeftNs < NOTICE_NS || roomBytes < usableBytes / 10;
        boolean halved = warned != null && roomBytes <= warned.roomBytes / 2 && warned.roomBytes > usableBytes / 100;
        boolean ranOut = warned != null && roomBytes == 0 && warned.roomBytes > 0;
        if (low && (warned == null || halved || ranOut || nowNs - warned.atNs >= REMINDER_NS)) {
            warned = new Sample(nowNs, roomBytes);
            return true;
        }
        return false;
    }

    /** How the room has shrunk so far says nothing of the stream's rate. */
    void restart() {
        older = null;
        timeLeftNs = NEVER;
    }

    long timeLeftNs() {
        return timeLeftNs;
    }

    String describe() {
        if (timeLeftNs == NEVER) {
            return "when that is used";
        }
        return "in about " + roughly(Duration.ofNanos(timeLeftNs)) + " at this rate";
    }

    /** That span in words, in the largest unit of which it has at least two. */
    public static String roughly(Duration span) {
        if (span.toHours() >= 2) {
            return span.toDays() >= 2 ? span.toDays() + " days" : span.toHours() + " hours";
        }
        return span.toMinutes() >= 2 ? span.toMinutes() + " minutes" : span.toSeconds() + " seconds";
    }
}
