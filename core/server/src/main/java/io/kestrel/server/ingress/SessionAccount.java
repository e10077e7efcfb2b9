package io.kestrel.server.ingress;

import io.kestrel.log.Ring;
import java.util.function.BooleanSupplier;

/**
 * A lane's view of one session's way to the sequencer: how much has been forwarded, and the session's credit. The lane writes here for
 * every envelope, and the sequencer seldom looks. What the sequencer writes for every envelope is in the {@link SessionQueue}.
 */
final class SessionAccount {
    static final int UNLIMITED = 1 << 30;

    /** For the lane. */
    final ClientTags clientTags;

    private final SessionQueue queue;
    private final int usualBytes;

    // Only the lane uses these three.
    private int capacityBytes;
    private long forwardedBytes;
    private long knownTakenBytes;

    private volatile int creditBytes = UNLIMITED;
    /** How much had been forwarded when the last session ended. */
    private volatile long abandonedBytes;

    SessionAccount(SessionQueue queue, int capacityBytes, ClientTags clientTags) {
        this.queue = queue;
        this.clientTags = clientTags;
        this.usualBytes = capacityBytes;
        this.capacityBytes = capacityBytes;
    }

    /** For the lane, which may then forward as much as that ring holds. Nobody else may use it while anything {@link #hasWaiting waits}. */
    void widen(Ring wide) {
        queue.overflow = wide;
        capacityBytes = wide.capacity();
    }

    /** For the lane. */
    void narrow() {
        capacityBytes = usualBytes;
    }

    /** For the lane: how many of those bytes it may forward. */
    int roomFor(int bytes) {
        // The sequencer's counter is read only when it matters, as reading it costs both threads a cache miss.
        if (knownRoom() < bytes) {
            knownTakenBytes = queue.takenBytes();
        }
        return (int) Math.min(bytes, knownRoom());
    }

    /** For the lane: whether the sequencer has yet to finish with something that was forwarded. */
    boolean hasWaiting() {
        return roomFor(capacityBytes) < capacityBytes;
    }

    /** For the lane. */
    void onForwarded(int bytes) {
        forwardedBytes += bytes;
    }

    /** For the lane. The result tells any thread whether the sequencer has finished with all that has been forwarded by now. */
    BooleanSupplier whetherTakenSoFar() {
        long endBytes = forwardedBytes;
        return () -> queue.takenBytes() >= endBytes;
    }

    /** For the lane. Nobody waits for what is left, and the slot's next session would wait behind it. */
    void onSessionEnded() {
        abandonedBytes = forwardedBytes;
        narrow();
    }

    /** For the sequencer: whether the oldest envelope that it has yet to take is of a session that has ended. */
    boolean isOldestAbandoned() {
        return queue.takenBytes() < abandonedBytes;
    }

    /** How much the session should have unanswered, as {@link io.kestrel.transport.Request#costBytes} counts. */
    int creditBytes() {
        return creditBytes;
    }

    void setCredit(int bytes) {
        creditBytes = bytes;
    }

    private long knownRoom() {
        return knownTakenBytes + capacityBytes - forwardedBytes;
    }
}
