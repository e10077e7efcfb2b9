package io.kestrel.client.subscribe;

import io.kestrel.client.KestrelException;
import java.util.OptionalLong;

/** A subscriber is to start at a client's number, and a confirmed leader had not committed that when the subscriber asked. */
public final class NotYetSequencedException extends KestrelException {
    private static final long serialVersionUID = 1;

    private final long nextSeq;

    NotYetSequencedException(String message, long nextSeq) {
        super(message);
        this.nextSeq = nextSeq;
    }

    /** The client's last number, or 0 for none. It is at least what had been acknowledged when the subscriber asked. A node of 0.3.0 does not say. */
    public OptionalLong lastSeq() {
        return nextSeq == 0 ? OptionalLong.empty() : OptionalLong.of(nextSeq - 1);
    }
}
