package io.kestrel.cli.process;

import io.kestrel.client.KestrelException;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Keeps paths and numbers the same under every locale. The JVM decodes its arguments, variables and working folder by the
 * locale before any of our code runs, so the launcher sets a UTF-8 one. A name that could still not be decoded would
 * stand for another file, and is refused.
 */
public final class FixedLocale {
    private static final char UNDECODABLE = '\uFFFD';

    private FixedLocale() {}

    public static void apply(String[] arguments) {
        Locale.setDefault(Locale.ROOT);
        Stream<String> implicitPaths = Stream.of(
                System.getProperty("user.dir"), System.getProperty("user.home"), System.getenv("KESTREL_CLUSTER"));
        Stream.concat(Stream.of(arguments), implicitPaths.filter(Objects::nonNull))
                .filter(name -> name.indexOf(UNDECODABLE) >= 0)
                .findFirst()
                .ifPresent(name -> {
                    throw new KestrelException(complaintAbout(name));
                });
    }

    static String complaintAbout(String name) {
        return "The name '" + name + "' is not valid in the locale's encoding, " + System.getProperty("native.encoding")
                + "; use names in UTF-8, on a host that has the locale C.UTF-8.";
    }
}
