package io.kestrel.cli.doctor;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.sun.management.OperatingSystemMXBean;
import io.kestrel.cli.cluster.ClusterOption;
import io.kestrel.cli.cluster.ColdStores;
import io.kestrel.cli.cluster.Diagnosis;
import io.kestrel.cli.process.Output;
import io.kestrel.client.Cluster;
import io.kestrel.client.KestrelException;
import io.kestrel.client.Settings;
import io.kestrel.client.os.Hosts;
import java.io.File;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "doctor",
        description = "Check that this host suits a node, and name each remedy.",
        footer = {
            "",
            "Without a cluster file it assumes the default settings. It exits 1 only if a",
            "node could not run. It writes and syncs a small file, and then removes it.",
            "",
            "Example:",
            "  kestrel doctor --data /data/kestrel"
        })
public final class DoctorCommand implements Runnable {
    @Mixin
    ClusterOption options;

    @Option(
            names = "--data",
            paramLabel = "D",
            description = "Where the node's data is to go. Default: where `dev` keeps it.")
    Path data = ClusterOption.devFolder();

    @Mixin
    Output output;

    @Override
    public void run() {
        Optional<Cluster> cluster = options.given != null || Files.exists(options.file())
                ? Optional.of(options.cluster())
                : Optional.empty();
        Settings settings = cluster.map(Cluster::settings)
                .orElseGet(() -> Settings.defaults(Runtime.getRuntime().availableProcessors()));
        Checkup checkup = new Checkup(
                settings, Checkup.nearestFolder(data.toAbsolutePath().normalize()));
        Optional<Path> ownFolder = cluster.map(Hosts::sharedMemoryFolder);
        List<Diagnosis> diagnoses = new ArrayList<>(List.of(
                checkup.sync(),
                checkup.socketBuffers(),
                new NeighbourCheck(Checkup.PROC).diagnosis(),
                checkup.cores(),
                checkup.memory(ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class)
                        .getTotalMemorySize()),
                Checkup.cipher(),
                checkup.sharedMemory(
                        ownFolder.map(DoctorCommand::fileBytes).orElse(0L),
                        ownFolder.filter(Files::isWritable).isPresent()),
                checkup.freeSpace(fileBytes(data))));
        if (settings.cold().exists()) {
            diagnoses.add(ColdStores.compression());
        }
        cluster.ifPresent(
                known -> diagnoses.add(AddressCheck.onThisHost(known.nodes()).ofAllNodes()));
        diagnoses.addAll(HostAssumptions.ofThisHost().diagnoses());
        print(diagnoses);
        if (diagnoses.stream().anyMatch(diagnosis -> diagnosis.level() == Diagnosis.Level.FAIL)) {
            throw new KestrelException("A node cannot run here yet; apply the remedy for each check that failed.");
        }
    }

    private void print(List<Diagnosis> diagnoses) {
        ObjectNode json = Output.object();
        ArrayNode checks = json.putArray("checks");
        List<String> lines = new ArrayList<>();
        for (Diagnosis diagnosis : diagnoses) {
            String level = diagnosis.level().name().toLowerCase(Locale.ROOT);
            checks.addObject()
                    .put("check", diagnosis.check())
                    .put("level", level)
                    .put("seen", diagnosis.seen())
                    .put("remedy", diagnosis.remedy());
            lines.add("%-5s %-15s %s".formatted(level, diagnosis.check(), diagnosis.seen()));
            if (diagnosis.remedy() != null) {
                lines.add("%-5s %-15s %s".formatted("", "  remedy:", diagnosis.remedy()));
            }
        }
        output.print(String.join("\n", lines), json);
    }

    private static long fileBytes(Path folder) {
        File[] files = folder.toFile().listFiles(File::isFile);
        return files == null ? 0 : Arrays.stream(files).mapToLong(File::length).sum();
    }
}
