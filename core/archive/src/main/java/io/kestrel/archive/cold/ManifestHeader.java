package io.kestrel.archive.cold;

import io.kestrel.archive.Checksum;
import io.kestrel.archive.Fields;
import io.kestrel.log.History;
import io.kestrel.log.Memory;
import org.agrona.concurrent.UnsafeBuffer;

/** The first fields of a backup's manifest. A node reads them too, since a copy of a backup may become a cold store. */
public record ManifestHeader(long clusterId, int segmentBytes, long streamId, History history, long end) {
    public static final String NAME = "manifest";
    public static final int MAX_BYTES = 4096;

    private static final long MAGIC = 0x4B45_5354_424B_0001L;

    /** A cursor over the manifest's fields, of which a damaged one has none. Null if the store has no manifest. */
    public static Fields open(Store store, Memory memory) {
        UnsafeBuffer buffer = memory.allocate(MAX_BYTES);
        int length = store.get(NAME, 0, buffer, MAX_BYTES);
        return length == Store.MISSING
                ? null
                : new Fields(new UnsafeBuffer(buffer, 0, Math.max(0, new Checksum().checkedBytes(buffer, 0, length))));
    }

    /** Null if the manifest is damaged. */
    public static ManifestHeader read(Fields in) {
        return in.nextLong() != MAGIC
                ? null
                : new ManifestHeader(
                        in.nextLong(), in.nextInt(), in.nextLong(), History.fromWords(in.nextLongs()), in.nextLong());
    }

    /** Where the last finished backup in that store ends, or 0. Its signature is not checked. */
    public static long backupEnd(Store store, Memory memory) {
        Fields in = open(store, memory);
        ManifestHeader header = in == null ? null : read(in);
        return header == null ? 0 : header.end;
    }

    public Fields write(Fields out) {
        return out.putLong(MAGIC)
                .putLong(clusterId)
                .putInt(segmentBytes)
                .putLong(streamId)
                .putLongs(history.toWords())
                .putLong(end);
    }
}
