package io.kestrel.server.disaster;

import io.kestrel.client.KestrelException;

/**
 * Thrown by a node's core when a loss is to be accepted, and the cold tier has more than any node within reach. Only a
 * start can copy from the store, so the caller closes the node, and makes another with {@link io.kestrel.server.replica.StartMode#importing}.
 */
public final class ImportNeededException extends KestrelException {
    private static final long serialVersionUID = 1;

    ImportNeededException() {
        super("The cold tier has more of the stream than any node within reach, and only a start can copy from it.");
    }
}
