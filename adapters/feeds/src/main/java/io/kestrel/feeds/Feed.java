package io.kestrel.feeds;

import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.UUID;

/**
 * Which messages a feed has, and the names of its sessions. A session is one feed in one history of one stream, in which a number
 * always means the same bytes. Its name is the same on every relay and in both protocols.
 *
 * @param stripsTrailer whether the client is a service, whose outputs are to be sent without their {@linkplain io.kestrel.service.Output trailer}
 */
public record Feed(int client, boolean stripsTrailer) {
    public static final int SESSION_CHARACTERS = 10;

    private static final String DIGITS = "0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz";
    private static final long CLIENT_IDS = 1L << 31;
    /** What nine digits hold beside the client ID: about 6.3 million. */
    private static final long HISTORY_HASHES = Math.powExact((long) DIGITS.length(), 9) / CLIENT_IDS;

    public Feed {
        if (client < 0) {
            throw new IllegalArgumentException("Client IDs start at 0.");
        }
    }

    /**
     * The feed that a login asks for: {@code M12} for client 12's messages, {@code R12} for them without trailers, or a session's name. No name of
     * a SoupBinTCP publisher or reader starts with one of these letters.
     */
    public static Optional<Feed> parse(String name) {
        if (name.matches("[MR]\\d{1,9}")) {
            return Optional.of(new Feed(Integer.parseInt(name.substring(1)), name.startsWith("R")));
        }
        if (!isSession(name)) {
            return Optional.empty();
        }
        long value = name.chars()
                .skip(1)
                .mapToLong(DIGITS::indexOf)
                .reduce(0, (high, digit) -> high * DIGITS.length() + digit);
        return Optional.of(new Feed((int) (value % CLIENT_IDS), name.startsWith("S")));
    }

    /** Whether that name stands for one session, and not for whichever is the present one. */
    public static boolean isSession(String name) {
        return name.matches("[NS]\\p{Alnum}{9}");
    }

    /** Receivers save this name, so a later release must compute the same. */
    String sessionIn(long streamId, long historyId) {
        byte[] both = ByteBuffer.allocate(2 * Long.BYTES)
                .putLong(streamId)
                .putLong(historyId)
                .array();
        long hash = Math.floorMod(UUID.nameUUIDFromBytes(both).getLeastSignificantBits(), HISTORY_HASHES);
        StringBuilder name = new StringBuilder();
        for (long value = hash * CLIENT_IDS + client;
                name.length() < SESSION_CHARACTERS - 1;
                value /= DIGITS.length()) {
            name.append(DIGITS.charAt((int) (value % DIGITS.length())));
        }
        return name.append(stripsTrailer ? 'S' : 'N').reverse().toString();
    }
}
