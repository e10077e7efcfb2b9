package io.kestrel.transport;

import io.kestrel.transport.wire.MessageHeaderDecoder;
import org.agrona.DirectBuffer;

/** The wire versions that a program speaks, from the oldest to the newest. Two programs work together if their ranges overlap. */
public record VersionRange(int oldest, int newest) {
    /** The first version whose header carries a range. Each earlier version talks only to itself. */
    public static final int FIRST_WITH_RANGE = 7;

    /** What this build speaks. */
    public static final VersionRange CURRENT = new VersionRange(9, MessageHeaderDecoder.SCHEMA_VERSION);

    /** The shortest header, one word, and a tag. */
    private static final int MIN_DATAGRAM_BYTES = 32;

    /** The versions that can read a datagram, by its header. Null if it is too short to be a datagram of any version, or has another schema. */
    public static VersionRange ofDatagram(DirectBuffer datagram, int offset, int length) {
        if (length < MIN_DATAGRAM_BYTES
                || datagram.getShort(offset + MessageHeaderDecoder.schemaIdEncodingOffset())
                        != MessageHeaderDecoder.SCHEMA_ID) {
            return null;
        }
        MessageHeaderDecoder header = new MessageHeaderDecoder().wrap(datagram, offset);
        int newest = header.version();
        return new VersionRange(newest < FIRST_WITH_RANGE ? newest : header.minVersion(), newest);
    }

    public boolean overlaps(VersionRange other) {
        return oldest <= other.newest && other.oldest <= newest;
    }

    /** A clause for an error message, which says that the named server speaks these versions and this program none of them. */
    public String describeMismatch(String server) {
        return server + " speaks " + this + ", and this program " + CURRENT + "; " + remedy();
    }

    /** What to do about servers that speak these versions. */
    public String remedy() {
        return newest < CURRENT.oldest
                ? "finish the cluster's upgrade, or use a program of its release"
                : "upgrade this program";
    }

    @Override
    public String toString() {
        return oldest == newest ? "wire version " + newest : "wire versions " + oldest + " to " + newest;
    }
}
