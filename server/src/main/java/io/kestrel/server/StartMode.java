package io.kestrel.server;

/**
 * What the operator has said about one start of a node.
 *
 * @param trustsDisk the disk is as the node last wrote it
 * @param isFromBackup the disk is an older copy, which after a reboot nothing else may show
 * @param acceptsLoss if the cluster cannot go on otherwise, it is to start a new history from the longest copy within reach
 * @param lostHistory the ID of the history whose absent nodes may be given up. In any other, every node must be present,
 *     so that a flag which was left in a service's file cannot give up a host that is only slow to return.
 * @param skipsColdCheck the cluster may take messages although it cannot compare its log with the cold tier
 * @param imports not the operator's word, but that of the node's last start: see {@link ImportNeeded}
 */
public record StartMode(
        boolean trustsDisk,
        boolean isFromBackup,
        boolean acceptsLoss,
        long lostHistory,
        boolean skipsColdCheck,
        boolean imports) {
    /** The node recovers unless its witness shows the disk to be current. */
    public static final StartMode NORMAL = new StartMode(false, false, false, 0, false, false);

    public static final StartMode TRUST_DISK = new StartMode(true, false, false, 0, false, false);
    public static final StartMode ACCEPT_LOSS = acceptLossIn(0);

    public static StartMode acceptLossIn(long history) {
        return new StartMode(false, false, true, history, false, false);
    }

    public StartMode fromBackup() {
        return new StartMode(trustsDisk, true, acceptsLoss, lostHistory, skipsColdCheck, imports);
    }

    public StartMode skippingColdCheck() {
        return new StartMode(trustsDisk, isFromBackup, acceptsLoss, lostHistory, true, imports);
    }

    public StartMode importing() {
        return new StartMode(trustsDisk, isFromBackup, acceptsLoss, lostHistory, skipsColdCheck, true);
    }
}
