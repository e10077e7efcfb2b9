package io.kestrel.log;

import java.util.Locale;

/**
 * Checks, in production, what only a bug in this process can break, so that the bug stops one node before it harms the
 * stream. Whatever a peer or a client sends must be refused before it comes to such a check. The numbers are
 * primitives, so a check that holds allocates nothing.
 */
public final class Invariant {
    /** Nothing catches this but the thread's top level, which stops the node. */
    public static final class BrokenException extends IllegalStateException {
        private static final long serialVersionUID = 1;

        private BrokenException(String rule, long value, long bound) {
            super(String.format(Locale.ROOT, "A bug has broken the rule that %s: %d against %d.", rule, value, bound));
        }
    }

    private Invariant() {}

    /** @param rule a constant that goes on from "the rule that" */
    public static void requireAtMost(long value, long bound, String rule) {
        if (value > bound) {
            throw new BrokenException(rule, value, bound);
        }
    }

    /** As {@link #requireAtMost}. */
    public static void requireAtLeast(long value, long bound, String rule) {
        if (value < bound) {
            throw new BrokenException(rule, value, bound);
        }
    }

    /** As {@link #requireAtMost}. */
    public static void requireEqual(long value, long expected, String rule) {
        if (value != expected) {
            throw new BrokenException(rule, value, expected);
        }
    }
}
