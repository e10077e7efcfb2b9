package io.kestrel.log;

/** What a node or relay counts. The rare ones also prove to the simulator that it reached them. Append only. */
public enum Counter {
    MESSAGES_SEQUENCED,
    DATAGRAMS_IN,
    MALFORMED_DATAGRAMS,
    SYNCS,
    SYNC_NS,
    COMMITS_TIMED,
    COMMIT_NS,
    ELECTIONS_STARTED,
    ELECTIONS_WON,
    UNANIMOUS_ELECTIONS,
    HANDOVERS,
    QUORUMS_LOST,
    WITNESSED_STARTS,
    RECOVERIES,
    TRUNCATIONS,
    RESETS,
    CATCH_UPS,
    NAKS_RECEIVED,
    REPAIR_BYTES_SENT,
    NAKERS_THROTTLED,
    DUPLICATES,
    CONFLICTS,
    ARCHIVE_LOOKUPS,
    FENCES,
    PUBLISHERS_FENCED,
    REFUSED_FOR_ROOM,
    SESSIONS_OPENED,
    SESSIONS_CLOSED,
    SESSIONS_EXPELLED,
    SUBSCRIBERS,
    SUBSCRIBERS_BEHIND,
    FEED_BYTES_SENT,
    /** The part of that which came from the archive, peers' catch-ups aside. */
    REPLAY_BYTES_SENT,
    ARCHIVE_BYTES_READ,
    DAMAGED_STRIDES,
    REPAIRED_STRIDES,
    SEGMENTS_RECYCLED,
    ARCHIVE_ROOM_BYTES,
    ARCHIVE_ROOM_SECONDS,
    SCRUBBED_BYTES,
    SEALED_END,
    FORGED_SEGMENTS,
    FAILED_OPENS,
    COLD_START,
    COLD_END,
    SEGMENTS_OFFLOADED,
    COLD_BYTES_WRITTEN,
    COLD_READS,
    COLD_FAILURES,
    CATCH_UPS_HURRIED,
    SEGMENTS_HASHED_AHEAD,
    /** This node was in good standing until it heard that another host had been admitted in its place. */
    SUPERSEDED,
    WITNESSES_REMADE,
    /** A batch from the leader did not verify, and was asked for again. */
    BATCHES_REJECTED,
    /** On a leader: how far its wall clock is from the majority's. */
    CLOCK_SKEW_MILLISECONDS,
    /** To other hosts, with headers. */
    LINK_BYTES_SENT,
    /** What the node's link is taken to carry; 0 unless it has lately been full. */
    LINK_BYTES_PER_SECOND,
    LINK_QUEUE_MICROSECONDS,
    /** On a leader: the ordinal of the present {@link Bottleneck}. */
    BOTTLENECK,
    /** On a leader: for how long a lack of room has held publishers back, or had them refused. */
    ROOM_LIMITED_NS,
    /** 1 on the node that has the lease. */
    UPLOAD_LEASE_HELD,
    /** Time that the log's writer spent on writes before or after which a stride or more was waiting: the disk was the limit. */
    DISK_LIMITED_NS,
    /** How many bytes of reads may now be outstanding at the disk. */
    DISK_READ_WINDOW_BYTES,
    /** This, the next two and {@link #SCRUBBED_BYTES} say what the archive was read for. */
    CATCH_UP_BYTES_READ,
    RECLAIM_BYTES_READ,
    REPLAY_BYTES_READ,
    /** 1 on a node that was vouched for, or admitted on the word of one, until every other node has saved its admission number. */
    VOUCHED_UNCONFIRMED,
    /** How much of the stream is known to be committed beyond the place at which this node's log was found broken. */
    CUT_OFF_BYTES,
    /** Datagrams from other nodes that were dropped as duplicates, as replays, or as too late. */
    STALE_DATAGRAMS,
    /** 1 on a leader that takes no client's request until it has compared its log with the cold tier. */
    AWAITING_COLD_CHECK,
    /** How many segments this node knows of which some cold store has no sound copy, up to 1,024. */
    COLD_DAMAGED_SEGMENTS,
    /** Copies that a cold store lacked or had damaged, and that the scrub has put there. */
    COLD_COPIES_MENDED,
    /** Read from the cold stores to find damage, by the scrub and before recycling. */
    COLD_SCRUBBED_BYTES,
    /** Twins that were shut out for sending other bytes than the stream has. Every node in good standing counts each. */
    TWINS_SHUT_OUT,
    /** 1 while the cold store waits for an operator's claim: after an accepted loss, a drill, or the start of a move. */
    COLD_STORE_AWAITS_CLAIM,
    /** How much longer than its retention the oldest segment will be kept, for time that the log's clock did not count; 0 if little. */
    EXPIRY_DELAY_SECONDS,
    /** While there is such a delay: how far the oldest segment is past its retention, by its timestamps. */
    EXPIRY_OVERDUE_SECONDS,
    /** 1 on a leader while no majority's wall clocks agree with its timestamps. */
    TIMESTAMPS_UNCERTAIN
}
