package io.kestrel.outputs;

import io.kestrel.client.KestrelException;

/** An operator has accepted a loss in one of a service's clusters. Outputs that a gateway took, even logged ones, may be gone, and their numbers used again. */
public final class OutputsLostException extends KestrelException {
    private static final long serialVersionUID = 1;

    private final long lastNumber;

    /** @param cause may be null */
    OutputsLostException(int client, long lastNumber, Throwable cause) {
        super(
                "A cluster of service " + client + " has accepted a loss, so the outputs up to " + lastNumber
                        + " that were taken here may not stand; reconcile them with the log, and make a new reader without the bookmark.",
                cause);
        this.lastNumber = lastNumber;
    }

    /** The last output that was taken, or 0. */
    public long lastNumber() {
        return lastNumber;
    }
}
