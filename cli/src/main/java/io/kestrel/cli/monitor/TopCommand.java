package io.kestrel.cli.monitor;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.kestrel.cli.cluster.ClientOptions;
import io.kestrel.cli.cluster.Operator;
import io.kestrel.cli.process.Output;
import io.kestrel.cli.process.Termination;
import java.io.Console;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "top",
        description = "Show each node's role, rates and latencies, live, until Ctrl-C.",
        footer = {
            "",
            "With --json it prints one object for each interval.",
            "",
            "Example:",
            "  kestrel top --interval 500ms"
        })
public final class TopCommand implements Runnable {
    private static final Duration MAX_PATIENCE = Duration.ofMillis(250);
    private static final String HOME_AND_ERASE = "\u001b[H\u001b[J";

    @Mixin
    ClientOptions client;

    @Option(names = "--interval", paramLabel = "TIME", defaultValue = "1s", description = "Default: ${DEFAULT-VALUE}.")
    Duration interval;

    @Option(names = "--count", paramLabel = "N", description = "Stop after that many views.")
    long count = Long.MAX_VALUE;

    @Mixin
    Output output;

    @Override
    public void run() {
        Operator operator = client.operator();
        CompletableFuture<Void> stop = Termination.intercept();
        boolean redraws = Optional.ofNullable(System.console())
                .filter(Console::isTerminal)
                .isPresent();
        LatencyHistory history = new LatencyHistory(System.out.charset());
        long earlierNs = System.nanoTime();
        Operator.Answers earlier = operator.surveyAll(MAX_PATIENCE);
        for (long shown = 0; shown < count && !System.out.checkError(); shown++) {
            stop.copy()
                    .completeOnTimeout(null, interval.toNanos(), TimeUnit.NANOSECONDS)
                    .join();
            if (stop.isDone()) {
                return;
            }
            long nowNs = System.nanoTime();
            Operator.Answers answers = operator.surveyAll(MAX_PATIENCE);
            answers.requireUnrevokedKey();
            Activity activity = new Activity(
                    new Status(operator.cluster(), answers, client.lastLoss()), earlier, nowNs - earlierNs);
            ObjectNode json = activity.json();
            output.print((redraws ? HOME_AND_ERASE : "") + activity.text() + "\n\n" + history.add(json) + "\n", json);
            earlier = answers;
            earlierNs = nowNs;
        }
    }
}
