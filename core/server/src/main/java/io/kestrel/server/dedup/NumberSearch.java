package io.kestrel.server.dedup;

import io.kestrel.archive.StreamReader;
import io.kestrel.consensus.ReplicatedState;
import io.kestrel.log.Batch;
import io.kestrel.log.Geometry;
import io.kestrel.server.replay.ArchiveReader;
import io.kestrel.transport.ExpiredEnd;

/**
 * One search for a client's number. It finds the tier, bisects over that tier's segments, and walks one segment's strides, all in the
 * {@link NumberIndex}. It stops wherever it needs a stride to be read. The index only says where to look: both a message that is
 * found and a {@link Lack} come from the log's own bytes.
 *
 * <p>The {@link LookupWorker} runs it. Whoever asked uses only the final and volatile fields.
 */
final class NumberSearch {
    /** In the place of a stride: the search needs to know where the peers' stream starts. */
    static final long PEERS_START = -1;

    /** How many more of a client's strides are read ahead, and within how many segments. */
    static final int STRIDES_AHEAD = 8;

    private static final int SEGMENTS_AHEAD = 2;

    enum Purpose {
        RETRY,
        /** Nobody waits for it. It only brings the strides with a client's next numbers into memory. */
        READ_AHEAD,
        /** It does not go to the peers, as a reader can ask them itself. */
        READER
    }

    enum Result {
        FOUND,
        /** See {@link #lack}. */
        TOO_OLD,
        /** The number was not committed when the search began. */
        AHEAD,
        /** It is in a hole in the archive. */
        MISSING,
        /** Another search may do better. */
        FAILED
    }

    /** The client's numbers through {@code lastSeq} lie before {@code oldest}, where all that was searched starts. */
    record Lack(long oldest, long lastSeq) {}

    /** What the searches of one worker share. */
    record Sources(
            Geometry geometry, NumberIndex index, LoadedStrides strides, ArchiveReader archive, PeerStrides peers) {}

    /** In the order in which they are searched. Each reaches further back than the last, and is slower. */
    private enum Tier {
        DISK,
        COLD,
        PEERS
    }

    private enum Step {
        FIND_TIER,
        BISECT,
        WALK,
        READ_AHEAD,
        DONE
    }

    final long keyId;
    final int client;
    final long seq;
    final Purpose purpose;

    /** Null until the search has ended, or only reads ahead. */
    volatile Result result;
    /** Set before the result. The worker takes it back if too much is unclaimed. */
    volatile FirstCopy found;
    /** Set as soon as this node's own archive is seen to lack the number, and again if the peers' do. */
    volatile Lack lack;
    /** Once the search has left this node's disk: the client's last number that is not there. */
    volatile long slowThrough;
    /** Whoever waits keeps this in the future. */
    volatile long wantedUntilNs;

    /** The stride that the search needs next. */
    long wanted;
    /** How far the log was committed when the search began. */
    long commit;
    /** The highest lower number that the search has passed. If the number is ahead, this is the client's last. */
    long lastSeen;
    /** The worker runs it as soon as there is a result. It is set before the search is submitted. */
    Runnable onResult = () -> {};

    private final Sources sources;
    private final Geometry geometry;
    private final NumberIndex index;
    private final long readAheadThrough;

    private Step step = Step.FIND_TIER;
    private Tier tier = Tier.DISK;
    /** The first and last segments that may hold the number. */
    private long low;

    private long high;
    private long middle;
    private boolean hasMetHole;
    /** The client's author at the start of the wanted stride. */
    private int author;

    private int stridesAhead;

    /** @param readAheadThrough if this is above {@code seq}, the strides with the next numbers up to it are read too */
    NumberSearch(Sources sources, long keyId, int client, long seq, long readAheadThrough, Purpose purpose) {
        this.sources = sources;
        this.geometry = sources.geometry;
        this.index = sources.index;
        this.keyId = keyId;
        this.client = client;
        this.seq = seq;
        this.readAheadThrough = readAheadThrough;
        this.purpose = purpose;
    }

    /** The newest segments are indexed as they are written, so most searches need no bisection. */
    void begin(long committed) {
        commit = committed;
        wanted = sources.archive.oldestOnDisk();
        high = geometry.segmentStart(commit - 1);
        if (commit <= wanted) {
            end(Result.FAILED);
            return;
        }
        long newest = index.hasSegment(high) ? high : high - geometry.segmentBytes();
        for (long segment = newest;
                segment >= wanted && index.hasSegment(segment);
                segment -= geometry.segmentBytes()) {
            if (isBelow(index.lastSeqBefore(segment, client))) {
                low = segment;
                bisect();
                return;
            }
            high = segment - geometry.segmentBytes();
        }
    }

    boolean isDone() {
        return step == Step.DONE;
    }

    boolean readsAhead() {
        return purpose == Purpose.READ_AHEAD || step == Step.READ_AHEAD;
    }

    boolean isAtPeers() {
        return tier == Tier.PEERS;
    }

    /** Goes on until it is done, or needs {@link #wanted} to be read. */
    void advance() {
        while (switch (step) {
            case FIND_TIER -> findTier();
            case BISECT -> probe();
            case WALK -> walk();
            case READ_AHEAD -> readAhead();
            case DONE -> false;
        }) {}
    }

