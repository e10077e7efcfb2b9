package io.kestrel.server;

/** What the operator has said about one start of a node. */
public enum StartMode {
    /** Nothing: the node recovers unless its witness shows the disk to be current. */
    NORMAL,
    /** The disk is as the node last wrote it. */
    TRUST_DISK,
    /** If the cluster cannot go on otherwise, it is to start a new history from the longest copy within reach. */
    ACCEPT_LOSS
}
