package io.kestrel.log.os;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Who may use a folder of shared memory. Its parent is usually open to all, so anyone could have planted it. It is
 * trusted if it is this user's, or if its owner has shared it with one of this user's groups. Only the owner writes
 * there: whoever could would be able to replace any file.
 */
final class SharedFolder {
    private static final int GROUP_READS = 0b000_100_000;
    private static final int GROUP_WRITES = 0b000_010_000;
    private static final int OTHERS_WRITE = 0b000_000_010;
    private static final int PERMISSIONS = 0b111_111_111_111;
    private static final int ROOT = 0;
    private static final int USUAL_OVERFLOW_ID = 65_534;
    private static final int MAX_GROUPS = 65_536;
    private static final LibcFunction GETEUID = LibcFunction.named("geteuid");
    private static final LibcFunction GETEGID = LibcFunction.named("getegid");
    private static final LibcFunction GETGROUPS = LibcFunction.named("getgroups");

    /** In a user namespace, every ID that it does not map reads as one of these two, which therefore name nobody. */
    private static final int UNMAPPED_USER = unmappedId("uid");

    private static final int UNMAPPED_GROUP = unmappedId("gid");

    private record Sharing(int group, int mode) {}

    private final Path path;
    /** How the folder was last seen to be shared, for when it must be made again; null if it has not been seen. */
    private Sharing sharing;

    private volatile String trouble;

    SharedFolder(Path path) {
        this.path = path;
    }

    Path path() {
        return path;
    }

    /** Null unless the folder has had to be made again without the sharing that it had, and still lacks that. */
    String trouble() {
        return trouble;
    }

    synchronized void makeOrRefuse() throws IOException {
        Sharing former = Files.exists(path, LinkOption.NOFOLLOW_LINKS) ? null : sharing;
        if (former != null) {
            remake(former);
        }
        if (!Files.exists(path, LinkOption.NOFOLLOW_LINKS)) {
            try {
                Files.createDirectories(
                        path, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
            } catch (AccessDeniedException e) {
                throw new IOException(
                        "this user may not create " + e.getFile()
                                + "; give its parent to this user, or set another shared_memory",
                        e);
            }
        }
        if (!isTrusted()) {
            throw new IOException(path + " is open to other users or belongs to one; remove it, or have its owner share"
                    + " it with your group only");
        }
        int user = GETEUID.call(0);
        if (attribute("uid") != user && user != ROOT) {
            throw new IOException(path + " belongs to another user, and only its owner may run a node or relay there;"
                    + " give it to this user, or set another shared_memory");
        }
        if ((attribute("mode") & GROUP_WRITES) != 0) {
            Files.setAttribute(path, "unix:mode", attribute("mode") & ~GROUP_WRITES);
        }
        noteSharing();
        if (former != null && (former.mode & GROUP_READS) != 0 && !former.equals(sharing)) {
            trouble = String.format(
                    "%s was removed, and this user could not share it with group %d again, so other users' clients get no"
                            + " shared memory. Make this user a member of that group, give the folder that group and the"
                            + " mode %o, and restart.",
                    path, former.group, former.mode);
        }
    }

    /** The owner may share the folder, or stop sharing it, at any time. */
    synchronized void noteSharing() {
        try {
            Sharing seen = new Sharing(attribute("gid"), attribute("mode") & PERMISSIONS & ~GROUP_WRITES);
            if (!seen.equals(sharing) && isTrusted() && attribute("uid") == GETEUID.call(0)) {
                sharing = seen;
                trouble = null;
            }
        } catch (IOException e) {
            // It is gone, and what was last seen stands.
        }
    }

    boolean isTrusted() throws IOException {
        if (!isFolder() || (attribute("mode") & OTHERS_WRITE) != 0) {
            return false;
        }
        return (attribute("uid") == GETEUID.call(0) && attribute("uid") != UNMAPPED_USER)
                || ((attribute("mode") & GROUP_READS) != 0
                        && attribute("gid") != UNMAPPED_GROUP
                        && isMemberOf(attribute("gid")));
    }

    /** False also for a file that another user left while the group could still write to the folder. */
    boolean hasOwnersFile(Path file) {
        try {
            int user = (Integer) Files.getAttribute(file, "unix:uid", LinkOption.NOFOLLOW_LINKS);
            return user != UNMAPPED_USER && (user == ROOT || user == GETEUID.call(0) || user == attribute("uid"));
        } catch (NoSuchFileException | AccessDeniedException e) {
            return false;
        } catch (IOException e) {
            throw new UncheckedIOException("cannot examine " + file + ": " + e, e);
        }
    }

    /** The group may read a file if it may read the folder, and never write it. */
    Set<PosixFilePermission> filePermissions() throws IOException {
        return PosixFilePermissions.fromString((attribute("mode") & GROUP_READS) != 0 ? "rw-r-----" : "rw-------");
    }

    /** To connect to a socket takes the right to write it. */
    Set<PosixFilePermission> socketPermissions() throws IOException {
        return PosixFilePermissions.fromString((attribute("mode") & GROUP_READS) != 0 ? "rw-rw----" : "rw-------");
    }

    /** For a file that is used again, which an earlier release may have let the group write. */
    void restrict(Path file) {
        try {
            Files.setPosixFilePermissions(file, filePermissions());
        } catch (IOException e) {
            throw new UncheckedIOException("cannot set the permissions of " + file + ": " + e, e);
        }
    }

    /** It gets its name last, or another process could make files in it that the group cannot use. */
    private void remake(Sharing as) throws IOException {
        Path draft = Files.createTempDirectory(
                Files.createDirectories(path.toAbsolutePath().getParent()), "kestrel-");
        try {
            Files.setAttribute(draft, "unix:gid", as.group);
            Files.setAttribute(draft, "unix:mode", as.mode);
            Files.move(draft, path);
        } catch (IOException e) {
            // Another process was first, or this user may not give it that group. The caller sees to both.
            Files.delete(draft);
        }
    }

    private boolean isFolder() throws IOException {
        try {
            return Files.readAttributes(path, BasicFileAttributes.class, LinkOption.NOFOLLOW_LINKS)
                    .isDirectory();
        } catch (NoSuchFileException | AccessDeniedException e) {
            return false;
        }
    }

    private int attribute(String name) throws IOException {
        return (Integer) Files.getAttribute(path, "unix:" + name, LinkOption.NOFOLLOW_LINKS);
    }

    /** -1, which no file has, if all IDs of that kind are mapped. */
    private static int unmappedId(String kind) {
        try {
            if (Files.readString(Path.of("/proc/self/" + kind + "_map")).strip().endsWith(" 4294967295")) {
                return -1;
            }
        } catch (IOException noUserNamespaces) {
            return -1;
        }
        try {
            return Integer.parseInt(Files.readAllLines(Path.of("/proc/sys/kernel/overflow" + kind))
                    .getFirst());
        } catch (IOException hidden) {
            return USUAL_OVERFLOW_ID;
        }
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
