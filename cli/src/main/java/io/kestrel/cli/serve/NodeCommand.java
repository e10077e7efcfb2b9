package io.kestrel.cli.serve;

import io.kestrel.archive.Disk;
import io.kestrel.archive.Segments;
import io.kestrel.archive.cold.Store;
import io.kestrel.archive.os.FolderDisk;
import io.kestrel.archive.os.SlowDisk;
import io.kestrel.cli.census.ListingService;
import io.kestrel.cli.cluster.ClusterOption;
import io.kestrel.cli.cluster.ColdStores;
import io.kestrel.cli.cluster.RevokedKeysFile;
import io.kestrel.cli.doctor.AddressCheck;
import io.kestrel.cli.metrics.Metrics;
import io.kestrel.cli.metrics.MetricsServer;
import io.kestrel.cli.metrics.StageCollector;
import io.kestrel.cli.metrics.TraceFile;
import io.kestrel.cli.metrics.TraceOptions;
import io.kestrel.cli.metrics.Watchdog;
import io.kestrel.cli.process.Output;
import io.kestrel.cli.process.Termination;
import io.kestrel.cli.process.UsageException;
import io.kestrel.client.Cluster;
import io.kestrel.client.os.ClusterFile;
import io.kestrel.client.os.HostNames;
import io.kestrel.client.os.Hosts;
import io.kestrel.log.MemberChange;
import io.kestrel.log.MemberList;
import io.kestrel.log.os.Shortage;
import io.kestrel.server.Node;
import io.kestrel.server.disaster.ImportNeededException;
import io.kestrel.server.replica.HardStateFile;
import io.kestrel.server.replica.MembersFile;
import io.kestrel.server.replica.StartMode;
import io.kestrel.transport.Address;
import io.kestrel.transport.Host;
import io.kestrel.transport.Key;
import io.kestrel.transport.Worker;
import io.kestrel.transport.os.IsolationSwitch;
import io.kestrel.transport.os.LifelineWatcher;
import io.kestrel.transport.os.WorkerThread;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "node",
        description = "Run a node. On an empty folder it recovers from its peers; it starts no new history by itself.",
        footer = {
            "",
            "On SIGTERM a leader hands over before it stops. Metrics and /ready are served",
            "over HTTP at the node's own address.",
            "",
            "Example:",
            "  kestrel node --cluster venue/cluster.toml --id 0 --data /data/kestrel"
        })
public final class NodeCommand implements Runnable {
    /** A follower at the peak uses two. */
    private static final int MIN_CORES_TO_REHEARSE = 4;

    @Mixin
    ClusterOption options;

    @Option(names = "--id", required = true, paramLabel = "N", description = "The node's id, counted from 0.")
    int id;

    @Option(names = "--data", required = true, paramLabel = "D", description = "The node's data folder.")
    Path data;

    @Option(names = "--key", paramLabel = "FILE", description = "The nodes' key. Default: beside the cluster file.")
    Path keyFile;

    /**
     * Gives a node its vote back when too few disks are trusted for an election. Off, because only the operator can
     * know that the folder is no older copy. Turn it on for one start, where docs/recovery.md says so. See
     * journal/bugs/loss-22-a-vouched-vote-skipped-the-store.md.
     */
    @Option(
            names = "--trust-disk",
            description = "Vouch, this once, that the folder is as the node last wrote it. If it is an older copy,"
                    + " sequenced messages may be lost.")
    boolean trustDisk;

    /**
     * Keeps an old copy from passing for a current disk. Off, because it marks the disk as lost, which an ordinary
     * restart must not do. Turn it on at the first start after a restore. See
     * journal/bugs/loss-25-old-copies-on-rebooted-hosts.md.
     */
    @Option(
            names = "--from-backup",
            description =
                    "The folder was put back from a backup. Give it to each such node, at its first start: after a"
                            + " reboot, snapshots of a majority's volumes would pass for current disks, even with --accept-loss.")
    boolean isFromBackup;

    /**
     * Lets a copied folder count as the original. Off, because the node cannot tell a current copy from an old one.
     * Turn it on once, after moving the folder of a stopped node. See journal/copied-folders.md.
     */
    @Option(
            names = "--moved",
            description =
                    "The folder is a copy that was made after the node last ran, and the original will not run again."
                            + " Give it once, if `status` asks for it. If it is an older copy, sequenced messages may be lost.")
    boolean wasMoved;

