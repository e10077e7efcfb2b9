package io.kestrel.examples;

import io.kestrel.log.From;
import io.kestrel.outputs.OutputReader;
import io.kestrel.outputs.OutputView;
import io.kestrel.service.ServiceRunner;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;

/** Runs a copy of {@link Quotes}, and prints each of its answers as a gateway beside it would get them: before the log has them. */
public final class EarlyAnswers {
    private EarlyAnswers() {}

    /** The arguments are those of {@link Quotes#main}. */
    public static void main(String[] args) {
        ServiceRunner.Builder quotes = ServiceRunner.builder(Path.of(args[0]), Path.of(args[1]), 900, Path.of(args[2]));
        try (OutputReader outputs = new OutputReader(quotes.setup(), From.LIVE);
                ServiceRunner _ = quotes.handOutputsTo(outputs).start(Quotes::new)) {
            while (!Thread.interrupted()) {
                if (outputs.poll(EarlyAnswers::print) == 0) {
                    outputs.await();
                }
            }
        }
    }

    private static void print(OutputView answer) {
        System.out.println(answer.number() + (answer.isEarly() ? " early" : " from the log") + ", for client "
                + answer.topic() + ": " + new String(answer.bytes(), StandardCharsets.UTF_8));
    }
}
