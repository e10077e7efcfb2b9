package io.kestrel.server.backup;

import io.kestrel.archive.Hash;
import io.kestrel.archive.SegmentDigest;
import io.kestrel.archive.cold.ColdReader;
import io.kestrel.archive.cold.Failover;
import io.kestrel.archive.cold.HistoryStore;
import io.kestrel.archive.cold.Index;
import io.kestrel.archive.cold.IndexSigner;
import io.kestrel.archive.cold.Packer;
import io.kestrel.archive.cold.Store;
import io.kestrel.archive.cold.StoreIdentity;
import io.kestrel.archive.cold.StoreReader;
import io.kestrel.archive.cold.StoredHistories;
import io.kestrel.archive.cold.StoredTail;
import io.kestrel.client.Cluster;
import io.kestrel.client.KestrelException;
import io.kestrel.log.Geometry;
import io.kestrel.server.audit.Audit;
import io.kestrel.server.audit.Head;
import io.kestrel.server.audit.StoredStream;
import io.kestrel.server.ownership.ColdAccess;
import io.kestrel.transport.Host;
import io.kestrel.transport.Key;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.agrona.concurrent.UnsafeBuffer;
import org.slf4j.LoggerFactory;

/**
 * Copies a running cluster's committed stream to a {@link BackupStore}, or adds what is new to an earlier backup there.
 *
 * <p>One place holds one history of one stream, and only ever grows. So a drill, or a cluster that has since lost messages, cannot
 * replace what may be their last copy.
 */
public final class Backup {
    /** A first backup starts at the oldest segment, which is the next to expire. */
    private static final int ATTEMPTS_OF_FIRST_BACKUP = 4;

    private final Supplier<Host> hosts;
    private final Host host;
    private final Cluster cluster;
    private final Geometry geometry;
    private final Key key;
    private final BackupStore target;
    private final long timeoutNs;

    /** Null if there is none, or once it has failed. */
    private volatile Store coldTier;

    private SnapshotCopier snapshotCopier = (_, _) -> List.of();

    /**
     * @param hosts gives each thread a host of its own
     * @param coldTier spares the nodes the segments that it has; may be null
     */
    public Backup(Supplier<Host> hosts, Key key, BackupStore target, Store coldTier, long timeoutNs) {
        this.hosts = hosts;
        this.host = hosts.get();
        this.cluster = target.cluster();
        this.geometry = cluster.settings().geometry();
        this.key = key;
        this.target = target;
        this.coldTier = coldTier;
        this.timeoutNs = timeoutNs;
    }

    /** Copies into the backup the services' snapshots that the stream from that start to that cut can continue, and names them. */
    public interface SnapshotCopier {
        List<Manifest.Snapshot> copy(Cut cut, long start);
    }

    /** Before {@link #run}. */
    public Backup copyingSnapshots(SnapshotCopier copier) {
        snapshotCopier = copier;
        return this;
    }

    /** @param addedBytes how much of the stream the backup before it lacked */
    public record Result(Manifest manifest, long addedBytes) {}

    /**
     * Backs up all that is committed by now.
     *
     * @param from a position in the segment with which the backup starts at the latest; by default a first one takes all that has not expired
     * @param inParallel runs its argument on any number of threads, waits for them all, and throws what any of them did
     * @param progress is called by those threads
     */
    public Result run(OptionalLong from, Consumer<Runnable> inParallel, Audit.Progress progress) {
        if (StoreIdentity.readFrom(target.store(), host.memory()) != null) {
            throw new KestrelException(target.store().location()
                    + " is a cold store, from which the nodes delete; back up to a folder of its own.");
        }
        for (int attempt = 1; ; attempt++) {
            Manifest earlier = Manifest.readFrom(target.store(), cluster, host.memory());
            if (earlier == null && StoreIdentity.holdsStream(target.store())) {
                throw refusal(
                        "has segments but no manifest, and a new one would leave out those that the cluster has expired");
            }
            boolean isFirst = earlier == null || !earlier.isFinished();
            try (ClusterReader nodes = newReader()) {
                Cut cut = nodes.cut();
                requireSameHistory(earlier, cut);
                Manifest base = isFirst ? begin(cut, from, nodes) : earlier;
                long start = from.isPresent() ? Math.min(base.start(), startAt(from.getAsLong(), cut)) : base.start();
                return extend(base, start, cut, nodes, inParallel, progress);
            } catch (ClusterReader.Expired e) {
                if (!isFirst || attempt == ATTEMPTS_OF_FIRST_BACKUP) {
                    throw e;
                }
            }
        }
    }

