package io.kestrel.cli.process;

import io.kestrel.client.KestrelException;
import io.kestrel.log.UnknownFormatException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.InvalidPathException;
import picocli.CommandLine.ParameterException;

/** Turns whatever went wrong into one sentence on stderr, and an exit code. */
public final class Errors {
    public static final int FAILURE = 1;
    static final int BAD_USAGE = 2;
    public static final String PREFIX = "kestrel: ";
    /**
     * Adds the stack trace to an error. Off, because it buries the sentence that says what to do. Set it to report a
     * bug. See journal/switches.md.
     */
    private static final String TRACE_VARIABLE = "KESTREL_TRACE";

    private Errors() {}

    public static int report(Throwable failure) {
        if (System.getenv(TRACE_VARIABLE) != null) {
            failure.printStackTrace(System.err);
        }
        say(describe(failure));
        return failure instanceof UsageException ? BAD_USAGE : FAILURE;
    }

    public static int reportUsage(ParameterException failure) {
        String verb = failure.getCommandLine().getCommandSpec().qualifiedName();
        String complaint = failure.getMessage().replaceFirst("^Error: ", "");
        say(complaint.endsWith(".") ? complaint : complaint + "; see `" + verb + " --help`");
        return BAD_USAGE;
    }

    /** Progress and warnings go the same way as errors. */
    public static void say(String sentence) {
        System.err.println(PREFIX + sentence.replace('\n', ' ') + (sentence.endsWith(".") ? "" : "."));
    }

    private static String describe(Throwable failure) {
        boolean expected = failure instanceof KestrelException
                || failure instanceof UnknownFormatException
                || failure instanceof UncheckedIOException;
        if (expected) {
            return failure.getMessage();
        }
        if (failure instanceof InvalidPathException path) {
            return FixedLocale.complaintAbout(path.getInput());
        }
        if (failure instanceof IOException) {
            return failure + "; check the path, its permissions and the free space";
        }
        String where = failure.getStackTrace().length == 0 ? "" : " in " + failure.getStackTrace()[0];
        return "internal error (" + failure + where + "); please report it, with the trace that " + TRACE_VARIABLE
                + "=1 prints";
    }
}
