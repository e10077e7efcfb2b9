package io.kestrel.cli.trial;

import io.kestrel.bench.ReaderProcess;
import io.kestrel.cli.cluster.ClusterOption;
import io.kestrel.cli.process.Termination;
import io.kestrel.client.os.KeyFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = ReaderProcess.VERB,
        hidden = true,
        description = "Run some of the subscribers of the bench that started this.")
public final class BenchReadersCommand implements Callable<Integer> {
    @Mixin
    ClusterOption cluster;

    @Parameters(paramLabel = "BRIEFING")
    Path briefing;

    @Override
    public Integer call() throws IOException {
        ReaderProcess.run(cluster.cluster(), cluster.key(null, KeyFile.OPERATOR), briefing, Termination.intercept());
        return 0;
    }
}
