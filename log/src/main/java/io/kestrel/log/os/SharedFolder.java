package io.kestrel.log.os;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Who may use a folder of shared memory. Its parent is usually open to all, so anyone could have planted it. It is
 * trusted if it is this user's, or if its owner has shared it with one of this user's groups.
 */
record SharedFolder(Path path) {
    private static final int GROUP_READS = 0b000_100_000;
    private static final int GROUP_WRITES = 0b000_010_000;
    private static final int OTHERS_WRITE = 0b000_000_010;
    private static final int MAX_GROUPS = 65_536;
    private static final LibcFunction GETEUID = LibcFunction.named("geteuid");
    private static final LibcFunction GETEGID = LibcFunction.named("getegid");
    private static final LibcFunction GETGROUPS = LibcFunction.named("getgroups");

    void makeOrRefuse() throws IOException {
        if (!Files.exists(path, LinkOption.NOFOLLOW_LINKS)) {
            Files.createDirectories(
                    path, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        }
        if (!isTrusted()) {
            throw new IOException(path + " is open to other users or belongs to one; remove it, or have its owner share"
                    + " it with your group only");
        }
    }

    boolean isTrusted() throws IOException {
        if (!Files.isDirectory(path, LinkOption.NOFOLLOW_LINKS) || (attribute("mode") & OTHERS_WRITE) != 0) {
            return false;
        }
        return attribute("uid") == GETEUID.call(0)
                || ((attribute("mode") & GROUP_READS) != 0 && isMemberOf(attribute("gid")));
    }

    /** A file grants the group what the folder does. */
    Set<PosixFilePermission> filePermissions() throws IOException {
        int mode = attribute("mode");
        return PosixFilePermissions.fromString(
                "rw-" + ((mode & GROUP_READS) != 0 ? "r" : "-") + ((mode & GROUP_WRITES) != 0 ? "w" : "-") + "----");
    }

    private int attribute(String name) throws IOException {
        return (Integer) Files.getAttribute(path, "unix:" + name, LinkOption.NOFOLLOW_LINKS);
    }

    private static boolean isMemberOf(int group) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment groups = arena.allocate(ValueLayout.JAVA_INT, MAX_GROUPS);
            int count = GETGROUPS.call(MAX_GROUPS, groups.address(), 0);
            return GETEGID.call(0) == group
                    || IntStream.range(0, count).anyMatch(i -> groups.getAtIndex(ValueLayout.JAVA_INT, i) == group);
        }
    }
}
