package io.kestrel.server.replay;

import io.kestrel.transport.Network;
import java.util.function.Function;

/** Something that the {@link ArchiveReader} has been asked for, and in time its result. */
public final class ReadRequest<T> {
    private final Function<ReadContext, T> job;
    private final T refusal;
    private final Network asker;

    private volatile T result;
    private volatile boolean cold;

    /**
     * @param job returns null if the answer lies in the cold tier
     * @param refusal the result if the cold tier has too much to do
     * @param asker is woken by the result, unless null
     */
    ReadRequest(Function<ReadContext, T> job, T refusal, Network asker) {
        this.job = job;
        this.refusal = refusal;
        this.asker = asker;
    }

    static <T> ReadRequest<T> done(T result) {
        ReadRequest<T> request = new ReadRequest<>(_ -> result, result, null);
        request.finish(result);
        return request;
    }

    public boolean isDone() {
        return result != null;
    }

    public T result() {
        return result;
    }

    /** A request that waits for the cold tier must not count against what a caller allows itself of the local disk. */
    public boolean isCold() {
        return cold;
    }

    void markCold() {
        cold = true;
    }

    /** Returns whether that finished it. */
    boolean run(ReadContext context) {
        T found = job.apply(context);
        if (found != null) {
            finish(found);
        }
        return found != null;
    }

    void refuse() {
        finish(refusal);
    }

    void finish(T value) {
        result = value;
        if (asker != null) {
            asker.wake();
        }
    }
}
