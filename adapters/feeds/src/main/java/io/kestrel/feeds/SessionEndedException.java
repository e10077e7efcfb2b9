package io.kestrel.feeds;

import io.kestrel.client.KestrelException;

/** The session cannot go on past this number on any relay: a loss has been accepted, or the next message cannot be sent. */
public final class SessionEndedException extends KestrelException {
    private static final long serialVersionUID = 1;

    SessionEndedException(String message) {
        super(message);
    }
}
