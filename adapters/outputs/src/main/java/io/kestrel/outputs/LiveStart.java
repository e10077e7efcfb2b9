package io.kestrel.outputs;

import io.kestrel.client.Message;
import io.kestrel.client.Subscriber;
import io.kestrel.log.Geometry;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.NanoClock;

/**
 * Finds where the log ended when a reader was made. A subscriber learns the end only once it is polled and a majority answers, and by then
 * the answers to a gateway's first orders may lie before it. So this goes back from that end, by distances that double, until it meets a
 * message from before the reader was made.
 *
 * <p>This host's wall clock may be wrong, and is not used. A message is earlier if it has been committed for longer than the reader has
 * existed. A node that has restarted understates such ages, so a message is also earlier if it is stamped that long before the log's end.
 */
final class LiveStart {
    /** An age can be too high by the delay of a question. To hand over an output that is slightly early does less harm than to skip one. */
    private static final long AGE_MARGIN_NS = TimeUnit.MILLISECONDS.toNanos(50);
    /** Two leaders' stamps can each be a second off. */
    private static final long STAMP_MARGIN_NS = TimeUnit.SECONDS.toNanos(2);

    /** No log grows faster than 4 GB a second. That ends the search of a key which may read none of the recent messages. */
    private static final long MAX_BYTES_PER_NS = 4;

    private static final long UNKNOWN = -1;

    private enum Verdict {
        NONE,
        EARLIER,
        LATER
    }

    private final NanoClock clock;
    private final Geometry geometry;
    private final long createdNs;

    /** Where the log ended when it was first reached, and how long after the reader's creation that was. */
    private long end = UNKNOWN;

    private long waitedNs;
    /** What the log's stamps had reached by then, at least. After a reboot only the new leader's own records show that. */
    private long lastStampNs = UNKNOWN;

    /** Where the present scout began, and what its first message showed. */
    private long position;

    private Verdict first = Verdict.NONE;
    private boolean isFound;

    LiveStart(NanoClock clock, Geometry geometry) {
        this.clock = clock;
        this.geometry = geometry;
        this.createdNs = clock.nanoTime();
    }

    /** Whether {@link #position} is the place to read from, and not that of another scout. */
    boolean isFound() {
        return isFound;
    }

    long position() {
        return position;
    }

    /** Takes each message of a scout, which reads all that the key allows. */
    void onScouted(Message message, Subscriber scout) {
        if (message.position() < end) {
            lastStampNs = Math.max(lastStampNs, message.timeNs());
            if (first == Verdict.NONE) {
                first = isEarlier(message, scout) ? Verdict.EARLIER : Verdict.LATER;
            }
        }
    }

    /** After each poll of a scout, the first of which starts live. Returns whether reading must begin again at {@link #position}. */
    boolean advance(Subscriber scout) {
        if (!scout.isLocated()) {
            return false;
        }
        if (end == UNKNOWN) {
            end = scout.position();
            position = end;
            waitedNs = clock.nanoTime() - createdNs;
        }
        long sinceEndNs = clock.nanoTime() - createdNs - waitedNs;
        lastStampNs = Math.max(lastStampNs, scout.lastTimeNs() - sinceEndNs);
        // The last stride is read to its end, for its last stamp.
        boolean hasSeenEnough = scout.position() >= end || (first != Verdict.NONE && position < lastStride());
        if (!hasSeenEnough) {
            return false;
        }
        isFound = first == Verdict.EARLIER
                || position <= scout.historyStart()
                || end - position > MAX_BYTES_PER_NS * waitedNs;
        if (!isFound) {
            position = Math.max(scout.historyStart(), geometry.strideStart(2 * position - end - 1));
            first = Verdict.NONE;
        }
        return true;
    }

    /** Nothing before that position can be read. */
    void onExpired(long oldestPosition) {
        position = oldestPosition;
        isFound = true;
    }

    /** Whether the message that this subscriber is handing over was in the log before the reader was made. */
    boolean isEarlier(Message message, Subscriber subscriber) {
        return message.position() < end
                && (message.timeNs() < lastStampNs - waitedNs - STAMP_MARGIN_NS
                        || subscriber.entryAgeNs() > clock.nanoTime() - createdNs + AGE_MARGIN_NS);
    }

    private long lastStride() {
        return geometry.strideStart(end - 1);
    }
}
