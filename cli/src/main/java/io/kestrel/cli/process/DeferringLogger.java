package io.kestrel.cli.process;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.time.Instant;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.Marker;
import org.slf4j.event.Level;
import org.slf4j.helpers.LegacyAbstractLogger;
import org.slf4j.helpers.MessageFormatter;

/**
 * Leaves the formatting of a line to the log's thread. Logging is too rare to get compiled, and takes locks that all threads
 * share, so a few hundred lines on the consensus thread would outlast an election timeout.
 */
@SuppressWarnings("serial")
final class DeferringLogger extends LegacyAbstractLogger {
    /** As in simplelogger.properties. */
    private static final DateTimeFormatter TIME =
            DateTimeFormatter.ofPattern("yyyy-MM-dd'T'HH:mm:ss.SSSXXX").withZone(ZoneId.systemDefault());

    private final Logger direct;
    private final Supplier<QueuedLog> logOfCaller;

    /** @param logOfCaller gives null for a thread that is to write through {@code direct}, which also sets the level */
    DeferringLogger(Logger direct, Supplier<QueuedLog> logOfCaller) {
        this.name = direct.getName();
        this.direct = direct;
        this.logOfCaller = logOfCaller;
    }

    @Override
    public boolean isTraceEnabled() {
        return direct.isTraceEnabled();
    }

    @Override
    public boolean isDebugEnabled() {
        return direct.isDebugEnabled();
    }

    @Override
    public boolean isInfoEnabled() {
        return direct.isInfoEnabled();
    }

    @Override
    public boolean isWarnEnabled() {
        return direct.isWarnEnabled();
    }

    @Override
    public boolean isErrorEnabled() {
        return direct.isErrorEnabled();
    }

    @Override
    protected String getFullyQualifiedCallerName() {
        return null;
    }

    @Override
    protected void handleNormalizedLoggingCall(
            Level level, Marker marker, String pattern, Object[] arguments, Throwable thrown) {
        QueuedLog log = logOfCaller.get();
        if (log == null) {
            direct.atLevel(level).setCause(thrown).log(MessageFormatter.basicArrayFormat(pattern, arguments));
            return;
        }
        long timeMs = System.currentTimeMillis();
        Object[] values = snapshotOf(arguments);
        log.writeLater(() -> format(timeMs, level, MessageFormatter.basicArrayFormat(pattern, values), thrown));
    }

    /** What the caller might change afterwards becomes text now. */
    private static Object[] snapshotOf(Object[] arguments) {
        Object[] values = new Object[arguments == null ? 0 : arguments.length];
        for (int i = 0; i < values.length; i++) {
            values[i] = arguments[i];
            if (!(values[i] instanceof String || values[i] instanceof Long || values[i] instanceof Integer)) {
                values[i] = MessageFormatter.basicArrayFormat("{}", new Object[] {values[i]});
            }
        }
        return values;
    }

    private String format(long timeMs, Level level, String message, Throwable thrown) {
        StringWriter text = new StringWriter();
        PrintWriter out = new PrintWriter(text);
        String shortName = name.substring(name.lastIndexOf('.') + 1);
        out.println(String.join(" ", TIME.format(Instant.ofEpochMilli(timeMs)), level.name(), shortName, "-", message));
        if (thrown != null) {
            thrown.printStackTrace(out);
        }
        return text.toString();
    }
}
