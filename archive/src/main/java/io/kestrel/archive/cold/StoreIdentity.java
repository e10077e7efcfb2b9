package io.kestrel.archive.cold;

import java.util.zip.CRC32C;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The object that says whose a store is. Without it, an empty mount point or a mistyped bucket would look like a store that
 * has nothing yet, and a copy of the cluster on other hosts would look like the cluster itself.
 *
 * @param members the checksum of the list of members that may use the store
 * @param writtenNs by the wall clock
 * @param isClaim an operator wrote it, which outdates every identity that was written before, in any store
 */
public record StoreIdentity(long clusterId, long members, long writtenNs, boolean isClaim) {
    public static final String NAME = "identity";
    public static final int BYTES = 40;

    /** Stands for an object of that name which does not verify. */
    public static final StoreIdentity DAMAGED = new StoreIdentity(0, 0, 0, false);

    private static final long MAGIC_AND_VERSION = 0x4B45_5354_5354_0001L;
    private static final int CLUSTER = 8;
    private static final int MEMBERS = 16;
    private static final int WRITTEN = 24;
    private static final int IS_CLAIM = 32;
    private static final int CHECKSUM = 36;

    /** Null if the store has none. The buffer holds at least {@link #BYTES}. */
    public static StoreIdentity readFrom(Store store, UnsafeBuffer buffer) {
        int length = store.get(NAME, 0, buffer, BYTES);
        if (length == Store.MISSING) {
            return null;
        }
        return length == BYTES && buffer.getLong(0) == MAGIC_AND_VERSION && buffer.getInt(CHECKSUM) == checksum(buffer)
                ? new StoreIdentity(
                        buffer.getLong(CLUSTER),
                        buffer.getLong(MEMBERS),
                        buffer.getLong(WRITTEN),
                        buffer.getInt(IS_CLAIM) != 0)
                : DAMAGED;
    }

    /** Whether the store has more than an identity and a probe, whose names sort after those of the stream's objects. */
    public static boolean holdsStream(Store store) {
        return store.list(1).stream().anyMatch(name -> name.compareTo(NAME) < 0);
    }

    /** Orders identities: the time of the claim, or 0 for one that was written on adoption. */
    public long claimedNs() {
        return isClaim ? writtenNs : 0;
    }

    /** Replaces whatever identity the store has. */
    public void writeTo(Store store, UnsafeBuffer buffer) {
        buffer.putLong(0, MAGIC_AND_VERSION);
        buffer.putLong(CLUSTER, clusterId);
        buffer.putLong(MEMBERS, members);
        buffer.putLong(WRITTEN, writtenNs);
        buffer.putInt(IS_CLAIM, isClaim ? 1 : 0);
        buffer.putInt(CHECKSUM, checksum(buffer));
        store.put(NAME, buffer, BYTES);
    }

    private static int checksum(UnsafeBuffer buffer) {
        byte[] bytes = new byte[CHECKSUM];
        buffer.getBytes(0, bytes);
        CRC32C crc = new CRC32C();
        crc.update(bytes);
        return (int) crc.getValue();
    }
}
