package io.kestrel.archive.cold;

import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/** Asks the copies of the cold tier in turn, so that one that fails keeps no other from being asked. For any thread. */
public final class Failover<T> {
    private final List<T> copies;
    /** The copy that is asked first. It moves on when that copy fails, as a failure may take a minute to show. */
    private volatile int preferred;

    public Failover(List<T> copies) {
        this.copies = copies;
    }

    /** The first answer that is not null. Returns null only if every copy says so; otherwise the first failure is thrown. */
    public <A> A first(Function<T, A> question) {
        UncheckedIOException failure = null;
        for (int asked = 0, at = preferred; asked < copies.size(); asked++, at = (at + 1) % copies.size()) {
            try {
                A answer = question.apply(copies.get(at));
                if (answer != null) {
                    return answer;
                }
            } catch (UncheckedIOException e) {
                preferred = (at + 1) % copies.size();
                failure = failure == null ? e : failure;
            }
        }
        if (failure != null) {
            throw failure;
        }
        return null;
    }

    /** Runs the action on every copy, and then throws the first failure, if there was one. */
    public void each(Consumer<T> action) {
        Object _ = first(copy -> {
            action.accept(copy);
            return null;
        });
    }
}
