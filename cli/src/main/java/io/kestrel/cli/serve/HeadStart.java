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
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;

/**
 * Loads the slowest libraries that a node needs, while its flags and files are still being read. A node that
 * returns falls behind by all the time that it takes to start.
 */
public final class HeadStart {
    private static final String CLASS = ".class";

    private HeadStart() {}

    public static void begin() {
        List<Runnable> parts = List.of(
                () -> Descriptors.close(Descriptors.open(Path.of("/"), Descriptors.O_RDONLY)),
                () -> Secret.random(new SecureRandom()).derive("nothing"),
                Libcrypto::newCipher,
                HeadStart::readSomeToml,
                () -> loadClasses("client", "transport", "log"),
                () -> loadClasses("server", "archive", "consensus"));
        parts.forEach(part -> Thread.ofPlatform().name("head-start").daemon().start(part));
    }

    /** Loads and verifies the jar's classes in those packages, but initialises none, so it cannot take part in a deadlock. */
    private static void loadClasses(String... packages) {
        try (ZipFile jar = new ZipFile(System.getProperty("java.class.path"))) {
            List<String> names = jar.stream().map(ZipEntry::getName).toList();
            for (String part : packages) {
                String folder = "io/kestrel/".concat(part);
                for (String name : names) {
                    if (name.startsWith(folder) && name.endsWith(CLASS)) {
                        String binary = name.substring(0, name.length() - CLASS.length());
                        // Reflection is the one way to have a class linked without initialising it.
                        Class.forName(binary.replace('/', '.'), false, HeadStart.class.getClassLoader())
                                .getDeclaredFields();
                    }
                }
            }
        } catch (IOException | ClassNotFoundException | LinkageError _) {
            // Each class is then loaded when it is first needed.
        }
    }

    private static void readSomeToml() {
        try (JsonParser parser = new TomlFactory().createParser("[table]\nnumber = 1\ntexts = ['a']\n")) {
            parser.nextToken();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
