package io.kestrel.log.trace;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;

/** A series of {@link TraceStage}s within one node, each of which starts when the one before it ends. */
public enum Route {
    /** On the leader, from a request's arrival in a lane until its answer has been sent. */
    REQUEST,
    /** On every node, from an append to its log until that is synced. */
    DISK;

    public List<TraceStage> stages() {
        return Arrays.stream(TraceStage.values())
                .filter(stage -> stage.route() == this)
                .toList();
    }

    public String label() {
        return name().toLowerCase(Locale.ROOT);
    }
}
