package io.kestrel.client.feed;

import io.kestrel.log.Budget;
import java.util.concurrent.TimeUnit;

/**
 * How much heap one filtered reader may fill with what it has been sent and has not read. All but a little is borrowed from its process's
 * {@link Budget}.
 *
 * <p>The room follows what the reader has lately read, as a TCP receiver's window does, so a slow reader holds little however far away
 * it is. A reader that has run out of things to read also gets room for a sudden peak, but only out of what nobody else needs.
 */
final class ExtractRoom {
    /** What a reader has without borrowing. */
    static final int LEAST_BYTES = 256 << 10;

    /** The most room, of which a source is offered 2 MiB, or 32 MiB on a long path. That is the stream's peak for 100 ms. */
    private static final int NEAR_BYTES = (2 << 20) / 3 * 4;

    private static final int FAR_BYTES = (32 << 20) / 3 * 4;

    /** No shorter than the round trip to another continent. */
    private static final long REVIEW_NS = TimeUnit.MILLISECONDS.toNanos(100);

    /** The room is so many times what was read in that time. That allows for a repair, and lets a reader whom the room holds back speed up. */
    private static final int HEADROOM = 4;

    /** Room that is no longer offered is kept for at least so many reviews, as bytes may be on their way into it. */
    private static final int KEPT_REVIEWS = 5;

    private final Budget.Loan loan;
    private int openBytes = LEAST_BYTES;

    /** The most room that was open in the present run of {@link #KEPT_REVIEWS}, and in the one before. */
    private int recentBytes = LEAST_BYTES;

    private int earlierBytes;
    private long reviews;
    private long reviewedNs = Long.MIN_VALUE / 2;
    private boolean wasFar;

    // Since the last review.
    private long readBytes;
    private boolean hasRunOut;

    ExtractRoom(Budget budget) {
        this.loan = budget.newLoan();
    }

    /** How much a source may send into so much free heap. The rest allows for what a datagram takes besides its runs. */
    static int offerFor(int freeBytes) {
        return freeBytes / 4 * 3;
    }

    /** The room out of which a source is offered more. */
    int openBytes() {
        return openBytes;
    }

    /** The most that may be held. */
    int mostBytes() {
        return Math.max(recentBytes, earlierBytes);
    }

    void onRead(int heapBytes) {
        readBytes += heapBytes;
    }

    /** The reader can read nothing until more has come. */
    void onRunOut() {
        hasRunOut = true;
    }

    /** A flow begins, and nothing is held. */
    void restart() {
        open(Math.min(wasFar ? FAR_BYTES : NEAR_BYTES, LEAST_BYTES + loan.spareBytes()), 0);
    }

    void review(boolean isFar, int heldBytes, long nowNs) {
        if (isFar == wasFar && nowNs - reviewedNs < REVIEW_NS) {
            return;
        }
        if (++reviews % KEPT_REVIEWS == 0) {
            earlierBytes = recentBytes;
            recentBytes = 0;
        }
        // A reader that polls seldom reads in bursts, and gets as much for the next burst as a near one may have.
        long steadyBytes = (long) ((double) readBytes * REVIEW_NS / Math.max(REVIEW_NS, nowNs - reviewedNs));
        long wantedBytes = HEADROOM * Math.max(steadyBytes, Math.min(readBytes, NEAR_BYTES / HEADROOM));
        if (hasRunOut) {
            // It may be waiting for a repair, which says nothing of how fast it can read. So its room only decays.
            wantedBytes = Math.max(wantedBytes, Math.max(openBytes - openBytes / 4, LEAST_BYTES + loan.spareBytes()));
        }
        open(Math.min(isFar ? FAR_BYTES : NEAR_BYTES, wantedBytes), heldBytes);
        wasFar = isFar;
        reviewedNs = nowNs;
        readBytes = 0;
        hasRunOut = false;
    }

    /** Nothing is on its way any more. */
    void shrinkTo(int heldBytes) {
        recentBytes = 0;
        earlierBytes = 0;
        open(0, heldBytes);
    }

    /** What is held stays borrowed until it has been read, even if the room is now less. */
    private void open(long wantedBytes, int heldBytes) {
        long borrowedBytes = Math.clamp(wantedBytes - LEAST_BYTES, 0, loan.fairBytes());
        long keptBytes = Math.min(loan.bytes(), Math.max(heldBytes, mostBytes()) - LEAST_BYTES);
        loan.resize(Math.max(borrowedBytes, keptBytes));
        openBytes = LEAST_BYTES + (int) Math.min(borrowedBytes, loan.bytes());
        recentBytes = Math.max(recentBytes, openBytes);
    }
}
