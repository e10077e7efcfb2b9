package io.kestrel.cli.cluster;

import io.kestrel.client.KestrelException;

/** What one of {@code doctor}'s checks saw, and, unless all is well, what to do about it. */
public record Diagnosis(String check, Level level, String seen, String remedy) {
    public enum Level {
        OK,
        /** A node runs, but slower or with less margin than it should. */
        WARN,
        /** A node cannot run. */
        FAIL
    }

    /** For a program that cannot go on if the check failed. */
    public void require() {
        if (level == Level.FAIL) {
            throw new KestrelException("This host is not fit, as " + seen + "; " + remedy + ".");
        }
    }

    public static Diagnosis ok(String check, String seen) {
        return new Diagnosis(check, Level.OK, seen, null);
    }

    public static Diagnosis warn(String check, String seen, String remedy) {
        return new Diagnosis(check, Level.WARN, seen, remedy);
    }

    public static Diagnosis fail(String check, String seen, String remedy) {
        return new Diagnosis(check, Level.FAIL, seen, remedy);
    }
}
