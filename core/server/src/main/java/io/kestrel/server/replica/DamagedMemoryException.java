package io.kestrel.server.replica;

import io.kestrel.client.KestrelException;

/** A batch that this node had verified or written no longer matches its checksum, so nothing in its memory is trusted. */
public final class DamagedMemoryException extends KestrelException {
    private static final long serialVersionUID = 1;

    public DamagedMemoryException(long position) {
        super("The batch at position " + position + " has changed in this node's memory; start the node again, and test"
                + " the host's memory if that recurs.");
    }
}
