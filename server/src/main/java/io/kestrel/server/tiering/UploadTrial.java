package io.kestrel.server.tiering;

import io.kestrel.archive.Catalog;
import io.kestrel.archive.Imprint;
import io.kestrel.archive.StreamReader;
import io.kestrel.archive.cold.Packer;
import io.kestrel.log.Memory;
import io.kestrel.server.Context;
import io.kestrel.transport.Network;
import java.io.UncheckedIOException;

/**
 * Times one upload to a scratch object, when the {@link UploadLease} wants to know whether this node would do better than the
 * holder. It has a thread of its own, so nothing waits for it, however slow this node's path to the store is.
 */
public final class UploadTrial {
    /** Followed by the node's ID. */
    public static final String PREFIX = "trial-";

    private static final long NOT_STARTED = Long.MIN_VALUE;

    private final Context node;
    private final Tiering parts;
    private final StreamReader reader;
    private final Packer packer;
    private final Catalog catalog;

    private long startedNs = NOT_STARTED;
    private boolean succeeded;

    public UploadTrial(Context node, Network network, Tiering parts) {
        Memory memory = node.host().memory();
        this.node = node;
        this.parts = parts;
        this.reader = parts.readers().apply(network);
        this.packer = new Packer(parts.store(), node.geometry(), memory, node.id(), network::giveWay);
        this.catalog = parts.segments().catalog(memory);
    }

    /** Takes a step, and returns whether there was one. The clock is read in the next step, as a simulated call takes its time between two. */
    public boolean advance() {
        if (startedNs != NOT_STARTED) {
            parts.lease().onTrial(succeeded ? node.nowNs() - startedNs : UploadLease.FAILED);
            startedNs = NOT_STARTED;
        } else if (parts.lease().wantsTrial()) {
            startedNs = node.nowNs();
            succeeded = upload(PREFIX + node.id() + ".zst");
        }
        return startedNs != NOT_STARTED;
    }

    private boolean upload(String name) {
        try {
            Imprint imprint =
                    catalog.get(parts.agreedEnd().getAsLong() - node.geometry().segmentBytes());
            return imprint != null && packer.rehearse(name, packer.pack(imprint, null, reader));
        } catch (UncheckedIOException e) {
            parts.tier().onFailure(e.getMessage());
            return false;
        }
    }
}
