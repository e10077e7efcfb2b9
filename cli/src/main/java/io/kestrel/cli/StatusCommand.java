package io.kestrel.cli;

import io.kestrel.client.KestrelException;
import java.time.Duration;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "status",
        description = "Show who leads, how far each node has come, and what the cluster waits for.",
        footer = {"", "It exits 1 only if no node answers.", "", "Example:", "  kestrel status --json"})
final class StatusCommand implements Runnable {
    private static final Duration PATIENCE = Duration.ofSeconds(1);

    @Mixin
    ClientOptions client;

    @Mixin
    Output output;

    @Override
    public void run() {
        Operator.Answers answers = client.operator()
                .survey(some -> some.isComplete() && some.leader().isPresent(), PATIENCE);
        Status status = new Status(client.cluster(), answers);
        output.print(status.text(), status.json());
        if (answers.nodes().stream().allMatch(Optional::isEmpty)) {
            throw new KestrelException(
                    "No node answered; check that the cluster runs and that this key is still valid.");
        }
    }
}
