package io.kestrel.archive;

/** The two reasons for which a part of the stream may expire whatever the room: its age, or an operator's order. For any thread. */
public interface ExpiryRule {
    /** Whether all that precedes that committed segment is older than the retention, by a majority's clocks and settings. */
    boolean isTooOld(SegmentStart start);

    /** An operator has ordered that all before this position expires; 0 if none has. */
    long orderedEnd();

    /** The digest with which this log's peers have sealed that segment; null until one has said. Asking fetches it. */
    Hash sealedDigest(long segment);

    /** Whether that timestamp is beyond the retention by this host's wall clock. This may hold a deletion back, but is no proof. */
    boolean looksTooOld(long timestampNs);

    boolean isOfOtherStream(SegmentStart start);

    /** The ID of the log's history. A new one may put other segments at the same positions. */
    long history();
}
