package io.kestrel.soupbintcp;

import io.kestrel.client.os.KeyFile;
import io.kestrel.transport.Key;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.Optional;

/**
 * Who may log in: user {@code NAME} is whoever knows the password of the key {@code NAME.key} in one folder. Sixteen
 * characters cannot carry a key, so the server holds it. Files are read at each login, and can be added at any time.
 */
public record Users(Path folder) {
    private static final int PASSWORD_CHARACTERS = 10;
    private static final int RADIX = 36;

    /** About 51 bits, derived one way: it reveals nothing of the key. */
    public static String password(Key key) {
        String digits = new BigInteger(key.write().derive("soupbintcp").toHex(), 16).toString(RADIX);
        return digits.substring(digits.length() - PASSWORD_CHARACTERS);
    }

    /** A node's or a relay's key is never put behind a mere password. */
    Optional<Key> find(String user) {
        if (!user.matches("[a-z0-9_-]+")) {
            return Optional.empty();
        }
        return Optional.of(folder.resolve(user + ".key"))
                .filter(Files::isRegularFile)
                .map(KeyFile::read)
                .filter(key -> !key.grant().keepsCopy());
    }

    static boolean isPassword(Key key, String given) {
        return MessageDigest.isEqual(ascii(password(key)), ascii(given));
    }

    private static byte[] ascii(String text) {
        return text.getBytes(StandardCharsets.US_ASCII);
    }
}
