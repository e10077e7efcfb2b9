package io.kestrel.client;

import io.kestrel.transport.Rejection;

/** A node would not let this client in, and said why. */
public final class TurnedAwayException extends KestrelException {
    private static final long serialVersionUID = 1;

    private final Rejection rejection;

    public TurnedAwayException(String message, Rejection rejection) {
        super(message);
        this.rejection = rejection;
    }

    /** Only {@link Rejection#REVOKED} is known to come from a node; anyone could have sent the others. */
    public Rejection rejection() {
        return rejection;
    }
}
