package io.kestrel.server.replica;

import io.kestrel.log.History;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/**
 * What the operator has said about one start of a node.
 *
 * @param origin where the data folder has come from
 * @param lostHistory the ID of the history whose absent nodes may be given up. In any other, every node must be present,
 *     so that a flag which was left in a service's file cannot give up a host that is only slow to return.
 * @param lastLoss the latest history of which the operator has a record; the original one if there is none
 * @param namedVoters with a loss, the IDs of the new history's voters; empty if they stay as they are
 */
public record StartMode(Set<Flag> flags, Origin origin, long lostHistory, History lastLoss, List<Integer> namedVoters) {
    /** Those without a comment are explained at the method that reads them. */
    public enum Flag {
        /** The disk is as the node last wrote it. */
        TRUSTS_DISK,
        ACCEPTS_LOSS,
        /** The cluster may take messages although it cannot compare its log with the cold tier. */
        SKIPS_COLD_CHECK,
        /** This is not the operator's word, but that of the node's last start: see {@link io.kestrel.server.disaster.ImportNeededException}. */
        IMPORTS,
        /** The cold tier's record of an earlier loss is sound, though it has no checksum and cannot be checked. */
        TRUSTS_HISTORY,
        /** The end of the cold tier is no forgery, though the nodes' key has not signed it. */
        TRUSTS_UNSIGNED,
        LAST_LOSS_IS_PENDING,
        KEEPS_EXPIRED,
        DROPS_EXPIRED
    }

    /** The operator's word on messages that an order has expired, and that an accepted loss would bring back. */
    public enum Expired {
        UNSTATED,
        DROP,
        KEEP;

        /** A number that this release does not know says nothing. */
        public static Expired of(int ordinal) {
            return ordinal >= 0 && ordinal < values().length ? values()[ordinal] : UNSTATED;
        }
    }

    /** The operator's word on a folder that may be a copy. */
    public enum Origin {
        UNSTATED,
        /** It is an older copy, which after a reboot nothing else may show. */
        BACKUP,
        /** It was copied after the node last ran, and the original will not run again. */
        MOVED
    }

    /** The node recovers unless its witness shows the disk to be current. */
    public static final StartMode NORMAL = new StartMode(Set.of(), Origin.UNSTATED, 0, History.ORIGINAL, List.of());

    public static final StartMode TRUST_DISK = NORMAL.with(Flag.TRUSTS_DISK);
    public static final StartMode ACCEPT_LOSS = acceptLossIn(0);

    public static StartMode acceptLossIn(long history) {
        return new StartMode(Set.of(Flag.ACCEPTS_LOSS), Origin.UNSTATED, history, History.ORIGINAL, List.of());
    }

    /**
     * The value of {@code --accept-loss} that gives up absent nodes. Every folder within reach may be from before the loss that the
     * operator's file records.
     */
    public static long historyToName(long ofFolders, History lastLoss) {
        return Math.max(ofFolders, lastLoss.id());
    }

    public boolean has(Flag flag) {
        return flags.contains(flag);
    }

    /** If the cluster cannot go on otherwise, it is to start a new history from the longest copy within reach. */
    public boolean acceptsLoss() {
        return has(Flag.ACCEPTS_LOSS);
    }

    /** No record says whether the history of {@link #lastLoss} began, or came to nothing. */
    public boolean lastLossIsPending() {
        return has(Flag.LAST_LOSS_IS_PENDING);
    }

    public Expired expired() {
        return has(Flag.KEEPS_EXPIRED) ? Expired.KEEP : has(Flag.DROPS_EXPIRED) ? Expired.DROP : Expired.UNSTATED;
    }

    public StartMode withExpired(Expired answer) {
        return answer == Expired.UNSTATED
                ? this
                : with(answer == Expired.KEEP ? Flag.KEEPS_EXPIRED : Flag.DROPS_EXPIRED);
    }

    boolean isFromBackup() {
        return origin == Origin.BACKUP;
    }

    boolean wasMoved() {
        return origin == Origin.MOVED;
    }

    public StartMode fromBackup() {
        return from(Origin.BACKUP);
    }

    public StartMode moved() {
        return from(Origin.MOVED);
    }

    public StartMode skippingColdCheck() {
        return with(Flag.SKIPS_COLD_CHECK);
    }

    public StartMode trustingUnsigned() {
        return with(Flag.TRUSTS_UNSIGNED);
    }

    public StartMode importing() {
        return with(Flag.IMPORTS);
    }

    public StartMode withRecords(boolean trustsStoredHistory, History notedLoss) {
        Set<Flag> stated = trustsStoredHistory ? with(Flag.TRUSTS_HISTORY).flags : flags;
        return new StartMode(stated, origin, lostHistory, notedLoss, namedVoters);
    }

    /** A flag that has served at an earlier start is no decision about the next loss, so this is a start without it. */
    public StartMode withFlagLeftOver() {
        return (has(Flag.SKIPS_COLD_CHECK) ? NORMAL.skippingColdCheck() : NORMAL).from(origin);
    }

    /** With a loss that was accepted, and whose history may or may not have begun. */
    public StartMode withPendingLoss(History pending) {
        return with(Flag.LAST_LOSS_IS_PENDING).withRecords(false, pending);
    }

    public StartMode withVoters(List<Integer> ids) {
        return new StartMode(flags, origin, lostHistory, lastLoss, List.copyOf(ids));
    }

    private StartMode from(Origin stated) {
        return new StartMode(flags, stated, lostHistory, lastLoss, namedVoters);
    }

    private StartMode with(Flag flag) {
        Set<Flag> more = EnumSet.of(flag);
        more.addAll(flags);
        return new StartMode(Set.copyOf(more), origin, lostHistory, lastLoss, namedVoters);
    }
}
