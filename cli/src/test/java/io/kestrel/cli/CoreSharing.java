package io.kestrel.cli;

import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.ClassDescriptor;
import org.junit.jupiter.api.ClassOrderer;
import org.junit.jupiter.api.ClassOrdererContext;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.BeforeEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.platform.commons.support.AnnotationSupport;

/**
 * Shares the host among tests of real processes that run at once. Most of a short-lived node's processor time goes into
 * starting and compiling. So unless a test is {@link AsInProduction}, its programs compile little, use the collector that
 * starts soonest, and yield to those that are. Classes that take longest start first.
 */
public final class CoreSharing implements BeforeAllCallback, BeforeEachCallback, ClassOrderer {
    private static final String THRIFTY_FLAGS =
            "-XX:TieredStopAtLevel=1 -XX:CICompilerCount=1 -XX:-AlwaysPreTouch " + ClassArchive.COLLECTOR
                    + " -XX:CompileCommand=quiet -XX:CompileCommand=CompileThresholdScaling,io.kestrel.*::*,1.0";

    /** Each has a test of about a minute, which would otherwise end the run with the other cores idle. */
    private static final List<Class<?>> LONG = List.of(
            BackupIT.class,
            EavesdropperIT.class,
            KeyChangesIT.class,
            ListOfStoresIT.class,
            RecoveryAfterRaiseIT.class,
            RenewedKeyIT.class,
            RollingUpgradeIT.class,
            ServiceRestoreIT.class);

    /** Ahead of the simulator's threads, which have the lowest priority of all. */
    private static final List<String> YIELDING = List.of("nice", "-n", "6");

    /** Threads that a test starts inherit this. */
    private static final ThreadLocal<Boolean> IS_THRIFTY = new InheritableThreadLocal<>();

    static void setFlags(ProcessBuilder launcher) {
        if (Boolean.TRUE.equals(IS_THRIFTY.get())) {
            launcher.environment().put("KESTREL_JAVA_OPTS", THRIFTY_FLAGS);
        }
    }

    /** Once the test has had its say on the jar and the flags. */
    static void offerArchive(ProcessBuilder program) {
        if (Boolean.TRUE.equals(IS_THRIFTY.get())) {
            ClassArchive.offerTo(program);
        }
    }

    /** For a program that is started without the launcher. */
    static String compilerFlag() {
        return "-XX:TieredStopAtLevel=" + (Boolean.TRUE.equals(IS_THRIFTY.get()) ? 1 : 4);
    }

    static List<String> withPriority(List<String> command) {
        return Boolean.TRUE.equals(IS_THRIFTY.get())
                ? Stream.concat(YIELDING.stream(), command.stream()).toList()
                : command;
    }

    @Override
    public void beforeAll(ExtensionContext context) {
        IS_THRIFTY.set(!AnnotationSupport.isAnnotated(context.getRequiredTestClass(), AsInProduction.class)
                && !AnnotationSupport.isAnnotated(context.getTestMethod(), AsInProduction.class));
        if (IS_THRIFTY.get()) {
            ClassArchive.makeIfStale();
        }
    }

    @Override
    public void beforeEach(ExtensionContext context) {
        beforeAll(context);
    }

    @Override
    public void orderClasses(ClassOrdererContext context) {
        context.getClassDescriptors()
                .sort(Comparator.comparingInt(CoreSharing::rank).thenComparing(ClassDescriptor::getDisplayName));
    }

    private static int rank(ClassDescriptor test) {
        return test.isAnnotated(OneAtATime.class) ? 0 : LONG.contains(test.getTestClass()) ? 1 : 2;
    }
}
