package io.kestrel.server.integrity;

import io.kestrel.log.StreamId;
import io.kestrel.server.replica.NodeStorage;
import io.kestrel.server.retention.LogPrefix;
import io.kestrel.server.runtime.NodeContext;
import io.kestrel.transport.TokenBucket;
import io.kestrel.transport.Wire;
import io.kestrel.transport.wire.RangeDigestEncoder;
import io.kestrel.transport.wire.RangeQueryDecoder;

/**
 * Answers the questions of the peers' {@link RangeVote}s. It also answers for bytes that this node withholds, so that nodes which all
 * withhold the same range do not wait for each other. It belongs to the thread that answers for the seals.
 */
final class RangeResponder {
    /** The end in an answer from a node that may have the range, but cannot read it yet. */
    static final long NOT_YET = -1;

    /** A fifth of a core. The limit keeps a flood of replayed questions from stopping the thread's other work. */
    private static final long BYTES_PER_SECOND = 256 << 20;

    private static final long BURST_BYTES = 16 << 20;

    private final NodeContext node;
    private final NodeStorage storage;
    private final RangeHasher hasher;
    private final PrefixCheck prefixes;
    private final TokenBucket budget;
    private final RangeDigestEncoder answer = new RangeDigestEncoder();

    RangeResponder(NodeContext node, NodeStorage storage, RangeHasher hasher, PrefixCheck prefixes) {
        this.node = node;
        this.storage = storage;
        this.hasher = hasher;
        this.prefixes = prefixes;
        this.budget = new TokenBucket(BYTES_PER_SECOND, BURST_BYTES, node.nowNs());
    }

    /**
     * Begins the answer in the wire, or returns false if there is none for now. A range that has left memory can be read only once
     * it is known to be committed. Until then the answer is {@link #NOT_YET}.
     */
    boolean answer(RangeQueryDecoder query, Wire wire) {
        long from = query.from();
        long end = query.end();
        boolean isOfThisLog = query.history() == storage.history().id()
                && !StreamId.differ(query.streamId(), storage.replicatedState.streamId());
        boolean isInOneStride =
                from >= 0 && from < end && end <= node.geometry().strideEnd(from);
        boolean awaitsCommit =
                from < storage.terms.floor() && from >= storage.segments.oldest() && end > storage.knownCommit();
        if (!isOfThisLog || !isInOneStride || budget.available(node.nowNs()) == 0) {
            return false;
        }
        if (awaitsCommit) {
            wire.begin(answer).nonce(query.nonce()).node(node.id()).end(NOT_YET);
            return true;
        }
        budget.spend(node.geometry().strideBytes());
        // The commit is read first, as a tail may be replaced by committed bytes after it has been hashed.
        long commit = storage.knownCommit();
        RangeHasher.Digest digest = hasher.digest(from, end, end > commit);
        wire.begin(answer).nonce(query.nonce()).node(node.id());
        if (digest != null) {
            LogPrefix prefix = prefixes.upTo(query.prefixEnd());
            answer.end(digest.end())
                    .prefixEnd(prefix.end())
                    .prefixChecksum(prefix.checksum())
                    .checksum(digest.checksum())
                    .epoch(digest.epoch())
                    .isCommitted(Wire.flag(digest.end() <= commit))
                    .isStartCommitted(Wire.flag(from < commit))
                    .isProven(Wire.flag(storage.isProvenInMemory(from, digest.end())))
                    .buffer()
                    .putBytes(
                            answer.offset() + RangeDigestEncoder.hashEncodingOffset(),
                            digest.hash().bytes());
        }
        return true;
    }
}
