package io.kestrel.server.dedup;

import io.kestrel.log.Counter;
import io.kestrel.log.Counters;
import io.kestrel.log.Memory;
import io.kestrel.server.replay.ArchiveReader;
import io.kestrel.server.replay.ReadContext;
import io.kestrel.server.replay.ReadRequest;
import io.kestrel.transport.ExpiredEnd;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Has retries that are too old for memory looked up by the {@link ArchiveReader}, or else by {@link PeerRetryLookup}, and remembers the latest answers. It belongs
 * to the consensus thread and is asked over and over, so it allocates only to start a search. Turns go to sessions and not to client IDs, as
 * each twin of an ID lags by a distance of its own.
 */
public final class RetryLookups {
    private static final int MAX_KEPT = 256;
    private static final int KEPT_RUNS = 32;
    private static final int MAX_PENDING = 8;
    /** Nodes expire a segment moments apart, and hear of it later still, so nothing is called missing sooner than this. */
    private static final long PEERS_NS = TimeUnit.SECONDS.toNanos(2);
    /** After this a search at the peers goes on, for a later retry, but holds up no connection. */
    private static final long SLOW_PEERS_NS = TimeUnit.SECONDS.toNanos(3);
    /** After this the peers are asked again, as one that keeps more may have come back. */
    private static final long ASK_AGAIN_NS = TimeUnit.SECONDS.toNanos(3);

    /** @param coldThrough once it has gone to the cold tier, the client's last number that is only there */
    private record Search(
            int session,
            int client,
            long seq,
            AtomicLong coldThrough,
            ReadRequest<RetryLookup> lookup,
            int forgotten) {}

    private record PeerSearch(
            int session, int client, long seq, long askedNs, CompletableFuture<RetryLookup> result, int forgotten) {}

    private final ArchiveReader archive;
    private final PeerRetryLookup peers;
    private final LookupBufferPool pool;
    private final Counters counters;
    /** Holds the frames of the kept look-ups, each new one in the place of the oldest. */
    private final UnsafeBuffer ring;
    /** Oldest first. */
    private final List<RetryLookup> kept = new ArrayList<>();

    private final List<Search> pending = new ArrayList<>();
    private final LookupQueue waiting = new LookupQueue();
    private final LookupQueue waitingForPeers = new LookupQueue();

    private PeerSearch atPeers;
    private long peersFailedUntilNs = Long.MIN_VALUE;
    /** The stream before this was lacked though it had not expired; and when that has lasted long enough to be believed. */
    private long lackedEnd;

    private long missingFromNs;
    /** Where in the ring the next look-up goes. */
    private int ringAt;

    /** How often {@link #forget} has been called. A search that began before the last time counts for nothing. */
    private int forgotten;

    public RetryLookups(
            ArchiveReader archive, PeerRetryLookup peers, LookupBufferPool pool, Memory memory, Counters counters) {
        this.pool = pool;
        this.ring = memory.allocate(KEPT_RUNS * pool.runBytes);
        this.archive = archive;
        this.peers = peers;
        this.counters = counters;
    }

    /** At the start of each epoch, so that nothing is remembered from a history that has been given up. */
    public void forget() {
        forgotten++;
        kept.clear();
    }

    /**
     * Null if the answer is not at hand; the caller asks again later. A client that retries one number after another, as a
     * twin that lags does, has its next run read ahead, up to its {@code lastSeq}.
     */
    public RetryLookup find(long keyId, int session, int client, long seq, long lastSeq, long nowNs) {
        keepFinished(nowNs);
        RetryLookup retryLookup = keptFor(client, seq, nowNs);
        if (retryLookup == null) {
            want(keyId, session, client, seq, nowNs);
            return null;
        }
        retryLookup.unclaimedUntilNs = Long.MIN_VALUE;
        if (!retryLookup.isFollowed && retryLookup.hasRunUpTo(seq)) {
            retryLookup.isFollowed = true;
            if (retryLookup.nextSeq() <= lastSeq && keptFor(client, retryLookup.nextSeq(), nowNs) == null) {
                want(keyId, session, client, retryLookup.nextSeq(), nowNs);
            }
        }
        return retryLookup;
    }

    /** For a number that the look-up lacks, though it is past {@code expiredEnd}: whether it is too soon to call it missing. */
    public boolean awaitsPeers(
            RetryLookup retryLookup, long keyId, int session, int client, long seq, long expiredEnd, long nowNs) {
        if (retryLookup.staleNs == Long.MAX_VALUE && nowNs >= peersFailedUntilNs) {
            wantFromPeers(keyId, session, client, seq, nowNs);
            return atPeers == null || nowNs - atPeers.askedNs < SLOW_PEERS_NS;
        }
        // One wait for all, as each holds up a whole connection.
        if (lackedEnd <= expiredEnd) {
            lackedEnd = retryLookup.oldest();
            missingFromNs = nowNs + PEERS_NS;
        }
        return nowNs < missingFromNs;
    }

    /** Of what a search lacked, only what is before this has expired. Negative while this node cannot tell. */
    public long expiredEnd() {
        return ExpiredEnd.certain(archive.expiredEnd());
    }

