package io.kestrel.server;

import java.util.ArrayDeque;
import java.util.Deque;

/** A feed's subscribers that trail, and so take their turns at the node's {@link Allowance}: first come, first served. */
final class Stragglers {
    private static final int TURNS_PER_CYCLE = 32;
    private static final int LOSSLESS_BYTES = 64 << 10;
    /** A reader keeps losing once its repairs, at this weight, exceed what it was sent by {@link #CHRONIC_BYTES}. */
    private static final int LOSS_WEIGHT = 16;

    private static final int CHRONIC_BYTES = 256 << 10;
    private static final long NONE = Long.MAX_VALUE;

    /** One reader's place in the queue, and the two of its turns that are being timed: an early one and the last. */
    final class Ticket {
        private final Outlet outlet;
        private final Distance distance = new Distance();
        private boolean queued;
        private long earlyPosition = NONE;
        private long earlyNs;
        private long losslessBytes;
        private long excessLossBytes;
        private long lastPosition = NONE;
        private long lastNs = Long.MIN_VALUE;

        private Ticket(Outlet outlet) {
            this.outlet = outlet;
        }

        void askForTurn() {
            queued = queued || queue.add(this);
        }

        void onReceived(long received, long nowNs) {
            if (received > lastPosition) {
                onAnswer(lastNs, nowNs);
                stopTiming();
            } else if (received > earlyPosition) {
                onAnswer(earlyNs, nowNs);
                earlyPosition = lastPosition;
                earlyNs = lastNs;
            }
        }

        /** Repairs are not paid for: what a crowd lost while it was live would be a debt of minutes. */
        void onRepaired(int bytes, long nowNs) {
            if (excessLossBytes < CHRONIC_BYTES || !allowance.isSound(nowNs)) {
                allowance.onLost(bytes, lastNs, nowNs);
            }
            losslessBytes = 0;
            excessLossBytes = Math.min(2L * CHRONIC_BYTES, excessLossBytes + (long) LOSS_WEIGHT * bytes);
            // Whatever waits for a repair is late for another reason than a queue.
            stopTiming();
        }

        void cancel() {
            stopTiming();
            if (queued) {
                queue.remove(this);
                queued = false;
            }
        }

        private int takeTurn(long commit, int maxBytes, long nowNs) {
            queued = false;
            long position = outlet.sent();
            int bytes = outlet.advance(commit, maxBytes, nowNs);
            if (bytes > 0) {
                allowance.onSent(bytes, nowNs);
                excessLossBytes = Math.max(0, excessLossBytes - bytes);
                losslessBytes += bytes;
                if (losslessBytes > LOSSLESS_BYTES) {
                    allowance.onLossless(nowNs);
                }
                lastPosition = position;
                lastNs = nowNs;
                if (earlyPosition == NONE) {
                    earlyPosition = position;
                    earlyNs = nowNs;
                }
            }
            return bytes;
        }

        private void onAnswer(long sentNs, long nowNs) {
            allowance.onAnswer(sentNs, distance.onAnswer(sentNs, nowNs), nowNs);
        }

        private void stopTiming() {
            earlyPosition = NONE;
            lastPosition = NONE;
        }
    }

    private final Allowance allowance;
    private final Deque<Ticket> queue = new ArrayDeque<>();

    Stragglers(Allowance allowance) {
        this.allowance = allowance;
    }

    Ticket ticket(Outlet outlet) {
        return new Ticket(outlet);
    }

    /** Returns how many bytes went. */
    int serve(long commit, long nowNs) {
        int total = 0;
        for (int turns = 0; turns < TURNS_PER_CYCLE && !queue.isEmpty(); ) {
            int maxBytes = allowance.turnBytes(nowNs);
            if (maxBytes == 0) {
                keepStrides(nowNs);
                break;
            }
            int bytes = queue.remove().takeTurn(commit, maxBytes, nowNs);
            total += bytes;
            turns += bytes > 0 ? 1 : 0;
        }
        return total;
    }

    /** Otherwise the disk would be read for a whole stride at each short turn. */
    private void keepStrides(long nowNs) {
        for (int left = queue.size(); left > 0; left--) {
            Ticket ticket = queue.remove();
            ticket.outlet.keepStride(nowNs);
            queue.add(ticket);
        }
    }
}
