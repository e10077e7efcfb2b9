package io.kestrel.cli.history;

import io.kestrel.archive.SmallFiles;
import io.kestrel.archive.cold.Store;
import io.kestrel.archive.os.FolderDisk;
import io.kestrel.cli.cluster.ClusterOption;
import io.kestrel.cli.cluster.ColdStores;
import io.kestrel.cli.cluster.RevokedKeysFile;
import io.kestrel.cli.cluster.UsedFlagMark;
import io.kestrel.cli.process.Errors;
import io.kestrel.cli.process.Output;
import io.kestrel.cli.process.ProgressLine;
import io.kestrel.client.Cluster;
import io.kestrel.client.KestrelException;
import io.kestrel.client.Settings;
import io.kestrel.client.os.Hosts;
import io.kestrel.client.os.KeyFile;
import io.kestrel.server.audit.Finding;
import io.kestrel.server.audit.Head;
import io.kestrel.server.backup.Restore;
import io.kestrel.server.backup.RestoreSource;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Host;
import io.kestrel.transport.Key;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "restore",
        description = "Make a node's data folder from a backup or a cold store, and verify it.",
        footer = {
            "",
            "Run it for each node, into an empty folder. If it is interrupted, run it again.",
            "The nodes then wait until one is started with --accept-loss, which gives up",
            "whatever came after the backup. See docs/recovery.md.",
            "",
            "Example:",
            "  kestrel restore --from /mnt/backups/orders --id 0 --data /data/kestrel"
        })
public final class RestoreCommand implements Runnable {
    @Mixin
    ClusterOption options;

    @Option(
            names = "--from",
            required = true,
            paramLabel = "DIR",
            description = "A backup, a cold store's folder, or a bucket that cold_store names.")
    String from;

    @Option(names = "--id", required = true, paramLabel = "N", description = "The node's id, counted from 0.")
    int id;

    @Option(names = "--data", required = true, paramLabel = "D", description = "The folder; made if it is missing.")
    Path data;

    @Option(
            names = "--start",
            paramLabel = "POSITION",
            description =
                    "Leave out the segments before that. Default: none, or all but the newest five if --from is this cluster's cold_store.")
    Long start;

    @Option(
            names = "--head",
            paramLabel = "POSITION:HASH",
            description = "A head that `backup` or `seal` printed, and that the source must bear out.")
    Head kept;

    @Option(
            names = "--key",
            paramLabel = "FILE",
            description = "A node.key that may have signed the source, besides the one beside the cluster file.")
    Path keyFile;

    /**
     * Restores a source whose key is lost, without a kept head. Off, because a forgery looks just like such a source. Turn
     * it on when the command asks for it, and you know why. See journal/unsigned-restores.md.
     */
    @Option(
            names = "--trust-unsigned",
            description =
                    "Take the source though neither a signature nor --head vouches for its end. If it is forged, the forgery is restored.")
    boolean trustUnsigned;

    @Option(
            names = "--signed-by",
            paramLabel = "ID",
            description = "The ID of the key that takes your backups, unless it is an admin key.")
    String signer;

    @Mixin
    Output output;

    @Override
    public void run() {
        int _ = options.node("--id", id);
        Restore.Result result;
        try {
            result = restore(options.cluster());
        } catch (Finding finding) {
            throw new KestrelException(
                    "The restore fails at position " + finding.position() + ": " + finding.getMessage()
                            + "; put back a sound copy of that part, leave it out with --start, or restore from another backup.",
                    finding);
        }
        new UsedFlagMark(options.file(), data, id).onRestored();
        if (!result.holes().isEmpty()) {
            Errors.say(
                    "The source lacks the segments at positions " + result.holes()
                            + ", so replays will fail there, and no earlier head vouches for what follows them; put them back if any copy is left.");
        }
        Head head = result.head();
        output.print(
                "%s %s positions %d to %d, verified. The stream has %d messages, and ends at %s.%nhead %s%n"
                                .formatted(
                                        data,
                                        result.wasPresent() ? "already holds" : "now holds",
                                        result.start(),
                                        head.position(),
                                        result.messages(),
                                        result.lastTime(),
                                        head)
                        + "Start every node, and one of them with --accept-loss to give up whatever came later.",
                Output.object()
                        .put("start", result.start())
                        .put("position", head.position())
                        .put("head", head.hash().toString())
                        .put("messages", result.messages())
                        .put("missing_segments", result.holes().size())
                        .put("until", result.lastTime().toString()));
    }

