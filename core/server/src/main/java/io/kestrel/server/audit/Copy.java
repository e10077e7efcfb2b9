package io.kestrel.server.audit;

import io.kestrel.archive.SegmentDigest;
import io.kestrel.archive.Strides;
import io.kestrel.log.Chain;
import org.agrona.concurrent.UnsafeBuffer;

/** One place that holds a run of the stream: a data folder, a running node's disk, or the cold tier. */
interface Copy extends Strides {
    /** For a sentence: "node 1", "the cold tier". */
    String name();

    long start();

    /** It must hold everything from its start to here; {@link Long#MAX_VALUE} if only reading on will tell. */
    long end();

    /** Null if it has none for that segment. */
    SegmentDigest imprint(long segment);

    /** Fills the buffer from the stride's start, unverified, and returns with how many bytes. */
    @Override
    int read(long stride, UnsafeBuffer into);

    /** Throws a {@link Finding} if reading up to that segment showed damage which the copy has made good by itself. */
    default void requireUnmended(long segment) {}

    /** After a failure: whether the segment has meanwhile left this copy in the ordinary way. */
    default boolean hasLetGo(long segment) {
        return false;
    }

    /** For a sentence: what is known of why it cannot supply that segment. */
    default String whyAbsent(long segment) {
        return "it is damaged or missing";
    }

    /** Whether the log may simply end where the chain does. The buffer holds that stride. */
    default boolean endsAt(Chain chain, int lastCrc, int lastEpoch, UnsafeBuffer stride) {
        return false;
    }
}
