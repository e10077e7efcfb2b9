package io.kestrel.log.os;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A program with a supplementary group, in a user namespace that maps only its own user and group. */
@Tag("slow")
class UserNamespaceTest {
    private static final int STRANGER = 4242;

    @Test
    void strangersFolderIsNotTrustedThoughItsGroupReadsAsOneOfTheProgramsOwn(@TempDir Path parent) throws IOException {
        assumeTrue(inNamespace(List.of("echo", "works")).equals("works"), "needs root, and user namespaces");
        Path own = Files.createDirectory(parent.resolve("own"));
        Path planted = Files.createDirectory(parent.resolve("planted"));
        for (Path folder : List.of(own, planted)) {
            Files.setAttribute(folder, "unix:mode", 0b111_101_101);
        }
        Files.setAttribute(planted, "unix:uid", STRANGER);
        Files.setAttribute(planted, "unix:gid", STRANGER);
        List<String> java =
                new ArrayList<>(List.of(ProcessHandle.current().info().command().orElseThrow()));
        java.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
        java.addAll(List.of(
                "-cp",
                System.getProperty("java.class.path"),
                Inside.class.getName(),
                own.toString(),
                planted.toString()));

        assertThat(inNamespace(java)).endsWith("true false");
    }

    private static String inNamespace(List<String> command) throws IOException {
        List<String> words = new ArrayList<>(List.of("env", "setpriv", "--groups=4343", "unshare", "-r"));
        words.addAll(command);
        Process process = new ProcessBuilder(words).redirectErrorStream(true).start();
        return new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8).strip();
    }

    /** The part that runs in the namespace. */
    static final class Inside {
        private Inside() {}

        static void main(String[] folders) throws IOException {
            for (String folder : folders) {
                System.out.print(new SharedFolder(Path.of(folder)).isTrusted() + " ");
            }
        }
    }
}
