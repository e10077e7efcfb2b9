package io.kestrel.server.integrity;

import io.kestrel.archive.Hash;
import io.kestrel.consensus.Membership;
import io.kestrel.log.MemberList;
import io.kestrel.server.replica.NodeStorage;
import io.kestrel.server.retention.LogPrefix;
import io.kestrel.server.runtime.NodeContext;
import io.kestrel.server.tiering.StoredRanges;
import io.kestrel.transport.Network;
import io.kestrel.transport.SharedKey;
import io.kestrel.transport.Socket;
import io.kestrel.transport.Wire;
import io.kestrel.transport.wire.RangeDigestDecoder;
import io.kestrel.transport.wire.RangeQueryEncoder;
import java.util.BitSet;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares ranges of the log that no keyed hash or seal can prove with the peers' copies, by their digests. Each copy is one vote, and
 * the peers' come from their {@link RangeResponder}s. A peer that has only the start of a range can contradict it, but not confirm it, and so can a standby.
 * Tails are compared one epoch at a time, because honest tails may differ from an epoch's start on, which would hide a forgery before it.
 * It belongs to the prover's thread.
 */
final class RangeVote {
    private static final Logger LOG = LoggerFactory.getLogger(RangeVote.class);

    /**
     * The wait after each question: exponential backoff for half a second, after which a peer counts as silent. The last wait repeats.
     * Silence is counted in questions, so that a pause of this thread does not pass for it.
     */
    private static final int[] WAITS_MS = {2, 4, 8, 16, 32, 64, 64, 64, 64, 64, 64, 64, 500};

    /** While nothing waits for a range, or the node has no leader, the backoff stops after this many questions, so no peer comes to count as silent. */
    private static final int UNHURRIED_QUESTIONS = 5;

    /** A run of ranges waits for a silent peer once, and not at each range. */
    private static final long SILENCE_IS_REMEMBERED_NS = TimeUnit.SECONDS.toNanos(1);

    enum Verdict {
        PENDING,
        /** A majority has this node's bytes, or no peer that answers has others, or a peer can prove them and none can prove others. */
        ACCEPTED,
        /** Some peer or the cold tier has other bytes, and no copy has a majority. The peers are asked until that changes. */
        DISPUTED,
        /** As {@link #DISPUTED}, but a peer that has other bytes can prove its copy. */
        DISPROVED,
        /** A majority has other bytes of the same stream. */
        FORGED
    }

    /** What one node's latest answer says about this node's copy. */
    private enum Finding {
        SAME,
        /** The peer has none of the range, or has the same bytes but not all of them. */
        LACKING,
        /** The peer cannot read the range yet, or has an uncommitted tail of another epoch, so that one of the two will be cut. It is waited for a little. */
        UNDECIDED,
        /** The peer has other bytes, but this node's tail may be outdated, or one of the two may be an old copy that has gone on. */
        DIFFERENT,
        /** The peer has other bytes of the same stream, so one of the two copies is forged. */
        CONTRADICTS,
        /** As {@link #CONTRADICTS}, and the peer's copy is proven. */
        DISPROVES
    }

    /** The vote on one range. */
    final class Tally {
        final long from;
        final long end;

        private final long nonce = node.host().random().nextLong();
        private final RangeHasher.Digest own;
        /** By slot, for each peer that has other bytes under the same epoch: whether it can prove them. */
        private final Map<Integer, Boolean> rivals = new TreeMap<>();
        /** By slot, for each member that has answered. */
        private final Map<Integer, Finding> findings = new TreeMap<>();

        /** Whether a peer has the same bytes, and can prove its copy. */
        private boolean isProvenByAPeer;

        /** Whether the {@link SilenceRule} has been met. A later change of leader takes no verdict back. */
        private boolean hasHeardEnough;

        /** Whether a peer has had other bytes. From then on the peers are asked for their prefixes too. */
        private boolean hasDiffered;

        private StoredRanges.Lookup stored;

        /** Null until the store's copy has been compared. */
        private Finding ofStore;

