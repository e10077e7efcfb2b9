package io.kestrel.transport.os;

import io.kestrel.transport.AesGcm;
import java.lang.ref.Cleaner;
import java.lang.ref.Reference;
import java.util.Objects;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.UnsafeApi;

/**
 * A C library's AES-GCM. This class sees to it that the library gets no address outside a buffer, and that its context
 * lives as long as any call. A message allocates nothing.
 */
// No native call follows an exception, so only the normal path needs the fence.
@SuppressWarnings("ReachabilityFenceUsage")
abstract sealed class NativeAesGcm implements AesGcm permits OpenSslAesGcm, GcryptAesGcm {
    private static final Cleaner CLEANER = Cleaner.create();

    /** What is passed by address: a key or a nonce, and after it the subclass's own bytes, which start as zeros. */
    final long arguments;

    NativeAesGcm(int ownBytes) {
        arguments = UnsafeApi.allocateMemory(KEY_BYTES + ownBytes);
        UnsafeApi.setMemory(arguments, KEY_BYTES + ownBytes, (byte) 0);
    }

    /** Takes the key from {@link #arguments}. */
    abstract void loadKey();

    /** Both take the nonce from {@link #arguments}. {@code in} may equal {@code out}. */
    abstract void encrypt(long in, int clearBytes, int length, long out);

    abstract boolean decrypt(long in, int clearBytes, int length, long out);

    /** Runs {@code freeContext}, which erases the key, once this is unreachable. It must not refer to this. */
    final void whenUnreachable(Runnable freeContext) {
        long memory = arguments;
        CLEANER.register(this, () -> {
            freeContext.run();
            UnsafeApi.freeMemory(memory);
        });
    }

    @Override
    public final void setKey(byte[] key) {
        for (int at = 0; at < KEY_BYTES; at++) {
            UnsafeApi.putByte(arguments + at, key[at]);
        }
        loadKey();
        UnsafeApi.setMemory(arguments, KEY_BYTES, (byte) 0);
        Reference.reachabilityFence(this);
    }

    @Override
    public final void encrypt(
            int nonceStart, long nonceEnd, DirectBuffer from, int clearBytes, int length, MutableDirectBuffer to) {
        Objects.checkFromToIndex(0, clearBytes, length);
        putNonce(nonceStart, nonceEnd);
        encrypt(addressOf(from, 0, length), clearBytes, length, addressOf(to, 0, length + TAG_BYTES));
        Reference.reachabilityFence(this);
    }

    @Override
    public final boolean decrypt(
            int nonceStart,
            long nonceEnd,
            DirectBuffer from,
            int offset,
            int clearBytes,
            int length,
            MutableDirectBuffer to) {
        Objects.checkFromToIndex(0, clearBytes, length);
        long out = addressOf(to, 0, length + TAG_BYTES);
        long in = out;
        if (from.byteArray() == null) {
            in = addressOf(from, offset, length + TAG_BYTES);
        } else {
            to.putBytes(0, from, offset, length + TAG_BYTES);
        }
        putNonce(nonceStart, nonceEnd);
        boolean isAuthentic = decrypt(in, clearBytes, length, out);
        Reference.reachabilityFence(this);
        return isAuthentic;
    }

    static void require(boolean succeeded) {
        if (!succeeded) {
            throw new IllegalStateException(
                    "the host's AES-GCM has failed; set " + Libcrypto.VARIABLE + "=none to use the JDK's");
        }
    }

    private void putNonce(int nonceStart, long nonceEnd) {
        UnsafeApi.putInt(arguments, Integer.reverseBytes(nonceStart));
        UnsafeApi.putLong(arguments + Integer.BYTES, Long.reverseBytes(nonceEnd));
    }

    private static long addressOf(DirectBuffer buffer, int offset, int length) {
        if (buffer.byteArray() != null) {
            throw new IllegalArgumentException("a C library cannot use a buffer on the heap");
        }
        return buffer.addressOffset() + Objects.checkFromIndexSize(offset, length, buffer.capacity());
    }
}
