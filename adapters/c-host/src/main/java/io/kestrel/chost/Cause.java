package io.kestrel.chost;

import io.kestrel.client.Failure;

/** As kestrel.h's {@code kestrel_cause}, in the same order. */
enum Cause {
    NONE,
    OTHER,
    INVALID,
    TIMED_OUT,
    CONFLICT,
    FULL,
    AFTER_GAP,
    EXPIRED,
    MISSING,
    FENCED,
    REVOKED,
    OPEN_AGAIN,
    LOST,
    OTHER_STREAM,
    SHUT_OUT,
    UNMATCHED_BOOKMARK;

    int code() {
        return ordinal();
    }

    static Cause of(Failure failure) {
        return switch (failure) {
            case TOO_LONG -> INVALID;
            case CONFLICT -> CONFLICT;
            case FULL, UNSETTLED -> FULL;
            case AFTER_GAP, SKIPS_AHEAD -> AFTER_GAP;
            case LOST, INTERRUPTED -> LOST;
            case OTHER_STREAM -> OTHER_STREAM;
            case FENCED -> FENCED;
            case EXPIRED -> EXPIRED;
            case MISSING, HELD_BACK, NOT_COMPARED -> MISSING;
            case SHUT_OUT -> SHUT_OUT;
            case REVOKED -> REVOKED;
            case OPEN_AGAIN -> OPEN_AGAIN;
            case TIMED_OUT, CLOSED -> TIMED_OUT;
        };
    }
}
