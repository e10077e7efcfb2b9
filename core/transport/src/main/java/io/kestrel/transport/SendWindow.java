package io.kestrel.transport;

import io.kestrel.log.Budget;
import java.util.Arrays;

/**
 * The sending end of a stream of byte ranges, for one receiver: what may be sent, and what must be sent again.
 *
 * <p>The congestion window is AIMD over rounds, and its one signal is how much of a round had to be repaired beyond the
 * link's usual loss. A full queue loses nothing once the window has shrunk, so what stays in the better rounds is random
 * loss, and backing off for it would only starve the flow. Cuts that do not lessen the loss are undone: see {@link PathLoss}.
 */
public final class SendWindow {
    private static final int MIN_WINDOW_BYTES = 8 << 10;
    private static final int FIRST_WINDOW_BYTES = 256 << 10;
    private static final int MAX_WINDOW_BYTES = 4 << 20;
    private static final int MAX_REPAIRS = 32;
    /** The first gap is sent whole this often, and then ever less of it, down to a datagram or two. */
    private static final int WHOLE_REPAIRS = 2;

    /** More than Ethernet's MTU. Shorter repairs would trickle through a path that loses full datagrams, and hide that it is broken. */
    private static final int MIN_REPAIR_BYTES = 2 << 10;

    private static final double TOLERATED_EXCESS_LOSS = 1.0 / 16;
    private static final double SEVERE_LOSS = 1.0 / 4;
    /** So much is put to the test within two cuts. */
    private static final double MILD_LOSS = 1.0 / 2;

    /** Others' congestion does not go away either, so only this much can be taken for random. */
    private static final double MAX_USUAL_LOSS = 1.0 / 8;

    /** The usual loss follows better rounds quickly and worse ones slowly, so it stays below the mean. */
    private static final int ROUNDS_TO_FALL = 4;

    private static final int ROUNDS_TO_RISE = 16;

    /** Puts the stream on the wire. */
    @FunctionalInterface
    public interface Source {
        /** Sends from that position, at most that much; returns how much, or 0 if it is not at hand. */
        int send(long position, int maxBytes);
    }

    private final PathMtu pathMtu = new PathMtu();
    private final PathLoss pathLoss;

    /** For the gaps beyond {@link #MAX_REPAIRS}. Null if the owner has only a few windows that are ever paced. */
    private final Budget.Loan gapLoan;

    private boolean hadManyGaps;

    private int leastRepairBytes = MIN_REPAIR_BYTES;
    private long[] repairFrom = new long[MAX_REPAIRS];
    private long[] repairTo = new long[MAX_REPAIRS];

    /** Null unless the receiver is far away, and keeps a copy of the stream. */
    private LongPath longPath;

    private int repairCount;
    /** How often the gap at {@code acknowledged} has been asked for. */
    private int firstGapAsks;

    private long acknowledged;
    private long sent;
    private long limit;
    private int windowBytes = FIRST_WINDOW_BYTES;
    /** The largest window that was full and lost only mildly, since loss was last more than that or the cuts were undone. */
    private int uncutBytes;

    /** Whether the last round ended in a cut. This round then still repairs what the larger window lost. */
    private boolean followsCut;

    private boolean sawCongestion;
    private boolean windowWasFull;
    private long roundStart;
    private long roundEnd;
    private long roundRepairBytes;
    private double usualLoss;

    public SendWindow() {
        this(MAX_USUAL_LOSS, null);
    }

    /** @param mostPathLoss the most repair for each byte that is put down to the path; more than the default only if something else guards the link */
    public SendWindow(double mostPathLoss, Budget.Loan gapLoan) {
        this.gapLoan = gapLoan;
        this.pathLoss = new PathLoss(mostPathLoss);
    }

    public void restartAt(long position) {
        pathMtu.cancelProbe();
        if (longPath != null) {
            longPath.restartAt(position);
        }
        repairCount = 0;
        firstGapAsks = 0;
        acknowledged = position;
        sent = position;
        limit = position;
        roundStart = position;
        roundEnd = position + windowBytes;
        roundRepairBytes = 0;
    }

    /** For a receiver that has other senders to go to: with jumbo frames too, a repair stays as long as a full datagram. */
    public void setDatagramBytes(int bytes) {
        leastRepairBytes = Math.max(MIN_REPAIR_BYTES, bytes);
        probeUpTo(bytes);
    }

    /** Sets the size that {@link PathMtu} tries to return to. */
    void probeUpTo(int bytes) {
        pathMtu.setFullBytes(bytes);
    }

    /** For a receiver that may be at another site, before each turn. If the least round trip is long, {@link LongPath} adds to the window. */
    public void pace(long leastRoundTripNs, long nowNs) {
        if (!LongPath.isLong(leastRoundTripNs)) {
            longPath = null;
            return;
        }
        if (longPath == null) {
            longPath = new LongPath(nowNs);
        }
        longPath.update(leastRoundTripNs, nowNs);
    }