        private boolean isUrgent;
        private int questions;
        private long askDueNs = Long.MIN_VALUE;

        private Tally(long from, RangeHasher.Digest own, boolean isUrgent) {
            this.from = from;
            this.end = own.end();
            this.own = own;
            this.isUrgent = isUrgent;
            restart();
        }

        private void restart() {
            rivals.clear();
            findings.clear();
            isProvenByAPeer = false;
            hasHeardEnough = false;
            stored = null;
            ofStore = null;
            questions = 0;
            askDueNs = Long.MIN_VALUE;
            if (node.isVoter()) {
                findings.put(node.slot(), Finding.SAME);
            }
        }

        Verdict verdict() {
            int majority = node.members().majoritySize();
            if (countVoters(Finding.SAME) >= majority) {
                return Verdict.ACCEPTED;
            }
            if (countVoters(Finding.CONTRADICTS) + countVoters(Finding.DISPROVES) >= majority) {
                return Verdict.FORGED;
            }
            hasHeardEnough |=
                    node.members().allVoters(findings::containsKey) || silence.areEnough(findings::containsKey);
            if (!hasHeardEnough || !node.members().allVotersAndStandbys(peer -> !awaits(peer))) {
                return Verdict.PENDING;
            }
            if (findings.containsValue(Finding.DISPROVES)) {
                return Verdict.DISPROVED;
            }
            if (isProvenByAPeer) {
                return Verdict.ACCEPTED;
            }
            if (findings.containsValue(Finding.CONTRADICTS) || findings.containsValue(Finding.DIFFERENT)) {
                return Verdict.DISPUTED;
            }
            // A tail that all the other voters lack was never committed, so the store cannot have it.
            return isConfirmed() && from >= storage.terms.floor() ? Verdict.ACCEPTED : verdictOfStore();
        }

        private Verdict verdictOfStore() {
            stored = stored != null ? stored : storedRanges.lookUp(from, end);
            if (ofStore == null && stored.isOver()) {
                ofStore = judgeStored(stored.digest());
            }
            return ofStore == null
                    ? Verdict.PENDING
                    : ofStore == Finding.CONTRADICTS ? Verdict.DISPUTED : Verdict.ACCEPTED;
        }

        private Finding judgeStored(StoredRanges.Digest theirs) {
            RangeHasher.Digest shared = theirs == null ? null : hasher.digest(from, theirs.end(), false);
            if (shared == null || shared.end() != theirs.end() || shared.firstEpoch() != theirs.firstEpoch()) {
                return Finding.LACKING;
            }
            if (shared.hash().equals(theirs.hash())) {
                return Finding.SAME;
            }
            warnOfOtherBytes("The cold tier");
            return Finding.CONTRADICTS;
        }

        private void warnOfOtherBytes(String holder) {
            LOG.warn(
                    "{} has other bytes between positions {} and {}; start every node, and run `kestrel verify`",
                    holder,
                    from,
                    end);
        }

        /** Whether the voters' answers allow the range to be accepted without resting on any voter's silence. */
        boolean isConfirmed() {
            return countVoters(Finding.SAME) >= node.members().majoritySize()
                    || countVoters(Finding.SAME) + countVoters(Finding.LACKING)
                            >= node.members().voterCount();
        }

        /** Whether another copy of the same epoch has the better claim: a majority has other bytes, or a peer can prove them. */
        boolean isOutweighed() {
            return verdict() == Verdict.DISPUTED
                    && (rivals.size() >= node.members().majoritySize() || rivals.containsValue(true));
        }

        boolean isUrgent() {
            return isUrgent;
        }

        /** Something now waits for the range. Earlier silence does not count, as a peer may have started a moment ago. */
        void hurry() {
            isUrgent = true;
            questions = 0;
            silent.clear();
            ask(this, node.nowNs());
        }

        /** Stops asking. */
        void close() {
            tallies.remove(nonce);
        }

        private int countVoters(Finding finding) {
            return (int) findings.entrySet().stream()
                    .filter(entry ->
                            entry.getValue() == finding && node.members().isVoter(entry.getKey()))
                    .count();
        }

