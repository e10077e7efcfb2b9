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
 * Chooses this process's AES-GCM: the first that the host has, and that passes a test, of OpenSSL 3.1 or later, libgcrypt
 * 1.10 or later, OpenSSL 3.0, and the JDK's. That is their order of speed (journal/choosing-a-cipher.md). The environment
 * variable {@value #VARIABLE} names the one library to try, of either kind, or is {@code none}.
 */
@SuppressWarnings("restricted")
public final class Libcrypto {
    public static final String VARIABLE = "KESTREL_LIBCRYPTO";

    /** Test case 2 of McGrew and Viega's specification of GCM: a block of zeros, under a key and a nonce of zeros. */
    private static final String KNOWN_ANSWER = "0388dace60b6a392f328c2b971b2fe78ab6e47d42cec13bdf53a67b21257bddf";

    private static final long OPENSSL_3_1 = 0x3010_0000;

    /** Each is null if the host lacks it. */
    static final SymbolLookup OPENSSL = find("EVP_CIPHER_fetch", "libcrypto.so.4", "libcrypto.so.3");

    static final SymbolLookup GCRYPT = find("gcry_cipher_open", "libgcrypt.so.20");

    enum Library {
        OPEN_SSL,
        LIBGCRYPT;

        AesGcm newCipher() {
            return this == OPEN_SSL ? new OpenSslAesGcm() : new GcryptAesGcm();
        }

        String version() {
            return this == OPEN_SSL ? OpenSslAesGcm.version() : GcryptAesGcm.version();
        }
    }

    /** Null for the JDK's cipher. */
    private static final Library IN_USE = choose();

    private Libcrypto() {}

    public static AesGcm newCipher() {
        return IN_USE == null ? new JdkAesGcm() : IN_USE.newCipher();
    }

    /** Such as "OpenSSL 3.0.19 27 Jan 2026"; empty if the JDK's cipher is in use. */
    public static Optional<String> versionInUse() {
        return Optional.ofNullable(IN_USE).map(Library::version);
    }

    /** A C string that is never freed. */
    static long text(String constant) {
        return Arena.global().allocateFrom(constant).address();
    }

    /** The C string that the function returns for an argument of zero. */
    static String textFrom(LibcFunction function) {
        return MemorySegment.ofAddress(function.callLong(0, 0, 0, 0, 0, 0))
                .reinterpret(Integer.MAX_VALUE)
                .getString(0);
    }

    private static boolean passesTest(Library library) {
        if ((library == Library.OPEN_SSL ? OPENSSL : GCRYPT) == null) {
            return false;
        }
        try {
            byte[] expected = HexFormat.of().parseHex(KNOWN_ANSWER);
            int length = expected.length - AesGcm.TAG_BYTES;
            UnsafeBuffer in = new UnsafeBuffer(ByteBuffer.allocateDirect(expected.length));
            UnsafeBuffer out = new UnsafeBuffer(ByteBuffer.allocateDirect(expected.length));
            AesGcm cipher = library.newCipher();
            cipher.setKey(new byte[AesGcm.KEY_BYTES]);
            cipher.encrypt(0, 0, in, 0, length, out);
            return out.compareTo(new UnsafeBuffer(expected)) == 0
                    && !cipher.decrypt(0, 1, out, 0, 0, length, in)
                    && cipher.decrypt(0, 0, out, 0, 0, length, in);
        } catch (RuntimeException | LinkageError _) {
            return false;
        }
    }

    private static Library choose() {
        boolean isOpenSslRecent = OPENSSL != null
                && LibcFunction.in(OPENSSL, "OpenSSL_version_num", false).call(0) >= OPENSSL_3_1;
        List<Library> order = List.of(Library.OPEN_SSL, Library.LIBGCRYPT);
        for (Library library : isOpenSslRecent ? order : order.reversed()) {
            if (passesTest(library)) {
                return library;
            }
        }
        return null;
    }

    /** The library that the variable names, or else the first of the usual ones; null unless it has that function. */
    private static SymbolLookup find(String function, String... usualNames) {
        String named = System.getenv().getOrDefault(VARIABLE, "");
        List<String> names = switch (named) {
            case "" -> List.of(usualNames);
            case "none" -> List.of();
            default -> List.of(named);
        };
        for (String name : names) {
            try {
                SymbolLookup library = SymbolLookup.libraryLookup(name, Arena.global());
                return library.find(function).isPresent() ? library : null;
            } catch (IllegalArgumentException _) {
                // This host lacks that one.
            }
        }
        return null;
    }
}
