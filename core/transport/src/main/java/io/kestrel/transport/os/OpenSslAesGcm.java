package io.kestrel.transport.os;

import static io.kestrel.transport.os.Libcrypto.OPENSSL;

import io.kestrel.log.os.LibcFunction;
import java.lang.ref.Reference;
import org.agrona.UnsafeApi;

/** OpenSSL's AES-GCM, through its EVP interface. */
@SuppressWarnings("ReachabilityFenceUsage")
final class OpenSslAesGcm extends NativeAesGcm {
    private static final LibcFunction NEW_CONTEXT = LibcFunction.in(OPENSSL, "EVP_CIPHER_CTX_new", false);
    private static final LibcFunction FREE_CONTEXT = LibcFunction.in(OPENSSL, "EVP_CIPHER_CTX_free", false);
    private static final LibcFunction SET_UP = LibcFunction.in(OPENSSL, "EVP_CipherInit_ex", false);
    private static final LibcFunction INIT = LibcFunction.in(OPENSSL, "EVP_CipherInit_ex", true);
    private static final LibcFunction UPDATE = LibcFunction.in(OPENSSL, "EVP_CipherUpdate", true);
    private static final LibcFunction FINAL = LibcFunction.in(OPENSSL, "EVP_CipherFinal_ex", true);
    private static final LibcFunction GET_PARAMS = LibcFunction.in(OPENSSL, "EVP_CIPHER_CTX_get_params", true);
    private static final LibcFunction SET_PARAMS = LibcFunction.in(OPENSSL, "EVP_CIPHER_CTX_set_params", true);
    private static final long ALGORITHM = fetchAlgorithm();
    private static final long TAG_NAME = Libcrypto.text("tag");

    private static final long NO_CLEAN_UP_AT_EXIT = 0x80000;
    private static final int DECRYPT = 0;
    private static final int ENCRYPT = 1;
    private static final int OCTET_STRING = 5;

    // Its own arguments: a length that OpenSSL writes, and a list of one OSSL_PARAM.
    private static final int WRITTEN = KEY_BYTES;
    private static final int PARAM = WRITTEN + Long.BYTES;
    private static final int PARAM_TYPE = PARAM + 8;
    private static final int PARAM_DATA = PARAM + 16;
    private static final int PARAM_SIZE = PARAM + 24;
    private static final int OWN_BYTES = Long.BYTES + 2 * 40;

    private final long context;

    OpenSslAesGcm() {
        super(OWN_BYTES);
        long created = NEW_CONTEXT.callLong(0, 0, 0, 0, 0, 0);
        context = created;
        whenUnreachable(() -> {
            int _ = FREE_CONTEXT.call(created);
        });
        UnsafeApi.putLong(arguments + PARAM, TAG_NAME);
        UnsafeApi.putInt(arguments + PARAM_TYPE, OCTET_STRING);
        UnsafeApi.putLong(arguments + PARAM_SIZE, TAG_BYTES);
        require(context != 0 && SET_UP.call(context, ALGORITHM, 0, 0, 0, ENCRYPT) == 1);
        Reference.reachabilityFence(this);
    }

    static String version() {
        return Libcrypto.textFrom(LibcFunction.in(OPENSSL, "OpenSSL_version", false));
    }

    @Override
    void loadKey() {
        require(SET_UP.call(context, 0, 0, arguments, 0, ENCRYPT) == 1);
    }

    @Override
    void encrypt(long in, int clearBytes, int length, long out) {
        process(ENCRYPT, in, clearBytes, length, out);
        require(FINAL.call(context, out + length, arguments + WRITTEN) == 1);
        UnsafeApi.putLong(arguments + PARAM_DATA, out + length);
        require(GET_PARAMS.call(context, arguments + PARAM, 0) == 1);
    }

    @Override
    boolean decrypt(long in, int clearBytes, int length, long out) {
        process(DECRYPT, in, clearBytes, length, out);
        UnsafeApi.putLong(arguments + PARAM_DATA, in + length);
        require(SET_PARAMS.call(context, arguments + PARAM, 0) == 1);
        return FINAL.call(context, out + length, arguments + WRITTEN) == 1;
    }

    private void process(int direction, long in, int clearBytes, int length, long out) {
        long written = arguments + WRITTEN;
        require(INIT.call(context, 0, 0, 0, arguments, direction) == 1);
        require(UPDATE.call(context, 0, written, in, clearBytes, 0) == 1);
        require(UPDATE.call(context, out + clearBytes, written, in + clearBytes, length - clearBytes, 0) == 1);
    }

    private static long fetchAlgorithm() {
        // OpenSSL would otherwise free its tables at exit, under threads that are still encrypting.
        int _ = LibcFunction.in(OPENSSL, "OPENSSL_init_crypto", false).call(NO_CLEAN_UP_AT_EXIT);
        return LibcFunction.in(OPENSSL, "EVP_CIPHER_fetch", false)
                .callLong(0, Libcrypto.text("AES-128-GCM"), 0, 0, 0, 0);
    }
}
