package io.kestrel.server;

import io.kestrel.client.KestrelException;

/**
 * Thrown by a node's core when a loss is to be accepted, and the cold tier has more than any node within reach. Only a
 * start can copy from the store, so the caller closes the node, and makes another with {@link StartMode#importing}.
 */
public final class ImportNeeded extends KestrelException {
    private static final long serialVersionUID = 1;

    ImportNeeded() {
        super("The cold tier has more of the stream than any node within reach, and only a start can copy from it.");
    }
}
