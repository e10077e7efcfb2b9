package io.kestrel.cli.cluster;

import io.kestrel.cli.process.Errors;
import io.kestrel.client.KestrelException;
import io.kestrel.client.os.OperatorFile;
import io.kestrel.transport.Key;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.stream.Collectors;

/**
 * The operator's own record of revocations, beside the cluster file: one key's ID to a line. It is the only one that is left
 * when every disk that had a revocation is lost, and there is no relay or cold tier.
 */
public record RevokedKeysFile(Path path) {
    public static RevokedKeysFile beside(Path clusterFile) {
        return new RevokedKeysFile(clusterFile.resolveSibling("revoked-keys"));
    }

    /** For a new cluster. An empty list says that nothing was revoked, whereas a missing one says nothing. */
    public void create() {
        try {
            OperatorFile.create(path);
        } catch (IOException e) {
            throw new KestrelException("Cannot write " + path + " (" + e + "); choose another --dir.", e);
        }
    }

    /** A failure is only a warning, as it must not hold a revocation up. */
    public void add(long... keyIds) {
        try {
            OperatorFile.appendLine(
                    path,
                    Arrays.stream(keyIds).mapToObj(HexFormat.of()::toHexDigits).collect(Collectors.joining("\n")));
        } catch (IOException e) {
            Errors.say("The revocation cannot be noted in " + path
                    + "; note its ID yourself, in case a loss must ever be accepted.");
        }
    }

    /** Whether the file names that key, by any ID that has its serial number. */
    public boolean lists(long keyId) {
        return Arrays.stream(read()).anyMatch(listed -> Key.serialOf(listed) == Key.serialOf(keyId));
    }

    public long[] read() {
        try {
            return new String(Files.readAllBytes(path), StandardCharsets.UTF_8)
                    .replace("\uFEFF", "\n")
                    .lines()
                    .map(String::strip)
                    .filter(line -> !line.isEmpty())
                    .mapToLong(this::parse)
                    .distinct()
                    .toArray();
        } catch (NoSuchFileException _) {
            return new long[0];
        } catch (IOException e) {
            throw new KestrelException("Cannot read " + path + " (" + e + "); mend it, or move it aside.", e);
        }
    }

    private long parse(String line) {
        if (!line.matches("\\p{XDigit}{16}")) {
            throw new KestrelException(
                    path + " has a line that is not a key's ID of 16 hexadecimal digits; correct it.");
        }
        return HexFormat.fromHexDigitsToLong(line);
    }
}
