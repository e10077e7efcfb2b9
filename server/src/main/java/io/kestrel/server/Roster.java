package io.kestrel.server;

import io.kestrel.archive.cold.ColdTier;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/**
 * Shares out the cold tier's work, from what the peers last said: the first follower that can do it does, and the
 * leader only if none can. It is a courtesy and no lock, as work that is done twice is harmless. For any thread.
 */
final class Roster {
    private static final int TIMEOUTS_UNTIL_SILENT = 20;
    private static final int TIMEOUTS_IN_TROUBLE = 300;
    /** Far longer than an upload should take, as a store that is only slow gains nothing by a second uploader. */
    private static final int TIMEOUTS_UNTIL_HUNG = 1000;

    /**
     * @param keptUpNs when it last had as much to upload as this node, or nearly as much and had gained some
     * @param storedNs when it last got further in the store, or had nothing to put there
     */
    private record Heard(Account account, long atNs, long keptUpNs, long storedNs) {}

    private final Context node;
    private final BooleanSupplier leads;
    private final long silenceNs;
    private final long troubleNs;
    private final long windowBytes;
    private final AtomicReferenceArray<Heard> peers;
    private final long[] times;

    private volatile long troubledUntilNs = Long.MIN_VALUE;

    Roster(Context node, BooleanSupplier leads) {
        this.node = node;
        this.leads = leads;
        this.times = new long[node.cluster().size()];
        this.silenceNs = TIMEOUTS_UNTIL_SILENT * node.settings().electionTimeoutNs();
        this.troubleNs = TIMEOUTS_IN_TROUBLE * node.settings().electionTimeoutNs();
        this.windowBytes = (long) ColdTier.WINDOW_SEGMENTS * node.geometry().segmentBytes();
        this.peers = new AtomicReferenceArray<>(node.cluster().size());
    }

    void onAccount(Account account, long ownAgreedEnd) {
        Heard last = peers.get(account.node());
        long nowNs = node.nowNs();
        boolean isNear = ownAgreedEnd - account.agreedEnd() <= windowBytes / 4;
        boolean keepsUp = last == null
                || account.agreedEnd() >= ownAgreedEnd
                || (isNear && account.agreedEnd() > last.account.agreedEnd());
        boolean stores = last == null
                || account.storedEnd() != last.account.storedEnd()
                || account.storedEnd() >= account.agreedEnd();
        peers.set(
                account.node(),
                new Heard(account, nowNs, keepsUp ? nowNs : last.keptUpNs, stores ? nowNs : last.storedNs));
    }

    void onUpload(boolean succeeded) {
        troubledUntilNs = succeeded ? Long.MIN_VALUE : node.nowNs() + troubleNs;
    }

    boolean leads() {
        return leads.getAsBoolean();
    }

    boolean isTroubled() {
        return node.nowNs() < troubledUntilNs;
    }

    /**
     * Whether a peer will see to it. One that has gone past it will not, nor one that is idle and far behind this node.
     * Far from the segment is not enough: this node would then take the newest, and leave the oldest to wait for them.
     */
    boolean isLeftToPeer(long segment, long ownStoredEnd) {
        for (int id = 0; id < peers.length(); id++) {
            Account peer = live(id);
            if (peer != null && peer.storedEnd() >= 0 && peer.storedEnd() <= segment && !hangs(peer)) {
                boolean near = ownStoredEnd < peer.storedEnd() + windowBytes;
                if (segment < peer.busyEnd() || isWorkingTowards(peer, segment) || (near && goesFirst(peer))) {
                    return true;
                }
            }
        }
        return false;
    }

    /** Some peer has found all before this in the store. */
    long storedEndOnPeers() {
        long end = 0;
        for (int id = 0; id < peers.length(); id++) {
            Account peer = live(id);
            end = peer == null ? end : Math.max(end, peer.storedEnd());
        }
        return end;
    }

    /** What this node's own clock and setting would keep. */
    long keepsFromNs() {
        return node.host().wallClock().nanoTime() - node.settings().retentionNs();
    }

    /**
     * The time by which ages are judged; 0 if too few answer. A majority finds too old whatever this node then does, so
     * neither one wrong clock nor one wrong setting expires anything.
     */
    long majorityTimeNs() {
        long agreedNs = keptFromByMajorityNs();
        return agreedNs == Long.MIN_VALUE ? 0 : agreedNs + node.settings().retentionNs();
    }

    /** The majority's time; or the least time, if expiry in the cold tier is a peer's work. */
    long timeForExpiryNs() {
        boolean leftToPeer = livePeers().stream().anyMatch(peer -> peer.storedEnd() >= 0 && goesFirst(peer));
        long timeNs = majorityTimeNs();
        return leftToPeer || timeNs == 0 ? Long.MIN_VALUE : timeNs;
    }

    /** No peer that answers has anything before this on its disk. */
    long oldestOnPeers() {
        return livePeers().stream().mapToLong(Account::oldest).min().orElse(Long.MAX_VALUE);
    }

    /** A second uploader would share a slow store's bandwidth with the first, and delay the segment that room waits for. */
    private static boolean isWorkingTowards(Account peer, long segment) {
        return peer.busyEnd() > 0 && !peer.troubled() && segment < peer.agreedEnd();
    }

    /** A peer may answer this node and yet be cut off from the leader, and would then be waited for in vain. */
    private boolean goesFirst(Account peer) {
        Heard heard = peers.get(peer.node());
        boolean stuck = heard.atNs - heard.keptUpNs > silenceNs / 4;
        boolean before = peer.leads() == leads() ? peer.node() < node.id() : leads();
        return !stuck && !hangs(peer) && !peer.troubled() && (before || isTroubled());
    }

    /** A call to a mount that has lost its server never fails, so such a peer never says that it is troubled. */
    private boolean hangs(Account peer) {
        Heard heard = peers.get(peer.node());
        return heard.atNs - heard.storedNs
                > TIMEOUTS_UNTIL_HUNG * node.settings().electionTimeoutNs();
    }

    /** The latest time before which a majority would keep nothing; the least of all if too few answer. */
    private synchronized long keptFromByMajorityNs() {
        for (int id = 0; id < times.length; id++) {
            Account peer = live(id);
            times[id] = peer == null ? Long.MIN_VALUE : peer.keepsFromNs();
        }
        times[node.id()] = keepsFromNs();
        Arrays.sort(times);
        return times[times.length / 2];
    }

    private List<Account> livePeers() {
        return IntStream.range(0, peers.length())
                .mapToObj(this::live)
                .filter(Objects::nonNull)
                .toList();
    }

    private Account live(int id) {
        Heard heard = peers.get(id);
        return heard != null && node.nowNs() - heard.atNs < silenceNs ? heard.account : null;
    }
}
