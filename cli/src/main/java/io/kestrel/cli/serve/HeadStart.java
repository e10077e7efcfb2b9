package io.kestrel.cli.serve;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.dataformat.toml.TomlFactory;
import io.kestrel.log.os.Descriptors;
import io.kestrel.transport.Secret;
import io.kestrel.transport.os.Libcrypto;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;

/**
 * Loads the slowest libraries that a node needs, while its flags and files are still being read. A node that
 * returns falls behind by all the time that it takes to start.
 */
public final class HeadStart {
    private HeadStart() {}

    public static void begin() {
        List<Runnable> parts = List.of(
                () -> Descriptors.close(Descriptors.open(Path.of("/"), Descriptors.O_RDONLY)),
                () -> Secret.random(new SecureRandom()).derive("nothing"),
                Libcrypto::newCipher,
                HeadStart::readSomeToml);
        parts.forEach(part -> Thread.ofPlatform().name("head-start").daemon().start(part));
    }

    private static void readSomeToml() {
        try (JsonParser parser = new TomlFactory().createParser("[table]\nnumber = 1\ntexts = ['a']\n")) {
            parser.nextToken();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
