package io.kestrel.cli.process;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.concurrent.TimeUnit;

/** One line on stderr that is redrawn as a long read goes on. By default it stays off unless stderr is a terminal. */
public final class ProgressLine implements AutoCloseable {
    private static final long GAP_NS = TimeUnit.MILLISECONDS.toNanos(200);
    private static final long LOG_GAP_NS = TimeUnit.MINUTES.toNanos(1);
    private static final int BAR = 20;
    private static final String ERASE = "\r\033[K";

    private final boolean visible;
    private boolean isLogged;
    private final long startNs = System.nanoTime();
    private long dueNs = startNs + GAP_NS;
    private boolean drawn;

    /** With {@code sharesStdout}, it also stays off while the results themselves scroll by on a terminal. */
    public ProgressLine(boolean sharesStdout) {
        visible = isTerminal(2) && !(sharesStdout && isTerminal(1));
    }

    /** For a job that may take hours: if stderr is not a terminal, it gets a whole line once a minute. */
    public static ProgressLine alsoInLogs() {
        ProgressLine line = new ProgressLine(false);
        if (!line.visible) {
            line.isLogged = true;
            line.dueNs = line.startNs + LOG_GAP_NS;
        }
        return line;
    }

    public boolean isDue() {
        return (visible || isLogged) && System.nanoTime() >= dueNs;
    }

    /** @param share how much is done, from 0 to 1; negative if that is not known */
    public void draw(double share, long bytes, String place) {
        long nowNs = System.nanoTime();
        String text = describe(share, bytes, (nowNs - startNs) / 1e9) + ", at " + place;
        dueNs = nowNs + (isLogged ? LOG_GAP_NS : GAP_NS);
        drawn = visible;
        System.err.print(isLogged ? text + System.lineSeparator() : ERASE + text);
        System.err.flush();
    }

    @Override
    public void close() {
        if (drawn) {
            System.err.print(ERASE);
            System.err.flush();
        }
    }

    private static String describe(double share, long bytes, double seconds) {
        String text = String.format(Locale.ROOT, "%.0f MB, %.0f MB/s", bytes / 1e6, bytes / 1e6 / seconds);
        if (share <= 0) {
            return text;
        }
        double done = Math.min(1, share);
        int filled = (int) (done * BAR);
        String bar = "#".repeat(filled) + "-".repeat(BAR - filled);
        return String.format(
                Locale.ROOT, "[%s] %d%% %s, %.0f s left", bar, (int) (done * 100), text, seconds / done - seconds);
    }

    private static boolean isTerminal(int descriptor) {
        try {
            return Files.readSymbolicLink(Path.of("/proc/self/fd/" + descriptor))
                    .toString()
                    .matches("/dev/(pts/|tty).*");
        } catch (IOException e) {
            return false;
        }
    }
}
