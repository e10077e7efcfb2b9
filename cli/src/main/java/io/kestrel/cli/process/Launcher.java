package io.kestrel.cli.process;

import io.kestrel.client.KestrelException;
import java.nio.file.Path;

/** The {@code kestrel} script that started this process: for starting others, and for commands to paste. */
public final class Launcher {
    private Launcher() {}

    public static Path path() {
        String launcher = System.getProperty("kestrel.launcher");
        if (launcher == null) {
            throw new KestrelException("This needs the launcher to start its nodes; run it through `./kestrel`.");
        }
        return Path.of(launcher);
    }

    public static String asTyped() {
        Path launcher = path();
        return Path.of("").toAbsolutePath().equals(launcher.getParent())
                ? "./" + launcher.getFileName()
                : quote(launcher.toString());
    }

    /** Makes a word safe to paste into a shell. */
    public static String quote(String word) {
        return word.matches("[\\w./:=@+-]+") ? word : "'" + word.replace("'", "'\\''") + "'";
    }
}
