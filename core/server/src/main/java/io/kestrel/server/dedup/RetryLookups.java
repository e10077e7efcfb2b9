package io.kestrel.server.dedup;

import io.kestrel.log.Counter;
import io.kestrel.log.Counters;
import io.kestrel.server.dedup.NumberSearch.Purpose;
import io.kestrel.server.replay.ArchiveReader;
import io.kestrel.transport.ExpiredEnd;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * Finds the first copies of retries that the client table no longer remembers. It belongs to the consensus thread, and never waits: a
 * copy is in the {@link LoadedStrides}, or the {@link LookupWorker} is asked to search for it, and the client asks again.
 */
public final class RetryLookups {
    /** Bounds the searches of one key. Further clients of that key wait until one of these has had its answer. */
    private static final int MAX_ASKERS = 1024;

    /** A client that has not asked for this long is taken to be gone. */
    private static final long PATIENCE_NS = TimeUnit.SECONDS.toNanos(5);
    /** Nodes expire a segment moments apart, and hear of it later still, so nothing is called missing sooner than this. */
    private static final long PEERS_NS = TimeUnit.SECONDS.toNanos(2);
    /** After this a number that nobody had is searched for again, as a node that keeps more may have come back. */
    private static final long ASK_AGAIN_NS = TimeUnit.SECONDS.toNanos(3);
    /** Look-ups are the bottleneck once retries have been waiting for this long without a break. */
    private static final long STANDING_NS = TimeUnit.MILLISECONDS.toNanos(200);

    /** What is known of a number. */
    public enum Status {
        /** See {@link #copy}. */
        FOUND,
        SEARCHING,
        EXPIRED,
        MISSING
    }

    /** One client ID in one session. Each twin of an ID lags by a distance of its own. */
    private static final class Asker {
        NumberSearch search;
        NumberSearch readAhead;
        long askedNs;
        /** Until when the ended search's word that a number is too old is believed. */
        long believedUntilNs;

        boolean isWaiting;
        /** The last number that was found, and in which slot. */
        long seq = -1;

        int slot;
        int stridesUntilReadAhead;
    }

    private final LookupWorker worker;
    private final ArchiveReader archive;
    private final LoadedStrides strides;
    private final Counters counters;
    private final FirstCopy shared = new FirstCopy();
    /** For each key, the one that asked longest ago is first. */
    private final Long2ObjectHashMap<SequencedMap<Long, Asker>> askersByKey = new Long2ObjectHashMap<>();

    private FirstCopy copy;
    private Asker lastAsker;
    private long lastAskerId;
    private long lastKeyId;

    /** The stream before this was lacked though it had not expired; and when that has lasted long enough to be believed. */
    private long lackedEnd;

    private long missingFromNs;

    public RetryLookups(LookupWorker worker, Counters counters) {
        this.worker = worker;
        this.archive = worker.sources.archive();
        this.strides = worker.sources.strides();
        this.counters = counters;
    }

    /** At the start of each epoch, so that nothing is remembered from a history that has been given up. */
    public void forget() {
        strides.forget();
        askersByKey.clear();
        lastAsker = null;
    }

    /** The message that was last {@link Status#FOUND}. It is valid until the next call of {@link #find}. */
    public FirstCopy copy() {
        return copy;
    }

    public boolean areBottleneck(long nowNs) {
        return worker.busySinceNs() <= nowNs - STANDING_NS;
    }

