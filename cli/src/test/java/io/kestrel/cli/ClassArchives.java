package io.kestrel.cli;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.agrona.IoUtil;

/**
 * The JVM's archives of the classes that {@code kestrel.jar} loads, which halve the cost of starting a program. They are
 * made beside the jar, from a short run of the common verbs. Each collector needs its own. See journal/ci-time.md.
 */
final class ClassArchives {
    private static final String OPTIONS = "KESTREL_JAVA_OPTS";
    private static final String JAR = System.getenv("KESTREL_JAR");
    private static final Path SERIAL = Path.of(JAR + ".serial.jsa");
    private static final Path ZGC = Path.of(JAR + ".zgc.jsa");
    private static final Set<String> SERVERS = Set.of("node", "relay");

    /** Their programs would inherit an archive that was made for another collector. */
    private static final Set<String> STARTING_OTHERS = Set.of("dev", "demo", "bench", "chaos", "sim");

    private static volatile boolean areMade;

    private ClassArchives() {}

    /** Does nothing unless that runs a verb of this build through the launcher. */
    static void offerTo(ProcessBuilder program) {
        List<String> words = program.command();
        Map<String, String> environment = program.environment();
        if (areMade
                && words.getFirst().equals(System.getProperty("kestrel.launcher"))
                && JAR.equals(environment.get("KESTREL_JAR"))
                && !STARTING_OTHERS.contains(words.get(1))) {
            String options = environment.getOrDefault(OPTIONS, "");
            boolean usesZgc = SERVERS.contains(words.get(1)) && !options.contains("+UseSerialGC");
            environment.put(OPTIONS, options + " -XX:SharedArchiveFile=" + (usesZgc ? ZGC : SERIAL));
        }
    }

    static synchronized void makeIfStale() {
        if (!areMade && (isStale(SERIAL) || isStale(ZGC))) {
            Path folder = ProcessCluster.temporaryFolder();
            try {
                Path classes = Files.write(folder.resolve("classes"), classesOfAShortRun(folder));
                try (Run serial = dump(classes, SERIAL, "-XX:+UseSerialGC", "-XX:+AOTClassLinking");
                        Run zgc = dump(classes, ZGC, "-XX:+UseZGC")) {
                    serial.succeeds();
                    zgc.succeeds();
                }
                for (Path archive : List.of(SERIAL, ZGC)) {
                    Files.move(folder.resolve(archive.getFileName()), archive, StandardCopyOption.REPLACE_EXISTING);
                }
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            } finally {
                IoUtil.delete(folder.toFile(), false);
            }
        }
        areMade = true;
    }

    private static boolean isStale(Path archive) {
        return archive.toFile().lastModified() <= new File(JAR).lastModified();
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

    private static Run dump(Path classes, Path archive, String... flags) {
        List<String> command = new ArrayList<>(List.of(
                System.getProperty("java.home") + "/bin/java",
                "-Xshare:dump",
                "-XX:SharedClassListFile=" + classes,
                "-XX:SharedArchiveFile=" + classes.resolveSibling(archive.getFileName()),
                "--class-path=" + JAR));
        command.addAll(List.of(flags));
        return new Run(classes.getParent(), new ProcessBuilder(command));
    }
}
