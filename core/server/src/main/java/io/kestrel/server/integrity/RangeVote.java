package io.kestrel.server.integrity;

import io.kestrel.archive.Hash;
import io.kestrel.server.replica.NodeStorage;
import io.kestrel.server.runtime.NodeContext;
import io.kestrel.transport.Network;
import io.kestrel.transport.PacketMac;
import io.kestrel.transport.Socket;
import io.kestrel.transport.Wire;
import io.kestrel.transport.wire.RangeDigestDecoder;
import io.kestrel.transport.wire.RangeQueryEncoder;
import java.util.BitSet;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares ranges of the log that no keyed hash or seal can prove with the peers' copies, by their digests. Each copy is one vote, and
 * the peers' come from their {@link RangeResponder}s. It belongs to the prover's thread.
 */
final class RangeVote {
    private static final Logger LOG = LoggerFactory.getLogger(RangeVote.class);

    /**
     * The wait after each question: exponential backoff for half a second, after which a peer counts as silent. The last wait repeats.
     * Silence is counted in questions, so that a pause of this thread does not pass for it.
     */
    private static final int[] WAITS_MS = {2, 4, 8, 16, 32, 64, 64, 64, 64, 64, 64, 64, 500};

    /** A run of ranges waits for a silent peer once, and not at each range. */
    private static final long SILENCE_IS_REMEMBERED_NS = TimeUnit.SECONDS.toNanos(1);

    enum Verdict {
        PENDING,
        /** A majority has this node's bytes, or no peer that answers has others. */
        ACCEPTED,
        /** Some peer has other bytes, and no copy has a majority. The peers are asked until that changes. */
        DISPUTED,
        /** A majority agrees on other bytes of the same stream. */
        FORGED
    }

    /** The vote on one range. */
    final class Tally {
        final long from;
        final long end;

        private final long nonce = node.host().random().nextLong();
        private final RangeHasher.Digest own;
        private final BitSet answered = new BitSet();
        /** The latest digest of each node that has a copy. */
        private final Map<Integer, RangeHasher.Digest> copies = new TreeMap<>();

        private int questions;
        private long askDueNs = Long.MIN_VALUE;

        private Tally(long from, long end, RangeHasher.Digest own) {
            this.from = from;
            this.end = end;
            this.own = own;
            record(node.id(), own);
        }

        Verdict verdict() {
            if (hasMajority(own)) {
                return Verdict.ACCEPTED;
            }
            if (copies.values().stream().anyMatch(copy -> hasMajority(copy) && isOfSameStream(copy))) {
                return Verdict.FORGED;
            }
            if (IntStream.range(0, node.cluster().size()).anyMatch(this::awaits)) {
                return Verdict.PENDING;
            }
            return copies.values().stream().allMatch(own::equals) ? Verdict.ACCEPTED : Verdict.DISPUTED;
        }

        /** Whether no later answer can overturn an acceptance. */
        boolean isConfirmed() {
            return hasMajority(own)
                    || (answered.cardinality() == node.cluster().size() && verdict() == Verdict.ACCEPTED);
        }

        /** Stops asking. */
        void close() {
            tallies.remove(nonce);
        }

        private boolean hasMajority(RangeHasher.Digest copy) {
            return Collections.frequency(copies.values(), copy)
                    >= node.members().majoritySize();
        }

        /** Unless the checksums show both logs to be of one stream, the peers may be old copies that have gone on by themselves. */
        private boolean isOfSameStream(RangeHasher.Digest copy) {
            return copy.checksum() == own.checksum() || storage.hasJoined();
        }

        private boolean awaits(int peer) {
            return !answered.get(peer) && !silent.get(peer) && questions < WAITS_MS.length;
        }

        /** The digest is null if that node has no readable copy. */
        private void record(int id, RangeHasher.Digest copy) {
            answered.set(id);
            if (copy == null) {
                copies.remove(id);
            } else if (!copy.equals(copies.put(id, copy)) && !copy.equals(own)) {
                LOG.warn(
                        "Node {} has other bytes between positions {} and {}; start every node, and run `kestrel verify`",
                        id,
                        from,
                        end);
            }
        }
    }

    private final NodeContext node;
    private final Network network;
    private final NodeStorage storage;
    private final RangeHasher hasher;
    private final Wire wire;
    private final PacketMac seal;
    private final Socket.Listener receiver = this::onDatagram;
    private final RangeQueryEncoder query = new RangeQueryEncoder();
    private final RangeDigestDecoder answer = new RangeDigestDecoder();
    /** The open votes, by nonce. */
    private final Map<Long, Tally> tallies = new TreeMap<>();

    private final BitSet silent = new BitSet();

    /** Null until the first vote, as most processes hold none. */
    private Socket socket;

    private long askedNs = Long.MIN_VALUE;

    RangeVote(NodeContext node, Network network, NodeStorage storage) {
        this.node = node;
        this.network = network;
        this.storage = storage;
        this.hasher = new RangeHasher(node, network, storage);
        this.wire = new Wire(node.settings().datagramBytes());
        this.seal = ArchiveStatusClient.seal(node.key(), node.cluster());
    }

    /** Opens a vote on a committed range within one stride. Returns null if this node cannot read the range. */
    Tally open(long from, long end) {
        RangeHasher.Digest own = hasher.digest(from, end);
        if (own == null) {
            return null;
        }
        long nowNs = node.nowNs();
        if (nowNs > askedNs + SILENCE_IS_REMEMBERED_NS) {
            silent.clear();
        }
        socket = socket != null ? socket : network.open(0);
        Tally tally = new Tally(from, end, own);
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

    boolean awaitsAnswers() {
        return !tallies.isEmpty() && tallies.values().stream().anyMatch(tally -> tally.verdict() == Verdict.PENDING);
    }

    private void ask(Tally tally, long nowNs) {
        askedNs = nowNs;
        tally.questions = Math.min(tally.questions + 1, WAITS_MS.length);
        tally.askDueNs = nowNs + TimeUnit.MILLISECONDS.toNanos(WAITS_MS[tally.questions - 1]);
        wire.begin(query)
                .nonce(tally.nonce)
                .streamId(storage.replicatedState.streamId())
                .history(storage.history().id())
                .from(tally.from)
                .end(tally.end);
        for (int peer = 0; peer < node.cluster().size(); peer++) {
            if (!tally.own.equals(tally.copies.get(peer))) {
                wire.send(socket, node.cluster().notaryAddress(peer), seal);
            }
            if (tally.questions == WAITS_MS.length && !tally.answered.get(peer)) {
                silent.set(peer);
            }
        }
        socket.flush();
    }

    private void onDatagram(long from, DirectBuffer buffer, int offset, int length) {
        if (wire.open(buffer, offset, length) != RangeDigestDecoder.TEMPLATE_ID
                || !wire.read(answer)
                || !wire.bears(seal)
                || answer.node() < 0
                || answer.node() >= node.cluster().size()
                || answer.node() == node.id()) {
            return;
        }
        silent.clear(answer.node());
        Tally tally = tallies.get(answer.nonce());
        if (tally != null) {
            Hash hash = Hash.read(answer.buffer(), answer.offset() + RangeDigestDecoder.hashEncodingOffset());
            tally.record(answer.node(), answer.hasCopy() == 0 ? null : new RangeHasher.Digest(hash, answer.checksum()));
        }
    }
}
