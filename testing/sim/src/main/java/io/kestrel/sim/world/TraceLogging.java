package io.kestrel.sim.world;

import java.util.ArrayList;
import java.util.List;
import org.slf4j.ILoggerFactory;
import org.slf4j.IMarkerFactory;
import org.slf4j.Marker;
import org.slf4j.event.Level;
import org.slf4j.helpers.BasicMarkerFactory;
import org.slf4j.helpers.LegacyAbstractLogger;
import org.slf4j.helpers.MessageFormatter;
import org.slf4j.helpers.NOPMDCAdapter;
import org.slf4j.spi.MDCAdapter;
import org.slf4j.spi.SLF4JServiceProvider;

/** Sends what the code under test logs to the trace of the world that runs on the same thread. */
public final class TraceLogging implements SLF4JServiceProvider {
    private static final ThreadLocal<World> WORLD = new ThreadLocal<>();

    private static final ThreadLocal<List<String>> WARNINGS = new ThreadLocal<>();

    /** Made by SLF4J. */
    public TraceLogging() {}

    /** Has an effect only before anything has asked for a logger. */
    public static void install() {
        System.setProperty("slf4j.internal.verbosity", "WARN");
        System.setProperty("slf4j.provider", TraceLogging.class.getName());
    }

    public static void sendTo(World world) {
        WORLD.set(world);
        WARNINGS.remove();
    }

    /** The list gets each warning that is logged on this thread from now on, until it has another world. */
    public static List<String> collectWarnings() {
        WARNINGS.set(new ArrayList<>());
        return WARNINGS.get();
    }

    @Override
    public ILoggerFactory getLoggerFactory() {
        return name -> new TraceLogger();
    }

    @Override
    public IMarkerFactory getMarkerFactory() {
        return new BasicMarkerFactory();
    }

    @Override
    public MDCAdapter getMDCAdapter() {
        return new NOPMDCAdapter();
    }

    @Override
    public String getRequestedApiVersion() {
        return "2.0";
    }

    @Override
    public void initialize() {}

    private static final class TraceLogger extends LegacyAbstractLogger {
        private static final long serialVersionUID = 1;

        @Override
        public boolean isTraceEnabled() {
            return WORLD.get() != null && WORLD.get().isTraced();
        }

        @Override
        public boolean isDebugEnabled() {
            return isTraceEnabled();
        }

        @Override
        public boolean isInfoEnabled() {
            return isTraceEnabled();
        }

        @Override
        public boolean isWarnEnabled() {
            return isTraceEnabled() || WARNINGS.get() != null;
        }

        @Override
        public boolean isErrorEnabled() {
            return isTraceEnabled();
        }

        @Override
        protected String getFullyQualifiedCallerName() {
            return null;
        }

        @Override
        protected void handleNormalizedLoggingCall(
                Level level, Marker marker, String pattern, Object[] arguments, Throwable cause) {
            String line = MessageFormatter.basicArrayFormat(pattern, arguments);
            if (level == Level.WARN && WARNINGS.get() != null) {
                WARNINGS.get().add(line);
            }
            WORLD.get().note("%s %s%s", level, line, cause == null ? "" : ": " + cause);
        }
    }
}
