package io.kestrel.server.integrity;

import io.kestrel.archive.HashedSegment;
import io.kestrel.archive.SegmentDigest;
import io.kestrel.archive.SegmentDigester;
import io.kestrel.consensus.Membership;
import io.kestrel.server.replica.NodeStorage;
import io.kestrel.server.retention.ArchiveStatus;
import io.kestrel.server.runtime.NodeContext;
import io.kestrel.transport.Network;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether the digest of an unproven segment is the true one. Seals have no key, so whoever rewrote a segment may have rewritten
 * this node's seal too, and each node's seal is only one vote. A majority settles it at once. If the others are silent under a leader,
 * and a reader waits, the digest is taken unless as many seals are against it as for it, since this may be the only copy.
 */
final class DigestVote {
    private static final Logger LOG = LoggerFactory.getLogger(DigestVote.class);
    private static final long ASK_GAP_NS = TimeUnit.MILLISECONDS.toNanos(100);

    /** Counted in questions and not in time, so that a pause of this thread does not pass for the peers' silence. */
    private static final int QUESTIONS = 5;

    /** So a replay of the only copy waits for silent peers once, and not at every segment. */
    private static final long SILENCE_IS_REMEMBERED_NS = TimeUnit.SECONDS.toNanos(1);

    private static final class Tally {
        final HashedSegment subject;
        final BitSet answered = new BitSet();
        final BitSet ayes = new BitSet();
        final BitSet noes = new BitSet();
        long askDueNs = Long.MIN_VALUE;
        boolean wasReported;

        Tally(HashedSegment subject, int self) {
            this.subject = subject;
            answered.set(self);
            ayes.set(self, subject.matchesOwnSeal());
        }
    }

    private final NodeContext node;
    private final NodeStorage storage;
    private final SegmentDigester digester;
    private final ArchiveStatusClient statusClient;
    private final BooleanSupplier hasLeader;
    /** Whether a reader waits for a segment. */
    private final LongPredicate hasReader;

    private final Map<Long, Tally> tallies = new TreeMap<>();
    /** For each node, how many questions in a row it has left open. */
    private final int[] unanswered;

    private long countedNs = Long.MIN_VALUE;

    DigestVote(
            NodeContext node,
            Network network,
            NodeStorage storage,
            SegmentDigester digester,
            LongPredicate hasReader,
            BooleanSupplier hasLeader) {
        this.hasLeader = hasLeader;
        this.hasReader = hasReader;
        this.node = node;
        this.storage = storage;
        this.digester = digester;
        this.unanswered = new int[Membership.SLOTS];
        this.statusClient =
                new ArchiveStatusClient(node.host(), network, node.directory(), node.key(), this::onAccount);
    }

    void poll(long nowNs) {
        for (HashedSegment hashed; (hashed = storage.segments.unproven().nextHashed()) != null; ) {
            Tally open = tallies.get(hashed.segment());
            if (open == null || !open.subject.digest().equals(hashed.digest())) {
                tallies.put(hashed.segment(), new Tally(hashed, node.slot()));
            }
        }
        if (nowNs > countedNs + SILENCE_IS_REMEMBERED_NS || !hasLeader.getAsBoolean()) {
            Arrays.fill(unanswered, 0);
        }
        statusClient.poll();
        if (!tallies.isEmpty()) {
            tallies.values().removeIf(tally -> isOutdated(tally.subject) || conclude(tally, nowNs));
        }
    }

    boolean isIdle() {
        return tallies.isEmpty();
    }

    boolean isOpenOn(long segment) {
        return tallies.containsKey(segment);
    }

    private boolean isOutdated(HashedSegment subject) {
        return subject.version() != storage.segments.strideHashes().version()
                || subject.segment() < storage.segments.oldest();
    }

    /** Returns whether the vote is over. */
    private boolean conclude(Tally tally, long nowNs) {
        long segment = tally.subject.segment();

        boolean isAwaited = hasReader.test(segment);
        int ayes = tally.ayes.cardinality();
        boolean isClosed = node.members().allVoters(id -> tally.answered.get(id) || unanswered[id] > QUESTIONS);
        boolean isDisputed = !tally.noes.isEmpty() && tally.noes.cardinality() >= ayes;
        boolean isCarried = node.members().hasMajorityThat(tally.ayes::get) || (isClosed && isAwaited && !isDisputed);
        if (isCarried) {
            storage.segments.unproven().accept(tally.subject);
        } else if (isClosed && isAwaited && !tally.wasReported) {
            tally.wasReported = true;
            LOG.warn(
                    "The segment at position {} is not served, as a peer has another hash for it; start every node, and run `kestrel verify`",
                    segment);
        }
        if (nowNs >= tally.askDueNs) {
            tally.askDueNs = nowNs + ASK_GAP_NS;
            ask(segment, nowNs);
            if (isDisputed) {
                // A majority for another seal replaces this node's, and then the segment.
                digester.doubt(segment);
            }
        }
        return isCarried || (isClosed && !isAwaited);
    }

    private void ask(long segment, long nowNs) {
        if (nowNs >= countedNs + ASK_GAP_NS) {
            countedNs = nowNs;
            Arrays.setAll(unanswered, peer -> Math.min(QUESTIONS + 1, unanswered[peer] + 1));
        }
        statusClient.ask(segment, node.id(), storage.replicatedState.streamId());
    }

    /** A peer whose seals have not got that far has not answered, as it may have one in a moment. */
    private void onAccount(ArchiveStatus heard) {
        SegmentDigest seal = heard.imprint();
        if (seal == null
                || seal.segment() < heard.asked()
                || !node.greetedBy().contains(heard.node())
                || heard.history() != storage.history().id()) {
            return;
        }
        unanswered[heard.slot()] = 0;
        Tally tally = tallies.get(heard.asked());
        if (tally != null) {
            boolean hasSeal = seal.segment() == heard.asked();
            boolean agrees = hasSeal && seal.digest().equals(tally.subject.digest());
            tally.answered.set(heard.slot());
            tally.ayes.set(heard.slot(), agrees);
            tally.noes.set(heard.slot(), hasSeal && !agrees);
        }
    }
}
