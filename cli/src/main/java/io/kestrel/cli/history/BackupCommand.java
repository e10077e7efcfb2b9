package io.kestrel.cli.history;

import io.kestrel.archive.cold.Store;
import io.kestrel.cli.cluster.ClientOptions;
import io.kestrel.cli.cluster.ColdStores;
import io.kestrel.cli.process.Output;
import io.kestrel.cli.process.ProgressLine;
import io.kestrel.cli.process.UsageException;
import io.kestrel.client.Cluster;
import io.kestrel.client.KestrelException;
import io.kestrel.client.os.Hosts;
import io.kestrel.server.audit.Finding;
import io.kestrel.server.backup.Backup;
import io.kestrel.server.backup.BackupStore;
import io.kestrel.server.backup.Manifest;
import io.kestrel.transport.Host;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "backup",
        description =
                "Copy a running cluster's committed stream to a folder, or add what is new to an earlier backup there.",
        footer = {
            "",
            "It reads as a subscriber does, and from the cold tier if this host can reach",
            "it. If it is interrupted, the backup before it stays whole; run it again.",
            "A backup holds no keys: keep the cluster file, node.key, operator.key,",
            "issued-keys, revoked-keys and last-loss too.",
            "",
            "If a service's outputs go to a second cluster, back that one up first, with",
            "--snapshots, and then its inputs' cluster.",
            "",
            "Example:",
            "  kestrel backup --to /mnt/backups/orders --snapshots /var/lib/engine/snapshots"
        })
public final class BackupCommand implements Runnable {
    private static final int MAX_PARALLEL = 16;

    @Mixin
    ClientOptions client;

    @Option(names = "--to", required = true, paramLabel = "DIR", description = "The folder; made if its parent exists.")
    Path to;

    @Option(
            names = "--parallel",
            paramLabel = "N",
            description = "Segments that are copied at once, each on a core (default: 2).")
    int parallel = 2;

    @Option(
            names = "--start",
            paramLabel = "POSITION",
            description =
                    "Copy from that segment on, as when earlier ones are lost for good. The folder keeps what it has.")
    Long from;

    @Option(
            names = "--snapshots",
            paramLabel = "DIR",
            description =
                    "A folder of services' snapshots. The newest that the backup can continue are copied to its folder"
                            + " `snapshots`, from which a service restarts after a restore. May be repeated.")
    List<Path> snapshots = List.of();

    @Option(
            names = "--timeout",
            paramLabel = "TIME",
            defaultValue = "30s",
            description = "How long to wait for the nodes. Default: ${DEFAULT-VALUE}.")
    Duration timeout;

    @Mixin
    Output output;

    @Override
    public void run() {
        if (parallel < 1 || parallel > MAX_PARALLEL) {
            throw new UsageException("Give --parallel a number from 1 to " + MAX_PARALLEL + ".");
        }
        if (to.toString().startsWith("s3:") || to.toString().isEmpty()) {
            throw new UsageException("Give --to a folder; for a copy in a bucket, add that to cold_store.");
        }
        Backup.Result result = backUp(client.learnMembers(client.key()));
        Manifest manifest = result.manifest();
        long start = manifest.cut().history().positionOf(manifest.start());
        output.print(
                "The backup in %s holds positions %d to %d of history %d, of which %.1f MB are new.%nhead %s"
                        .formatted(
                                to,
                                start,
                                manifest.head().position(),
                                manifest.cut().history().id(),
                                result.addedBytes() / 1e6,
                                manifest.head()),
                Output.object()
                        .put("start", start)
                        .put("position", manifest.head().position())
                        .put("head", manifest.hash().toString())
                        .put("history", manifest.cut().history().id())
                        .put("added_bytes", result.addedBytes()));
    }

    private Backup.Result backUp(Cluster cluster) {
        Host host = Hosts.of(cluster);
        try (FileChannel _ = lock(cluster);
                Store target = ColdStores.openFolder(cluster, to);
                Store coldTier = ColdStores.open(cluster, -1);
                ProgressLine line = ProgressLine.alsoInLogs()) {
            // The store keeps to the folder of its first call. The snapshots go by its name, so that is checked at the
            // end.
            Object place = place();
            List<String> _ = target.list(1);
            Backup backup = new Backup(
                            () -> Hosts.of(cluster),
                            client.key(),
                            new BackupStore(target, cluster, host.memory()),
                            coldTier,
                            timeout.toNanos())
                    .copyingSnapshots((cut, start) -> new BackedUpSnapshots(to).copyFrom(snapshots, cut, start));
            Backup.Result result = backup.run(
                    from == null ? OptionalLong.empty() : OptionalLong.of(from),
                    this::inParallel,
                    new AuditProgress(line, "position"));
            if (!place.equals(place())) {
                throw new KestrelException(
                        to + " is no longer the folder in which the backup began; mount it, and run the backup again.");
            }
            return result;
        } catch (Finding finding) {
            throw new KestrelException(
                    "The backup fails its check at position " + finding.position() + ": " + finding.getMessage()
                            + "; run `kestrel verify`, and back up to a new folder.",
                    finding);
        } catch (IOException e) {
            throw new KestrelException(
                    "Cannot write to " + to + "; mount it, or make its parent folder and let this user write there.",
                    e);
        }
    }

    /** Two backups at once could each delete what the other relies on. The parent is never made, as it may be a missing mount. */
    private FileChannel lock(Cluster cluster) throws IOException {
        if (!Files.isDirectory(to)) {
            Files.createDirectory(to);
        }
        FileChannel channel = FileChannel.open(
                to.resolve("%016x.lock".formatted(cluster.id())), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        if (channel.tryLock() == null) {
            channel.close();
            throw new KestrelException("Another backup to " + to + " is running; wait for it to end.");
        }
        return channel;
    }

    private Object place() throws IOException {
        return Files.readAttributes(to, BasicFileAttributes.class).fileKey();
    }

    private void inParallel(Runnable work) {
        CompletableFuture<?>[] threads = Stream.generate(() ->
                        CompletableFuture.runAsync(work, Thread.ofPlatform().daemon()::start))
                .limit(parallel)
                .toArray(CompletableFuture<?>[]::new);
        try {
            CompletableFuture.allOf(threads).join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
    }
}
