package io.kestrel.client;

/** A failure that a person can put right. Its message is one sentence that says what to do. */
public class KestrelException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public KestrelException(String message) {
        super(message);
    }

    public KestrelException(String message, Throwable cause) {
        super(message, cause);
    }
}