        private boolean isUndecided(int peer) {
            return peer != node.slot() && (!findings.containsKey(peer) || findings.get(peer) == Finding.UNDECIDED);
        }

        private boolean awaits(int peer) {
            return isUndecided(peer) && (!isUrgent || (!silent.get(peer) && questions < WAITS_MS.length));
        }

        private void onAnswer() {
            int peer = MemberList.slotOf(answer.node());
            Finding finding = judgeAnswer();
            hasDiffered |= finding == Finding.DIFFERENT;
            rivals.remove(peer);
            if (finding == Finding.DIFFERENT && answer.epoch() == own.epoch()) {
                rivals.put(peer, answer.isProven() != 0);
            }
            isProvenByAPeer |= finding == Finding.SAME
                    && answer.isProven() != 0
                    && node.members().isVoter(peer);
            boolean isAlarming = finding == Finding.CONTRADICTS
                    || finding == Finding.DISPROVES
                    || (finding == Finding.DIFFERENT && answer.epoch() <= own.epoch());
            if (findings.put(peer, finding) != finding && isAlarming) {
                warnOfOtherBytes("Node " + answer.node());
            }
        }

        private Finding judgeAnswer() {
            if (answer.end() == RangeResponder.NOT_YET) {
                return Finding.UNDECIDED;
            }
            if (answer.end() <= from || answer.end() > end) {
                return Finding.LACKING;
            }
            RangeHasher.Digest shared = answer.end() == end ? own : hasher.digest(from, answer.end(), false);
            if (shared == null || shared.end() != answer.end()) {
                // This node's own tail has just been cut.
                return Finding.UNDECIDED;
            }
            Hash hash = Hash.read(answer.buffer(), answer.offset() + RangeDigestDecoder.hashEncodingOffset());
            if (hash.equals(shared.hash())) {
                return answer.end() == end ? Finding.SAME : Finding.LACKING;
            }
            boolean isCommitted = answer.isCommitted() != 0;
            LogPrefix prefix = new LogPrefix(answer.prefixEnd(), answer.prefixChecksum());
            if (answer.checksum() == shared.checksum() || prefixes.isSharedThrough(answer.end(), prefix)) {
                boolean isProof = answer.isProven() != 0 && answer.checksum() == shared.checksum();
                return isProof ? Finding.DISPROVES : Finding.CONTRADICTS;
            }
            boolean startsOtherwise = answer.isStartCommitted() != 0 && answer.epoch() != shared.firstEpoch();
            return isCommitted || startsOtherwise || answer.epoch() == shared.epoch()
                    ? Finding.DIFFERENT
                    : Finding.UNDECIDED;
        }
    }

    private final NodeContext node;
    private final Network network;
    private final NodeStorage storage;
    private final SilenceRule silence;
    private final StoredRanges storedRanges;
    private final RangeHasher hasher;
    private final PrefixCheck prefixes;
    private final Wire wire;
    private final SharedKey sharedKey;
    private final Socket.Listener receiver = this::onDatagram;
    private final RangeQueryEncoder query = new RangeQueryEncoder();
    private final RangeDigestDecoder answer = new RangeDigestDecoder();
    /** The open votes, by nonce. */
    private final Map<Long, Tally> tallies = new TreeMap<>();

    private final BitSet silent = new BitSet();

    /** Null until the first vote, as most processes hold none. */
    private Socket socket;

    private long askedNs = Long.MIN_VALUE;

    RangeVote(NodeContext node, Network network, NodeStorage storage, SilenceRule silence, StoredRanges storedRanges) {
        this.silence = silence;
        this.storedRanges = storedRanges;
        this.node = node;
        this.network = network;
        this.storage = storage;
        this.hasher = new RangeHasher(node, network, storage, storage::loadedEnd);
        this.prefixes = new PrefixCheck(hasher);
        this.wire = new Wire(node.host(), node.settings().datagramBytes());
        this.sharedKey = ArchiveStatusClient.sharedKey(node.key(), node.cluster());
    }

