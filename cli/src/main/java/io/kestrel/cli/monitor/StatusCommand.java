package io.kestrel.cli.monitor;

import io.kestrel.cli.cluster.ClientOptions;
import io.kestrel.cli.cluster.Operator;
import io.kestrel.cli.process.Output;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "status",
        description = "Show who leads, how far each node has come, and what the cluster waits for.",
        footer = {"", "It exits 1 only if no node answers.", "", "Example:", "  kestrel status --json"})
public final class StatusCommand implements Runnable {
    private static final Duration PATIENCE = Duration.ofSeconds(1);

    @Mixin
    ClientOptions client;

    @Mixin
    Output output;

    @Override
    public void run() {
        Operator operator = client.operator();
        Operator.Answers answers = operator.surveyAll(PATIENCE);
        Status status = new Status(operator.cluster(), answers, client.lastLoss());
        output.print(status.text(), status.json());
        answers.requireAny();
    }
}
