package io.kestrel.soupbintcp;

import java.util.HexFormat;
import java.util.Optional;

/**
 * The name of a reading session, which is the same on all of a cluster's relays.
 *
 * @param isTimed whether each message is preceded by the time at which it was sequenced
 */
record ReaderName(long clusterId, boolean isTimed) {
    private static final String TIMED = "TIMED";
    private static final int HEX_DIGITS = 9;

    /** Empty if that session is not one of this cluster's reading sessions. */
    static Optional<ReaderName> parse(String session, long clusterId) {
        ReaderName plain = new ReaderName(clusterId, false);
        ReaderName timed = new ReaderName(clusterId, true);
        if (session.isEmpty() || session.equalsIgnoreCase(plain.text())) {
            return Optional.of(plain);
        }
        // A timed session lets a reader judge a message's age itself, which the relay cannot do for what waits in the
        // reader's
        // socket. It is not the default, as a standard client takes the whole packet for the message. Use it for any
        // reader
        // that must not act on a stale message. See journal/soupbintcp-readers.md.
        return session.equalsIgnoreCase(TIMED) || session.equalsIgnoreCase(timed.text())
                ? Optional.of(timed)
                : Optional.empty();
    }

    /** For Login Accepted. */
    String text() {
        return (isTimed ? "T" : "K") + HexFormat.of().withUpperCase().toHexDigits(clusterId, HEX_DIGITS);
    }
}