    private RetryLookup keptFor(int client, long seq, long nowNs) {
        long oldest = archive.oldest();
        for (int i = kept.size() - 1; i >= 0; i--) {
            RetryLookup retryLookup = kept.get(i);
            if (retryLookup.covers(client, seq, oldest) && nowNs < retryLookup.staleNs) {
                return retryLookup;
            }
        }
        return null;
    }

    private void want(long keyId, int session, int client, long seq, long nowNs) {
        waiting.onAsked(keyId, session, client, seq, !isPending(session, client, seq), nowNs);
        while (!waiting.isEmpty() && pendingOnDisk() < MAX_PENDING && hasRoomForAnother(nowNs)) {
            int next = waiting.next(nowNs);
            if (next == LookupQueue.NOBODY) {
                return;
            }
            counters.increment(Counter.ARCHIVE_LOOKUPS);
            int nextClient = waiting.client();
            long nextSeq = waiting.seq();
            RetryLookup.Last before = lastBefore(nextClient, nextSeq);
            AtomicLong coldThrough = new AtomicLong();
            ReadRequest<RetryLookup> lookup = archive.lookUp(
                    context -> search(context, nextClient, nextSeq, before, coldThrough), RetryLookup.NOTHING, null);
            pending.add(new Search(next, nextClient, nextSeq, coldThrough, lookup, forgotten));
        }
    }

    private void wantFromPeers(long keyId, int session, int client, long seq, long nowNs) {
        boolean isUnderWay =
                atPeers != null && atPeers.client == client && (atPeers.session == session || atPeers.seq == seq);
        waitingForPeers.onAsked(keyId, session, client, seq, !isUnderWay, nowNs);
        int next = atPeers == null ? waitingForPeers.next(nowNs) : LookupQueue.NOBODY;
        if (next != LookupQueue.NOBODY) {
            int nextClient = waitingForPeers.client();
            long nextSeq = waitingForPeers.seq();
            CompletableFuture<RetryLookup> result =
                    peers.search(nextClient, nextSeq, lastBefore(nextClient, nextSeq), archive.oldest());
            atPeers = new PeerSearch(next, nextClient, nextSeq, nowNs, result, forgotten);
        }
    }

    /** Otherwise the searches of distant clients would push each other out, each before its client had asked again. */
    private boolean hasRoomForAnother(long nowNs) {
        int count = pendingOnDisk() + 1;
        long bytes = (count + 1L) * pool.bufferBytes;
        boolean isPinned = false;
        for (int i = 0; i < kept.size(); i++) {
            isPinned |= nowNs < kept.get(i).unclaimedUntilNs;
            count += isPinned ? 1 : 0;
            bytes += isPinned ? kept.get(i).keptBytes() : 0;
        }
        return count <= MAX_KEPT && bytes <= ring.capacity();
    }

    private RetryLookup.Last lastBefore(int client, long seq) {
        RetryLookup.Last before = null;
        for (int i = kept.size() - 1; i >= 0 && before == null; i--) {
            before = kept.get(i).lastBefore(client, seq);
        }
        return before;
    }

    /** On a reader's thread. Returns null if the answer lies in the cold tier. */
    private RetryLookup search(
            ReadContext context, int client, long seq, RetryLookup.Last before, AtomicLong coldThrough) {
        RetryLookup retryLookup = RetryLookup.search(pool, context.reader(), context.stride(), client, seq, before);
        if (retryLookup.lacks(seq) && context.coldTierHasMore()) {
            coldThrough.set(retryLookup.lastSeqBefore());
            return null;
        }
        return retryLookup;
    }

    private void keepFinished(long nowNs) {
        if (atPeers != null && atPeers.result.isDone()) {
            RetryLookup found = atPeers.result.join();
            if (!found.covers(atPeers.client, atPeers.seq, Long.MAX_VALUE)) {
                peersFailedUntilNs = nowNs + ASK_AGAIN_NS;
            } else if (found.lacks(atPeers.seq)) {
                found.staleNs = nowNs + ASK_AGAIN_NS;
            }
            keep(found, atPeers.forgotten);
            atPeers = null;
        }
        for (int i = 0; i < pending.size(); ) {
            if (pending.get(i).lookup.isDone()) {
                Search done = pending.remove(i);
                RetryLookup found = done.lookup.result();
                if (found.keptBytes() > 0 && !found.readOn()) {
                    found.unclaimedUntilNs = waiting.goneNs(done.session);
                }
                keep(found, done.forgotten);
            } else {
                i++;
            }
        }
    }

    private void keep(RetryLookup retryLookup, int forgottenThen) {
        int at = ringAt + retryLookup.keptBytes() > ring.capacity() ? 0 : ringAt;
        ringAt = at + retryLookup.keptBytes();
        for (int i = kept.size() - 1; i >= 0; i--) {
            if (kept.get(i).liesIn(at, ringAt)) {
                kept.remove(i);
            }
        }
        retryLookup.moveTo(ring, at);
        if (forgottenThen == forgotten) {
            kept.add(retryLookup);
        }
        if (kept.size() > MAX_KEPT) {
            kept.removeFirst();
        }
    }

    /** A search that waits for the cold tier, as it may for good, does not stand in for one of the disk. */
    private boolean isPending(int session, int client, long seq) {
        for (int i = 0; i < pending.size(); i++) {
            Search search = pending.get(i);
            if (search.client == client
                    && (search.session == session || search.seq == seq)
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
