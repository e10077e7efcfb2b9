package io.kestrel.outputs;

import io.kestrel.client.KestrelException;

/** The log does not have what a gateway took. The log's outputs stand, so the gateway must correct what it did with its own. */
public final class OutputMismatchException extends KestrelException {
    private static final long serialVersionUID = 1;

    private final long firstNumber;
    private final long lastNumber;

    OutputMismatchException(int client, long firstNumber, long lastNumber) {
        super("Service " + client + "'s outputs " + firstNumber + " to " + lastNumber
                + " were taken here, and the log differs among them; read them again from From.seq(" + client + ", "
                + firstNumber + "), and correct what was done with them.");
        this.firstNumber = firstNumber;
        this.lastNumber = lastNumber;
    }

    /** The first output that is in doubt. */
    public long firstNumber() {
        return firstNumber;
    }

    /** The last that was taken. */
    public long lastNumber() {
        return lastNumber;
    }
}
