package io.kestrel.soupbintcp;

import io.kestrel.client.KestrelException;
import io.kestrel.log.StreamId;
import java.util.HexFormat;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * The reading session that a login asks for. An accepted name stands for one stream, and is the same on all of a cluster's relays.
 *
 * @param requested in upper case
 */
record ReaderName(long clusterId, String requested) {
    private static final String TIMED = "TIMED";
    private static final int HEX_DIGITS = 9;
    private static final Pattern ACCEPTED = Pattern.compile("[KT][0-9A-F]{" + HEX_DIGITS + "}");

    /**
     * Empty if that cannot be the name of a reading session. A {@link PublisherName} may begin with a small k or t, but never with a capital.
     */
    static Optional<ReaderName> parse(String session, long clusterId) {
        return Optional.of(new ReaderName(clusterId, session.toUpperCase(Locale.ROOT)))
                .filter(name ->
                        name.takesAnyStream() || ACCEPTED.matcher(session).matches());
    }

    /**
     * Whether each message is preceded by the time at which it was sequenced. That lets a reader judge a message's age itself, which the
     * relay cannot do for what waits in the reader's socket. It is not the default, as a standard client takes the whole packet for the
     * message. Use it for any reader that must not act on a stale message. See journal/soupbintcp-readers.md.
     */
    boolean isTimed() {
        return requested.startsWith("T");
    }

    /**
     * The name for Login Accepted. A stream from release 0.2.0 or before keeps the name that its readers have saved, which is the cluster's.
     *
     * @throws KestrelException if the login named another stream
     */
    String acceptIn(long streamId) {
        String name = nameOf(StreamId.isFromEarlyRelease(streamId) ? clusterId : streamId);
        if (!takesAnyStream() && !requested.equals(name)) {
            throw new KestrelException(
                    "That session belongs to another stream, as when the cluster has been formatted again;"
                            + " reconcile what you have read, then log in with a blank session.");
        }
        return name;
    }

    private String nameOf(long id) {
        return (isTimed() ? "T" : "K") + HexFormat.of().withUpperCase().toHexDigits(id, HEX_DIGITS);
    }

    private boolean takesAnyStream() {
        return requested.isEmpty() || requested.equals(TIMED);
    }
}