    /** A client that retries one number after another, as a twin that lags does, has the next read ahead, up to its {@code lastSeq}. */
    public Status find(long keyId, int session, int client, long seq, long lastSeq, long nowNs) {
        Asker asker = askerOf(keyId, (long) session << Integer.SIZE | client, nowNs);
        if (asker == null) {
            return Status.SEARCHING;
        }
        asker.askedNs = nowNs;
        NumberSearch search = asker.search;
        NumberSearch.Result result = search == null ? NumberSearch.Result.FAILED : search.result;
        // A search that has left the disk may wait for good, so it does not stand in for one of the disk.
        boolean isUnderWay = result == null && (search.slowThrough == 0 || seq <= search.slowThrough);
        // While a search is under way, all the numbers behind it come here in vain, so that must be cheap.
        int slot = strides.find(client, seq, asker.slot, isUnderWay ? 1 : LoadedStrides.SLOTS, shared);
        copy = slot != LoadedStrides.NOWHERE ? shared : search != null && search.seq == seq ? search.found : null;
        if (copy != null) {
            if (isTimeToReadAhead(asker, seq, slot) && seq < lastSeq) {
                asker.readAhead = submit(Purpose.READ_AHEAD, keyId, client, seq, lastSeq, nowNs);
            }
            return Status.FOUND;
        }
        if (result == NumberSearch.Result.TOO_OLD && asker.believedUntilNs == Long.MAX_VALUE) {
            asker.believedUntilNs = nowNs + ASK_AGAIN_NS;
        }
        boolean isBelieved = isUnderWay || (result == NumberSearch.Result.TOO_OLD && nowNs < asker.believedUntilNs);
        NumberSearch.Lack lack = isBelieved ? search.lack : null;
        // That a number is too old holds only until the archive reaches further back, as when its store returns.
        boolean isLacked = lack != null && seq <= lack.lastSeq() && lack.oldest() <= archive.oldest();
        if (isUnderWay) {
            search.wantedUntilNs = nowNs + PATIENCE_NS;
        } else if (!isLacked) {
            if (search != null) {
                search.wantedUntilNs = nowNs;
            }
            counters.increment(Counter.ARCHIVE_LOOKUPS);
            asker.search = submit(Purpose.RETRY, keyId, client, seq, seq == asker.seq + 1 ? lastSeq : seq, nowNs);
            asker.believedUntilNs = Long.MAX_VALUE;
        }
        Status status = isLacked ? statusOfLacked(lack.oldest(), isUnderWay, nowNs) : Status.SEARCHING;
        asker.isWaiting = status == Status.SEARCHING;
        return status;
    }

    private Status statusOfLacked(long end, boolean arePeersAsked, long nowNs) {
        long expiredEnd = ExpiredEnd.certain(archive.expiredEnd());
        if (end <= expiredEnd) {
            return Status.EXPIRED;
        }
        if (expiredEnd < 0 || arePeersAsked) {
            return expiredEnd >= 0 && worker.sources.peers().areFailing(nowNs) ? Status.MISSING : Status.SEARCHING;
        }
        // One wait for all, as each holds up a client.
        if (lackedEnd <= expiredEnd) {
            lackedEnd = end;
            missingFromNs = nowNs + PEERS_NS;
        }
        return nowNs < missingFromNs ? Status.SEARCHING : Status.MISSING;
    }

    /** Notes that the number was found in that slot. Reading ahead goes on each time half of what it read has been used. */
    private static boolean isTimeToReadAhead(Asker asker, long seq, int slot) {
        boolean isInSequence = seq == asker.seq + 1;
        asker.isWaiting = false;
        asker.seq = seq;
        if (slot != LoadedStrides.NOWHERE && slot != asker.slot) {
            asker.slot = slot;
            asker.stridesUntilReadAhead--;
        }
        if (!isInSequence) {
            asker.stridesUntilReadAhead = 0;
        }
        boolean isTime = isInSequence
                && asker.stridesUntilReadAhead <= 0
                && (asker.readAhead == null || asker.readAhead.result != null);
        if (isTime) {
            asker.stridesUntilReadAhead = NumberSearch.STRIDES_AHEAD / 2;
            if (asker.readAhead != null) {
                asker.readAhead.wantedUntilNs = asker.askedNs;
            }
        }
        return isTime;
    }

    private NumberSearch submit(Purpose purpose, long keyId, int client, long seq, long readAheadThrough, long nowNs) {
        NumberSearch search = new NumberSearch(worker.sources, keyId, client, seq, readAheadThrough, purpose);
        search.wantedUntilNs = nowNs + PATIENCE_NS;
        worker.submit(search);
        return search;
    }

    /** Null if the key has too many that wait. */
    private Asker askerOf(long keyId, long id, long nowNs) {
        if (lastAsker != null && id == lastAskerId && keyId == lastKeyId) {
            return lastAsker;
        }
        if (!askersByKey.containsKey(keyId)) {
            askersByKey.values().removeIf(askers -> isGone(askers.lastEntry().getValue(), nowNs));
            askersByKey.put(keyId, new LinkedHashMap<>());
        }
        SequencedMap<Long, Asker> askers = askersByKey.get(keyId);
        Asker asker = askers.get(id);
        if (asker == null && askers.size() == MAX_ASKERS) {
            var first = askers.pollFirstEntry();
            if (first.getValue().isWaiting && !isGone(first.getValue(), nowNs)) {
                askers.putLast(first.getKey(), first.getValue());
                return null;
            }
        }
        lastAsker = asker == null ? new Asker() : asker;
        lastAskerId = id;
        lastKeyId = keyId;
        askers.putLast(id, lastAsker);
        return lastAsker;
    }

    private static boolean isGone(Asker asker, long nowNs) {
        return nowNs - asker.askedNs > PATIENCE_NS;
    }
}
