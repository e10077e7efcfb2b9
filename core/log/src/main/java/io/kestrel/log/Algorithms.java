package io.kestrel.log;

import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import javax.crypto.Cipher;
import javax.crypto.spec.SecretKeySpec;

/** The JDK's cryptography. Every JDK has what is asked of it here, so a failure is no checked exception. */
public final class Algorithms {
    /** A call that fails only on a broken JDK. One that captures variables allocates, so it is not for each datagram. */
    @FunctionalInterface
    public interface Call<T> {
        T get() throws GeneralSecurityException;
    }

    private Algorithms() {}

    public static <T> T require(Call<T> call) {
        try {
            return call.get();
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("this JDK's cryptography has failed: " + e.getMessage(), e);
        }
    }

    public static MessageDigest sha256() {
        return require(() -> MessageDigest.getInstance("SHA-256"));
    }

    /** AES under that key, in a form such as {@code ECB} that needs no nonce. */
    public static Cipher aes(String form, int mode, byte[] key) {
        return require(() -> {
            Cipher cipher = Cipher.getInstance("AES/" + form + "/NoPadding");
            cipher.init(mode, new SecretKeySpec(key, "AES"));
            return cipher;
        });
    }
}
