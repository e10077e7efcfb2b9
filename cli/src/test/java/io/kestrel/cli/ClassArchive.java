package io.kestrel.cli;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.agrona.IoUtil;

/**
 * The JVM's archive of the classes that {@code kestrel.jar} loads, which halves the cost of starting a program. It is made
 * beside the jar, from a short run of the common verbs. Tests that are {@link AsInProduction} go without. See journal/ci-time.md.
 */
final class ClassArchive {
    static final String COLLECTOR = "-XX:+UseSerialGC";

    private static final String OPTIONS = "KESTREL_JAVA_OPTS";
    private static final String JAR = System.getenv("KESTREL_JAR");
    private static final Path FILE = Path.of(JAR + ".jsa");

    private static volatile boolean isMade;

    private ClassArchive() {}

    /** Does nothing unless that runs a verb of this build through the launcher, with the collector of the archive. */
    static void offerTo(ProcessBuilder program) {
        List<String> words = program.command();
        Map<String, String> environment = program.environment();
        if (isMade
                && words.getFirst().equals(System.getProperty("kestrel.launcher"))
                && JAR.equals(environment.get("KESTREL_JAR"))
                && environment.getOrDefault(OPTIONS, "").contains(COLLECTOR)) {
            environment.merge(OPTIONS, " -XX:SharedArchiveFile=" + FILE, String::concat);
        }
    }

    static synchronized void makeIfStale() {
        if (!isMade && FILE.toFile().lastModified() <= new File(JAR).lastModified()) {
            Path folder = ProcessCluster.temporaryFolder();
            try {
                Path classes = Files.write(folder.resolve("classes"), classesOfAShortRun(folder));
                ProcessBuilder dump = new ProcessBuilder(
                        System.getProperty("java.home") + "/bin/java",
                        "-Xshare:dump",
                        COLLECTOR,
                        "-XX:+AOTClassLinking",
                        "-XX:SharedClassListFile=" + classes,
                        "-XX:SharedArchiveFile=" + folder.resolve("archive"),
                        "--class-path=" + JAR);
                try (Run run = new Run(folder, dump)) {
                    run.succeeds();
                }
                Files.move(folder.resolve("archive"), FILE, StandardCopyOption.REPLACE_EXISTING);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            } finally {
                IoUtil.delete(folder.toFile(), false);
            }
        }
        isMade = true;
    }

    private static Set<String> classesOfAShortRun(Path folder) throws IOException {
        Path lists = Files.createDirectory(folder.resolve("lists"));
        try (ProcessCluster cluster = ProcessCluster.planned(3, "cold_store=" + folder.resolve("cold"))) {
            cluster.environment.put(OPTIONS, "-XX:TieredStopAtLevel=1 -XX:DumpLoadedClassList=" + lists + "/%p");
            Files.createDirectory(folder.resolve("cold"));
            cluster.found();
            List.of(
                            cluster.pub(("x".repeat(999) + "\n").repeat(3000), "--client=1"),
                            cluster.run("sub", "--json", "--from=start", "--to-end"),
                            cluster.run("key", "add", "--role=subscribe", "--out", folder.resolve("reader.key")),
                            cluster.run("status", "--json"))
                    .forEach(Run::succeeds);
            cluster.run("verify").succeeds();
        }
        Set<String> classes = new LinkedHashSet<>();
        for (File list : lists.toFile().listFiles()) {
            // A node that was killed may have left half a line. Numbers and other loaders' classes do not carry over.
            String text = Files.readString(list.toPath());
            text.substring(0, text.lastIndexOf('\n') + 1)
                    .lines()
                    .filter(line -> !line.startsWith("#") && !line.contains(" source: "))
                    .forEach(line -> classes.add(line.replaceFirst(" id: \\d+", "")));
        }
        return classes;
    }
}
