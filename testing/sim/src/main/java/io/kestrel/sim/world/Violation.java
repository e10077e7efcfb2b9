package io.kestrel.sim.world;

/** A broken promise. It is an error, so that no handler in the code under test swallows it. */
public final class Violation extends AssertionError {
    private static final long serialVersionUID = 1;

    @SuppressWarnings("AnnotateFormatMethod") // the annotation would be a dependency of its own
    public Violation(String format, Object... arguments) {
        super(format.formatted(arguments));
    }

    public Violation(Throwable cause, String where) {
        super(where + " threw " + cause, cause);
    }
}