    /**
     * Opens a vote on a range within one stride, as far as its first epoch goes. Returns null if this node cannot read the range.
     *
     * @param isUrgent whether something waits for the range; until then, no peer's silence counts
     */
    Tally openOnFirstEpoch(long from, long end, boolean isUrgent) {
        RangeHasher.Digest own = hasher.digest(from, end, true);
        return own == null ? null : open(from, own, isUrgent);
    }

    /** Opens an urgent vote on a whole committed stride. Returns null if this node cannot read it. */
    Tally openOnStride(long stride) {
        long end = node.geometry().strideEnd(stride);
        RangeHasher.Digest own = hasher.digest(stride, end, false);
        return own == null || own.end() < end ? null : open(stride, own, true);
    }

    private Tally open(long from, RangeHasher.Digest own, boolean isUrgent) {
        long nowNs = node.nowNs();
        if (nowNs > askedNs + SILENCE_IS_REMEMBERED_NS) {
            silent.clear();
        }
        socket = socket != null ? socket : network.open(0);
        Tally tally = new Tally(from, own, isUrgent);
        tallies.put(tally.nonce, tally);
        ask(tally, nowNs);
        return tally;
    }

    void poll(long nowNs) {
        if (socket != null) {
            socket.receive(receiver);
        }
        if (!tallies.isEmpty()) {
            tallies.values().stream().filter(tally -> nowNs >= tally.askDueNs).forEach(tally -> ask(tally, nowNs));
        }
    }

    /** Forgets the peers' answers and their silence. In a new history the voters may be others, and may have given up their logs. */
    void onNewHistory() {
        silent.clear();
        tallies.values().forEach(Tally::restart);
    }

    boolean awaitsAnswers() {
        return !tallies.isEmpty()
                && tallies.values().stream().anyMatch(tally -> tally.isUrgent && tally.verdict() == Verdict.PENDING);
    }

    private void ask(Tally tally, long nowNs) {
        askedNs = nowNs;
        boolean countsSilence = silence.countsSilence(peer -> !tally.isUndecided(peer));
        tally.questions =
                Math.min(tally.questions + 1, tally.isUrgent && countsSilence ? WAITS_MS.length : UNHURRIED_QUESTIONS);
        tally.askDueNs = nowNs + TimeUnit.MILLISECONDS.toNanos(WAITS_MS[tally.questions - 1]);
        wire.begin(query)
                .nonce(tally.nonce)
                .streamId(storage.replicatedState.streamId())
                .history(storage.history().id())
                .from(tally.from)
                .end(tally.end)
                .prefixEnd(tally.hasDiffered ? storage.knownCommit() : 0);
        for (int peer = 0; peer < Membership.SLOTS; peer++) {
            if (isAsked(peer) && tally.findings.get(peer) != Finding.SAME) {
                wire.send(socket, node.cluster().notaryAddress(peer), sharedKey);
            }
            if (tally.questions == WAITS_MS.length && isAsked(peer) && tally.isUndecided(peer)) {
                silent.set(peer);
            } else if (!countsSilence && node.members().isVoter(peer)) {
                silent.clear(peer);
            }
        }
        socket.flush();
    }

    private boolean isAsked(int peer) {
        return node.members().isVoter(peer) || node.members().isStandby(peer);
    }

    private void onDatagram(long from, DirectBuffer buffer, int offset, int length) {
        if (wire.open(buffer, offset, length) != RangeDigestDecoder.TEMPLATE_ID
                || !wire.authenticate(sharedKey)
                || !wire.read(answer)
                || !isAsked(node.members().slotOfId(answer.node()))
                || answer.node() == node.id()) {
            return;
        }
        Tally tally = tallies.get(answer.nonce());
        if (tally != null) {
            tally.onAnswer();
        }
        if (tally == null || !tally.isUndecided(MemberList.slotOf(answer.node()))) {
            silent.clear(MemberList.slotOf(answer.node()));
        }
    }
}