    /**
     * Brings back a cluster that has lost a majority of its disks. Off, because it may give up sequenced messages. Turn
     * it on only when those disks will not return. See journal/accepting-a-loss.md.
     */
    @Option(
            names = "--accept-loss",
            arity = "0..1",
            fallbackValue = "0",
            paramLabel = "HISTORY",
            description =
                    "When a majority of disks is gone: give up what they held, and start a new history from the longest"
                            + " copy on the running nodes or in the cold tier. Give it to one node, once. After an earlier loss, absent nodes are given up only if the history that `status` shows is named.")
    Long lostHistory;

    /**
     * Lets standbys become the cluster when the voters' site is gone. Off, because it gives up whatever they had not copied, and only
     * the operator can know that the old voters have stopped for good. Turn it on once they have. See journal/members.md.
     */
    @Option(
            names = "--voters",
            split = ",",
            paramLabel = "N",
            description =
                    "With --accept-loss: the new history's voters, 3 to 6, as when standbys take over from a lost site. Give each of them the same flags, once. The other voters must be down for good.")
    List<Integer> voters = List.of();

    /**
     * Says what an accepted loss does with messages that were ordered to expire. Unset, because nothing shows whether a
     * restore is meant to undo the order. Set it when the node asks. See journal/expiry-in-the-log.md.
     */
    @Option(
            names = "--expired",
            paramLabel = "keep|drop",
            description =
                    "With --accept-loss, if a copy still holds messages that `kestrel expire` was given: keep them, which"
                            + " undoes that order, or drop them for good.")
    String expired;

    /**
     * Lets a restore use a record of a loss that nothing can confirm. Off, because a damaged record would give messages
     * wrong positions. Turn it on when the node asks for it, and the record that it prints is right. See
     * journal/what-a-loss-may-destroy.md.
     */
    @Option(
            names = "--trust-history",
            description =
                    "With --accept-loss: vouch for an older release's record of a loss in the cold tier, which has no"
                            + " checksum, when the segments that could confirm it are gone. If it is damaged, messages get wrong positions.")
    boolean trustHistory;

    /**
     * Restores what an earlier release or an earlier node.key left at the cold tier's end. Off, because a forgery looks just
     * like that. Turn it on when the node asks for it, and you know why. See journal/unsigned-restores.md.
     */
    @Option(
            names = "--trust-unsigned",
            description =
                    "With --accept-loss: take the cold tier's last messages though this node.key has not signed them. If they are forged, they are served.")
    boolean trustUnsigned;

    /**
     * Lets a loss be accepted without the list of revoked keys. Off, because a revocation may be among what was lost.
     * Turn it on if no key was ever revoked, or if you will revoke them again. See journal/assumptions.md.
     */
    @Option(
            names = "--no-revocations",
            description =
                    "With --accept-loss: go on without the file revoked-keys. A key that was revoked may then work again.")
    boolean hasNoRevocations;

    /**
     * Lets publishers go on while the cold tier is down after a power loss. Off, because only the store can show that
     * every disk is an old copy. Turn it on if you know that no disk was restored. See
     * journal/bugs/loss-12-old-copies-acknowledged-while-the-store-was-out.md.
     */
    @Option(
            names = "--skip-cold-check",
            description =
                    "After a power loss, take messages although the cold tier cannot be reached. Give it to one node,"
                            + " once. If the disks are old copies, positions will be used again.")
    boolean skipColdCheck;

    @Mixin
    TraceOptions trace;

    @Mixin
    Output output;

    private AddressWatch addressWatch;