    private void requireSameHistory(Manifest earlier, Cut cut) {
        if (earlier != null
                && (earlier.cut().streamId() != cut.streamId()
                        || earlier.cut().history().id() != cut.history().id())) {
            throw refusal("is of another stream or history, as after an accepted loss");
        }
    }

    /** The last full segment is always taken, as its seal starts the head's hash. */
    private long startAt(long position, Cut cut) {
        long offset = cut.history().offsetOf(position);
        if (offset < 0 || offset > cut.end()) {
            throw new KestrelException(
                    "The stream has no position " + position + "; give --start one that `kestrel sub` shows.");
        }
        return geometry.segmentStart(Math.min(offset, Math.max(0, cut.end() - geometry.segmentBytes())));
    }

    /** Reserves the place for this stream and history, before any segment goes there. */
    private Manifest begin(Cut cut, OptionalLong from, ClusterReader nodes) {
        long expiredEnd = from.isPresent() ? 0 : nodes.start();
        long start = from.isPresent() ? startAt(from.getAsLong(), cut) : expiredEnd;
        Manifest empty =
                Manifest.of(cluster, new Cut(cut.streamId(), cut.history(), 0), start, expiredEnd, Hash.ORIGIN, 0, key);
        empty.writeTo(target.store(), host.memory());
        return empty;
    }

    private Result extend(
            Manifest earlier,
            long start,
            Cut cut,
            ClusterReader nodes,
            Consumer<Runnable> inParallel,
            Audit.Progress progress) {
        long timeNs = host.wallClock().nanoTime();
        long earlierEnd = Math.max(earlier.start(), earlier.cut().end());
        long firstNew = geometry.segmentStart(earlierEnd);
        long unfinished = geometry.segmentStart(cut.end());
        Hash ofFullSegments = nodes.hashOfFullSegments();
        Hash beforeNew = firstNew < unfinished
                ? new SegmentSource(cut, nodes).seal(firstNew).previous()
                : ofFullSegments;
        if (earlier.isFinished()
                && (earlierEnd > cut.end()
                        || !nodes.hashAt(earlierEnd, beforeNew).equals(earlier.hash()))) {
            throw refusal(
                    "holds messages that the cluster does not, as when the nodes run on old copies of their disks");
        }

        new StoredHistories(target.store(), geometry, host.memory()).record(cut.history());
        // The tail goes first, while the nodes still have it in memory.
        StoredTail tail = target.tail(cut);
        Hash hash = copyTail(cut, nodes, tail, ofFullSegments);
        List<Manifest.Snapshot> snapshots = copySnapshots(earlier, cut, start);
        AtomicLong next = new AtomicLong(start);
        inParallel.accept(() ->
                copySegments(cut, next, segment -> progress.at(firstNew, Math.max(firstNew, segment), cut.end())));

        Manifest manifest = Manifest.of(cluster, cut, start, Math.min(start, earlier.expiredEnd()), hash, timeNs, key);
        StoredStream written = target.stream(manifest);
        if (firstNew < unfinished) {
            written.confirm(host.memory(), new Head(firstNew, beforeNew));
        }
        written.confirm(host.memory(), manifest.head());
        manifest.with(manifest.mac(), snapshots).writeTo(target.store(), host.memory());
        tail.deleteReplaced(
                unfinished,
                cut.end(),
                true,
                segment -> segment < start || written.segments().stored(segment) != null,
                _ -> true);
        return new Result(manifest, cut.end() - earlierEnd + earlier.start() - start);
    }

