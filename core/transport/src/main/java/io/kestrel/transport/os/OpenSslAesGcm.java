package io.kestrel.transport.os;

import io.kestrel.log.os.LibcFunction;
import io.kestrel.transport.AesGcm;
import java.lang.foreign.Arena;
import java.lang.ref.Cleaner;
import java.lang.ref.Reference;
import java.util.Objects;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.UnsafeApi;

/** OpenSSL's AES-GCM, through its EVP interface. A message allocates nothing. The key is erased once this is unreachable. */
@SuppressWarnings(
        "ReachabilityFenceUsage") // No native call follows an exception, so only the normal path needs the fence.
final class OpenSslAesGcm implements AesGcm {
    private static final LibcFunction NEW_CONTEXT = Libcrypto.function("EVP_CIPHER_CTX_new");
    private static final LibcFunction FREE_CONTEXT = Libcrypto.function("EVP_CIPHER_CTX_free");
    private static final LibcFunction SET_UP = Libcrypto.function("EVP_CipherInit_ex");
    private static final LibcFunction INIT = Libcrypto.critical("EVP_CipherInit_ex");
    private static final LibcFunction UPDATE = Libcrypto.critical("EVP_CipherUpdate");
    private static final LibcFunction FINAL = Libcrypto.critical("EVP_CipherFinal_ex");
    private static final LibcFunction GET_PARAMS = Libcrypto.critical("EVP_CIPHER_CTX_get_params");
    private static final LibcFunction SET_PARAMS = Libcrypto.critical("EVP_CIPHER_CTX_set_params");
    private static final long ALGORITHM =
            Libcrypto.function("EVP_CIPHER_fetch").callLong(0, text("AES-128-GCM"), 0, 0, 0, 0);
    private static final long TAG_NAME = text("tag");
    private static final Cleaner CLEANER = Cleaner.create();

    private static final int DECRYPT = 0;
    private static final int ENCRYPT = 1;
    private static final int OCTET_STRING = 5;

    // The arguments that are passed by address: a key or a nonce, a length that OpenSSL writes, and a list of one
    // OSSL_PARAM.
    private static final int WRITTEN = KEY_BYTES;
    private static final int PARAM = WRITTEN + Long.BYTES;
    private static final int PARAM_TYPE = PARAM + 8;
    private static final int PARAM_DATA = PARAM + 16;
    private static final int PARAM_SIZE = PARAM + 24;
    private static final int ARGUMENTS_BYTES = PARAM + 2 * 40;

    private final long context = NEW_CONTEXT.callLong(0, 0, 0, 0, 0, 0);
    private final long arguments = UnsafeApi.allocateMemory(ARGUMENTS_BYTES);

    OpenSslAesGcm() {
        CLEANER.register(this, cleanUp(context, arguments));
        UnsafeApi.setMemory(arguments, ARGUMENTS_BYTES, (byte) 0);
        UnsafeApi.putLong(arguments + PARAM, TAG_NAME);
        UnsafeApi.putInt(arguments + PARAM_TYPE, OCTET_STRING);
        UnsafeApi.putLong(arguments + PARAM_SIZE, TAG_BYTES);
        require(context == 0 ? 0 : SET_UP.call(context, ALGORITHM, 0, 0, 0, ENCRYPT));
        Reference.reachabilityFence(this);
    }

    @Override
    public void setKey(byte[] key) {
        for (int at = 0; at < KEY_BYTES; at++) {
            UnsafeApi.putByte(arguments + at, key[at]);
        }
        require(SET_UP.call(context, 0, 0, arguments, 0, ENCRYPT));
        UnsafeApi.setMemory(arguments, KEY_BYTES, (byte) 0);
        Reference.reachabilityFence(this);
    }

    @Override
    public void encrypt(
            int nonceStart, long nonceEnd, DirectBuffer from, int clearBytes, int length, MutableDirectBuffer to) {
        long out = addressOf(to, 0, length + TAG_BYTES);
        process(ENCRYPT, nonceStart, nonceEnd, addressOf(from, 0, length), clearBytes, length, out);
        require(FINAL.call(context, out + length, arguments + WRITTEN));
        UnsafeApi.putLong(arguments + PARAM_DATA, out + length);
        require(GET_PARAMS.call(context, arguments + PARAM, 0));
        Reference.reachabilityFence(this);
    }

    @Override
    public boolean decrypt(
            int nonceStart,
            long nonceEnd,
            DirectBuffer from,
            int offset,
            int clearBytes,
            int length,
            MutableDirectBuffer to) {
        long out = addressOf(to, 0, length + TAG_BYTES);
        long in = out;
        if (from.byteArray() == null) {
            in = addressOf(from, offset, length + TAG_BYTES);
        } else {
            to.putBytes(0, from, offset, length + TAG_BYTES);
        }
        process(DECRYPT, nonceStart, nonceEnd, in, clearBytes, length, out);
        UnsafeApi.putLong(arguments + PARAM_DATA, in + length);
        require(SET_PARAMS.call(context, arguments + PARAM, 0));
        boolean isAuthentic = FINAL.call(context, out + length, arguments + WRITTEN) == 1;
        Reference.reachabilityFence(this);
        return isAuthentic;
    }

    private void process(int direction, int nonceStart, long nonceEnd, long in, int clearBytes, int length, long out) {
        Objects.checkFromToIndex(0, clearBytes, length);
        UnsafeApi.putInt(arguments, Integer.reverseBytes(nonceStart));
        UnsafeApi.putLong(arguments + Integer.BYTES, Long.reverseBytes(nonceEnd));
        require(INIT.call(context, 0, 0, 0, arguments, direction));
        require(UPDATE.call(context, 0, arguments + WRITTEN, in, clearBytes, 0));
        require(UPDATE.call(context, out + clearBytes, arguments + WRITTEN, in + clearBytes, length - clearBytes, 0));
    }

    private static long addressOf(DirectBuffer buffer, int offset, int length) {
        if (buffer.byteArray() != null) {
            throw new IllegalArgumentException("OpenSSL cannot use a buffer on the heap");
        }
        return buffer.addressOffset() + Objects.checkFromIndexSize(offset, length, buffer.capacity());
    }

    private static void require(int result) {
        if (result != 1) {
            throw new IllegalStateException(
                    "OpenSSL's AES-GCM has failed; set " + Libcrypto.VARIABLE + "=none to use the JDK's");
        }
    }

    private static Runnable cleanUp(long context, long arguments) {
        return () -> {
            int _ = FREE_CONTEXT.call(context);
            UnsafeApi.freeMemory(arguments);
        };
    }

    private static long text(String constant) {
        return Arena.global().allocateFrom(constant).address();
    }
}
