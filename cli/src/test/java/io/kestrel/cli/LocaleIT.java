package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** The shell spells the folders' names in bytes, so these tests do not depend on this JVM's own locale. */
class LocaleIT {
    private static final String ACCENT_IN_UTF_8 = "b\\303\\266rse";
    private static final String ACCENT_IN_LATIN_1 = "b\\366rse";

    @Test
    void accentedFolderIsUsedWhenThereIsNoLocale() {
        try (ProcessCluster cluster = ProcessCluster.planned(3)) {
            String commands = "$0 format --id 0 --data a && $0 format --id 1 --data $PWD/b && ls a/ballot b/ballot";

            assertThat(runIn(cluster, ACCENT_IN_UTF_8, commands).succeeds().stdout())
                    .contains("a/ballot", "b/ballot");
        }
    }

    @Test
    void folderWhoseNameCannotBeDecodedIsRefused() {
        try (ProcessCluster cluster = ProcessCluster.planned(3)) {
            runIn(cluster, ACCENT_IN_LATIN_1, "$0 format --id 0 --data a").failsWith(1, "locale", "UTF-8");
        }
    }

    @Test
    void numbersHaveAsciiDigitsUnderALocaleWithOthers() {
        try (ProcessCluster cluster = ProcessCluster.planned(3)) {
            cluster.environment.put("KESTREL_JAVA_OPTS", "-Duser.language=ar -Duser.country=EG");

            assertThat(cluster.run("doctor", "--data", cluster.data(0))
                            .succeeds()
                            .stdout())
                    .containsPattern("median \\d+ us|in memory");
        }
    }

    /** In the commands, {@code $0} is the launcher. */
    private static Run runIn(ProcessCluster cluster, String folder, String commands) {
        String script = "d=$PWD/$(printf '" + folder + "'); trap 'rm -r \"$d\"' EXIT; mkdir \"$d\"; cd \"$d\"; IFS=; ";
        ProcessBuilder shell =
                new ProcessBuilder("sh", "-c", script + commands, System.getProperty("kestrel.launcher"));
        shell.environment().put("LC_ALL", "POSIX");
        shell.environment().put("KESTREL_CLUSTER", cluster.file.toString());
        return new Run(cluster.folder, shell.directory(cluster.folder.toFile()));
    }
}
