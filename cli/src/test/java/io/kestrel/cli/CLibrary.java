package io.kestrel.cli;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** The release's C library, built with sanitizers and installed as a user would, and the programs that the tests link with it. */
record CLibrary(Path folder) {
    private static final String SANITIZE = "-g -fsanitize=address,undefined -fno-sanitize-recover=all";

    /** The driver finds the library with pkg-config. */
    static CLibrary build() {
        CLibrary library = new CLibrary(ProcessCluster.temporaryFolder());
        library.shell("tar xf \"$1\" --strip-components=1 --wildcards '*/c/*'", System.getProperty("kestrel.release"));
        library.shell("""
                cmake -S c -B library -DKESTREL_EXAMPLES=OFF -DCMAKE_INSTALL_LIBDIR=lib -DCMAKE_C_FLAGS="$1"
                cmake --build library --parallel 4
                cmake --install library --prefix "$PWD/installed"
                cc $1 c/test/driver.c -o driver $(PKG_CONFIG_PATH=installed/lib/pkgconfig pkg-config --cflags --libs kestrel)
                """, SANITIZE);
        return library;
    }

    /** The examples find the library with CMake's find_package. */
    CLibrary withExamples() {
        shell("""
                cmake -S c/examples -B examples -DCMAKE_PREFIX_PATH="$PWD/installed" -DCMAKE_CXX_FLAGS="$1"
                cmake --build examples --parallel 2
                """, SANITIZE);
        return this;
    }

    /** Builds {@code confined-COMPILER}. It has no sanitizers, which lock no memory and need glibc. */
    void buildConfined(String compiler) {
        shell("$1 -Wall -Werror -pthread -Ic/include c/src/*.c c/test/confined.c -o confined-$1", compiler);
    }

    /** Starts {@code driver}, or one of the {@code examples}. */
    Run run(String program, Object... arguments) {
        return runUnder(List.of(), program, arguments);
    }

    /** As {@link #run}, by way of that command. */
    Run runUnder(List<String> wrapper, String program, Object... arguments) {
        List<String> words = Stream.of(arguments).map(String::valueOf).toList();
        // A run's files are named after its second word, which must therefore be no path.
        Stream<String> start = Stream.of(
                        List.of("env", "--"),
                        wrapper,
                        List.of(folder.resolve(program).toString()))
                .flatMap(List::stream);
        return new Run(
                folder, new ProcessBuilder(Stream.concat(start, words.stream()).toList()));
    }

    private void shell(String script, String argument) {
        new Run(folder, new ProcessBuilder("sh", "-ec", script, "sh", argument).directory(folder.toFile())).succeeds();
    }
}
