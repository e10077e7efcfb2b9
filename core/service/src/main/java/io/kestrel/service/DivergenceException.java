package io.kestrel.service;

import io.kestrel.client.KestrelException;

/** A copy of a service has worked out another output than the stream has, and has stopped. The stream's output stands. */
public final class DivergenceException extends KestrelException {
    private static final long serialVersionUID = 1;

    private final long inputPosition;

    DivergenceException(int client, long seq, long inputPosition, long outputPosition) {
        super("This copy of service " + client + " differs from the stream on the input at position " + inputPosition
                + ": see output " + seq + " at position " + outputPosition
                + "; make sure that the service is deterministic, and that all copies have the same rules.");
        this.inputPosition = inputPosition;
    }

    /** The first input whose outputs differ. The state may have differed earlier. */
    public long inputPosition() {
        return inputPosition;
    }
}