    /**
     * A probe that lands in a hole gallops on, so that only the numbers inside the hole are out of reach.
     *
     * @param error as {@link StreamReader#read} returns
     */
    void onReadFailed(int error) {
        hasMetHole = error == StreamReader.MISSING;
        if (!hasMetHole || step == Step.WALK || step == Step.READ_AHEAD) {
            end(hasMetHole ? Result.MISSING : Result.FAILED);
        } else if (step == Step.FIND_TIER) {
            low = wanted;
            bisect();
        } else if (wanted < high) {
            wanted = Math.min(high, wanted + (wanted - middle) + geometry.segmentBytes());
        } else {
            high = middle - geometry.segmentBytes();
            bisect();
        }
    }

    void end(Result how) {
        step = Step.DONE;
        if (result == null) {
            result = how;
            onResult.run();
        }
    }

    /** The wanted stride is a tier's first. Like the other steps, this returns false if it must wait for that. */
    private boolean findTier() {
        if (wanted == PEERS_START) {
            wanted = Math.min(sources.peers.oldest(), lack.oldest);
            return wanted != PEERS_START;
        }
        if (!index.hasSegment(wanted) && loaded() == null) {
            return false;
        }
        if (isBelow(index.lastSeqBefore(wanted, client))) {
            low = wanted;
            bisect();
            return true;
        }
        high = wanted - geometry.segmentBytes();
        slowThrough = Math.max(slowThrough, index.lastSeqBefore(wanted, client));
        long oldest = sources.archive.oldest();
        if (tier == Tier.DISK && oldest < wanted) {
            tier = Tier.COLD;
            wanted = oldest;
            return true;
        }
        return confirmLack();
    }

    private boolean confirmLack() {
        LoadedStride first = loaded();
        if (first == null) {
            return false;
        }
        Batch checkpoint = new Batch().wrap(first.buffer, 0);
        long lastSeq = checkpoint.nextFrame() ? ReplicatedState.lastSeqAt(checkpoint, client) : 0;
        if (lastSeq < seq) {
            return distrustIndex();
        }
        lack = new Lack(wanted, lastSeq);
        long expiredEnd = ExpiredEnd.certain(sources.archive.expiredEnd());
        if (purpose != Purpose.READER && tier != Tier.PEERS && expiredEnd < wanted) {
            tier = Tier.PEERS;
            wanted = PEERS_START;
        } else {
            end(Result.TOO_OLD);
        }
        return true;
    }

    private void bisect() {
        middle = geometry.segmentStart(low + (high - low - 1) / 2) + geometry.segmentBytes();
        step = low < high ? Step.BISECT : Step.WALK;
        wanted = low < high ? middle : low;
    }

    private boolean probe() {
        if (!index.hasSegment(wanted) && loaded() == null) {
            return false;
        }
        if (isBelow(index.lastSeqBefore(wanted, client))) {
            low = wanted;
        } else {
            high = wanted - geometry.segmentBytes();
        }
        bisect();
        return true;
    }

    private boolean walk() {
        if (wanted >= commit || wanted == low + geometry.segmentBytes()) {
            if (wanted < commit && !hasMetHole) {
                return distrustIndex();
            }
            end(wanted < commit ? Result.MISSING : Result.AHEAD);
            return true;
        }
        boolean isWhole = geometry.strideEnd(wanted) <= commit;
        if (isWhole && !index.hasStride(wanted) && loaded() == null) {
            return false;
        }
        if (isWhole && isBelow(index.lastSeqIn(wanted, client))) {
            int named = index.authorAfter(wanted, client);
            author = named == NumberIndex.UNSAID ? author : named;
            wanted += geometry.strideBytes();
            return true;
        }
        LoadedStride stride = loaded();
        if (stride == null) {
            return false;
        }
        sources.strides.open(stride, client, author);
        FirstCopy copy = new FirstCopy();
        if (stride.copy(client, seq, copy)) {
            found = purpose == Purpose.READ_AHEAD ? null : copy;
            end(Result.FOUND);
            step = isWhole ? Step.READ_AHEAD : Step.DONE;
            passStride();
        } else if (isWhole) {
            return distrustIndex();
        } else {
            lastSeen = Math.max(lastSeen, stride.lastSeqOf(client));
            end(Result.AHEAD);
        }
        return true;
    }

    private boolean isBelow(long lastSeq) {
        lastSeen = lastSeq < seq ? Math.max(lastSeen, lastSeq) : lastSeen;
        return lastSeq < seq;
    }

    private boolean readAhead() {
        if (!index.hasStride(wanted) && loaded() == null) {
            return false;
        }
        if (index.lastSeqIn(wanted, client) > 0) {
            LoadedStride stride = loaded();
            if (stride == null) {
                return false;
            }
            sources.strides.open(stride, client, 0);
            stridesAhead++;
        }
        passStride();
        return true;
    }

    private void passStride() {
        boolean readsOn = step == Step.READ_AHEAD
                && index.lastSeqIn(wanted, client) < readAheadThrough
                && stridesAhead < STRIDES_AHEAD;
        wanted += geometry.strideBytes();
        if (!readsOn || geometry.strideEnd(wanted) > Math.min(commit, low + geometry.bytesOf(1 + SEGMENTS_AHEAD))) {
            step = Step.DONE;
        }
    }

    /** The log contradicts the index, which the next search will therefore build again. */
    private boolean distrustIndex() {
        index.clear();
        end(Result.FAILED);
        return true;
    }

    private LoadedStride loaded() {
        return sources.strides.get(wanted, commit);
    }
}
