package io.kestrel.log.os;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;

/**
 * What a path names. {@code Files.exists} and its kin answer false when the call fails, so a passing I/O error would be
 * taken for a file that is not there. Here it is thrown.
 */
public enum FileKind {
    ABSENT,
    FILE,
    FOLDER,
    OTHER;

    public static FileKind of(Path path) {
        try {
            BasicFileAttributes attributes = Files.readAttributes(path, BasicFileAttributes.class);
            return attributes.isRegularFile() ? FILE : attributes.isDirectory() ? FOLDER : OTHER;
        } catch (NoSuchFileException e) {
            return ABSENT;
        } catch (IOException e) {
            throw new UncheckedIOException("cannot examine " + path + ": " + e, e);
        }
    }
}
