package io.kestrel.client.status;

/**
 * What an operator asks a leader to put in the log, other than a change of members.
 *
 * @param keyId the key that it is about, if any
 * @param amount a version, or a cap in bytes a second
 */
public record AdminChange(Kind kind, long keyId, int amount) {
    /** The order is part of the wire format. */
    public enum Kind {
        NOTHING,
        RAISE_VERSION,
        CAP_KEY
    }

    /** What a node makes of a change. The order is part of the wire format. */
    public enum Verdict {
        /** The node does not lead, or has not finished: ask again. */
        NONE,
        /** What was asked for is committed, says a leader that a majority has confirmed since the asker's first request. */
        DONE,
        /** Some member has not lately reported to the leader in that version. */
        MEMBER_CANNOT_FOLLOW,
        TOO_MANY_CAPS
    }

    /** Only asks about that key. */
    public static AdminChange nothing(long keyId) {
        return new AdminChange(Kind.NOTHING, keyId, 0);
    }

    public static AdminChange raiseVersion(int version) {
        return new AdminChange(Kind.RAISE_VERSION, 0, version);
    }

    /** A rate of 0 removes the cap. */
    public static AdminChange cap(long keyId, int bytesPerSecond) {
        return new AdminChange(Kind.CAP_KEY, keyId, bytesPerSecond);
    }
}
