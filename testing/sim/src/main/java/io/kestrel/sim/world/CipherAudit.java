package io.kestrel.sim.world;

import io.kestrel.transport.AesGcm;
import io.kestrel.transport.Encryption;
import io.kestrel.transport.os.Libcrypto;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.collections.Long2LongHashMap;

/** Hands the real cipher to all of a world's programs, and fails the run if any two messages have the same key and nonce. */
public final class CipherAudit {
    /** Bits 12 to 22 of a first packet number, which is the top 46 bits of a random word. */
    private static final long END_OF_GENERATION = 0x7FFL << (12 + 18);

    private record Prefix(ByteBuffer key, int nonceStart) {}

    /** Each value has a bit for each of 64 neighbouring ends of a nonce. */
    private final Map<Prefix, Long2LongHashMap> used = new HashMap<>();

    private DirectBuffer lastPlain;
    private DirectBuffer lastEncrypted;
    private int lastLength;

    /** Its threads' packet numbers start within 4,096 of a change of key, so that every run has some. */
    Encryption newEncryption(RandomStream salts) {
        return new Encryption(this::newCipher, () -> salts.nextLong() | END_OF_GENERATION);
    }

    public AesGcm newCipher() {
        return new Audited();
    }

    /** For a datagram that is being sent from that buffer. */
    public byte[] plainTextOf(byte[] onWire, DirectBuffer buffer) {
        if (buffer != lastEncrypted) {
            return onWire;
        }
        lastEncrypted = null;
        byte[] plain = onWire.clone();
        lastPlain.getBytes(0, plain, 0, lastLength);
        return plain;
    }

    private final class Audited implements AesGcm {
        private final AesGcm cipher = Libcrypto.newCipher();
        private ByteBuffer key;
        private int nonceStart;
        private Long2LongHashMap nonceEnds;

        @Override
        public void setKey(byte[] bytes) {
            cipher.setKey(bytes);
            key = ByteBuffer.wrap(bytes.clone());
            nonceEnds = null;
        }

        @Override
        public void encrypt(
                int start, long end, DirectBuffer from, int clearBytes, int length, MutableDirectBuffer to) {
            if (nonceEnds == null || start != nonceStart) {
                nonceStart = start;
                nonceEnds = used.computeIfAbsent(new Prefix(key, start), _ -> new Long2LongHashMap(0));
            }
            long bits = nonceEnds.get(end >>> 6);
            if ((bits & 1L << end) != 0) {
                throw new Violation("a key and a nonce have been used twice");
            }
            nonceEnds.put(end >>> 6, bits | 1L << end);
            cipher.encrypt(start, end, from, clearBytes, length, to);
            lastPlain = from;
            lastEncrypted = to;
            lastLength = length;
        }

        @Override
        public boolean decrypt(
                int start,
                long end,
                DirectBuffer from,
                int offset,
                int clearBytes,
                int length,
                MutableDirectBuffer to) {
            return cipher.decrypt(start, end, from, offset, clearBytes, length, to);
        }
    }
}
