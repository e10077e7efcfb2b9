package io.kestrel.cli.trial;

import io.kestrel.cli.process.Launcher;
import io.kestrel.cli.process.Output;
import io.kestrel.cli.process.Termination;
import io.kestrel.cli.process.UsageException;
import io.kestrel.client.KestrelException;
import io.kestrel.client.os.ClusterFile;
import io.kestrel.client.os.Hosts;
import io.kestrel.examples.venue.Demo;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.agrona.IoUtil;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "demo",
        description = "Run a small exchange on two clusters, kill parts of it, and check its trades against a replay.",
        footer = {
            "",
            "Its source is in examples/. It leaves nothing behind.",
            "",
            "Example:",
            "  kestrel demo --seconds 60"
        })
public final class DemoCommand implements Callable<Integer> {
    @Option(
            names = "--seconds",
            paramLabel = "N",
            defaultValue = "18",
            description = "How long it trades. Default: ${DEFAULT-VALUE}.")
    int seconds;

    @Option(
            names = "--port",
            paramLabel = "P",
            defaultValue = "7800",
            description = "The first of its 120 ports. Default: ${DEFAULT-VALUE}.")
    int port;

    @Mixin
    Output output;

    @Override
    public Integer call() throws IOException {
        if (seconds < 1 || seconds > 600) {
            throw new UsageException("The demo keeps its trades in memory; give --seconds a number from 1 to 600.");
        }
        CompletableFuture<Void> stop = Termination.intercept();
        Path launcher = Launcher.path();
        Path folder = Files.createTempDirectory("kestrel-demo-");
        try {
            Duration length = Duration.ofSeconds(seconds);
            report(Demo.run(launcher, folder, port, length, output.json ? System.err : System.out, stop::isDone));
            return 0;
        } finally {
            remove(folder);
        }
    }

    private void report(Demo.Report report) {
        if (output.json) {
            System.out.println(Output.object()
                    .put("orders", report.orders())
                    .put("results", report.results())
                    .put("trades", report.trades())
                    .put("engine_resumed_at", report.resumedAt())
                    .put("replay_matches", report.replayMatches()));
        }
        if (!report.replayMatches()) {
            throw new KestrelException("The replay gave other results than the live run; please report this.");
        }
    }

    private static void remove(Path folder) throws IOException {
        try (Stream<Path> files = Files.find(folder, 2, (path, _) -> path.endsWith(ClusterFile.NAME))) {
            files.map(ClusterFile::read)
                    .forEach(cluster ->
                            IoUtil.delete(Hosts.sharedMemoryFolder(cluster).toFile(), true));
        }
        IoUtil.delete(folder.toFile(), true);
    }
}
