package io.kestrel.moldudp64;

import java.util.Iterator;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * A retransmission timer on behalf of each receiver, since Nassau's own takes a second. A receiver that has been answered, and asks for
 * nothing later, is sent a <i>reminder</i>: a heartbeat with the number that it asked for. If it is still in a gap it asks again, whether
 * the answer was lost or its next request. Otherwise it ignores the heartbeat, so no message is resent on a guess.
 */
final class Reminders {
    static final long FIRST_WAIT_NS = TimeUnit.MILLISECONDS.toNanos(2);
    static final int BACKOFF = 4;

    /** The last comes after the hold-off that follows a rewind, and before Nassau's client would ask again. */
    static final int MAX_REMINDERS = 5;

    /** Any more are left to their own timers. */
    static final int MAX_RECEIVERS = 4096;

    private static final long SCAN_NS = FIRST_WAIT_NS / 4;

    @FunctionalInterface
    interface Sender {
        /** Returns false if the reminder has to wait. */
        boolean remind(long to, long sessionStart, long number);
    }

    /** One receiver's request for the highest number so far. */
    private static final class Progress {
        long address;
        long sessionStart;
        long first;
        long end;
        boolean isAnswered;
        boolean isRepeated;
        int timeouts;
        long waitNs;
        long dueNs;
        long endToldUntilNs;

        // The request before, and how many reminders of it may still be echoed.
        long previousFirst;
        int echoes;

        void startTimer(long nowNs) {
            timeouts = 0;
            waitNs = FIRST_WAIT_NS;
            dueNs = nowNs + waitNs;
        }
    }

    private final Long2ObjectHashMap<Progress> receivers = new Long2ObjectHashMap<>();
    private long scannedNs;

    Reminders(long nowNs) {
        this.scannedNs = nowNs;
    }

    /**
     * Returns false for the echo of a reminder that crossed the receiver's next request. An answer to that would draw a second request for
     * every later packet, which is TFTP's Sorcerer's Apprentice syndrome.
     */
    boolean admit(long from, long sessionStart, long first, int wanted, long nowNs) {
        Progress progress = receivers.get(from);
        if (progress == null) {
            if (receivers.size() == MAX_RECEIVERS) {
                return true;
            }
            progress = new Progress();
            progress.address = from;
            progress.endToldUntilNs = nowNs;
            receivers.put(from, progress);
        }
        progress.sessionStart = sessionStart;
        progress.isRepeated = first == progress.first;
        if (first > progress.first) {
            // A receiver that asks for a separate gap may still lack the earlier one.
            progress.echoes = progress.isAnswered && first <= progress.end ? progress.timeouts : 0;
            progress.previousFirst = progress.first;
            progress.first = first;
            progress.end = first + wanted;
            progress.isAnswered = false;
            progress.startTimer(nowNs);
        } else if (first == progress.previousFirst && progress.echoes > 0) {
            progress.echoes--;
            return false;
        }
        return true;
    }

    /** Whether the request that has just been admitted repeats that receiver's highest. Nassau's client asks for lower numbers at each old packet, so answers to those would multiply. */
    boolean asksAgain(long from) {
        Progress progress = receivers.get(from);
        return progress != null && progress.isRepeated;
    }

    /** Nassau's client asks again at once after an End of Session in its gap, which must not become an endless exchange. */
    boolean mayTellEnd(long to, long nowNs) {
        Progress progress = receivers.get(to);
        if (progress == null) {
            return true;
        }
        boolean isDue = nowNs - progress.endToldUntilNs >= 0;
        progress.endToldUntilNs = isDue ? nowNs + RequestServer.HOLD_OFF_NS : progress.endToldUntilNs;
        return isDue;
    }

    void onAnswer(long to, long first, long nowNs) {
        Progress progress = receivers.get(to);
        if (progress != null && progress.first == first && !progress.isAnswered) {
            progress.isAnswered = true;
            progress.startTimer(nowNs);
        }
    }

    /** The timer of a request that has no answer yet sends nothing, and only limits how long its receiver is remembered. That is 2.7 s, one wait beyond the last reminder. */
    void poll(long nowNs, Sender sender) {
        if (receivers.isEmpty() || nowNs - scannedNs < SCAN_NS) {
            return;
        }
        scannedNs = nowNs;
        for (Iterator<Progress> all = receivers.values().iterator(); all.hasNext(); ) {
            Progress progress = all.next();
            if (nowNs - progress.dueNs < 0) {
                continue;
            }
            if (progress.timeouts == MAX_REMINDERS) {
                all.remove();
                continue;
            }
            if (progress.isAnswered && !sender.remind(progress.address, progress.sessionStart, progress.first)) {
                return;
            }
            progress.waitNs *= BACKOFF;
            progress.dueNs = nowNs + progress.waitNs;
            progress.timeouts++;
        }
    }
}
