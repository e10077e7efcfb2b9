package io.kestrel.client;

/** {@link Kestrel#resume} has failed, and would at any later time, as the client ID is no longer that publisher's. */
public final class NotResumedException extends KestrelException {
    private static final long serialVersionUID = 1;

    NotResumedException(String message) {
        super(message);
    }
}
