package io.kestrel.server.replica;

import io.kestrel.log.Batch;
import io.kestrel.log.MarkerMac;
import io.kestrel.server.runtime.BlockMac;
import io.kestrel.server.runtime.NodeContext;
import io.kestrel.transport.Secret;
import java.util.List;

/** The first four bytes of one AES block, under a key that only nodes have. It belongs to one thread, and allocates nothing. */
final class AesMarkerMac implements MarkerMac {
    private final BlockMac mac;

    /** Null unless the nodes' key is being changed, so that leaders may use either root. */
    private final AesMarkerMac alternative;

    AesMarkerMac(NodeContext node) {
        this(node.key().roots().accepted(), node.cluster().id());
    }

    private AesMarkerMac(List<Secret> roots, long clusterId) {
        mac = new BlockMac(roots.getFirst().derive("markers", clusterId));
        alternative = roots.size() == 1 ? null : new AesMarkerMac(List.of(roots.getLast()), clusterId);
    }

    @Override
    public boolean verifies(Batch marker) {
        return MarkerMac.super.verifies(marker) || (alternative != null && alternative.verifies(marker));
    }

    @Override
    public int of(int epoch, long commit) {
        return (int) mac.of(commit, Integer.toUnsignedLong(epoch));
    }
}
