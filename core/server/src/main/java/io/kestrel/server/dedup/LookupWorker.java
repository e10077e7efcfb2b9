package io.kestrel.server.dedup;

import io.kestrel.log.Chain;
import io.kestrel.log.Geometry;
import io.kestrel.log.Place;
import io.kestrel.log.TermBuffers;
import io.kestrel.server.disk.DiskScheduler;
import io.kestrel.server.replay.ArchiveReader;
import io.kestrel.server.replay.ReadRequest;
import io.kestrel.server.retention.PeerArchives;
import io.kestrel.server.runtime.NodeContext;
import io.kestrel.transport.AbstractWorker;
import io.kestrel.transport.ExpiredEnd;
import io.kestrel.transport.Network;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Indexes each stride soon after it is committed, and runs every {@link NumberSearch}. A stride is read once for all the searches
 * that wait for it.
 *
 * <p>The oldest stride that is wanted is read first. Clients that retry long runs thus catch up with each other, and share one sweep.
 * So that nobody starves, some reads go to the keys in turn (round robin), each for its oldest search; at the peers, all do.
 */
public final class LookupWorker extends AbstractWorker {
    private static final long MIN_PAUSE_NS = TimeUnit.MILLISECONDS.toNanos(1);
    private static final long MAX_PAUSE_NS = TimeUnit.MILLISECONDS.toNanos(50);
    /** A stride must be indexed while the term buffers hold it, so the stream may fill at most this part of them in a pause. */
    private static final int PAUSES_PER_LAP = 4;

    private static final long READERS_PATIENCE_NS = TimeUnit.MINUTES.toNanos(1);
    /** In the place of a key's ID. */
    private static final long READERS_TURN = -1;

    /** One read in this many goes to the key whose turn it is. */
    private static final int READS_PER_TURN = 4;

    private static final int MAX_COLD_READS = LoadedStrides.SLOTS / 4;
    /** Copies of messages stay with their searches, as a distant client may ask again only after the stride has been replaced. */
    private static final int MAX_FOUND_BYTES = 8 << 20;

    /** What a search costs in memory, apart from its copy. */
    private static final int SEARCH_BYTES = 512;

    private record Read(LoadedStride stride, ReadRequest<Integer> request) {}

    final NumberSearch.Sources sources;

    private final NodeContext node;
    private final Geometry geometry;
    private final TermBuffers terms;
    private final ArchiveReader archive;
    private final NumberIndex index;
    private final LoadedStrides strides;
    private final PeerStrides peers;
    private final Chain chain;
    private final UnsafeBuffer newest;

    private final Queue<NumberSearch> submitted = new ConcurrentLinkedQueue<>();
    /** The keys are in the order of their turns. */
    private final SequencedMap<Long, List<NumberSearch>> waitingByKey = new LinkedHashMap<>();

    private final List<Read> reads = new ArrayList<>();
    private final Queue<NumberSearch> holdingCopies = new ArrayDeque<>();
    private int foundBytes;
    private long readsStarted;

    private long historyId;
    private long streamId;
    private long nextToIndex;
    private long pauseNs = MAX_PAUSE_NS;
    private long pacedNs;
    private long pacedCommit;

    /** Since when some retry has been waiting for a read, without a break; {@link Long#MAX_VALUE} if none is. */
    private volatile long busySinceNs = Long.MAX_VALUE;

    public LookupWorker(
            NodeContext node, Network network, TermBuffers terms, ArchiveReader archive, PeerArchives archives) {
        super("lookup", network);
        this.node = node;
        this.geometry = node.geometry();
        this.terms = terms;
        this.archive = archive;
        this.index = new NumberIndex(geometry, node.host().memory());
        this.strides = new LoadedStrides(geometry, node.host().memory(), index);
        this.peers = new PeerStrides(node, network, terms, archives);
        this.sources = new NumberSearch.Sources(geometry, index, strides, archive, peers);
        this.chain = new Chain(geometry);
        this.newest = node.host().memory().allocate(geometry.strideBytes());
    }

