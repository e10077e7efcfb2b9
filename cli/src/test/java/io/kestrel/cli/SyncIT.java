package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** A killed process loses no writes, so only holding up the real system call shows that an acknowledgment waits for it. */
@Light
class SyncIT {
    private static final Path GCC = Path.of("/usr/bin/gcc");

    /** Kestrel finds libc's functions with {@code dlsym}, so that is what a preloaded library must replace. */
    private static final String LIBRARY = """
            #define _GNU_SOURCE
            #include <dlfcn.h>
            #include <stdlib.h>
            #include <string.h>
            #include <unistd.h>

            static int held_sync(int descriptor) {
                while (access(getenv("HOLD_SYNCS_WHILE"), F_OK) == 0) usleep(1000);
                return fdatasync(descriptor);
            }

            void *dlsym(void *library, const char *name) {
                const char *versions[] = {"GLIBC_2.34", "GLIBC_2.17", "GLIBC_2.2.5"};
                void *(*real)(void *, const char *) = NULL;
                for (int i = 0; i < 3 && !real; i++) real = dlvsym(RTLD_NEXT, "dlsym", versions[i]);
                return strcmp(name, "fdatasync") == 0 ? (void *) held_sync : real(library, name);
            }
            """;

    @Test
    void nothingIsAcknowledgedOrDeliveredUntilTheKernelHasSyncedIt() throws IOException {
        assumeTrue(Files.isExecutable(GCC), "needs gcc");
        try (ProcessCluster cluster = ProcessCluster.planned(3)) {
            Path source = Files.writeString(cluster.folder.resolve("hold.c"), LIBRARY);
            Path library = cluster.folder.resolve("hold.so");
            ProcessBuilder gcc =
                    new ProcessBuilder("" + GCC, "-shared", "-fPIC", "-o", "" + library, "" + source, "-ldl");
            assumeTrue(new Run(cluster.folder, gcc).exitCode() == 0, "needs glibc's headers");
            Path flag = cluster.folder.resolve("held");
            cluster.environment.put("LD_PRELOAD", library.toString());
            cluster.environment.put("HOLD_SYNCS_WHILE", flag.toString());
            cluster.found();
            Run sub = cluster.run("sub", "--json", "--from=start");
            Run pub = cluster.run("pub", "--json", "--client=1", "--timeout=60s");
            pub.type("before\n").awaitJson(1);
            sub.awaitJson(1);

            Files.createFile(flag);
            pub.type("during\n");
            // It takes its timeout to fail, which is how long the others are watched.
            cluster.pub("other\n", "--client=2", "--timeout=2s").failsWith(1, "kestrel: ");

            assertThat(pub.json()).hasSize(1);
            assertThat(sub.json()).hasSize(1);
            Files.delete(flag);
            assertThat(pub.awaitJson(2).getLast().get("outcome").asText()).isEqualTo("sequenced");
        }
    }
}
