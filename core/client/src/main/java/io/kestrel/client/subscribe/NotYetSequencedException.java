package io.kestrel.client.subscribe;

import io.kestrel.client.KestrelException;

/** A subscriber is to start at a client's number, and a confirmed leader had not committed that when the subscriber asked. */
public final class NotYetSequencedException extends KestrelException {
    private static final long serialVersionUID = 1;

    NotYetSequencedException(String message) {
        super(message);
    }
}
