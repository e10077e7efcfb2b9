package io.kestrel.server.tiering;

import io.kestrel.archive.StreamReader;
import io.kestrel.archive.cold.SampleUpload;
import io.kestrel.server.runtime.NodeContext;
import io.kestrel.transport.Network;
import java.io.UncheckedIOException;

/**
 * Times a {@link SampleUpload}, when the {@link UploadLease} wants to know whether this node would do better than the
 * holder. It has a thread of its own, so nothing waits for it, however slow this node's path to the store is.
 */
public final class UploadSpeedProbe {
    /** Followed by the node's ID, as in the name of a segment's object. */
    public static final String PREFIX = "trial.";

    private static final long NOT_STARTED = Long.MIN_VALUE;

    private final NodeContext node;
    private final Network network;
    private final TieringContext parts;
    private final StreamReader reader;
    private final SampleUpload sampleUpload;
    private final String name;

    private long startedNs = NOT_STARTED;
    private boolean succeeded;
    /** How long the calls take with next to no bytes, which a larger object does not multiply. */
    private long latencyNs = NOT_STARTED;

    public UploadSpeedProbe(NodeContext node, Network network, TieringContext parts) {
        this.node = node;
        this.network = network;
        this.parts = parts;
        this.reader = parts.readers().apply(network);
        this.sampleUpload =
                new SampleUpload(parts.store(), node.geometry(), node.host().memory());
        this.name = PREFIX + node.id() + ".zst";
    }

    /** Takes a step, and returns whether there was one. The first uploads a byte, the second the part, and the third clears up. */
    public boolean advance() {
        try {
            if (startedNs == NOT_STARTED && parts.lease().wantsTrial()) {
                startedNs = node.nowNs();
                succeeded = sampleUpload.uploadAByte(name);
            } else if (succeeded && latencyNs == NOT_STARTED) {
                latencyNs = node.nowNs() - startedNs;
                startedNs = node.nowNs();
                succeeded = false;
                long segment = parts.agreedEnd().getAsLong() - node.geometry().segmentBytes();
                succeeded = sampleUpload.upload(name, segment, reader, network::giveWay);
            } else if (startedNs != NOT_STARTED) {
                long partNs = node.nowNs() - startedNs;
                parts.lease().onTrial(succeeded ? SampleUpload.segmentNs(partNs, latencyNs) : UploadLease.FAILED);
                startedNs = NOT_STARTED;
                latencyNs = NOT_STARTED;
                succeeded = false;
                parts.store().delete(name);
            }
        } catch (UncheckedIOException e) {
            parts.tier().onFailure(e.getMessage());
        }
        return startedNs != NOT_STARTED;
    }
}
