package io.kestrel.cli;

import io.kestrel.client.KestrelException;

/** What one of {@code doctor}'s checks saw, and, unless all is well, what to do about it. */
record Diagnosis(String check, Level level, String seen, String remedy) {
    enum Level {
        OK,
        /** A node runs, but slower or with less margin than it should. */
        WARN,
        /** A node cannot run. */
        FAIL
    }

    /** For a program that cannot go on if the check failed. */
    void require() {
        if (level == Level.FAIL) {
            throw new KestrelException("This host is not fit, as " + seen + "; " + remedy + ".");
        }
    }

    static Diagnosis ok(String check, String seen) {
        return new Diagnosis(check, Level.OK, seen, null);
    }

    static Diagnosis warn(String check, String seen, String remedy) {
        return new Diagnosis(check, Level.WARN, seen, remedy);
    }

    static Diagnosis fail(String check, String seen, String remedy) {
        return new Diagnosis(check, Level.FAIL, seen, remedy);
    }
}