    private Restore.Result restore(Cluster cluster) {
        Host host = Hosts.of(cluster);
        Optional<Settings.ColdStore> own = cluster.settings().cold().stores().stream()
                .filter(store -> normalized(store.location()).equals(normalized(from)))
                .findFirst();
        if (own.isEmpty() && !Files.isDirectory(Path.of(from))) {
            throw new KestrelException(
                    "There is no folder " + from + "; mount it, or name a backup or a store that cold_store lists.");
        }
        try (Store store = own.map(it -> ColdStores.open(cluster, it, -1))
                .orElseGet(() -> ColdStores.openFolder(cluster, Path.of(from)))) {
            RestoreSource source = RestoreSource.open(host, cluster, store, own.isPresent(), this::nodeKeys);
            if (!trustUnsigned) {
                source.requireProof(kept, this::requireTrusted);
            }
            if (own.isEmpty()) {
                noteRevocations(source.revokedKeys());
            }
            // The nodes serve older segments from their own cold tier, which may be far larger than a disk.
            long first = Objects.requireNonNullElse(start, own.isPresent() ? Long.MAX_VALUE : 0);
            try (FolderDisk disk = new FolderDisk(data);
                    ProgressLine line = ProgressLine.alsoInLogs()) {
                return new Restore(cluster, source, new SmallFiles(disk, host.memory(), cluster.id(), id))
                        .run(
                                first,
                                kept,
                                new AuditProgress(line, "position"),
                                new AuditProgress(line, "the check of position"));
            }
        }
    }

    /** Every key that reads the whole stream can sign a backup, and so could sign a forgery. */
    private void requireTrusted(Grant author) {
        String id = HexFormat.of().toHexDigits(author.keyId());
        if (RevokedKeysFile.beside(options.file()).lists(author.keyId())) {
            throw new KestrelException(
                    "The backup was signed by key " + id
                            + ", which has been revoked, so it may be forged; give the head that `kestrel backup` printed as --head, or use another backup.");
        }
        if (!author.mayAdminister() && !id.equalsIgnoreCase(signer)) {
            throw new KestrelException(
                    "The backup was signed by key " + id
                            + ", which is no admin key, so it may be forged; if `kestrel key list` shows that as the key which takes your backups, name it with --signed-by.");
        }
    }

    /** After a change of key, the last full segment may be signed under the earlier one, and what follows it under the present one. */
    private List<Key> nodeKeys() {
        return keyFile != null && Files.isReadable(options.file().resolveSibling(KeyFile.NODE))
                ? List.of(options.nodeKey(keyFile), options.nodeKey(null))
                : List.of(options.nodeKey(keyFile));
    }

    /** The nodes will not read that store, so what it knows of revocations goes to the file that --accept-loss reads. */
    private void noteRevocations(List<Long> keyIds) {
        RevokedKeysFile file = RevokedKeysFile.beside(options.file());
        List<Long> known = Arrays.stream(file.read()).boxed().toList();
        List<Long> news =
                keyIds.stream().filter(keyId -> !known.contains(keyId)).toList();
        news.forEach(file::add);
        if (!news.isEmpty()) {
            Errors.say("The source lists the keys "
                    + news.stream().map(HexFormat.of()::toHexDigits).toList() + " as revoked, so they are now in "
                    + file.path() + ". Before you accept the loss, remove any that you never revoked.");
        }
    }

    private static Path normalized(String location) {
        return Path.of(location).toAbsolutePath().normalize();
    }
}
