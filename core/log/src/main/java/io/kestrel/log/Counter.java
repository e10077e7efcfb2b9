package io.kestrel.log;

/** What a node or relay counts. The rare ones also prove to the simulator that it reached them. Append only. */
public enum Counter {
    MESSAGES_SEQUENCED("Messages that this node has given a position as leader."),
    DATAGRAMS_IN("Datagrams that the lanes have received from publishers."),
    MALFORMED_DATAGRAMS("Datagrams dropped as malformed or forged."),
    SYNCS("Synced writes of the log."),
    SYNC_NS("Time spent writing and syncing the log."),
    COMMITS_TIMED("Commits whose latency this node has measured as leader."),
    COMMIT_NS("The sum of the timed commits' latencies, from append to commit."),
    ELECTIONS_STARTED("Elections in which this node stood as a candidate."),
    ELECTIONS_WON("Elections that this node has won."),
    UNANIMOUS_ELECTIONS("Elections that this node has won by the vote of every node."),
    HANDOVERS("Times that this node has begun to hand leadership to another."),
    QUORUMS_LOST("Times that this node gave up leading because no majority answered."),
    WITNESSED_STARTS("1 if the witness showed at this start that the disk was current."),
    RECOVERIES("Times that this node has caught up and gained good standing."),
    TRUNCATIONS("Times that this node has cut off an uncommitted tail of its log."),
    RESETS("Times that this node has begun to copy the log afresh."),
    CATCH_UPS("Times that this node has begun to copy what it missed from a peer."),
    NAKS_RECEIVED("Requests received to send lost bytes again."),
    REPAIR_BYTES_SENT("Bytes sent again after a loss."),
    NAKERS_THROTTLED("Times that a reader used up its allowance of repairs."),
    DUPLICATES("Retries that were answered as duplicates."),
    CONFLICTS("Retries whose bytes differed from the first copy."),
    ARCHIVE_LOOKUPS("Retries whose first copy had to be looked up in an archive."),
    FENCES("Times that a client ID was handed to a new publisher."),
    PUBLISHERS_FENCED("Messages turned down because their publisher no longer held the client ID."),
    REFUSED_FOR_ROOM("Requests refused because the archive had no room."),
    SESSIONS_OPENED("Publishers' sessions opened."),
    SESSIONS_CLOSED("Publishers' sessions closed."),
    SESSIONS_EXPELLED("Publishers' sessions closed for a malformed or forbidden request."),
    SUBSCRIBERS("Subscribers and relays that are being served over UDP, or from the archive."),
    SUBSCRIBERS_BEHIND("Readers whose next message is older than behind_after or has left memory."),
    FEED_BYTES_SENT("Bytes of the stream sent to readers."),
    REPLAY_BYTES_SENT("Bytes sent to readers from the archive, without peers' catch-ups."),
    ARCHIVE_BYTES_READ("Bytes read from the archive."),
    DAMAGED_STRIDES("Strides of the archive that were found damaged or missing."),
    REPAIRED_STRIDES("Damaged strides that were repaired."),
    SEGMENTS_RECYCLED("Segments whose files were given up, after expiry or upload."),
    ARCHIVE_ROOM_BYTES("How much more of the stream this node's archive has room for."),
    ARCHIVE_ROOM_SECONDS("How long the archive's room will last at the recent rate."),
    SCRUBBED_BYTES("Bytes read from the archive to find damage."),
    SEALED_END("The position up to which this node has sealed segments."),
    FORGED_SEGMENTS("Segments whose checksums were right but whose hash was wrong."),
    FAILED_OPENS("Times that a segment's file could not be opened."),
    COLD_START("The oldest position in the cold tier."),
    COLD_END("The position up to which the cold tier has the stream; 0 without a cold tier."),
    SEGMENTS_OFFLOADED("Segments that this node has uploaded to the cold tier."),
    COLD_BYTES_WRITTEN("Bytes that this node has written to the cold tier."),
    COLD_READS("Reads of the stream that went to the cold tier."),
    COLD_FAILURES("Calls to the cold tier that failed."),
    CATCH_UPS_HURRIED("Periods in which a peer's catch-up went before the log's own writes."),
    SEGMENTS_HASHED_AHEAD("Segments hashed before they left memory, because sealing was behind."),
    SUPERSEDED("Times that this node lost good standing because another host had been admitted in its place."),
    WITNESSES_REMADE("Times that the witness was found missing and made again."),
    BATCHES_REJECTED("Batches from the leader that did not verify, and were asked for again."),
    CLOCK_SKEW_MILLISECONDS("On a leader: how far its wall clock is from the majority's."),
    LINK_BYTES_SENT("Bytes sent to other hosts, with headers."),
    LINK_BYTES_PER_SECOND("What the node's link is taken to carry; 0 unless it has lately been full."),
    LINK_QUEUE_MICROSECONDS("How long a datagram now waits in the queue of the node's link."),
    /** The value is the ordinal of a {@link Bottleneck}. */
    BOTTLENECK("On a leader: which resource holds publishers back."),
    ROOM_LIMITED_NS("On a leader: for how long a lack of room has held publishers back, or had them refused."),
    UPLOAD_LEASE_HELD("1 on the node that has the lease to upload to the cold tier."),
    DISK_LIMITED_NS(
            "Time spent on writes of the log while a stride or more was waiting, so that the disk was the limit."),
    DISK_READ_WINDOW_BYTES("How many bytes of reads may now be outstanding at the disk."),
    CATCH_UP_BYTES_READ("Bytes read from the archive for peers that catch up."),
    RECLAIM_BYTES_READ("Bytes read from the archive for sealing and uploads."),
    REPLAY_BYTES_READ("Bytes read from the archive for replays."),
    VOUCHED_UNCONFIRMED(
            "1 on a node that was vouched for, or admitted on the word of one, until every other node has saved its admission number."),
    CUT_OFF_BYTES(
            "How much of the stream is known to be committed beyond the place at which this node's log was found broken."),
    STALE_DATAGRAMS("Datagrams from other nodes that were dropped as duplicates, as replays, or as too late."),
    AWAITING_COLD_CHECK(
            "1 on a leader that takes no client's request until it has compared its log with the cold tier."),
    COLD_DAMAGED_SEGMENTS("How many segments this node knows of which some cold store has no sound copy, up to 1,024."),
    COLD_COPIES_MENDED("Copies that a cold store lacked or had damaged, and that the scrub has put there."),
    COLD_SCRUBBED_BYTES("Bytes read from the cold stores to find damage, by the scrub and before recycling."),
    TWINS_SHUT_OUT(
            "Twins that were shut out for sending other bytes than the stream has. Every node in good standing counts each."),
    COLD_STORE_AWAITS_CLAIM(
            "1 while the cold store waits for an operator's claim: after an accepted loss, a drill, or the start of a move."),
    EXPIRY_DELAY_SECONDS(
            "How much longer than its retention the oldest segment will be kept, for time that the log's clock did not count; 0 if little."),
    EXPIRY_OVERDUE_SECONDS(
            "While there is such a delay: how far the oldest segment is past its retention, by its timestamps."),
    TIMESTAMPS_UNCERTAIN("1 on a leader while no majority's wall clocks agree with its timestamps."),
    REQUEST_P50_NS("On a leader: the median time from a request's arrival to its answer, in the last second; or 0."),
    REQUEST_P99_NS(
            "On a leader: the p99 of the time from a request's arrival to its answer, in the last second; or 0."),
    DISK_P50_NS("The median time from an append to its sync, in the last second; or 0."),
    DISK_P99_NS("The p99 of the time from an append to its sync, in the last second; or 0."),
    SESSIONS_REFUSED("Handshakes of publishers and subscribers that were refused because max_sessions was reached."),
    SESSIONS_REPLACED("Dead sessions whose place went to the same gateway's next connection."),
    DEATH_NOTICES("Notices, true or false, that the process of this node's leader had died."),
    FALSE_DEATH_NOTICES("Death notices that the leader refuted by answering."),
    LIFELINES_CONNECTED(
            "TCP connections by which this node would learn of a peer's death at once; two for each running peer."),
    MULTICAST_BYTES_SENT("Bytes of the stream sent to relays by multicast, each counted once."),
    VOTERS("How many voters the cluster has, by this node's log."),
    STANDBYS("How many standbys the cluster has, by this node's log."),
    STANDBY_LAG_MILLISECONDS(
            "On a leader: how long ago it committed the oldest bytes that some standby has not reported synced; or 0."),
    CLUSTER_VERSION("The cluster's version, by this node's log."),
    NODE_VERSION("The newest version that this node's release has."),
    COLD_TAIL_END(
            "The position up to which the cold tier has the stream, with the unfinished segment; 0 without a cold tier."),
    COLD_WAIT_NS(
            "How long the oldest committed bytes that the cold tier lacks have been due for upload on this node; or 0."),
    UNPROVEN_BYTES(
            "How much of the log that this node loaded it has yet to compare with its peers. Until then it could commit nothing as leader."),
    RETENTION_NS(
            "The retention that this node has in force; or its setting, while it has no record of an earlier one."),
    VOTERS_LEAVING(
            "1 while this node does not know that a voter's removal is committed, so that a unanimous election needs that voter."),
    ROLLBACKS_REPORTED("Clients that told this leader that the stream lacks what they had been told is sequenced."),
    CLIENT_IDS("Client IDs in the cluster's table. One that has had a message stays for good."),
    CLIENT_IDS_LEFT("How many more client IDs the table takes from keys of over 256 IDs."),
    SWEPT_BYTES("Bytes that sweeps have fetched for late readers, each counted once however many share it."),
    SECOND_RECEIVER_STARTS("Times that this follower was short of time, and had a second thread receive the log."),
    ;

    private final String help;

    Counter(String help) {
        this.help = help;
    }

    /** What the value means, for an operator. */
    public String help() {
        return help;
    }
}
