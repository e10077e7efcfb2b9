package io.kestrel.client.os;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DSYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import io.kestrel.client.KestrelException;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HashSet;
import java.util.Set;

/** How commands change the operator's files, such as the cluster file and keys. Each change is on the disk, name and all, when its call returns. */
public final class OperatorFile {
    private static final int OWNER_BITS = 0700;

    /** Who may use a file. */
    public enum Access {
        SECRET("rw-------", "rwxrwx---"),
        PUBLIC("rw-r--r--", "rwxrwxrwx");

        private final String ofNewFile;
        private final String atMost;

        Access(String ofNewFile, String atMost) {
            this.ofNewFile = ofNewFile;
            this.atMost = atMost;
        }
    }

    private OperatorFile() {}

    /** Makes or replaces the file in one step. A file that exists keeps its owner, group, mode and ACL, and a symbolic link stays one. */
    public static void replace(Path file, byte[] content, Access access) throws IOException {
        Path target = target(file);
        createFolder(target.getParent());
        Path draft = writeDraft(target, content, access);
        try {
            rename(draft, target);
        } finally {
            discard(draft);
        }
    }

    /** Throws what {@link #replace} would, and changes nothing. */
    public static void requireReplaceable(Path file, byte[] content, Access access) throws IOException {
        discard(writeDraft(target(file), content, access));
    }

    /** Makes an empty file, unless there is one. */
    public static void create(Path file) throws IOException {
        try {
            Files.createFile(file);
        } catch (FileAlreadyExistsException _) {
            // Whoever made it may not have synced its name yet.
        }
        syncFolderOf(target(file));
    }

    /** Adds the text on a line of its own, even if an editor has left the last line open. Commands may do this at the same time. */
    public static void appendLine(Path file, String text) throws IOException {
        create(file);
        byte[] before = Files.readAllBytes(file);
        boolean isLineOpen = before.length > 0 && before[before.length - 1] != '\n';
        Files.writeString(file, (isLineOpen ? "\n" : "") + text + "\n", APPEND, DSYNC);
    }

    /** Within one file system. */
    public static void rename(Path from, Path to) throws IOException {
        Files.move(from, to, StandardCopyOption.ATOMIC_MOVE);
        syncFolderOf(to);
    }

    public static void delete(Path file) throws IOException {
        if (Files.deleteIfExists(file)) {
            syncFolderOf(file);
        }
    }

    private static Path target(Path file) throws IOException {
        return Files.exists(file) ? file.toRealPath() : file.toAbsolutePath();
    }

    private static void createFolder(Path folder) throws IOException {
        if (!Files.isDirectory(folder)) {
            createFolder(folder.getParent());
            Files.createDirectories(folder);
            syncFolderOf(folder);
        }
    }

    /** The draft lies in a folder that is its maker's alone, so a secret is never open to others. */
    private static Path writeDraft(Path target, byte[] content, Access access) throws IOException {
        Path draft = Files.createTempDirectory(target.getParent(), ".kestrel").resolve("new");
        // The umask may have closed the folder to its maker too. An inherited setgid bit must stay.
        int mode = (int) Files.getAttribute(draft.getParent(), "unix:mode");
        if ((mode & OWNER_BITS) != OWNER_BITS) {
            Files.setAttribute(draft.getParent(), "unix:mode", mode | OWNER_BITS);
        }
        try (FileChannel channel = openLike(target, draft)) {
            Channels.newOutputStream(channel).write(content);
            PosixFileAttributeView attributes =
                    Files.getFileAttributeView(draft, PosixFileAttributeView.class, LinkOption.NOFOLLOW_LINKS);
            if (Files.exists(target)) {
                copyAttributes(target, attributes, access);
            } else {
                attributes.setPermissions(PosixFilePermissions.fromString(access.ofNewFile));
            }
            channel.force(true);
            return draft;
        } catch (IOException | RuntimeException e) {
            discard(draft);
            throw e;
        }
    }

    /** Only a copy gets a file's ACL. Without that, the mode would give the file's group what the ACL gave to others. */
    private static FileChannel openLike(Path target, Path draft) throws IOException {
        if (Files.isRegularFile(target)) {
            Files.copy(target, draft, StandardCopyOption.COPY_ATTRIBUTES);
            Files.setPosixFilePermissions(draft, PosixFilePermissions.fromString("rw-------"));
        }
        return FileChannel.open(draft, WRITE, CREATE, TRUNCATE_EXISTING, LinkOption.NOFOLLOW_LINKS);
    }

    private static void discard(Path draft) throws IOException {
        Files.deleteIfExists(draft);
        Files.delete(draft.getParent());
    }

    private static void copyAttributes(Path from, PosixFileAttributeView to, Access access) throws IOException {
        PosixFileAttributes old = Files.readAttributes(from, PosixFileAttributes.class);
        Set<PosixFilePermission> mode = new HashSet<>(old.permissions());
        mode.retainAll(PosixFilePermissions.fromString(access.atMost));
        try {
            to.setOwner(old.owner());
            to.setGroup(old.group());
        } catch (FileSystemException e) {
            boolean losesReaders = mode.contains(PosixFilePermission.GROUP_READ)
                    || !old.owner().equals(to.getOwner());
            if (losesReaders && !mode.contains(PosixFilePermission.OTHERS_READ)) {
                throw new KestrelException(
                        "%s belongs to %s:%s, who could not read it if you rewrote it; run this as that user, or as root."
                                .formatted(
                                        from, old.owner().getName(), old.group().getName()),
                        e);
            }
        }
        to.setPermissions(mode);
    }

    private static void syncFolderOf(Path file) throws IOException {
        try (FileChannel names = FileChannel.open(file.toAbsolutePath().getParent())) {
            names.force(true);
        }
    }
}
