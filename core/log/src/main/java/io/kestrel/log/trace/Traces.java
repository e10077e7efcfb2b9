package io.kestrel.log.trace;

/** All that one node records of where its messages spend their time. */
public record Traces(StageTrace requests, StageTrace disk, CommitWaits commitWaits) {
    public Traces() {
        this(new StageTrace(Route.REQUEST), new StageTrace(Route.DISK), new CommitWaits());
    }
}
