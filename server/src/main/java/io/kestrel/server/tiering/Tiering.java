package io.kestrel.server.tiering;

import io.kestrel.archive.Retention;
import io.kestrel.archive.Sealer;
import io.kestrel.archive.Segments;
import io.kestrel.archive.cold.ColdTier;
import io.kestrel.archive.cold.Store;
import io.kestrel.log.TermBuffers;
import java.util.function.LongSupplier;

/**
 * What a node's uploaders and its janitor share.
 *
 * @param agreedEnd this node has all before it, and a majority has sealed that alike
 */
public record Tiering(
        TermBuffers terms,
        Segments segments,
        Sealer sealer,
        LongSupplier agreedEnd,
        Retention retention,
        Store store,
        ColdTier tier,
        PeerArchives peers,
        UploadLease lease) {}
