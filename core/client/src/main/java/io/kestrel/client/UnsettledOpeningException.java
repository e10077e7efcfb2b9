package io.kestrel.client;

/**
 * A gateway could not open, but had asked to take the client ID over, and that request may have taken effect or may yet. So the
 * publisher that had the ID may be fenced, with nobody in its place: try again. After any other failure to open, it is not.
 */
public final class UnsettledOpeningException extends KestrelException {
    private static final long serialVersionUID = 1;

    UnsettledOpeningException(String message) {
        super(message);
    }
}
