package io.kestrel.server;

import io.kestrel.transport.Network;
import java.util.function.Function;

/** Something that a librarian has been asked for, and its result in time. */
final class Errand<T> {
    private final Function<Librarian, T> job;
    private final T refusal;
    private final Network asker;

    private volatile T result;
    private volatile boolean cold;

    /**
     * @param job returns null if the answer lies in the cold tier
     * @param refusal the result if the cold tier has too much to do
     * @param asker is woken by the result, unless null
     */
    Errand(Function<Librarian, T> job, T refusal, Network asker) {
        this.job = job;
        this.refusal = refusal;
        this.asker = asker;
    }

    static <T> Errand<T> done(T result) {
        Errand<T> errand = new Errand<>(_ -> result, result, null);
        errand.finish(result);
        return errand;
    }

    boolean isDone() {
        return result != null;
    }

    T result() {
        return result;
    }

    /** It waits for the cold tier, so it must not count against what a caller allows itself of the local disk. */
    boolean isCold() {
        return cold;
    }

    void markCold() {
        cold = true;
    }

    /** Returns whether that finished it. */
    boolean runBy(Librarian librarian) {
        T found = job.apply(librarian);
        if (found != null) {
            finish(found);
        }
        return found != null;
    }

    void refuse() {
        finish(refusal);
    }

    private void finish(T value) {
        result = value;
        if (asker != null) {
            asker.wake();
        }
    }
}
