package io.kestrel.server.census;

import io.kestrel.client.feed.ReaderPage;
import io.kestrel.log.CommitTimes;
import io.kestrel.log.History;
import io.kestrel.log.Marker;
import io.kestrel.log.Memory;
import io.kestrel.log.TermBuffers;
import io.kestrel.server.runtime.SharedStream;
import io.kestrel.transport.Feeds;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Host;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Lists the readers of a node or relay, for any thread. A feed only stores what its readers report anyway, and whoever asks works out their
 * lags. No lock is shared with a feed.
 */
public final class ReaderCensus {
    /** A reader that hangs loses its session, and is the very one that an operator is looking for. So it stays listed for this long. */
    private static final long KEEP_SILENT_NS = TimeUnit.MINUTES.toNanos(5);

    private static final int MAX_SILENT = 1024;
    private static final long SUMMARY_NS = TimeUnit.SECONDS.toNanos(1);

    private final Host host;
    private final TermBuffers terms;
    private final Memory.Roster readersOfMemory;
    private final Set<Entry> open = ConcurrentHashMap.newKeySet();

    /** A ring of the latest sessions that timed out. */
    private final AtomicReferenceArray<Entry> silent = new AtomicReferenceArray<>(MAX_SILENT);

    private final AtomicInteger timeouts = new AtomicInteger();

    private Summary summary;

    /** Of the readers that still have a session or a page. */
    public record Summary(int count, long maxLagNs, long timeNs) {}

    /** One session over UDP. Its feed writes the fields without ordering, as a listing may well mix two successive reports. */
    public final class Entry {
        private final Grant grant;
        private final long address;
        private long position = -1;
        private long relayAddress;
        private long heardNs;

        private Entry(Grant grant, long address, long nowNs) {
            this.grant = grant;
            this.address = address;
            this.heardNs = nowNs;
        }

        /** @param readPosition negative if the reader does not read from this source */
        public void onReport(long readPosition, long listenAddress, long nowNs) {
            position = readPosition;
            relayAddress = listenAddress;
            heardNs = nowNs;
        }

        /** The session is about to be closed because its reader has fallen silent. */
        public void onTimedOut() {
            if (position >= 0) {
                silent.set(Math.floorMod(timeouts.getAndIncrement(), MAX_SILENT), this);
            }
        }

        public void close() {
            open.remove(this);
        }
    }

    public ReaderCensus(Host host, SharedStream stream) {
        this.host = host;
        this.terms = stream.terms;
        this.readersOfMemory = stream.readers;
    }

    public Entry open(Grant grant, long address, long nowNs) {
        Entry entry = new Entry(grant, address, nowNs);
        open.add(entry);
        return entry;
    }

    /** Anyone may ask for metrics, so this is worked out at most once a second. */
    public synchronized Summary summary() {
        long nowNs = host.clock().nanoTime();
        if (summary == null || nowNs - summary.timeNs >= SUMMARY_NS) {
            LongSummaryStatistics lags = rows().stream()
                    .filter(row -> row.silentNs() < Feeds.SESSION_TIMEOUT_NS)
                    .mapToLong(ReaderRow::lagNs)
                    .summaryStatistics();
            summary = new Summary((int) lags.getCount(), Math.max(0, lags.getMax()), nowNs);
        }
        return summary;
    }

    public List<ReaderRow> rows() {
        List<ReaderRow> rows = new ArrayList<>();
        History history = terms.history();
        if (history == null) {
            return rows;
        }
        Stream.concat(
                        open.stream(),
                        IntStream.range(0, MAX_SILENT).mapToObj(silent::get).filter(Objects::nonNull))
                .distinct()
                .forEach(entry -> {
                    long position = entry.position;
                    long silentNs = Math.max(0, host.clock().nanoTime() - entry.heardNs);
                    long relayAddress = entry.grant.role() == Grant.Role.RELAY ? entry.relayAddress : 0;
                    if (position >= 0 && silentNs < KEEP_SILENT_NS) {
                        rows.add(row(history, entry.grant.keyId(), entry.address, 0, relayAddress, position, silentNs));
                    }
                });
        readersOfMemory.forEach(page -> {
            long position = ReaderPage.position(page);
            if (position >= 0) {
                rows.add(row(history, ReaderPage.keyId(page), 0, ReaderPage.processId(page), 0, position, 0));
            }
        });
        return rows;
    }

    private ReaderRow row(
            History history,
            long keyId,
            long address,
            long processId,
            long relayAddress,
            long position,
            long silentNs) {
        CommitTimes times = terms.commitTimes();
        CommitTimes.Sample next = new CommitTimes.Sample();
        // A marker follows the last commit, and a reader that has every message does not lag for want of that.
        boolean lags = position < times.end() && times.find(position + Marker.BATCH_BYTES, next);
        return new ReaderRow(
                keyId,
                address,
                processId,
                relayAddress,
                history.positionOf(position),
                lags ? times.end() - position : 0,
                lags ? Math.max(0, host.bootClock().nanoTime() - next.timeNs) : 0,
                silentNs);
    }
}
