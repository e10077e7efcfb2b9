package io.kestrel.cli;

import picocli.CommandLine;
import picocli.CommandLine.Command;

/** The entry point behind {@code ./kestrel}. */
@Command(name = "kestrel", mixinStandardHelpOptions = true, description = "A sequenced log for an exchange.")
public final class Main {
    private Main() {}

    public static void main(String[] args) {
        System.exit(new CommandLine(new Main()).execute(args));
    }
}
