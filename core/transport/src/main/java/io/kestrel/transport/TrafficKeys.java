package io.kestrel.transport;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/**
 * Derives the AES keys of datagrams, and keeps those that were used last. A key follows from a secret, the sender's salt, and
 * the <em>generation</em>, which is the high part of the packet number. So a key changes without a word to the receiver. A key
 * that is not kept yet is made in a spare place, where a forged datagram can displace no other.
 */
final class TrafficKeys {
    /** A key protects 2^23 datagrams, which is the limit of RFC 9001, section 6.6, for datagrams of any size. */
    static final int GENERATION_SHIFT = 23;

    /** An AES key, and the IV that is XORed with a packet number to give its nonce (RFC 9001, section 5.3). */
    static final class TrafficKey {
        final AesGcm cipher;
        int ivStart;
        long ivEnd;
        private Secret secret;
        private long salt;
        private long generation;

        private TrafficKey(AesGcm cipher) {
            this.cipher = cipher;
        }
    }

    private final Encryption encryption;

    /** The most recently used first, and the spare last. */
    private final TrafficKey[] keys;

    TrafficKeys(Encryption encryption, int kept) {
        this.encryption = encryption;
        this.keys = new TrafficKey[kept + 1];
    }

    /** For a sender. */
    TrafficKey of(Secret secret, long salt, long number) {
        keep(find(secret, salt, number));
        return keys[0];
    }

    /** As {@link AesGcm#decrypt}. */
    boolean decrypt(
            Secret secret,
            long salt,
            long number,
            DirectBuffer from,
            int offset,
            int clearBytes,
            int length,
            MutableDirectBuffer to) {
        int index = find(secret, salt, number);
        TrafficKey key = keys[index];
        boolean isAuthentic = key.cipher.decrypt(key.ivStart, key.ivEnd ^ number, from, offset, clearBytes, length, to);
        if (isAuthentic) {
            keep(index);
        }
        return isAuthentic;
    }

    private int find(Secret secret, long salt, long number) {
        long generation = number >>> GENERATION_SHIFT;
        for (int index = 0; index < keys.length; index++) {
            TrafficKey key = keys[index];
            if (key != null && key.salt == salt && key.generation == generation && key.secret.isSameAs(secret)) {
                return index;
            }
        }
        int spare = keys.length - 1;
        keys[spare] = keys[spare] == null ? new TrafficKey(encryption.ciphers.get()) : keys[spare];
        derive(keys[spare], secret, salt, generation);
        return spare;
    }

    private static void derive(TrafficKey key, Secret secret, long salt, long generation) {
        ByteBuffer material =
                ByteBuffer.wrap(secret.derive("traffic", salt, generation).bytes());
        key.cipher.setKey(Arrays.copyOf(material.array(), AesGcm.KEY_BYTES));
        key.ivStart = material.getInt(AesGcm.KEY_BYTES);
        key.ivEnd = material.getLong(AesGcm.KEY_BYTES + Integer.BYTES);
        key.secret = secret;
        key.salt = salt;
        key.generation = generation;
    }

    private void keep(int index) {
        if (index > 0) {
            TrafficKey key = keys[index];
            System.arraycopy(keys, 0, keys, 1, index);
            keys[0] = key;
        }
    }
}
