package io.kestrel.checks;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.belongToAnyOf;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.kestrel.client.Cluster;
import io.kestrel.client.KestrelException;
import io.kestrel.client.Setting;
import io.kestrel.client.Settings;
import io.kestrel.client.SettingsBuilder;
import io.kestrel.client.Via;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The rules that let the simulator run the real code, and a reader take the modules one at a time. */
class ArchitectureTest {
    private static final Map<String, List<String>> MAY_USE = Map.of(
            "log",
            List.of(),
            "transport",
            List.of("log"),
            "archive",
            List.of("log"),
            "consensus",
            List.of("log"),
            "client",
            List.of("log", "transport"),
            "service",
            List.of("log", "transport", "client"),
            "server",
            List.of("log", "transport", "archive", "consensus", "client"));

    private static final JavaClasses ALL = new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            .importPackages("io.kestrel");

    /** The plain client exists to give ordinary code a thread of its own, so it is no protocol. */
    private static final DescribedPredicate<JavaClass> PLAIN_CLIENT = DescribedPredicate.describe(
            "the plain client",
            type -> type.getName()
                    .matches(
                            "io\\.kestrel\\.client\\.(Kestrel|Gateway|GatewayWorker|Subscription|SubscriptionGroup)(\\$.*)?"));

    private static final DescribedPredicate<JavaClass> CLIENT_VALUES = belongToAnyOf(
            Cluster.class, Settings.class, Setting.class, SettingsBuilder.class, KestrelException.class, Via.class);

    private static final DescribedPredicate<JavaClass> PROTOCOL = resideInAnyPackage(MAY_USE.keySet().stream()
                    .filter(module -> !module.equals("service"))
                    .map(ArchitectureTest::packageOf)
                    .toArray(String[]::new))
            .and(DescribedPredicate.not(resideInAPackage("..os..")))
            .and(DescribedPredicate.not(PLAIN_CLIENT));

    private static final String AMBIENT = String.join(
            "|",
            "java\\.lang\\.System\\.(nanoTime|currentTimeMillis|getenv|getProperty)\\(.*",
            "java\\.time\\.\\w+\\.(now|system\\w*)\\(.*",
            "java\\.lang\\.(Strict)?Math\\.random\\(\\)",
            "java\\.util\\.(Splittable)?Random\\.<init>\\(\\)",
            "java\\.util\\.(UUID\\.randomUUID\\(\\)|Collections\\.shuffle\\(java\\.util\\.List\\))",
            "java\\.util\\.random\\.RandomGenerator\\.(getDefault|of)\\(.*",
            "java\\.util\\.concurrent\\.CompletableFuture\\.\\w+Async\\(.*",
            ".*\\.(parallel|parallelStream|sleep)\\(.*");

    @Test
    void dependenciesPointOneWay() {
        MAY_USE.forEach((module, used) -> {
            DescribedPredicate<JavaClass> forbidden =
                    resideInAPackage("io.kestrel..").and(DescribedPredicate.not(resideInAPackage(packageOf(module))));
            for (String other : used) {
                forbidden = forbidden.and(DescribedPredicate.not(resideInAPackage(packageOf(other))));
            }
            noClasses()
                    .that()
                    .resideInAPackage(packageOf(module))
                    .should()
                    .dependOnClassesThat(forbidden)
                    .check(ALL);
        });
    }

    /**
     * The client's documented types must stay in its root package, though the parts behind that API use some of them. Those
     * are plain values, so a dependency on one is not counted.
     */
    @Test
    void packagesFormNoCycle() {
        slices().matching("io.kestrel.(**)")
                .should()
                .beFreeOfCycles()
                .ignoreDependency(DescribedPredicate.alwaysTrue(), CLIENT_VALUES)
                .check(ALL);
        noClasses()
                .that(CLIENT_VALUES)
                .should()
                .dependOnClassesThat(resideInAPackage("io.kestrel.client..")
                        .and(DescribedPredicate.not(CLIENT_VALUES.onResultOf(JavaClass::getBaseComponentType))))
                .check(ALL);
    }

    @Test
    void protocolTouchesNoSocketFileOrThread() {
        noClasses()
                .that(PROTOCOL)
                .should()
                .dependOnClassesThat(resideInAnyPackage(
                                "io.kestrel..os..",
                                "java.net..",
                                "java.nio.file..",
                                "java.nio.channels..",
                                "java.lang.foreign..",
                                "java.util.concurrent.locks..")
                        .or(PLAIN_CLIENT)
                        .or(JavaClass.Predicates.assignableTo(Thread.class))
                        .or(JavaClass.Predicates.assignableTo(java.util.concurrent.Executor.class))
                        .or(belongToAnyOf(
                                java.io.File.class,
                                java.io.RandomAccessFile.class,
                                java.io.FileInputStream.class,
                                java.io.FileOutputStream.class,
                                java.util.Timer.class)))
                .check(ALL);
    }

    @Test
    void protocolIsHandedItsTimeAndItsChance() {
        noClasses()
                .that(PROTOCOL)
                .should()
                .accessTargetWhere(DescribedPredicate.<JavaAccess<?>>describe(
                        "it is the system's clock, an unseeded random or another thread",
                        access -> access.getTarget().getFullName().matches(AMBIENT)))
                .orShould()
                .dependOnClassesThat()
                .haveNameMatching(".*\\.(SecureRandom|ThreadLocalRandom|System\\w*Clock|OffsetEpochNanoClock)")
                .check(ALL);
    }

    private static String packageOf(String module) {
        return "io.kestrel." + module + "..";
    }
}
