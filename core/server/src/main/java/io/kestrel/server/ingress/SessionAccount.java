package io.kestrel.server.ingress;

import java.util.concurrent.atomic.AtomicLongArray;

/**
 * What a lane and the sequencer tell each other about one session: how much has been forwarded, how much of that has been taken,
 * and the session's credit. Each thread's counters have cache lines of their own, as both write them for every envelope.
 */
final class SessionAccount {
    static final int UNLIMITED = 1 << 30;

    private static final int LINE = 8;
    // Only the lane uses these two.
    private static final int FORWARDED = LINE;
    private static final int KNOWN_TAKEN = LINE + 1;
    private static final int TAKEN = 2 * LINE + 1;
    // These two are often read, and seldom written.
    private static final int CREDIT = 3 * LINE + 1;
    /** How much had been forwarded when the last session ended. */
    private static final int ABANDONED = 3 * LINE + 2;

    /** For the lane. */
    final ClientTags clientTags;

    private final AtomicLongArray counts = new AtomicLongArray(ABANDONED + LINE);
    private final int capacityBytes;

    SessionAccount(int capacityBytes, ClientTags clientTags) {
        this.clientTags = clientTags;
        this.capacityBytes = capacityBytes;
        setCredit(UNLIMITED);
    }

    /** For the lane: how many of those bytes it may forward. */
    int roomFor(int bytes) {
        // The sequencer's counter is read only when it matters, as reading it costs both threads a cache miss.
        if (knownRoom() < bytes) {
            counts.setPlain(KNOWN_TAKEN, counts.get(TAKEN));
        }
        return (int) Math.min(bytes, knownRoom());
    }

    /** For the lane: whether the sequencer has yet to finish with something that was forwarded. */
    boolean hasWaiting() {
        return roomFor(capacityBytes) < capacityBytes;
    }

    /** For the lane. */
    void onForwarded(int bytes) {
        counts.setPlain(FORWARDED, counts.getPlain(FORWARDED) + bytes);
    }

    /** For the lane. Nobody waits for what is left, and the slot's next session would wait behind it. */
    void onSessionEnded() {
        counts.set(ABANDONED, counts.getPlain(FORWARDED));
    }

    /** For the sequencer, which has done with an envelope of that size. */
    void onTaken(int bytes) {
        counts.setRelease(TAKEN, counts.getPlain(TAKEN) + bytes);
    }

    /** For the sequencer: whether the oldest envelope that it has yet to take is of a session that has ended. */
    boolean isOldestAbandoned() {
        return counts.getPlain(TAKEN) < counts.get(ABANDONED);
    }

    /** How much the session should have unanswered, as {@link io.kestrel.transport.Request#costBytes} counts. */
    int creditBytes() {
        return (int) counts.get(CREDIT);
    }

    void setCredit(int bytes) {
        counts.setRelease(CREDIT, bytes);
    }

    private long knownRoom() {
        return counts.getPlain(KNOWN_TAKEN) + capacityBytes - counts.getPlain(FORWARDED);
    }
}