    /** Gives back the room for gaps, unless many have waited since the last call. */
    public void trim() {
        if (!hadManyGaps && repairFrom.length > MAX_REPAIRS) {
            resizeGaps(MAX_REPAIRS);
        }
        hadManyGaps = repairCount > MAX_REPAIRS;
    }

    private void resizeGaps(int gaps) {
        if (gapLoan == null || gapLoan.resize((long) (gaps - MAX_REPAIRS) * ReceiveWindow.GAP_BYTES)) {
            repairFrom = Arrays.copyOf(repairFrom, gaps);
            repairTo = Arrays.copyOf(repairTo, gaps);
        }
    }

    public long sent() {
        return sent;
    }

    public long acknowledged() {
        return acknowledged;
    }

    /** The receiver has everything before {@code received}, and room for {@code roomBytes} more. */
    public void onStatus(long received, int roomBytes) {
        limit = Math.max(limit, received + roomBytes);
        if (received > acknowledged) {
            acknowledged = received;
            pathMtu.onAcknowledged(received);
            firstGapAsks = 0;
            sent = Math.max(sent, received);
            if (acknowledged >= roundEnd) {
                endRound();
            }
        }
    }

    /** After {@link #onStatus}, for a receiver that may take back room that it has offered. A status that was overtaken changes nothing. */
    public void narrowTo(long received, int roomBytes) {
        limit = received < acknowledged ? limit : received + roomBytes;
    }

    /** The receiver has all that was sent, and room for only so much more, whatever it offered before. */
    void onDrained(int roomBytes) {
        limit = sent + roomBytes;
    }

    /** Takes that many gaps from the datagram. A gap that is already waiting to be repaired is merged with it. */
    public void onGaps(Wire wire, int count) {
        for (int i = 0; i < count && wire.restBytes() >= ReceiveWindow.GAP_BYTES; i++) {
            int at = wire.restOffset();
            onGap(wire.in().getLong(at), wire.in().getLong(at + Long.BYTES));
            wire.skip(ReceiveWindow.GAP_BYTES);
        }
    }

    /** Whether the first gap has been repaired twice in vain. */
    public boolean resistsRepair() {
        return firstGapAsks > WHOLE_REPAIRS;
    }

    public boolean needsRepair() {
        return repairCount > 0;
    }

    /** Sends up to about {@code budgetBytes} of repairs, and returns how many bytes went. */
    public int repair(int budgetBytes, Source source) {
        int total = 0;
        while (repairCount > 0 && total < budgetBytes) {
            long from = Math.max(repairFrom[0], acknowledged);
            long to = Math.min(repairTo[0], congestionLimit());
            if (from >= to) {
                repairCount--;
                System.arraycopy(repairFrom, 1, repairFrom, 0, repairCount);
                System.arraycopy(repairTo, 1, repairTo, 0, repairCount);
                continue;
            }
            int wanted = (int) Math.min(to - from, budgetBytes);
            int bytes = total > 0 || isDue(from + wanted, budgetBytes) ? pathMtu.repair(source, from, wanted) : 0;
            if (bytes == 0) {
                break;
            }
            if (sent - acknowledged > MAX_WINDOW_BYTES
                    && longPath != null
                    && total == 0
                    && bytes == repairTo[0] - from) {
                // A lone lost datagram is sent twice, as losing its repair would hold the window up for another round
                // trip.
                countSent(pathMtu.repair(source, from, bytes));
            }
            repairFrom[0] = from + bytes;
            total += bytes;
        }
        roundRepairBytes += total;
        countSent(total);
        return total;
    }

    /** How much of the stream before {@code available} the windows let out now. */
    public int sendable(long available) {
        windowWasFull |= acknowledged + windowBytes < available;
        return (int) Math.max(0, Math.min(Math.min(available, limit), congestionLimit()) - sent);
    }

    /**
     * After {@link #advance} with that much available: how much must be available for another call to send anything, or to find the congestion
     * window full. It is {@link Long#MAX_VALUE} if only a status can change either.
     */
    public long dueAt(long available) {
        long congestionLimit = congestionLimit();
        if (available > congestionLimit) {
            return sent < Math.min(limit, congestionLimit) ? sent + 1 : Long.MAX_VALUE;
        }
        return (sent < limit ? Math.min(sent, congestionLimit) : congestionLimit) + 1;
    }

    /** Go-back-N: all that has not been acknowledged will be sent again as new. */
    public void goBack() {
        repairCount = 0;
        firstGapAsks = 0;
        sent = acknowledged;
    }

    /** That range has gone another way, such as by multicast. It counts as sent if it goes on from what has been, and the receiver has room. */
    public void onSentOtherwise(long position, int bytes) {
        if (position <= sent && position + bytes <= limit) {
            sent = Math.max(sent, position + bytes);
        }
    }

