package io.kestrel.client.os;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.DSYNC;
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

    /** Makes or replaces the file in one step. A file that exists keeps its owner, group and mode, and a symbolic link stays one. */
    public static void replace(Path file, byte[] content, Access access) throws IOException {
        Path target = target(file);
        createFolder(target.getParent());
        Path draft = writeDraft(target, content, access);
        try {
            rename(draft, target);
        } finally {
            Files.deleteIfExists(draft);
        }
    }

    /** Throws what {@link #replace} would, and changes nothing. */
    public static void requireReplaceable(Path file, byte[] content, Access access) throws IOException {
        Files.delete(writeDraft(target(file), content, access));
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

    /** Within one folder. */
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

    /** The draft starts as its maker's alone, so a secret is never open to others. */
    private static Path writeDraft(Path target, byte[] content, Access access) throws IOException {
        Path draft = Files.createTempFile(target.getParent(), ".kestrel", ".new");
        try (FileChannel channel = FileChannel.open(draft, WRITE, LinkOption.NOFOLLOW_LINKS)) {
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
            Files.deleteIfExists(draft);
            throw e;
        }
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
