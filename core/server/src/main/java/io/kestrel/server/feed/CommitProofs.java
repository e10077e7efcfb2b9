package io.kestrel.server.feed;

import io.kestrel.log.StreamId;
import io.kestrel.log.TermBuffers;
import io.kestrel.server.runtime.BlockMac;
import io.kestrel.server.runtime.Identity;
import io.kestrel.transport.wire.DemandDecoder;

/**
 * Lets a reader prove how far the stream was committed, to nodes whose volumes have been rolled back since.
 *
 * <p>A proof is a keyed code of a commit position and the cluster's {@link Identity}. Only nodes have the key, so a reader can only repeat
 * what a node of this very stream and history has told it. This belongs to the thread of a node's feed.
 */
final class CommitProofs {
    private final Feed.Station station;
    private final TermBuffers terms;
    private final long founders;

    private long keyedStream = StreamId.UNKNOWN;

    /** One for each accepted root, the current one first; null until they are needed. */
    private BlockMac[] macs;

    CommitProofs(Feed.Station station) {
        this.station = station;
        this.terms = station.terms();
        this.founders = station.directory().cluster().membersChecksum();
    }

    /** For a commit position that was read after the history's ID. Returns 0, which is no proof, if the history has changed meanwhile. */
    long issue(long history, long commit) {
        return commit > 0 && terms.historyId() == history ? macsOf(terms.streamId())[0].of(history, commit) : 0;
    }

    void onDemand(DemandDecoder demand) {
        long end = demand.provenCommit();
        if (end <= terms.commit()) {
            return;
        }
        long stream = station.replicatedState().streamId();
        long history = terms.historyId();
        for (BlockMac mac : macsOf(stream)) {
            if (mac.of(history, end) == demand.commitProof()) {
                station.provenCommit().raise(new Identity(founders, stream, history), end);
            }
        }
    }

    private BlockMac[] macsOf(long stream) {
        if (macs == null || stream != keyedStream) {
            keyedStream = stream;
            macs = station.key().roots().accepted().stream()
                    .map(root ->
                            new BlockMac(root.derive("commits", station.key().clusterId(), founders, stream)))
                    .toArray(BlockMac[]::new);
        }
        return macs;
    }
}