    @Override
    public void run() {
        StartMode mode = skipColdCheck ? mode().skippingColdCheck() : mode();
        mode = isFromBackup ? mode.fromBackup() : wasMoved ? mode.moved() : mode;
        mode = (trustUnsigned ? mode.trustingUnsigned() : mode).withVoters(voters);
        Cluster listed = clusterWithThisNode();
        Cluster cluster = ClusterFile.forNode(listed, id);
        AddressCheck addresses = AddressCheck.onThisHost(cluster.nodes());
        addresses.ofNode(id, cluster.peerAddress(id)).require();
        addressWatch = new AddressWatch(
                cluster.peerAddress(id), () -> HostNames.SYSTEM.current(listed.peerAddress(id)), addresses.isOwn());
        Key key = options.nodeKey(keyFile);
        if (!isFreshlyFormatted()) {
            UpgradeCheck.requireJoinable(cluster, key, data);
        }
        LossRecords records = new LossRecords(
                options.file(), data, id, cluster.settings().cold().exists());
        mode = records.atStart(mode, trustHistory, hasNoRevocations);
        HeapNeed.NODE.reserve(cluster.settings(), Hosts.BUDGET);
        CompletableFuture<Void> stop = Termination.interceptInServer();
        boolean spins = cluster.settings().spinNs() > 0;
        // A node that returns is missed, and falls further behind with each moment, so it rehearses once it is level.
        boolean expectsLoad = RehearsalCue.expectsLoad(cluster.settings());
        boolean rehearsesFirst = expectsLoad && isFreshlyFormatted();
        boolean rehearsesLater =
                !rehearsesFirst && (expectsLoad || Runtime.getRuntime().availableProcessors() >= MIN_CORES_TO_REHEARSE);
        // The folder is locked first, so that the lifelines' threads hold the lock too. One of them may be a killed
        // process's last thread, which alone waits for a polled write that is under way.
        try (FolderDisk disk =
                        spins ? new FolderDisk(data).pollingWhile(WorkerThread::hasCoreToSpare) : new FolderDisk(data);
                DeathNotices deathNotices = new DeathNotices(cluster, id)) {
            if (rehearsesFirst) {
                Rehearsal.run(cluster, id, stop::isDone);
                // What that has left would otherwise be collected while messages wait.
                System.gc();
            }
            while (serve(cluster, key, disk, mode, records, rehearsesLater, deathNotices, stop)) {
                mode = mode.importing();
            }
        }
    }

    /** Returns whether the node must start again, to copy from the cold tier. */
    private boolean serve(
            Cluster cluster,
            Key key,
            Disk disk,
            StartMode mode,
            LossRecords records,
            boolean rehearses,
            DeathNotices deathNotices,
            CompletableFuture<Void> stop) {
        long address = cluster.peerAddress(id);
        CompletableFuture<ImportNeededException> again = new CompletableFuture<>();
        CompletableFuture<?> end = CompletableFuture.anyOf(stop, again);
        Host host = Hosts.of(cluster);
        Store store = ColdStores.open(cluster, id);
        // The store closes first, or a thread that waits for it would hold up the rest.
        try (TraceFile traceFile = trace.open();
                Node node = new Node(host, cluster, key, id, impaired(disk, cluster), store, mode);
                StageCollector stages = new StageCollector(id, node.counters(), traceFile);
                Watchdog watchdog = new Watchdog();
                MetricsServer metrics = new MetricsServer(
                        address,
                        Metrics.of(node, watchdog, stages.histograms),
                        () -> watchdog.stuckThreads() == 0 && node.state().isReady(cluster.settings()),
                        ListingService.of(node, key)::answer);
                LifelineWatcher _ = deathNotices.watchPeersOf(node, host);
                Crew crew = Crew.ofNode(workers(node, mode, records), cluster.settings(), again);
                store) {
            Shortage.waitFromNowOn(LoggerFactory.getLogger(Shortage.class)::warn);
            watchdog.watch(crew.threads());
            output.print(
                    "Node " + id + " runs at " + Address.toString(address) + "; metrics are at " + metrics.url() + ".",
                    Output.object()
                            .put("id", id)
                            .put("pid", ProcessHandle.current().pid())
                            .put("metrics", metrics.url()));
            if (mode.acceptsLoss() || node.startedInMidLoss()) {
                records.noteOutcome(node, mode, end);
            }
            if (rehearses) {
                RehearsalCue cue = new RehearsalCue(cluster.settings(), id);
                addressWatch.watchUntil(end, () -> cue.isDue(node.state()));
                Shortage.runWithoutWaiting(() -> Rehearsal.run(cluster, id, end::isDone));
            }
            addressWatch.watchUntil(end, () -> false);
            if (stop.isDone()) {
                OrderlyStop.awaitLevelMajority(node, id, key);
            }
            OrderlyStop.handOver(node, id);
            if (stop.isDone()) {
                OrderlyStop.flushToColdTier(node, id);
            }
        }
        return !stop.isDone();
    }

