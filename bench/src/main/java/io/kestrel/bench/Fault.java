package io.kestrel.bench;

import io.kestrel.client.KestrelException;
import io.kestrel.client.os.Quantities;
import java.util.Arrays;
import java.util.Locale;
import java.util.stream.Collectors;

/**
 * Something that goes wrong on purpose.
 *
 * @param forNs how long it lasts, or {@link #UNSAID}
 */
public record Fault(long atNs, Kind kind, long forNs) {
    static final long UNSAID = -1;

    /** What goes wrong. */
    public enum Kind {
        KILL_LEADER,
        PAUSE_LEADER,
        ISOLATE_LEADER,
        STEP_DOWN,
        KILL_FOLLOWER,
        PAUSE_FOLLOWER,
        WIPE_FOLLOWER,
        SLOW_FOLLOWER_DISK,
        KILL_RELAY,
        PAUSE_RELAYS,
        KILL_SERVICE,
        PAUSE_READERS,
        STALL_SUBSCRIBER,
        SLOW_SUBSCRIBER,
        SCATTER_SUBSCRIBERS,
        DROP_FOR_ALL_SUBSCRIBERS,
        NAK_WITHOUT_END;

        /** Whether it acts on a node's process, which the run must therefore have started. */
        boolean strikesNode() {
            return strikesLeader()
                    || this == KILL_FOLLOWER
                    || this == PAUSE_FOLLOWER
                    || this == WIPE_FOLLOWER
                    || this == SLOW_FOLLOWER_DISK;
        }

        boolean strikesLeader() {
            return this == KILL_LEADER || this == PAUSE_LEADER || this == ISOLATE_LEADER;
        }

        String word() {
            return name().toLowerCase(Locale.ROOT).replace('_', '-');
        }
    }

    /** Reads {@code AT:WHAT[:FOR]}. */
    public static Fault parse(String text) {
        String[] parts = text.split(":", -1);
        for (Kind kind : Kind.values()) {
            if ((parts.length == 2 || parts.length == 3) && kind.word().equals(parts[1])) {
                long forNs = parts.length == 3 ? Quantities.durationNs(parts[2]) : UNSAID;
                return new Fault(Quantities.durationNs(parts[0]), kind, forNs);
            }
        }
        throw new KestrelException("'" + text + "' is not a fault; write AT:WHAT[:FOR], where WHAT is one of "
                + Arrays.stream(Kind.values()).map(Kind::word).collect(Collectors.joining(", ")) + ".");
    }

    @Override
    public String toString() {
        String length = forNs == UNSAID ? "" : ":" + Quantities.formatDuration(forNs);
        return Quantities.formatDuration(atNs) + ":" + kind.word() + length;
    }
}