    /** For any thread. Each caller bounds what it has outstanding. */
    void submit(NumberSearch search) {
        submitted.add(search);
        network.wake();
    }

    /** For any thread, as a {@link ArchiveReader.SeqFinder}. All readers share one turn. */
    public void findForReader(int client, long seq, LongConsumer onPosition, Consumer<Place> onFailure) {
        NumberSearch search = new NumberSearch(sources, READERS_TURN, client, seq, seq, NumberSearch.Purpose.READER);
        search.wantedUntilNs = node.nowNs() + READERS_PATIENCE_NS;
        search.onResult = () -> {
            switch (search.result) {
                case FOUND -> onPosition.accept(search.found.position);
                // The search for a position knows whether what precedes the archive has expired.
                case TOO_OLD -> onPosition.accept(search.lack.oldest() - 1);
                case AHEAD -> onFailure.accept(Place.beyondSeqs(search.commit, search.lastSeen + 1));
                case MISSING -> onFailure.accept(Place.failure(Place.Result.MISSING, 0));
                case FAILED -> onFailure.accept(Place.failure(Place.Result.UNAVAILABLE, 0));
            }
        };
        submit(search);
    }

    /** For any thread. */
    long busySinceNs() {
        return busySinceNs;
    }

    @Override
    public long patienceNs() {
        long nowNs = node.nowNs();
        return Math.clamp(peers.dueNs(), nowNs, nowNs + pauseNs) - nowNs;
    }

    @Override
    public boolean worksInBulk() {
        return true;
    }

    @Override
    public int doWork() {
        long nowNs = node.nowNs();
        if (historyId != terms.historyId() || streamId != terms.streamId()) {
            historyId = terms.historyId();
            streamId = terms.streamId();
            strides.forget();
            index.clear();
            nextToIndex = 0;
            waitingByKey.values().forEach(waiting -> waiting.forEach(search -> search.end(NumberSearch.Result.FAILED)));
        }
        adjustPause(nowNs);
        int work = indexNextStride() + takeSubmitted() + takeFinishedReads(nowNs);
        if (!waitingByKey.isEmpty()) {
            dropEnded(nowNs);
            while (startRead(nowNs)) {
                work++;
            }
        }
        return work;
    }

    public void close() {
        peers.close();
    }

    private void adjustPause(long nowNs) {
        if (nowNs - pacedNs >= pauseNs) {
            double laps = (double) Math.max(1, terms.commit() - pacedCommit)
                    / terms.ring().capacity();
            pauseNs = Math.clamp((long) ((nowNs - pacedNs) / laps / PAUSES_PER_LAP), MIN_PAUSE_NS, MAX_PAUSE_NS);
            pacedNs = nowNs;
            pacedCommit = terms.commit();
        }
    }

    /** A stride that is missed here is indexed when a search needs it. */
    private int indexNextStride() {
        long stride = Math.max(nextToIndex, terms.floor());
        if (geometry.strideEnd(stride) > terms.commit()) {
            return 0;
        }
        nextToIndex = geometry.strideEnd(stride);
        chain.startAt(stride);
        if (terms.copy(stride, newest, 0, newest.capacity()) && chain.extendThrough(newest, 0, newest.capacity())) {
            index.add(stride, newest, newest.capacity());
        }
        return 1;
    }

    private int takeSubmitted() {
        int count = 0;
        for (NumberSearch search; (search = submitted.poll()) != null; count++) {
            search.begin(terms.commit());
            advance(search);
            if (!search.isDone()) {
                waitingByKey
                        .computeIfAbsent(search.keyId, _ -> new ArrayList<>())
                        .add(search);
            }
        }
        return count;
    }

    private int takeFinishedReads(long nowNs) {
        int count = 0;
        for (int i = 0; i < reads.size(); i++) {
            if (reads.get(i).request.isDone()) {
                Read read = reads.remove(i--);
                onRead(read.stride, read.stride.start, read.request.result());
                count++;
            }
        }
        PeerStrides.Fetched fetched = peers.poll(peers.isIdle() ? 0 : ExpiredEnd.certain(archive.expiredEnd()), nowNs);
        if (fetched != null) {
            onRead(fetched.stride(), fetched.start(), fetched.bytes());
            count++;
        }
        return count;
    }

