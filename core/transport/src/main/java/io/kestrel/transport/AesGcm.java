package io.kestrel.transport;

import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/**
 * One key of AES-128-GCM (NIST SP 800-38D), as some library implements it. An instance is used by one thread at a time.
 *
 * <p>A message starts with {@code clearBytes} of associated data, and ends at {@code length}. Its tag follows. Both methods
 * write the rest of the message to the same place in {@code to}, which must not be on the heap. The nonce is
 * {@code nonceStart} followed by {@code nonceEnd}, both big-endian.
 */
public interface AesGcm {
    int KEY_BYTES = 16;
    int NONCE_BYTES = 12;
    int TAG_BYTES = 16;

    void setKey(byte[] key);

    /** Only an {@link Encryptor} may call this, because a nonce that is used twice gives the key away. */
    void encrypt(int nonceStart, long nonceEnd, DirectBuffer from, int clearBytes, int length, MutableDirectBuffer to);

    /** The message starts at {@code offset}. If its tag is wrong this returns false, and {@code to} must not be read. */
    boolean decrypt(
            int nonceStart,
            long nonceEnd,
            DirectBuffer from,
            int offset,
            int clearBytes,
            int length,
            MutableDirectBuffer to);
}
