package io.kestrel.server.integrity;

import io.kestrel.archive.HashedSegment;
import io.kestrel.archive.SegmentDigest;
import io.kestrel.archive.SegmentDigester;
import io.kestrel.consensus.Membership;
import io.kestrel.server.replica.NodeStorage;
import io.kestrel.server.retention.ArchiveStatus;
import io.kestrel.server.runtime.NodeContext;
import io.kestrel.server.tiering.StoredRanges;
import io.kestrel.transport.Network;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether the digest of an unproven segment is the true one. Seals have no key, so whoever rewrote a segment may have rewritten
 * this node's seal too, and each node's seal is only one vote. A majority settles it at once. Otherwise, if a reader waits and the {@link SilenceRule} is met,
 * the digest is taken unless as many seals are against it as for it, since this may be the only copy. The cold tier's seal and a standby's then count too, but only against it.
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
        /** Those that have replied at all, if only that their seals have not got so far. */
        final BitSet replied = new BitSet();

        final BitSet answered = new BitSet();
        final BitSet ayes = new BitSet();
        final BitSet noes = new BitSet();
        long askDueNs = Long.MIN_VALUE;
        boolean wasReported;
        StoredRanges.Lookup stored;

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
    private final SilenceRule silence;
    private final StoredRanges storedRanges;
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
            SilenceRule silence,
            StoredRanges storedRanges) {
        this.silence = silence;
        this.storedRanges = storedRanges;
        this.hasReader = hasReader;
        this.node = node;
        this.storage = storage;
        this.digester = digester;
        this.unanswered = new int[Membership.SLOTS];
        this.statusClient =
                new ArchiveStatusClient(node.host(), network, node.directory(), node.key(), this::onAccount);
        statusClient.askOnlyForSeals();
        statusClient.includeStandbys();
    }

    void poll(long nowNs) {
        for (HashedSegment hashed; (hashed = storage.segments.unproven().nextHashed()) != null; ) {
            Tally open = tallies.get(hashed.segment());
            if (open == null || !open.subject.digest().equals(hashed.digest())) {
                tallies.put(hashed.segment(), new Tally(hashed, node.slot()));
            }
        }
        if (nowNs > countedNs + SILENCE_IS_REMEMBERED_NS) {
            Arrays.fill(unanswered, 0);
        } else if (!silence.countsSilence(_ -> false)) {
            Arrays.setAll(unanswered, peer -> node.members().isVoter(peer) ? 0 : unanswered[peer]);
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
        boolean isClosed =
                node.members().allVotersAndStandbys(id -> tally.answered.get(id) || unanswered[id] > QUESTIONS);
        boolean hasMajority = node.members().hasMajorityThat(tally.ayes::get);
        boolean mustDecide = !hasMajority && isClosed && isAwaited && hasHeardAllInReach(tally);
        int noes = tally.noes.cardinality() + (isContradictedByStore(tally) ? 1 : 0);
        boolean isDisputed = noes > 0 && noes >= ayes;
        boolean isCarried = hasMajority || (mustDecide && !isDisputed);
        if (isCarried) {
            storage.segments.unproven().accept(tally.subject);
        } else if (mustDecide && !tally.wasReported) {
            tally.wasReported = true;
            LOG.warn(
                    "The segment at position {} is not served, as a peer or the cold tier has another hash for it; start every node, and run `kestrel verify`",
                    segment);
        }
        if (nowNs >= tally.askDueNs) {
            tally.askDueNs = nowNs + ASK_GAP_NS;
            ask(tally, nowNs);
            if (isDisputed) {
                // A majority for another seal replaces this node's, and then the segment.
                digester.doubt(segment);
            }
        }
        return isCarried || (isClosed && !isAwaited);
    }

    /** The store is asked last, once the peers have left the question open. */
    private boolean hasHeardAllInReach(Tally tally) {
        long segment = tally.subject.segment();
        if (!node.members().allVoters(tally.answered::get) && !silence.areEnough(tally.replied::get)) {
            return false;
        }
        if (tally.stored == null) {
            tally.stored =
                    storedRanges.lookUp(segment, segment + node.geometry().segmentBytes());
        }
        return tally.stored.isOver();
    }

    private static boolean isContradictedByStore(Tally tally) {
        StoredRanges.Digest stored = tally.stored == null ? null : tally.stored.digest();
        return stored != null && !stored.hash().equals(tally.subject.digest());
    }

    private void ask(Tally tally, long nowNs) {
        if (nowNs >= countedNs + ASK_GAP_NS && silence.countsSilence(tally.answered::get)) {
            countedNs = nowNs;
            Arrays.setAll(unanswered, peer -> Math.min(QUESTIONS + 1, unanswered[peer] + 1));
        }
        statusClient.ask(tally.subject.segment(), node.id(), storage.replicatedState.streamId());
    }

    /** A peer whose seals have not got that far has not answered, as it may have one in a moment. */
    private void onAccount(ArchiveStatus heard) {
        SegmentDigest seal = heard.imprint();
        if (!node.greetedBy().contains(heard.node())
                || heard.history() != storage.history().id()) {
            return;
        }
        boolean isAnswer = seal != null && seal.segment() >= heard.asked();
        if (isAnswer) {
            unanswered[heard.slot()] = 0;
        }
        Tally tally = tallies.get(heard.asked());
        if (tally != null) {
            boolean hasSeal = isAnswer && seal.segment() == heard.asked();
            boolean agrees = hasSeal && seal.digest().equals(tally.subject.digest());
            tally.replied.set(heard.slot());
            tally.answered.set(heard.slot(), isAnswer);
            tally.ayes.set(heard.slot(), agrees && node.members().isVoter(heard.slot()));
            tally.noes.set(heard.slot(), hasSeal && !agrees);
        }
    }
}
