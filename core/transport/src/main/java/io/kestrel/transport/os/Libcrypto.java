package io.kestrel.transport.os;

import io.kestrel.log.os.LibcFunction;
import io.kestrel.transport.AesGcm;
import io.kestrel.transport.JdkAesGcm;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Chooses this process's AES-GCM: OpenSSL's if the host has version 3 or later and it passes a test, and otherwise the JDK's.
 * The environment variable {@value #VARIABLE} names another copy of the library, or is {@code none}.
 */
@SuppressWarnings("restricted")
public final class Libcrypto {
    public static final String VARIABLE = "KESTREL_LIBCRYPTO";

    private static final long NO_CLEAN_UP_AT_EXIT = 0x80000;

    /** Test case 2 of McGrew and Viega's specification of GCM: a block of zeros, under a key and a nonce of zeros. */
    private static final String KNOWN_ANSWER = "0388dace60b6a392f328c2b971b2fe78ab6e47d42cec13bdf53a67b21257bddf";

    /** Null if none was found. */
    private static final SymbolLookup LIBRARY = find();

    private static final boolean IS_IN_USE = LIBRARY != null && passesTest();

    private Libcrypto() {}

    public static AesGcm newCipher() {
        return IS_IN_USE ? new OpenSslAesGcm() : new JdkAesGcm();
    }

    /** Such as "OpenSSL 3.0.19 27 Jan 2026"; empty if the JDK's cipher is in use. */
    public static Optional<String> versionInUse() {
        if (!IS_IN_USE) {
            return Optional.empty();
        }
        long text = function("OpenSSL_version").callLong(0, 0, 0, 0, 0, 0);
        return Optional.of(
                MemorySegment.ofAddress(text).reinterpret(Integer.MAX_VALUE).getString(0));
    }

    static LibcFunction function(String name) {
        return LibcFunction.in(LIBRARY, name, false);
    }

    /** For a function that only computes. */
    static LibcFunction critical(String name) {
        return LibcFunction.in(LIBRARY, name, true);
    }

    private static SymbolLookup find() {
        String named = System.getenv().getOrDefault(VARIABLE, "");
        List<String> names = switch (named) {
            case "" -> List.of("libcrypto.so.4", "libcrypto.so.3");
            case "none" -> List.of();
            default -> List.of(named);
        };
        for (String name : names) {
            try {
                return SymbolLookup.libraryLookup(name, Arena.global());
            } catch (IllegalArgumentException _) {
                // This host lacks that one.
            }
        }
        return null;
    }

    private static boolean passesTest() {
        try {
            // OpenSSL would otherwise free its tables at exit, under threads that are still encrypting.
            int _ = function("OPENSSL_init_crypto").call(NO_CLEAN_UP_AT_EXIT);
            byte[] expected = HexFormat.of().parseHex(KNOWN_ANSWER);
            int length = expected.length - AesGcm.TAG_BYTES;
            UnsafeBuffer in = new UnsafeBuffer(ByteBuffer.allocateDirect(expected.length));
            UnsafeBuffer out = new UnsafeBuffer(ByteBuffer.allocateDirect(expected.length));
            AesGcm cipher = new OpenSslAesGcm();
            cipher.setKey(new byte[AesGcm.KEY_BYTES]);
            cipher.encrypt(0, 0, in, 0, length, out);
            return out.compareTo(new UnsafeBuffer(expected)) == 0
                    && !cipher.decrypt(0, 1, out, 0, 0, length, in)
                    && cipher.decrypt(0, 0, out, 0, 0, length, in);
        } catch (RuntimeException | LinkageError _) {
            return false;
        }
    }
}
