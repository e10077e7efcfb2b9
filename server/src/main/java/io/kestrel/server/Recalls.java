package io.kestrel.server;

import io.kestrel.log.Counter;
import io.kestrel.log.Counters;
import io.kestrel.server.replay.ArchiveReader;
import io.kestrel.server.replay.ReadContext;
import io.kestrel.server.replay.ReadRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.agrona.collections.IntArrayQueue;
import org.agrona.collections.Long2LongHashMap;

/**
 * Has retries that are too old for memory looked up by the {@link ArchiveReader}, and remembers the latest answers. It belongs
 * to the core's thread and is asked over and over, so it allocates only to start a search. It lasts for one epoch, so that
 * nothing is remembered from a history that has been given up.
 */
final class Recalls {
    private static final int MAX_KEPT = 256;
    private static final int MAX_KEPT_BYTES = 8 << 20;
    private static final int MAX_PENDING = 8;
    private static final long NO_SEQ = 0;

    /** @param coldThrough once it has gone to the cold tier, the client's last number that is only there */
    private record Search(int client, AtomicLong coldThrough, ReadRequest<Recall> lookup) {}

    private final ArchiveReader archive;
    private final Counters counters;
    /** Oldest first. */
    private final List<Recall> kept = new ArrayList<>();

    private final List<Search> pending = new ArrayList<>();
    /** The clients that wait for a search. First come, first served, or the same few would always win. */
    private final IntArrayQueue waiting = new IntArrayQueue();
    /** The number that each of those last asked for. */
    private final Long2LongHashMap wanted = new Long2LongHashMap(NO_SEQ);

    private int keptBytes;

    Recalls(ArchiveReader archive, Counters counters) {
        this.archive = archive;
        this.counters = counters;
    }

    /** Null if the answer is not at hand; the caller asks again later. */
    Recall find(int client, long seq) {
        keepFinished();
        long oldest = archive.oldest();
        for (int i = kept.size() - 1; i >= 0; i--) {
            if (kept.get(i).covers(client, seq, oldest)) {
                return kept.get(i);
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
            pending.add(new Search(next, coldThrough, lookup));
        }
        return null;
    }

    /** Of what a search lacked, only what is before this has expired. Negative while this node cannot tell. */
    long expiredEnd() {
        return archive.expiredEnd();
    }

    /** On a reader's thread. Returns null if the answer lies in the cold tier. */
    private static Recall search(ReadContext context, int client, long seq, AtomicLong coldThrough) {
        Recall recall = Recall.search(context.reader(), context.stride(), client, seq);
        if (recall.lacks(seq) && context.coldTierHasMore()) {
            coldThrough.set(recall.lastSeqBefore());
            return null;
        }
        return recall;
    }

    private void keepFinished() {
        for (int i = 0; i < pending.size(); ) {
            if (pending.get(i).lookup.isDone()) {
                keep(pending.remove(i).lookup.result());
            } else {
                i++;
            }
        }
    }

    private void keep(Recall recall) {
        kept.add(recall);
        keptBytes += recall.frames().capacity();
        while (kept.size() > MAX_KEPT || keptBytes > MAX_KEPT_BYTES) {
            keptBytes -= kept.removeFirst().frames().capacity();
        }
    }

    /** A search that waits for the cold tier, as it may for good, does not stand in for one of the disk. */
    private boolean isPending(int client, long seq) {
        for (int i = 0; i < pending.size(); i++) {
            Search search = pending.get(i);
            if (search.client == client && (!search.lookup.isCold() || seq <= search.coldThrough.get())) {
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