    /** A service of which this run copies nothing keeps its earlier snapshots, which a backup that only grows can still continue. */
    private List<Manifest.Snapshot> copySnapshots(Manifest earlier, Cut cut, long start) {
        List<Manifest.Snapshot> copied = snapshotCopier.copy(cut, start);
        List<Manifest.Snapshot> all = Stream.concat(
                        copied.stream(),
                        earlier.snapshots().stream()
                                .filter(old -> copied.stream().noneMatch(copy -> copy.client() == old.client())))
                .toList();
        if (all.size() > Manifest.MAX_SNAPSHOTS) {
            throw new KestrelException("A backup holds the snapshots of at most " + Manifest.MAX_SNAPSHOTS
                    + " services and versions; delete those of versions that no longer run.");
        }
        return all;
    }

    /** Returns the hash at the cut's end. */
    private Hash copyTail(Cut cut, ClusterReader nodes, StoredTail tail, Hash previous) {
        UnsafeBuffer scratch = host.memory().allocate(geometry.strideBytes());
        return Head.hashAt(
                cut.end(), previous, geometry, host.memory().allocate(geometry.strideBytes()), (stride, into) -> {
                    int bytes = nodes.read(stride, into);
                    if (tail.piecesOf(stride).stream()
                            .noneMatch(piece -> piece.end() == stride + bytes && tail.read(piece, scratch))) {
                        tail.write(stride + bytes, into);
                    }
                    return bytes;
                });
    }

    /** Every segment is looked for, so that one which the place has lost is copied again. */
    private void copySegments(Cut cut, AtomicLong next, LongConsumer onDone) {
        long end = geometry.segmentStart(cut.end());
        try (ClusterReader nodes = newReader()) {
            nodes.keepTo(cut);
            SegmentSource source = new SegmentSource(cut, nodes);
            ColdReader present = target.segments(cut);
            Packer packer = new Packer(geometry, host.memory(), Packer.BACKUP, signer(key, cut), () -> {});
            for (long segment; (segment = next.getAndAdd(geometry.segmentBytes())) < end; onDone.accept(segment)) {
                if (present.stored(segment) == null) {
                    source.load(segment, packer);
                    packer.store(present.store(), present.index(segment), () -> {});
                }
            }
        } finally {
            // After a failure, this stops the other threads.
            next.set(end);
        }
    }

    /** Takes full segments from the cold tier if it has a sound copy, and otherwise from the nodes. */
    private final class SegmentSource {
        private final ClusterReader nodes;
        private final List<StoreReader> stores;

        SegmentSource(Cut cut, ClusterReader nodes) {
            Store cold = coldTier;
            this.nodes = nodes;
            this.stores = cold == null
                    ? List.of()
                    : HistoryStore.reader(cold, geometry, host.memory(), cut.history())
                            .copies();
        }

        /** A node whose folder was made after the segment has no seal of it. The final check ties the store's to the nodes' chain. */
        SegmentDigest seal(long segment) {
            return nodes.findSeal(segment)
                    .or(() -> fromColdTier(store -> store.index(segment)).map(Index::imprint))
                    .orElseGet(() -> nodes.seal(segment));
        }

        void load(long segment, Packer packer) {
            SegmentDigest seal = seal(segment);
            Optional<Index> fetched = fromColdTier(store -> {
                Index index = store.index(segment);
                return index != null && index.imprint().equals(seal) && packer.fetch(store, index) ? index : null;
            });
            if (fetched.isEmpty()) {
                packer.pack(seal, nodes::read);
            }
        }

        private Optional<Index> fromColdTier(Function<StoreReader, Index> question) {
            try {
                return coldTier == null || stores.isEmpty()
                        ? Optional.empty()
                        : Optional.ofNullable(new Failover<>(stores).first(question));
            } catch (UncheckedIOException e) {
                LoggerFactory.getLogger(Backup.class)
                        .warn("The nodes supply everything, as the cold tier cannot be read: {}", e.getMessage());
                coldTier = null;
                return Optional.empty();
            }
        }
    }

    /** A tool lacks the nodes' secret. So a node checks these indexes as it does those from before a change of its key: by their seals. */
    static IndexSigner signer(Key key, Cut cut) {
        return ColdAccess.signer(key.write().derive("backup"), cut::streamId);
    }

    private ClusterReader newReader() {
        return new ClusterReader(hosts.get(), cluster, key, timeoutNs);
    }

    private KestrelException refusal(String why) {
        return new KestrelException("The backup in " + target.store().location() + " " + why
                + "; keep it as it is, and back up to a new folder.");
    }
}