    private void onRead(LoadedStride stride, long start, int bytes) {
        if (stride != null) {
            strides.onLoaded(stride, bytes);
        }
        for (List<NumberSearch> waiting : waitingByKey.values()) {
            for (NumberSearch search : waiting) {
                if (search.wanted == start && !search.isDone()) {
                    if (bytes < 0) {
                        search.onReadFailed(bytes);
                    }
                    advance(search);
                }
            }
        }
    }

    private void advance(NumberSearch search) {
        boolean hadResult = search.result != null;
        search.advance();
        if (!hadResult && search.found != null) {
            holdingCopies.add(search);
            foundBytes += SEARCH_BYTES + search.found.frame.capacity();
        }
        while (foundBytes > MAX_FOUND_BYTES) {
            NumberSearch oldest = holdingCopies.remove();
            foundBytes -= SEARCH_BYTES + oldest.found.frame.capacity();
            oldest.found = null;
        }
    }

    private void dropEnded(long nowNs) {
        boolean isBusy = false;
        for (List<NumberSearch> waiting : waitingByKey.values()) {
            for (NumberSearch search : waiting) {
                if (nowNs > search.wantedUntilNs || (search.wanted < archive.oldest() && !search.isAtPeers())) {
                    search.end(NumberSearch.Result.FAILED);
                }
                isBusy |= search.purpose == NumberSearch.Purpose.RETRY && search.result == null;
            }
            waiting.removeIf(NumberSearch::isDone);
        }
        waitingByKey.values().removeIf(List::isEmpty);
        busySinceNs = isBusy ? Math.min(busySinceNs, nowNs) : Long.MAX_VALUE;
    }

    /** Starts one read, if any is wanted and may start. Each tier has its own limit, so a slow one holds up no other. */
    private boolean startRead(long nowNs) {
        boolean isKeysTurn = readsStarted % READS_PER_TURN == 0;
        long oldest = archive.oldest();
        long oldestOnDisk = archive.oldestOnDisk();
        int cold = 0;
        for (Read read : reads) {
            cold += read.stride.start < oldestOnDisk ? 1 : 0;
        }
        boolean diskHasRoom = reads.size() - cold < DiskScheduler.MAX_READS && reads.size() < LoadedStrides.SLOTS / 2;
        NumberSearch lowest = null;
        for (List<NumberSearch> waiting : waitingByKey.values()) {
            for (NumberSearch search : waiting) {
                boolean hasRoom = search.wanted < oldest
                        ? search.isAtPeers() && peers.isIdle()
                        : search.wanted < oldestOnDisk ? cold < MAX_COLD_READS : diskHasRoom;
                boolean hasTurn = (isKeysTurn || search.wanted < oldest) && !search.readsAhead();
                if (hasRoom
                        && (hasTurn || lowest == null || search.wanted < lowest.wanted)
                        && !isBeingRead(search.wanted)) {
                    if (hasTurn) {
                        waitingByKey.putLast(search.keyId, waiting);
                        read(search.wanted, oldest, nowNs);
                        return true;
                    }
                    lowest = search;
                }
            }
        }
        if (lowest != null) {
            read(lowest.wanted, oldest, nowNs);
        }
        return lowest != null;
    }

    private void read(long start, long oldest, long nowNs) {
        readsStarted++;
        LoadedStride stride = start == NumberSearch.PEERS_START ? null : strides.claim(start);
        if (start < oldest) {
            peers.fetch(stride, nowNs);
        } else {
            reads.add(new Read(stride, archive.readForLookUp(start, stride.buffer, network)));
        }
    }

    private boolean isBeingRead(long start) {
        for (int i = 0; i < reads.size(); i++) {
            if (reads.get(i).stride.start == start) {
                return true;
            }
        }
        return false;
    }
}
