package io.kestrel.cli;

/** What one of {@code doctor}'s checks saw, and, unless all is well, what to do about it. */
record Finding(String check, Level level, String seen, String remedy) {
    enum Level {
        OK,
        /** A node runs, but slower or with less margin than it should. */
        WARN,
        /** A node cannot run. */
        FAIL
    }

    static Finding ok(String check, String seen) {
        return new Finding(check, Level.OK, seen, null);
    }

    static Finding warn(String check, String seen, String remedy) {
        return new Finding(check, Level.WARN, seen, remedy);
    }

    static Finding fail(String check, String seen, String remedy) {
        return new Finding(check, Level.FAIL, seen, remedy);
    }
}
