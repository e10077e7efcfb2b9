package io.kestrel.server;

import io.kestrel.archive.Imprint;

/**
 * What a node says of its archive.
 *
 * @param troubled its last upload failed, not long ago
 * @param oldest the start of its own disk's segments
 * @param agreedEnd how far it has segments that a majority has sealed alike, and so could upload
 * @param expiredEnd as far as it knows, some node has let all before this go for its age
 * @param storedEnd the first segment that it does not know to be in the cold tier; negative if it cannot tell
 * @param busyEnd the end of what it is uploading, or 0
 * @param keepsFromNs its clock less its retention
 * @param history the ID of its history
 * @param damageCount how many damaged strides it has found since it started
 * @param imprint that of the segment asked about, or else its newest; null if it has none
 */
public record Account(
        int node,
        boolean leads,
        boolean troubled,
        long oldest,
        long commit,
        long agreedEnd,
        long expiredEnd,
        long storedEnd,
        long busyEnd,
        long keepsFromNs,
        long history,
        long damageCount,
        long lastDamaged,
        long asked,
        Imprint imprint) {}
