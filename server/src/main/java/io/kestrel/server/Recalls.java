package io.kestrel.server;

import io.kestrel.log.Counter;
import io.kestrel.log.Counters;
import io.kestrel.server.replay.ArchiveReader;
import io.kestrel.server.replay.ReadContext;
import io.kestrel.server.replay.ReadRequest;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.IntArrayQueue;
import org.agrona.collections.Long2LongHashMap;

/**
 * Has retries that are too old for memory looked up by the {@link ArchiveReader}, and remembers the latest answers. It belongs
 * to the core's thread and is asked over and over, so it allocates only to start a search.
 */
final class Recalls {
    private static final int MAX_KEPT = 256;
    private static final int MAX_KEPT_BYTES = 8 << 20;
    private static final int MAX_PENDING = 8;
    private static final long NO_SEQ = 0;

    private record Search(int client, ReadRequest<Recall> lookup) {}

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
        for (int i = kept.size() - 1; i >= 0; i--) {
            if (kept.get(i).covers(client, seq)) {
                return kept.get(i);
            }
        }
        if (!isPending(client) && wanted.put(client, seq) == NO_SEQ) {
            waiting.addInt(client);
        }
        while (!waiting.isEmpty() && pendingOnDisk() < MAX_PENDING) {
            int next = waiting.pollInt();
            counters.increment(Counter.ARCHIVE_LOOKUPS);
            long nextSeq = wanted.remove(next);
            pending.add(
                    new Search(next, archive.lookUp(context -> search(context, next, nextSeq), Recall.NOTHING, null)));
        }
        return null;
    }

    /** On a reader's thread. Returns null if the answer lies in the cold tier. */
    private static Recall search(ReadContext context, int client, long seq) {
        Recall recall = Recall.search(context.reader(), context.stride(), client, seq);
        if (!context.coldTierHasMore()) {
            return recall;
        }
        return recall.hasExpired(seq) ? null : recall.withoutExpiry();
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

    private boolean isPending(int client) {
        for (int i = 0; i < pending.size(); i++) {
            if (pending.get(i).client == client) {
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
