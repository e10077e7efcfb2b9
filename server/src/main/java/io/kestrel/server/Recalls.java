package io.kestrel.server;

import io.kestrel.log.Counter;
import io.kestrel.log.Counters;
import io.kestrel.log.Memory;
import io.kestrel.server.replay.ArchiveReader;
import io.kestrel.server.replay.ReadContext;
import io.kestrel.server.replay.ReadRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.agrona.collections.IntArrayQueue;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Has retries that are too old for memory looked up by the {@link ArchiveReader}, or else by {@link PeerRecalls}, and remembers the latest answers. It belongs
 * to the core's thread and is asked over and over, so it allocates only to start a search.
 */
final class Recalls {
    private static final int MAX_KEPT = 256;
    private static final int KEPT_RUNS = 32;
    private static final int MAX_PENDING = 8;
    private static final long NO_SEQ = 0;
    /** Nodes expire a segment moments apart, and hear of it later still, so nothing is called missing sooner than this. */
    private static final long PEERS_NS = TimeUnit.SECONDS.toNanos(2);
    /** After this the peers are asked again, as one that keeps more may have come back. */
    private static final long ASK_AGAIN_NS = TimeUnit.SECONDS.toNanos(3);

    /** @param coldThrough once it has gone to the cold tier, the client's last number that is only there */
    private record Search(int client, AtomicLong coldThrough, ReadRequest<Recall> lookup, int forgotten) {}

    /** @param own what this node's own archive gave */
    private record PeerSearch(
            int client, long seq, Recall own, long askedNs, CompletableFuture<Recall> result, int forgotten) {}

    private final ArchiveReader archive;
    private final PeerRecalls peers;
    private final RecallBuffers pool;
    private final Counters counters;
    /** Holds the frames of the kept recalls, each new one in the place of the oldest. */
    private final UnsafeBuffer ring;
    /** Oldest first. */
    private final List<Recall> kept = new ArrayList<>();

    private final List<Search> pending = new ArrayList<>();
    /** The clients that wait for a search. First come, first served, or the same few would always win. */
    private final IntArrayQueue waiting = new IntArrayQueue();
    /** The number that each of those last asked for. */
    private final Long2LongHashMap wanted = new Long2LongHashMap(NO_SEQ);

    private PeerSearch atPeers;
    /** Where in the ring the next recall goes. */
    private int ringAt;

    /** How often {@link #forget} has been called. A search that began before the last time counts for nothing. */
    private int forgotten;

    Recalls(ArchiveReader archive, PeerRecalls peers, RecallBuffers pool, Memory memory, Counters counters) {
        this.pool = pool;
        this.ring = memory.allocate(KEPT_RUNS * pool.runBytes);
        this.archive = archive;
        this.peers = peers;
        this.counters = counters;
    }

    /** At the start of each epoch, so that nothing is remembered from a history that has been given up. */
    void forget() {
        forgotten++;
        kept.clear();
    }

    /** Null if the answer is not at hand; the caller asks again later. */
    Recall find(int client, long seq, long nowNs) {
        keepFinished(nowNs);
        long oldest = archive.oldest();
        for (int i = kept.size() - 1; i >= 0; i--) {
            Recall recall = kept.get(i);
            if (recall.covers(client, seq, oldest) && nowNs < recall.staleNs) {
                return recall;
            }
        }
        if (!isPending(client, seq) && wanted.put(client, seq) == NO_SEQ) {
            waiting.addInt(client);
        }
        while (!waiting.isEmpty() && pendingOnDisk() < MAX_PENDING) {
            int next = waiting.pollInt();
            counters.increment(Counter.ARCHIVE_LOOKUPS);
            long nextSeq = wanted.remove(next);
            AtomicLong coldThrough = new AtomicLong();
            ReadRequest<Recall> lookup =
                    archive.lookUp(context -> search(context, next, nextSeq, coldThrough), Recall.NOTHING, null);
            pending.add(new Search(next, coldThrough, lookup, forgotten));
        }
        return null;
    }

    /** For a number that the recall lacks, though it has not expired: whether it is too soon to call it missing. */
    boolean awaitsPeers(Recall recall, int client, long seq, long nowNs) {
        boolean isOwn = recall.staleNs == Long.MAX_VALUE;
        if (isOwn && atPeers == null && peers.isFree()) {
            atPeers = new PeerSearch(client, seq, recall, nowNs, peers.search(client, seq, recall.oldest()), forgotten);
        }
        return isOwn || nowNs < recall.staleNs - ASK_AGAIN_NS;
    }

    /** Of what a search lacked, only what is before this has expired. Negative while this node cannot tell. */
    long expiredEnd() {
        return archive.expiredEnd();
    }

    /** On a reader's thread. Returns null if the answer lies in the cold tier. */
    private Recall search(ReadContext context, int client, long seq, AtomicLong coldThrough) {
        Recall recall = Recall.search(pool, context.reader(), context.stride(), client, seq);
        if (recall.lacks(seq) && context.coldTierHasMore()) {
            coldThrough.set(recall.lastSeqBefore());
            return null;
        }
        return recall;
    }

    private void keepFinished(long nowNs) {
        if (atPeers != null && atPeers.result.isDone()) {
            Recall found = atPeers.result.join();
            found = found.covers(atPeers.client, atPeers.seq, Long.MAX_VALUE) ? found : atPeers.own.lackingAsMuch();
            if (found.lacks(atPeers.seq)) {
                found.staleNs = Math.max(nowNs, atPeers.askedNs + PEERS_NS) + ASK_AGAIN_NS;
            }
            keep(found, atPeers.forgotten);
            atPeers = null;
        }
        for (int i = 0; i < pending.size(); ) {
            if (pending.get(i).lookup.isDone()) {
                Search done = pending.remove(i);
                keep(done.lookup.result(), done.forgotten);
            } else {
                i++;
            }
        }
    }

    private void keep(Recall recall, int forgottenThen) {
        int at = ringAt + recall.keptBytes() > ring.capacity() ? 0 : ringAt;
        ringAt = at + recall.keptBytes();
        for (int i = kept.size() - 1; i >= 0; i--) {
            if (kept.get(i).liesIn(at, ringAt)) {
                kept.remove(i);
            }
        }
        recall.moveTo(ring, at);
        if (forgottenThen == forgotten) {
            kept.add(recall);
        }
        if (kept.size() > MAX_KEPT) {
            kept.removeFirst();
        }
    }

    /** A search that waits for the cold tier, as it may for good, does not stand in for one of the disk. */
    private boolean isPending(int client, long seq) {
        for (int i = 0; i < pending.size(); i++) {
            Search search = pending.get(i);
            if (search.client == client
                    && search.forgotten == forgotten
                    && (!search.lookup.isCold() || seq <= search.coldThrough.get())) {
                return true;
            }
        }
        return false;
    }

    private int pendingOnDisk() {
        int count = 0;
        for (int i = 0; i < pending.size(); i++) {
            count += pending.get(i).lookup.isCold() ? 0 : 1;
        }
        return count;
    }
}
