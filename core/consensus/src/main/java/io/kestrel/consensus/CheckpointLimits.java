package io.kestrel.consensus;

import io.kestrel.log.Batch;
import io.kestrel.log.Checkpoint;
import io.kestrel.log.Frame;
import io.kestrel.log.Geometry;

/**
 * How many entries each table may have, so that a checkpoint always fits in one stride.
 *
 * @param revokedKeys without the reserve of half as many again
 * @param crowdedClients from so many on, a revocation frees unused client IDs
 * @param clientsBytes the room for the clients' lines and their opening times together
 */
record CheckpointLimits(
        int epochs, int revokedKeys, int shutOutTwins, int keyCaps, int clients, int crowdedClients, int clientsBytes) {
    static final int MAX_EPOCHS = 1024;

    private static final int STRIDE_BYTES_PER_CLIENT = 32;

    /** The shut-out twins take a quarter of the room for small sections. */
    private static final int SHUT_OUTS_DIVISOR = 4;

    /** The keys' caps take this many eighths of that room: 512 caps by default. */
    private static final int KEY_CAPS_EIGHTHS = 3;

    /** One part in this many of a stride, 16 KiB by default, is for all sections' headers and the bodies of those not named here. */
    private static final int SMALL_SECTIONS_DIVISOR = 64;

    /** The same for the tiny strides of a simulation. */
    private static final int MIN_SMALL_SECTIONS_BYTES = 192;

    static CheckpointLimits of(Geometry geometry) {
        int strideBytes = geometry.strideBytes();
        int epochs = Math.min(MAX_EPOCHS, strideBytes / 8 / Epochs.ENTRY_BYTES);
        int revokedKeys = strideBytes / 16 / Long.BYTES;
        int smallSectionsBytes = Math.max(MIN_SMALL_SECTIONS_BYTES, strideBytes / SMALL_SECTIONS_DIVISOR);
        int clientsBytes = maxPayloadBytes(geometry)
                - Checkpoint.HEAD_BYTES
                - smallSectionsBytes
                - epochs * Epochs.ENTRY_BYTES
                - (revokedKeys + revokedKeys / 2) * Long.BYTES;
        int nominalClients = strideBytes / STRIDE_BYTES_PER_CLIENT;
        int clients = Math.min(nominalClients, clientsBytes / (ClientTable.LINE_BYTES + OpeningTimes.ENTRY_BYTES));
        return new CheckpointLimits(
                epochs,
                revokedKeys,
                smallSectionsBytes / SHUT_OUTS_DIVISOR / ShutOutTwins.ENTRY_BYTES,
                smallSectionsBytes / 8 * KEY_CAPS_EIGHTHS / KeyCaps.ENTRY_BYTES,
                clients,
                nominalClients / 8,
                clientsBytes);
    }

    static int maxPayloadBytes(Geometry geometry) {
        return geometry.strideBytes() - Batch.HEADER_BYTES - Frame.HEADER_BYTES - Frame.ALIGNMENT;
    }
}
