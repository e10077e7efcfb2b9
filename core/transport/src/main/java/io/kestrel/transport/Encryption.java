package io.kestrel.transport;

import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** One program's cipher, and its source of salts. For any thread. */
public final class Encryption {
    /** The first wire version that encrypts. */
    private static final int SINCE_VERSION = 9;

    final Supplier<AesGcm> ciphers;
    final LongSupplier entropy;
    private volatile IntSupplier clusterVersion = () -> SINCE_VERSION;

    /** @param entropy for salts, which must never repeat; it must be safe for any thread */
    public Encryption(Supplier<AesGcm> ciphers, LongSupplier entropy) {
        this.ciphers = ciphers;
        this.entropy = entropy;
    }

    /** For a node or a relay, before it sends anything. The supplier gives the version that its log has committed. */
    public void followClusterVersion(IntSupplier committed) {
        clusterVersion = committed;
    }

    /**
     * The {@code minVersion} for the header of a program whose oldest version is that. Release 0.3.0 takes a 9 from a node or a
     * relay for proof of a raise, and then shuts out its neighbours of version 8 for good. So until the log has committed that
     * raise, the header says 8. This changes nothing of what this program encrypts or accepts.
     */
    int minVersion(int oldest) {
        return clusterVersion.getAsInt() < SINCE_VERSION ? SINCE_VERSION - 1 : oldest;
    }
}
