package io.kestrel.log.trace;

import java.util.Locale;

/** The stages of each {@link Route}, in order. Every stage needs a {@link StageTrace.Stamper}, or no sample of its route completes. */
public enum TraceStage {
    /** Until the sequencer has given the request its position. */
    QUEUE(Route.REQUEST),
    /** Until the leader knows that a majority has synced that position. */
    COMMIT(Route.REQUEST),
    /** Until the request's lane has seen the commit. */
    RELEASE(Route.REQUEST),
    /** Until the lane has sent all the answers of that cycle. */
    ANSWER(Route.REQUEST),
    /** Until the write that takes these bytes begins, which is mostly a wait for the write before it. */
    WRITE_WAIT(Route.DISK),
    /** Until that write has returned. */
    WRITE(Route.DISK),
    /** Until the bytes are durable. */
    SYNC(Route.DISK);

    private final Route route;

    TraceStage(Route route) {
        this.route = route;
    }

    public Route route() {
        return route;
    }

    public String label() {
        return name().toLowerCase(Locale.ROOT);
    }
}