    /** Sends up to {@code budgetBytes} of new data, and returns how many bytes went. */
    public int advance(long available, int budgetBytes, Source source) {
        int wanted = Math.min(sendable(available), budgetBytes);
        if (wanted == 0 || !isDue(sent + wanted, wanted)) {
            return 0;
        }
        int total = 0;
        while (total < wanted) {
            int bytes = pathMtu.send(source, sent, wanted - total);
            if (bytes == 0) {
                break;
            }
            sent += bytes;
            total += bytes;
        }
        countSent(total);
        return total;
    }

    private long congestionLimit() {
        return acknowledged + (longPath == null ? windowBytes : Math.max(windowBytes, longPath.windowBytes()));
    }

    /** Whether a burst that ends there may leave now. Beyond the congestion window it waits for the pace. */
    private boolean isDue(long end, int burstBytes) {
        return longPath == null || end <= acknowledged + windowBytes || longPath.allows(burstBytes, end);
    }

    private void countSent(int bytes) {
        if (longPath != null) {
            longPath.onSent(bytes);
        }
    }

    public void onGap(long gapFrom, long gapTo) {
        long from = Math.max(gapFrom, acknowledged);
        long to = Math.min(gapTo, sent);
        if (from >= to) {
            return;
        }
        pathMtu.onGap(from, to);
        if (longPath != null) {
            longPath.onGap(from, to, sent);
        }
        // A short queue drops a long burst whole, however often it is sent. So back off, as TCP does after a timeout.
        if (from == acknowledged && ++firstGapAsks > WHOLE_REPAIRS) {
            pathMtu.onFirstGap(firstGapAsks, to - from);
            long bytes = (to - from) >> Math.min(firstGapAsks - WHOLE_REPAIRS, Integer.SIZE);
            to = Math.min(to, from + Math.max(leastRepairBytes, bytes));
        }
        for (int i = 0; i < repairCount; i++) {
            if (from <= repairTo[i] && to >= repairFrom[i]) {
                repairFrom[i] = Math.min(repairFrom[i], from);
                repairTo[i] = Math.max(repairTo[i], to);
                return;
            }
        }
        hadManyGaps |= repairCount >= MAX_REPAIRS;
        if (longPath != null && repairCount == repairFrom.length && repairCount < LongPath.MAX_GAPS) {
            resizeGaps(2 * repairCount);
        }
        // Lowest first: the receiver can use nothing beyond its first gap, and repairs may be scarce.
        int at = 0;
        while (at < repairCount && repairFrom[at] < from) {
            at++;
        }
        if (at < repairFrom.length) {
            repairCount = Math.min(repairFrom.length, repairCount + 1);
            System.arraycopy(repairFrom, at, repairFrom, at + 1, repairCount - at - 1);
            System.arraycopy(repairTo, at, repairTo, at + 1, repairCount - at - 1);
            repairFrom[at] = from;
            repairTo[at] = to;
        }
    }

    private void endRound() {
        long roundBytes = acknowledged - roundStart;
        double loss = (double) roundRepairBytes / roundBytes;
        double randomLoss = pathLoss.onRound(loss, (double) roundBytes / leastRepairBytes);
        boolean congested = loss > Math.max(usualLoss, randomLoss) + TOLERATED_EXCESS_LOSS;
        usualLoss +=
                (Math.min(loss, MAX_USUAL_LOSS) - usualLoss) / (loss < usualLoss ? ROUNDS_TO_FALL : ROUNDS_TO_RISE);
        int earlierWindowBytes = windowBytes;
        if (congested) {
            sawCongestion = true;
            backOff(loss, loss > randomLoss + SEVERE_LOSS);
        } else if (windowWasFull) {
            windowBytes = Math.min(MAX_WINDOW_BYTES, windowBytes + (sawCongestion ? windowBytes / 8 : windowBytes));
        }
        followsCut = windowBytes < earlierWindowBytes;
        windowWasFull = false;
        roundRepairBytes = 0;
        roundStart = acknowledged;
        roundEnd = Math.max(sent, acknowledged + Math.max(windowBytes, 8 * MIN_WINDOW_BYTES));
    }

    /** A window that overflows a queue by some share no longer does once it has been cut by that share. Otherwise the cuts are undone. */
    private void backOff(double loss, boolean isSevere) {
        uncutBytes = loss > MILD_LOSS ? 0 : Math.max(uncutBytes, windowWasFull ? windowBytes : 0);
        if (windowBytes * (1 + MILD_LOSS) <= uncutBytes || windowBytes == MIN_WINDOW_BYTES) {
            if (followsCut) {
                return; // Only a round that was sent wholly under the cut window can show that cutting is useless.
            }
            pathLoss.onUselessCut(loss);
            windowBytes = Math.max(windowBytes, uncutBytes);
            uncutBytes = 0;
        } else {
            windowBytes = Math.max(MIN_WINDOW_BYTES, isSevere ? windowBytes / 2 : windowBytes - windowBytes / 4);
        }
    }
}
