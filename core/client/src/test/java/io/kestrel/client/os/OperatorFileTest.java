package io.kestrel.client.os;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.kestrel.log.MemberList;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Key;
import io.kestrel.transport.ReadLimit;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HexFormat;
import java.util.SplittableRandom;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OperatorFileTest {
    private static final Key NODE_KEY = Key.found(1, new SplittableRandom(1));

    @TempDir
    Path folder;

    @Test
    void everyChangeOfANameSyncsItsFolder() throws IOException {
        Path events = folder.resolve("events.jfr");
        try (Recording recording = new Recording()) {
            recording.enable("jdk.FileForce").withoutThreshold();
            recording.start();
            OperatorFile.replace(folder.resolve("a"), new byte[1], OperatorFile.Access.PUBLIC);
            OperatorFile.create(folder.resolve("b"));
            OperatorFile.appendLine(folder.resolve("c"), "line");
            OperatorFile.rename(folder.resolve("c"), folder.resolve("d"));
            OperatorFile.delete(folder.resolve("a"));
            recording.dump(events);
        }

        assertThat(RecordingFile.readAllEvents(events))
                .filteredOn(event -> Path.of(event.getString("path")).endsWith(folder.getFileName()))
                .hasSize(5);
    }

    @Test
    void rewrittenKeyKeepsItsLinkAndItsGroupsRightsButIsClosedToOthers() throws IOException {
        Path real = Files.createFile(folder.resolve("real.key"));
        Files.setPosixFilePermissions(real, PosixFilePermissions.fromString("r--r--r--"));
        Path link = Files.createSymbolicLink(folder.resolve("node.key"), real);

        KeyFile.write(link, NODE_KEY);

        assertThat(link).isSymbolicLink();
        assertThat(KeyFile.read(real).grant()).isEqualTo(NODE_KEY.grant());
        assertThat(Files.getPosixFilePermissions(real)).isEqualTo(PosixFilePermissions.fromString("r--r-----"));
    }

    @Test
    void keyThatRootRewritesKeepsItsOwnerAndGroup() throws IOException {
        Path file = Files.createFile(folder.resolve("node.key"));
        assumeTrue(Files.getAttribute(file, "unix:uid").equals(0), "only root can give a file away");
        Files.setAttribute(file, "unix:uid", 4321);
        Files.setAttribute(file, "unix:gid", 4322);

        KeyFile.write(file, NODE_KEY);

        assertThat(Files.readAttributes(file, "unix:uid,gid"))
                .containsEntry("uid", 4321)
                .containsEntry("gid", 4322);
    }

    @Test
    void rewrittenKeyKeepsItsAcl() throws Throwable {
        Path file = Files.createFile(folder.resolve("node.key"));
        // Version 2; then user::rw-, user:60001:r--, group::---, mask::r-- and other::---.
        byte[] acl = HexFormat.of()
                .parseHex("02000000" + "01000600ffffffff" + "0200040061ea0000" + "04000000ffffffff" + "10000400ffffffff"
                        + "20000000ffffffff");
        assumeTrue(callOnAcl("setxattr", file, acl) == 0, "this file system has no ACLs");

        KeyFile.write(file, NODE_KEY);

        byte[] kept = new byte[acl.length];
        assertThat(callOnAcl("getxattr", file, kept)).isEqualTo(acl.length);
        assertThat(kept).isEqualTo(acl);
    }

    /** Java has no view of POSIX ACLs. The last argument is setxattr's flags, which getxattr ignores. */
    @SuppressWarnings("restricted")
    private static int callOnAcl(String function, Path file, byte[] value) throws Throwable {
        Linker linker = Linker.nativeLinker();
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment buffer = arena.allocateFrom(JAVA_BYTE, value);
            int result = (int) linker.downcallHandle(
                            linker.defaultLookup().findOrThrow(function),
                            FunctionDescriptor.of(JAVA_INT, ADDRESS, ADDRESS, ADDRESS, JAVA_LONG, JAVA_INT))
                    .invokeExact(
                            arena.allocateFrom(file.toString()),
                            arena.allocateFrom("system.posix_acl_access"),
                            buffer,
                            buffer.byteSize(),
                            0);
            buffer.asByteBuffer().get(value);
            return result;
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "nodes = [ # LD4 [rack 1]\nNODES\n]\n[settings]\n",
                "\"nodes\" = [NODES] # LD4 [rack 1]",
                "# added = [] LD4 [rack 1]\r\nnodes = [NODES]\r\n",
                "nodes = [NODES] # LD4 [rack 1]\n'added' = [ # none [yet]\n]\n"
            })
    void memberIsAddedToAClusterFileHoweverItIsWritten(String lines) throws IOException {
        Path file = folder.resolve(ClusterFile.NAME);
        String nodes = "'127.0.0.1:7400', '127.0.0.1:7420', '127.0.0.1:7440'";
        Files.writeString(file, "\uFEFFid = '0000000000000001'\n" + lines.replace("NODES", nodes));

        ClusterFile.writeAdded(file, MemberList.ofFounders(3).withListed(3, "127.0.0.1:7460"));

        assertThat(ClusterFile.read(file).ids()).containsExactly(0, 1, 2, 3);
        assertThat(Files.readString(file)).contains("LD4 [rack 1]");
    }

    @Test
    void topicsOfNineteenDigitsReadBackAsTheyWereWritten() {
        Path file = folder.resolve("reader.key");
        ReadLimit topics = new ReadLimit(4_702_127_774_209_548_320L, Long.MAX_VALUE, false);
        Grant grant = new Grant(7, Grant.Role.SUBSCRIBE, 0, 0, topics);

        KeyFile.write(file, NODE_KEY.issue(grant));

        assertThat(KeyFile.read(file).grant()).isEqualTo(grant);
    }
}
