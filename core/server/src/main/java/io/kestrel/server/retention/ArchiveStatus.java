package io.kestrel.server.retention;

import io.kestrel.archive.SegmentDigest;
import io.kestrel.log.MemberList;
import java.util.List;

/**
 * What a node says of its archive.
 *
 * @param fitToUpload it has the stream, it may write to the store, and its uploads have neither failed lately nor hung
 * @param isClearedToWrite it knows that no other copy of the cluster uses the store
 * @param oldest the start of its own disk's segments
 * @param agreedEnd how far it has segments that a majority has sealed alike, and so could upload
 * @param expiredEnd as far as it knows, some node has let all before this go, for its age or size
 * @param storedEnd the first segment that it does not know to be in the cold tier; negative if it cannot tell
 * @param uploadLease the number of the lease by which it uploads, or 0; -1 if it hears no majority
 * @param expiryOrder the latest that it has taken
 * @param storeProbe what it has read from a store that has no identity yet, or 0
 * @param sizeLimits how much each node keeps under {@code expire_by_size}: {@link Long#MAX_VALUE} without that, and 0 if unknown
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
        List<Long> sizeLimits,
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
