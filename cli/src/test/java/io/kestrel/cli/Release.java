package io.kestrel.cli;

import io.kestrel.cli.process.Termination;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The release's tarball in a folder, run with nothing but bash and a JDK. */
record Release(Path folder) {
    void unpack() throws IOException {
        String archive = System.getProperty("kestrel.release");
        new Run(folder, new ProcessBuilder("tar", "xf", archive, "--strip-components=1", "-C", folder.toString()))
                .succeeds();
        Path bin = Files.createDirectory(folder.resolve("bin"));
        for (String tool : List.of("bash", "readlink")) {
            Files.createSymbolicLink(bin.resolve(tool), Path.of("/bin", tool));
        }
    }

    Run run(String... arguments) {
        ProcessBuilder builder = new ProcessBuilder(
                Stream.concat(Stream.of(folder.resolve("kestrel").toString()), Stream.of(arguments))
                        .toList());
        builder.environment().clear();
        builder.environment()
                .putAll(Map.of(
                        "PATH", folder.resolve("bin").toString(),
                        "HOME", folder.toString(),
                        "JAVA_HOME", System.getProperty("java.home")));
        builder.environment().put(Termination.STOP_AT_EOF, "1");
        return new Run(folder, builder.directory(folder.toFile()));
    }
}
