package io.kestrel.archive.cold;

import java.util.random.RandomGenerator;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * A random number in a store that has no {@link StoreIdentity} yet. Any host may write one, as it proves nothing alone. But nodes
 * that read the same number see the same store, which bare mount points on separate hosts never are.
 */
public final class StoreProbe {
    public static final String NAME = "probe";
    public static final int BYTES = Long.BYTES;
    public static final long NONE = 0;

    private StoreProbe() {}

    /** {@link #NONE} if the store has none. */
    public static long read(Store store, UnsafeBuffer buffer) {
        return store.get(NAME, 0, buffer, BYTES) == BYTES ? buffer.getLong(0) : NONE;
    }

    public static void writeIfAbsent(Store store, UnsafeBuffer buffer, RandomGenerator random) {
        if (read(store, buffer) == NONE) {
            buffer.putLong(0, random.nextLong() | 1);
            store.put(NAME, buffer, BYTES);
        }
    }
}
