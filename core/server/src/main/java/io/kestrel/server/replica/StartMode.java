package io.kestrel.server.replica;

import io.kestrel.log.History;
import java.util.List;

/**
 * What the operator has said about one start of a node.
 *
 * @param trustsDisk the disk is as the node last wrote it
 * @param origin where the data folder has come from
 * @param acceptsLoss if the cluster cannot go on otherwise, it is to start a new history from the longest copy within reach
 * @param lostHistory the ID of the history whose absent nodes may be given up. In any other, every node must be present,
 *     so that a flag which was left in a service's file cannot give up a host that is only slow to return.
 * @param skipsColdCheck the cluster may take messages although it cannot compare its log with the cold tier
 * @param imports not the operator's word, but that of the node's last start: see {@link io.kestrel.server.disaster.ImportNeededException}
 * @param trustsHistory the cold tier's record of an earlier loss is sound, though it has no checksum and cannot be checked
 * @param trustsUnsigned the end of the cold tier is no forgery, though the nodes' key has not signed it
 * @param lastLoss the latest history of which the operator has a record; the original one if there is none
 * @param namedVoters with a loss, the IDs of the new history's voters; empty if they stay as they are
 */
public record StartMode(
        boolean trustsDisk,
        Origin origin,
        boolean acceptsLoss,
        long lostHistory,
        boolean skipsColdCheck,
        boolean imports,
        boolean trustsHistory,
        boolean trustsUnsigned,
        History lastLoss,
        List<Integer> namedVoters) {
    /** The operator's word on a folder that may be a copy. */
    public enum Origin {
        UNSTATED,
        /** It is an older copy, which after a reboot nothing else may show. */
        BACKUP,
        /** It was copied after the node last ran, and the original will not run again. */
        MOVED
    }

    /** The node recovers unless its witness shows the disk to be current. */
    public static final StartMode NORMAL =
            new StartMode(false, Origin.UNSTATED, false, 0, false, false, false, false, History.ORIGINAL, List.of());

    public static final StartMode TRUST_DISK =
            new StartMode(true, Origin.UNSTATED, false, 0, false, false, false, false, History.ORIGINAL, List.of());
    public static final StartMode ACCEPT_LOSS = acceptLossIn(0);

    public static StartMode acceptLossIn(long history) {
        return new StartMode(
                false, Origin.UNSTATED, true, history, false, false, false, false, History.ORIGINAL, List.of());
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

    private StartMode from(Origin stated) {
        return new StartMode(
                trustsDisk,
                stated,
                acceptsLoss,
                lostHistory,
                skipsColdCheck,
                imports,
                trustsHistory,
                trustsUnsigned,
                lastLoss,
                namedVoters);
    }

    public StartMode skippingColdCheck() {
        return new StartMode(
                trustsDisk,
                origin,
                acceptsLoss,
                lostHistory,
                true,
                imports,
                trustsHistory,
                trustsUnsigned,
                lastLoss,
                namedVoters);
    }

    public StartMode withRecords(boolean trustsStoredHistory, History notedLoss) {
        return new StartMode(
                trustsDisk,
                origin,
                acceptsLoss,
                lostHistory,
                skipsColdCheck,
                imports,
                trustsStoredHistory,
                trustsUnsigned,
                notedLoss,
                namedVoters);
    }

    public StartMode trustingUnsigned() {
        return new StartMode(
                trustsDisk,
                origin,
                acceptsLoss,
                lostHistory,
                skipsColdCheck,
                imports,
                trustsHistory,
                true,
                lastLoss,
                namedVoters);
    }

    public StartMode withVoters(List<Integer> ids) {
        return new StartMode(
                trustsDisk,
                origin,
                acceptsLoss,
                lostHistory,
                skipsColdCheck,
                imports,
                trustsHistory,
                trustsUnsigned,
                lastLoss,
                List.copyOf(ids));
    }

    public StartMode importing() {
        return new StartMode(
                trustsDisk,
                origin,
                acceptsLoss,
                lostHistory,
                skipsColdCheck,
                true,
                trustsHistory,
                trustsUnsigned,
                lastLoss,
                namedVoters);
    }
}