    /** A node that the cluster file does not list finds its address in its own folder, or at its first start from the running nodes. */
    private Cluster clusterWithThisNode() {
        Cluster listed = options.cluster();
        if (id >= listed.size() && !listed.ids().contains(id)) {
            if (Files.isDirectory(data)) {
                try (FolderDisk disk = new FolderDisk(data)) {
                    Optional<Cluster> recalled = MembersFile.recall(Hosts.of(listed), listed, id, disk);
                    if (recalled.isPresent()) {
                        return recalled.get();
                    }
                }
            }
            listed = options.learnMembers(options.nodeKey(keyFile));
        }
        int _ = options.node("--id", id);
        return listed;
    }

    private List<Worker> workers(Node node, StartMode mode, LossRecords records) {
        records.onOpened();
        // The file is only the operator's note, so it counts only at the founding of a stream or a history.
        if (mode.acceptsLoss() || node.startedUnfounded()) {
            node.rememberRevoked(RevokedKeysFile.beside(options.file()).read());
        }
        return node.workers();
    }

    private StartMode mode() {
        if (trustDisk && lostHistory != null) {
            throw new UsageException(
                    "Give --trust-disk if nothing was lost, or --accept-loss if something was, but not both.");
        }
        if (trustHistory && lostHistory == null) {
            throw new UsageException("--trust-history goes only with --accept-loss; leave it out.");
        }
        if (trustUnsigned && lostHistory == null) {
            throw new UsageException("--trust-unsigned goes only with --accept-loss; leave it out.");
        }
        if (expired != null && (lostHistory == null || !List.of("keep", "drop").contains(expired))) {
            throw new UsageException("--expired takes keep or drop, and goes only with --accept-loss.");
        }
        if (hasNoRevocations && lostHistory == null) {
            throw new UsageException("--no-revocations goes only with --accept-loss; leave it out.");
        }
        if (!voters.isEmpty() && lostHistory == null) {
            throw new UsageException(
                    "--voters goes only with --accept-loss; while there is a leader, use `kestrel member`.");
        }
        long slots = voters.stream().map(MemberList::slotOf).distinct().count();
        if (!voters.isEmpty()
                && (!voters.contains(id)
                        || slots != voters.size()
                        || slots < MemberChange.MIN_VOTERS
                        || slots > MemberChange.MAX_VOTERS)) {
            throw new UsageException("Give --voters 3 to 6 IDs that differ modulo 8, with this node's among them.");
        }
        if (wasMoved && isFromBackup) {
            throw new UsageException(
                    "Give --moved for the node's latest folder, or --from-backup for an older one, but not both.");
        }
        if (trustDisk && isFromBackup) {
            throw new UsageException("A backup is not as the node last wrote it; leave out --trust-disk.");
        }
        StartMode.Expired answer = expired == null
                ? StartMode.Expired.UNSTATED
                : StartMode.Expired.valueOf(expired.toUpperCase(Locale.ROOT));
        return trustDisk
                ? StartMode.TRUST_DISK
                : lostHistory != null ? StartMode.acceptLossIn(lostHistory).withExpired(answer) : StartMode.NORMAL;
    }

    private boolean isFreshlyFormatted() {
        try (Stream<Path> files = Files.list(data)) {
            return Files.exists(data.resolve(HardStateFile.FILE))
                    && files.allMatch(
                            file -> Segments.positionOf(file.getFileName().toString()) < 0);
        } catch (IOException | UncheckedIOException _) {
            return false;
        }
    }

    /**
     * The properties kestrel.slowDiskBytesPerSecond and kestrel.slowDiskSyncNs let a fast disk stand in for a slow one.
     * They are off because they only cost speed. Set them to measure the disk scheduler or flow control. See
     * journal/disk-scheduler.md.
     */
    private static Disk impaired(Disk disk, Cluster cluster) {
        String file = cluster.settings().impairment().isolationSwitch();
        long bytesPerSecond = Long.getLong("kestrel.slowDiskBytesPerSecond", 0);
        long syncNs = Long.getLong("kestrel.slowDiskSyncNs", 0);
        LongSupplier delayNs = file.isEmpty() ? () -> syncNs : IsolationSwitch.watch(Path.of(file))::diskDelayNs;
        return file.isEmpty() && bytesPerSecond == 0 && syncNs == 0
                ? disk
                : new SlowDisk(disk, delayNs, bytesPerSecond);
    }
}
