package io.kestrel.client.subscribe;

import io.kestrel.client.KestrelException;

/** The place where a subscriber is to start, or to go on, was given up in a restore or another accepted loss. */
public final class LostException extends KestrelException {
    private static final long serialVersionUID = 1;

    LostException(String message) {
        super(message);
    }
}
