package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import org.junit.jupiter.api.Test;

/** A killed process loses no writes, so only holding up the real system call shows that an acknowledgment waits for it. */
@AsInProduction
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
        try (ProcessCluster cluster = ProcessCluster.planned(3)) {
            Path flag = found(cluster);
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

    /** The followers still answer heartbeats, so the leader appends the fence, which is committed once the syncs go on. */
    @Test
    void aSoupBinTcpLoginWhoseFenceMayYetBeCommittedIsNotRejected() throws IOException {
        try (ProcessCluster cluster = ProcessCluster.planned(3, "election_timeout=1s")) {
            Path flag = found(cluster);
            Path key = Files.createDirectory(cluster.folder.resolve("users")).resolve("gw.key");
            cluster.run("key", "add", "--role=publish", "--client=1", "--out", key)
                    .succeeds();
            String password =
                    cluster.run("key", "password", key).succeeds().stdout().strip();
            int port = ProcessCluster.freePorts(2);
            cluster.run("relay", "--json", "--listen=127.0.0.1:" + port, "--soup=127.0.0.1:" + (port + 1))
                    .awaitJson(1);

            Files.createFile(flag);
            try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port + 1)) {
                String login = String.format(Locale.ROOT, "\0/L%-6s%-10s%10d%20d", "gw", password, 1, 1);
                socket.getOutputStream().write(login.getBytes(StandardCharsets.US_ASCII));

                assertThat(new String(socket.getInputStream().readAllBytes(), StandardCharsets.US_ASCII))
                        .contains("+unknown 1: ")
                        .endsWith("may have been fenced.");
            } finally {
                Files.delete(flag);
            }
        }
    }

    /** Returns the file that holds every sync up while it exists. */
    private static Path found(ProcessCluster cluster) throws IOException {
        assumeTrue(Files.isExecutable(GCC), "needs gcc");
        Path source = Files.writeString(cluster.folder.resolve("hold.c"), LIBRARY);
        Path library = cluster.folder.resolve("hold.so");
        ProcessBuilder gcc = new ProcessBuilder("" + GCC, "-shared", "-fPIC", "-o", "" + library, "" + source, "-ldl");
        assumeTrue(new Run(cluster.folder, gcc).exitCode() == 0, "needs glibc's headers");
        Path flag = cluster.folder.resolve("held");
        cluster.environment.put("LD_PRELOAD", library.toString());
        cluster.environment.put("HOLD_SYNCS_WHILE", flag.toString());
        cluster.found();
        return flag;
    }
}
