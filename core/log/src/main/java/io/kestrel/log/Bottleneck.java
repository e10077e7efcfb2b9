package io.kestrel.log;

/** The resource for want of which a leader is holding publishers back. {@link Counter#BOTTLENECK} is its ordinal. */
public enum Bottleneck {
    NONE,
    /** The sequencer or a lane is busy all the time. */
    PROCESSOR,
    /** Replication fills the leader's link. */
    LINK,
    /** Commits are slow, and not for the leader's link: a majority's disks are at their limit. */
    DISK,
    /** The disks are nearly full, and the cold store frees them more slowly than publishers would fill them. */
    COLD_STORE,
    /** Retries of old messages wait for their first copies to be read from an archive. */
    LOOKUPS
}
