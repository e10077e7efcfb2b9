package io.kestrel.server.retention;

import io.kestrel.archive.SegmentDigest;
import io.kestrel.log.MemberList;

/**
 * What a node says of its archive.
 *
 * @param fitToUpload it has the stream, it may write to the store, and its uploads have neither failed lately nor hung
 * @param isClearedToWrite it knows that no other copy of the cluster uses the store
 * @param oldest the start of its own disk's segments
 * @param agreedEnd how far it has segments that a majority has sealed alike, and so could upload
 * @param expiredEnd its {@link io.kestrel.archive.Expiry}
 * @param storedEnd the first segment that it does not know to be in the cold tier; negative if it cannot tell
 * @param uploadLease the number of the lease by which it uploads, or 0; -1 if it hears no majority
 * @param expiryOrder the furthest that it carries out
 * @param storeProbe what it has read from a store that has no identity yet, or 0
 * @param history the ID of its history
 * @param damageCount how many damaged strides it has found since it started
 * @param imprint that of the segment asked about, or else its newest; null if it has none
 * @param storeGeneration the latest generation of the store's identity that it knows of, or 0
 * @param latelyRead segments whose objects it has just read in full, or known to have just been read
 * @param objectReadNs how long it takes to read a whole object from the cold tier; 0 if it has read none
 * @param retentionNs the one that it has in force
 * @param tailEnd how far it has seen the cold tier to have a segment that was unfinished then; or 0
 * @param referredEnd if positive, the end of a segment that a standby leaves to the voters to put into the cold tier
 * @param prefix of its log, if the query asked for one
 */
public record ArchiveStatus(
        int node,
        boolean leads,
        boolean fitToUpload,
        boolean isClearedToWrite,
        long oldest,
        long commit,
        long agreedEnd,
        long expiredEnd,
        long storedEnd,
        long uploadLease,
        ExpiryOrder expiryOrder,
        long storeProbe,
        ExpiryClaims expiry,
        long history,
        long damageCount,
        long lastDamaged,
        long asked,
        SegmentDigest imprint,
        long storeGeneration,
        Span latelyRead,
        long objectReadNs,
        long retentionNs,
        long tailEnd,
        Confirmation confirmation,
        long referredEnd,
        LogPrefix prefix) {
    /** How far it knows the cold tier to have the stream. */
    public long coldEnd() {
        return Math.max(storedEnd, tailEnd);
    }

    public int slot() {
        return MemberList.slotOf(node);
    }

    /**
     * What it gives the leader to log, and has logged.
     *
     * @param sizeLimitBytes how much it keeps: {@link Long#MAX_VALUE} without {@code expire_by_size}, and 0 if unknown
     * @param dueStart see {@link StreamStart#due}
     * @param loggedOrder as much of its order as its log has committed
     * @param acceptedOrder if it leads, how far it has logged an order, or will
     * @param withheldEnd see {@link ExpiryOrders#withheldEnd}
     * @param isOldestUnexpired see {@link StreamStart#unexpiredFrom}
     * @param soleHolders from a leader to a tool: see {@link StreamStart#soleHolders}
     */
    public record ExpiryClaims(
            long sizeLimitBytes,
            long dueStart,
            long loggedOrder,
            long acceptedOrder,
            long withheldEnd,
            int clusterVersion,
            boolean isOldestUnexpired,
            int soleHolders) {
        public static final ExpiryClaims NONE = new ExpiryClaims(0, 0, 0, 0, 0, 0, false, 0);
    }

    /** For a {@code seal}, a check that began {@code ageNs} ago found that every cold store has the stream up to {@code end}. */
    public record Confirmation(long end, long ageNs) {
        public static final Confirmation NONE = new Confirmation(0, 0);
    }

    /** From one position up to another. */
    public record Span(long from, long end) {
        public static final Span NONE = new Span(0, 0);

        public boolean contains(long position) {
            return position >= from && position < end;
        }
    }
}
