package io.kestrel.archive.cold;

import java.io.IOException;
import java.io.UncheckedIOException;

/** A restore has met something that may be a forgery, or may just be older than the nodes' key. Only the operator can tell. */
public final class UnsignedException extends UncheckedIOException {
    private static final long serialVersionUID = 1;

    /** @param object starts the sentence */
    public UnsignedException(String object) {
        super(message(object), new IOException(message(object)));
    }

    private static String message(String object) {
        return object
                + " was not signed under this node.key, so it may be forged; give `kestrel restore` the earlier node.key"
                + " as --key or a kept head of the very end as --head, or vouch for it with --trust-unsigned.";
    }
}
