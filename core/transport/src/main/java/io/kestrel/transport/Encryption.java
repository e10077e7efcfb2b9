package io.kestrel.transport;

import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * One program's cipher, and whether that program may still use the {@link PacketMac} of version 8. That changes one way only:
 * once encryption is required, none of the program's threads sends or accepts such a datagram again. For any thread.
 */
public final class Encryption {
    /** The first wire version that encrypts. Two ends that speak it always do so, and a cluster at this version refuses all others. */
    public static final int SINCE_VERSION = 9;

    final Supplier<AesGcm> ciphers;
    final LongSupplier entropy;
    private volatile boolean isRequired;
    private volatile boolean expectsOlderEnds;

    /** @param entropy for salts, which must never repeat; it must be safe for any thread */
    public Encryption(Supplier<AesGcm> ciphers, LongSupplier entropy) {
        this.ciphers = ciphers;
        this.entropy = entropy;
    }

    /** The cluster has reached that version. */
    public void onClusterVersion(int version) {
        if (version >= SINCE_VERSION && !isRequired) {
            isRequired = true;
        }
    }

    public boolean isRequired() {
        return isRequired;
    }

    /** A key's holder has shown that the cluster may still have programs of version 8. */
    void expectOlderEnds() {
        expectsOlderEnds = true;
    }

    boolean expectsOlderEnds() {
        return expectsOlderEnds;
    }
}
