package io.kestrel.bench;

import java.io.Serializable;
import java.util.List;

/**
 * What one subscriber was given, for the {@link Verdict}.
 *
 * @param startPosition where it joined the stream, or a little further on
 * @param position it was given all that it wanted before this
 * @param hash for a reader of topics, the sum of its messages' {@link Seat#term}s; for a reader of blocks, their CRC32C
 * @param audit null unless it read every message one by one
 * @param fellBehindNs each time that it was told so, by the run's clock
 */
record Receipt(
        Seating.Place place,
        long startPosition,
        long position,
        long count,
        long hash,
        Audit audit,
        List<Long> fellBehindNs,
        long caughtUp)
        implements Serializable {}
