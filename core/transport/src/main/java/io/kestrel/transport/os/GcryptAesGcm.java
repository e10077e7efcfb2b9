package io.kestrel.transport.os;

import static io.kestrel.transport.os.Libcrypto.GCRYPT;

import io.kestrel.log.os.LibcFunction;
import org.agrona.UnsafeApi;

/** The AES-GCM of libgcrypt 1.10 or later. Its functions return 0 for success. */
final class GcryptAesGcm extends NativeAesGcm {
    private static final LibcFunction CHECK_VERSION = LibcFunction.in(GCRYPT, "gcry_check_version", false);
    private static final LibcFunction OPEN = LibcFunction.in(GCRYPT, "gcry_cipher_open", false);
    private static final LibcFunction CLOSE = LibcFunction.in(GCRYPT, "gcry_cipher_close", false);
    private static final LibcFunction SET_KEY = LibcFunction.in(GCRYPT, "gcry_cipher_setkey", false);
    private static final LibcFunction SET_NONCE = LibcFunction.in(GCRYPT, "gcry_cipher_setiv", true);
    private static final LibcFunction AUTHENTICATE = LibcFunction.in(GCRYPT, "gcry_cipher_authenticate", true);
    private static final LibcFunction ENCRYPT = LibcFunction.in(GCRYPT, "gcry_cipher_encrypt", true);
    private static final LibcFunction DECRYPT = LibcFunction.in(GCRYPT, "gcry_cipher_decrypt", true);
    private static final LibcFunction GET_TAG = LibcFunction.in(GCRYPT, "gcry_cipher_gettag", true);
    private static final LibcFunction CHECK_TAG = LibcFunction.in(GCRYPT, "gcry_cipher_checktag", true);

    private static final int AES_128 = 7;
    private static final int GCM = 9;

    static {
        // This call also initialises the library.
        require(CHECK_VERSION.callLong(Libcrypto.text("1.10.0"), 0, 0, 0, 0, 0) != 0);
    }

    private final long context;

    GcryptAesGcm() {
        super(Long.BYTES);
        int result = OPEN.call(arguments + KEY_BYTES, AES_128, GCM, 0, 0, 0);
        long created = UnsafeApi.getLong(arguments + KEY_BYTES);
        context = created;
        whenUnreachable(() -> {
            int _ = CLOSE.call(created);
        });
        require(result == 0);
    }

    static String version() {
        return "libgcrypt " + Libcrypto.textFrom(CHECK_VERSION);
    }

    @Override
    void loadKey() {
        require(SET_KEY.call(context, arguments, KEY_BYTES) == 0);
    }

    @Override
    void encrypt(long in, int clearBytes, int length, long out) {
        begin(in, clearBytes);
        int bytes = length - clearBytes;
        require(ENCRYPT.call(context, out + clearBytes, bytes, in + clearBytes, bytes, 0) == 0);
        require(GET_TAG.call(context, out + length, TAG_BYTES) == 0);
    }

    @Override
    boolean decrypt(long in, int clearBytes, int length, long out) {
        begin(in, clearBytes);
        int bytes = length - clearBytes;
        require(DECRYPT.call(context, out + clearBytes, bytes, in + clearBytes, bytes, 0) == 0);
        return CHECK_TAG.call(context, in + length, TAG_BYTES) == 0;
    }

    private void begin(long in, int clearBytes) {
        require(SET_NONCE.call(context, arguments, NONCE_BYTES) == 0);
        require(AUTHENTICATE.call(context, in, clearBytes) == 0);
    }
}
