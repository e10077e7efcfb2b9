package io.kestrel.moldudp64;

import io.kestrel.feeds.Feed;
import java.nio.charset.StandardCharsets;
import java.util.UUID;
import org.agrona.DirectBuffer;

/**
 * The names of a line's sessions in one history. A message that the line cannot carry ends a session, and the next session starts with
 * the number after it. Numbers never start again, so each means the same bytes under all of these names.
 *
 * <p>The first session has the feed's own name. A later one's name is its first number plus a hash of that name, so every relay computes the
 * same, and can check a name without knowing where the earlier sessions ended.
 */
final class Sessions {
    private static final int RADIX = 36;
    private static final int DIGITS = Feed.SESSION_CHARACTERS - 1;
    private static final long NAMES = Math.powExact((long) RADIX, DIGITS);
    /** No name of a SoupBinTCP session starts with this. */
    private static final byte LATER = 'L';

    private final byte[] first;
    private final long hash;

    Sessions(String firstName) {
        this.first = firstName.getBytes(StandardCharsets.US_ASCII);
        this.hash = Math.floorMod(UUID.nameUUIDFromBytes(first).getLeastSignificantBits(), NAMES);
    }

    /** Of the session that starts with that number. Receivers save it, so a later release must compute the same. */
    byte[] name(long start) {
        if (start == 1) {
            return first;
        }
        byte[] name = new byte[Feed.SESSION_CHARACTERS];
        name[0] = LATER;
        long value = (hash + start) % NAMES;
        for (int i = DIGITS; i > 0; i--, value /= RADIX) {
            name[i] = (byte) Character.toUpperCase(Character.forDigit((int) (value % RADIX), RADIX));
        }
        return name;
    }

    /** The first number of the session that the packet names, or 0 if it is no such name. Another history's name gives a number far beyond the feed's end. */
    long startOf(DirectBuffer packet, int at) {
        if (packet.getByte(at) != LATER) {
            return Packet.hasSession(packet, at, first) ? 1 : 0;
        }
        long value = 0;
        for (int i = 1; i <= DIGITS; i++) {
            int digit = Character.digit(packet.getByte(at + i), RADIX);
            if (digit < 0) {
                return 0;
            }
            value = value * RADIX + digit;
        }
        return Math.floorMod(value - hash, NAMES);
    }
}
