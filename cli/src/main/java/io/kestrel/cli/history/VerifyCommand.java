package io.kestrel.cli.history;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.kestrel.archive.cold.Store;
import io.kestrel.archive.os.ColdReadAhead;
import io.kestrel.archive.os.FolderDisk;
import io.kestrel.cli.cluster.ClientOptions;
import io.kestrel.cli.cluster.ColdStores;
import io.kestrel.cli.process.Output;
import io.kestrel.cli.process.ProgressLine;
import io.kestrel.cli.process.UsageException;
import io.kestrel.client.Cluster;
import io.kestrel.client.KestrelException;
import io.kestrel.client.os.Hosts;
import io.kestrel.log.os.HostMemory;
import io.kestrel.server.audit.Audit;
import io.kestrel.server.audit.ClusterAudit;
import io.kestrel.server.audit.Finding;
import io.kestrel.server.audit.FolderCopy;
import io.kestrel.server.audit.Head;
import io.kestrel.server.backup.BackupStore;
import io.kestrel.server.replica.RestoreMark;
import io.kestrel.transport.Host;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "verify",
        description = "Check a stopped node's files or a backup, or that all nodes and the cold tier agree.",
        footer = {
            "",
            "It reads and hashes every byte that is kept; a running node supplies the newest",
            "from its memory. It prints the head: one hash that stands for the whole sealed",
            "stream. Keep that elsewhere, and pass it next time with --head.",
            "Exit 1 names the first bad position. After an accepted loss, the positions that",
            "it prints are offsets in the log, which are lower than those that clients see.",
            "",
            "Examples:",
            "  kestrel verify --data /data/kestrel",
            "  kestrel verify --cluster venue/cluster.toml --head 134217728:9f2c...e1"
        })
public final class VerifyCommand implements Runnable {
    private static final int MAX_PARALLEL = 256;

    @Mixin
    ClientOptions options;

    @Option(names = "--data", paramLabel = "D", description = "A stopped node's data folder, instead of the cluster.")
    Path data;

    @Option(names = "--backup", paramLabel = "DIR", description = "A backup of the cluster, instead of the cluster.")
    Path backup;

    @Option(names = "--head", paramLabel = "POSITION:HASH", description = "A head that was printed earlier.")
    Head kept;

    @Option(names = "--from", paramLabel = "POSITION", description = "Read no segment that ends before that.")
    long from;

    @Option(names = "--parallel", paramLabel = "N", description = "Reads in flight to each cold store (default: 64).")
    int parallel = 64;

    @Mixin
    Output output;

    @Override
    public void run() {
        if (data != null && options.given != null) {
            throw new UsageException("Give either --data or --cluster, not both.");
        }
        if (data != null && backup != null) {
            throw new UsageException("Give either --data or --backup, not both.");
        }
        if (parallel < 1 || parallel > MAX_PARALLEL) {
            throw new UsageException("Give --parallel a number from 1 to " + MAX_PARALLEL + ".");
        }
        try {
            print(verify());
        } catch (Finding finding) {
            if (output.json) {
                output.print(
                        "",
                        Output.object()
                                .put("ok", false)
                                .put("position", finding.position())
                                .put("reason", finding.getMessage()));
            }
            throw new KestrelException(
                    "The first bad position is " + finding.position() + ": " + finding.getMessage()
                            + "; see \"When verify fails\" in docs/internals/archive.md.",
                    finding);
        }
    }

    private Audit.Result verify() {
        try (ProgressLine line = ProgressLine.alsoInLogs()) {
            Audit.Progress progress = new AuditProgress(line, "position");
            return data != null
                    ? verifyFolder(progress)
                    : backup != null ? verifyBackup(progress) : verifyCluster(progress);
        }
    }

    private Audit.Result verifyFolder(Audit.Progress progress) {
        if (!Files.isDirectory(data)) {
            throw new KestrelException("There is no folder " + data + "; pass the one that the node runs with.");
        }
        try (FolderDisk disk = FolderDisk.forReading(data)) {
            RestoreMark.requireAbsent(disk);
            return FolderCopy.verify(disk, new HostMemory(data), from, kept, progress);
        }
    }

    private Audit.Result verifyBackup(Audit.Progress progress) {
        try (Store store = ColdStores.openFolder(options.cluster(), backup)) {
            BackupStore copy = new BackupStore(store, options.cluster(), new HostMemory(backup));
            Audit.Result result = copy.verify(from, kept, progress);
            new BackedUpSnapshots(backup).verify(copy.requireFinished());
            return result;
        }
    }

    private Audit.Result verifyCluster(Audit.Progress progress) {
        Cluster cluster = options.learnMembers(options.key());
        Host host = Hosts.of(cluster);
        // Virtual threads keep no process alive, so a finding is reported without waiting for the reads beyond it.
        ClusterAudit.ColdSources sources = (store, end) -> new ColdReadAhead(
                store, cluster.settings().geometry(), host.memory(), end, Thread::startVirtualThread, parallel);
        try (ClusterAudit audit = new ClusterAudit(host, cluster, options.key(), sources);
                Store store = ColdStores.open(cluster, -1)) {
            return audit.verify(store, from, kept, progress);
        }
    }

    private void print(Audit.Result result) {
        ObjectNode fields =
                Output.object().put("ok", true).put("start", result.start()).put("end", result.end());
        fields.put("head", result.head() == null ? null : result.head().toString());
        result.copies().forEach(fields.putArray("copies")::add);
        ArrayNode ranges = fields.putArray("ranges");
        List<String> lines = new ArrayList<>(List.of("Positions " + result.start() + " to " + result.end()
                + " are intact" + (kept == null ? "." : ", and bear out the kept head.")));
        for (Audit.Range range : result.ranges()) {
            ranges.addObject()
                    .put("copy", range.copy())
                    .put("start", range.start())
                    .put("end", range.end());
            boolean isEmpty = range.start() == range.end();
            lines.add(
                    "  " + range.copy() + " has " + (isEmpty ? "none of them" : range.start() + " to " + range.end()));
        }
        lines.add(result.head() == null ? "No segment is sealed yet." : "head " + result.head());
        output.print(String.join(System.lineSeparator(), lines), fields);
    }
}
