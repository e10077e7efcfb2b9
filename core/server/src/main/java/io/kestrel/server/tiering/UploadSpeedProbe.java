package io.kestrel.server.tiering;

import io.kestrel.archive.cold.SampleUpload;
import io.kestrel.transport.Network;

/**
 * Times a {@link SampleUpload}, when the {@link UploadLease} wants to know whether this node would do better than the
 * holder. It has a thread of its own, so nothing waits for it, however slow this node's path to the store is.
 */
public final class UploadSpeedProbe extends ColdJob {
    /** Followed by the node's ID, as in the name of a segment's object. */
    public static final String PREFIX = "trial.";

    private static final long NOT_STARTED = Long.MIN_VALUE;

    private final Network network;
    private final SampleUpload sampleUpload;
    private final String name;

    private long startedNs = NOT_STARTED;
    private boolean succeeded;
    /** How long the calls take with next to no bytes, which a larger object does not multiply. */
    private long latencyNs = NOT_STARTED;

    UploadSpeedProbe(ColdServices parts, Network network) {
        super(parts, network);
        this.network = network;
        this.sampleUpload =
                new SampleUpload(cold.store(), node.geometry(), node.host().memory());
        this.name = PREFIX + node.id() + ".zst";
    }

    /** The first step uploads a byte, the second the part, and the third clears up. */
    @Override
    boolean step() {
        if (startedNs == NOT_STARTED && parts.lease.wantsTrial()) {
            startedNs = node.nowNs();
            succeeded = sampleUpload.uploadAByte(name);
        } else if (succeeded && latencyNs == NOT_STARTED) {
            latencyNs = node.nowNs() - startedNs;
            startedNs = node.nowNs();
            succeeded = false;
            long segment = parts.agreedEnd() - segmentBytes;
            succeeded = sampleUpload.upload(name, segment, disk, network::giveWay);
        } else if (startedNs != NOT_STARTED) {
            long partNs = node.nowNs() - startedNs;
            parts.lease.onTrial(succeeded ? SampleUpload.segmentNs(partNs, latencyNs) : UploadLease.FAILED);
            startedNs = NOT_STARTED;
            latencyNs = NOT_STARTED;
            succeeded = false;
            cold.store().delete(name);
        }

        return startedNs != NOT_STARTED;
    }
}
