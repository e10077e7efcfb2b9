package io.kestrel.service;

import io.kestrel.client.Bookmark;
import io.kestrel.client.KestrelException;
import io.kestrel.log.From;
import io.kestrel.log.StreamId;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.StreamCorruptedException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/**
 * One service's snapshots, as files in a folder that copies on several hosts may share. A file has the state, then a {@link Mark}, and then the CRC32C of
 * both. It gets its name only once it is whole and synced.
 */
final class SnapshotFolder {
    private static final int MAGIC = 0x4B53_4E31;
    private static final int MARK_BYTES = 3 * Integer.BYTES + 6 * Long.BYTES;
    private static final String BOOKMARK = ".bookmark";
    private static final int MAX_LISTINGS = 5;
    private static final int BUFFER_BYTES = 64 << 10;
    private static final int SET_GROUP_ID = 02000;
    /** A draft that has not been written to for this long was left by a copy that died. */
    private static final Duration ABANDONED = Duration.ofHours(1);

    /** A position, and the ID of the stream that it belongs to. */
    record Place(long streamId, long position) {
        /** The oldest message that is kept, in any stream. No snapshot has this. */
        static final Place OLDEST = new Place(StreamId.UNKNOWN, -1);

        From from() {
            return equals(OLDEST) ? From.START : From.position(position);
        }
    }

    /**
     * Where a copy that has loaded the state goes on.
     *
     * @param outputs how many outputs precede the state. All of them are in the stream.
     * @param timeNs no input after the state is stamped before about this time
     */
    record Mark(int version, Place input, Place output, long outputs, long timeNs) {}

    record Snapshot(Path file, Mark mark) {}

    /** A snapshot whose file is open, so that pruning cannot take it away. */
    private record Opened(Snapshot snapshot, FileChannel file) {}

    private final Path folder;
    private final int client;
    private final String prefix;

    SnapshotFolder(Path folder, int client) {
        this.folder = folder;
        this.client = client;
        this.prefix = "service-" + client + "-";
    }

    /**
     * An empty file that no copy will load, and that only its owner may read. The folder's group may too if the folder
     * has the set-group-ID bit, which no umask gives it.
     */
    Path newDraft() throws IOException {
        Path draft = Files.createTempFile(Files.createDirectories(folder), prefix, ".draft");
        if (((Integer) Files.getAttribute(folder, "unix:mode") & SET_GROUP_ID) != 0) {
            Files.setPosixFilePermissions(draft, PosixFilePermissions.fromString("rw-r-----"));
        }
        return draft;
    }

    /** Writes the state to a file that no copy will load, and returns that. */
    Path writeDraft(InputDispatcher state) throws IOException {
        Path draft = newDraft();
        try (DataOutputStream out =
                new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(draft), BUFFER_BYTES))) {
            state.save(out);
        } catch (IOException | RuntimeException e) {
            Files.deleteIfExists(draft);
            throw e;
        }
        return draft;
    }

    /** Makes a snapshot of the draft. The draft is gone afterwards, even if this fails. */
    void complete(Path draft, Mark mark) throws IOException {
        try {
            ByteBuffer bytes =
                    ByteBuffer.allocate(MARK_BYTES).putInt(MAGIC).putInt(client).putInt(mark.version);
            bytes.putLong(mark.input.streamId).putLong(mark.input.position);
            bytes.putLong(mark.output.streamId).putLong(mark.output.position);
            Files.write(draft, bytes.putLong(mark.outputs).putLong(mark.timeNs).array(), StandardOpenOption.APPEND);
            try (FileChannel file = FileChannel.open(draft, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
                file.write(ByteBuffer.allocate(Integer.BYTES).putInt(0, checksum(file, file.size())), file.size());
            }
            install(draft, mark);
        } finally {
            Files.deleteIfExists(draft);
        }
    }

    /**
     * Keeps the bookmark of a snapshot's last input in a file beside it, which copies of 0.2.0 ignore. Call it before
     * {@link #complete}. A bookmark of an earlier snapshot at that position is replaced or deleted.
     */
    void saveBookmark(Mark mark, Optional<Bookmark> bookmark) throws IOException {
        if (bookmark.isEmpty()) {
            Files.deleteIfExists(bookmarkFileOf(mark));
            return;
        }
        Path draft = newDraft();
        try {
            sync(Files.writeString(draft, bookmark.get() + "\n"));
            Files.move(draft, bookmarkFileOf(mark), StandardCopyOption.ATOMIC_MOVE);
        } finally {
            Files.deleteIfExists(draft);
        }
    }

    /** Empty if that snapshot came without one, as from a store or a copy of 0.2.0. */
    Optional<Bookmark> bookmarkOf(Mark mark) throws IOException {
        try {
            return Optional.of(Bookmark.parse(Files.readString(bookmarkFileOf(mark))));
        } catch (NoSuchFileException _) {
            return Optional.empty();
        } catch (KestrelException e) {
            throw new IOException(bookmarkFileOf(mark) + " is damaged", e);
        }
    }

    private Path bookmarkFileOf(Mark mark) {
        return Path.of(fileOf(mark) + BOOKMARK);
    }

    /** Empty if the file is damaged. */
    Optional<Mark> verify(Path path) throws IOException {
        try (FileChannel file = FileChannel.open(path)) {
            return Optional.ofNullable(verifiedMark(file));
        }
    }

    /** Syncs a whole draft, and gives it a snapshot's name. */
    void install(Path draft, Mark mark) throws IOException {
        sync(draft);
        Files.move(draft, fileOf(mark), StandardCopyOption.ATOMIC_MOVE);
        // The new name must be on disk before any older snapshot goes.
        sync(folder);
    }

    /**
     * Copies the newest sound snapshot that passes the test, with its bookmark. If the other folder has such a one of the same inputs, that
     * stays instead, as its place in the outputs' stream is the earlier.
     */
    Optional<Mark> copyNewestTo(SnapshotFolder other, Predicate<Mark> test, Consumer<String> alerts)
            throws IOException {
        Optional<Opened> newest = openNewest(test, true, alerts);
        if (newest.isEmpty()) {
            return Optional.empty();
        }
        Mark mark = newest.get().snapshot.mark;
        Path copy = other.fileOf(mark);
        try (FileChannel file = newest.get().file) {
            if (Files.notExists(copy) || other.verify(copy).filter(test).isEmpty()) {
                Path draft = other.newDraft();
                try (OutputStream out = Files.newOutputStream(draft)) {
                    other.saveBookmark(mark, soundBookmarkOf(mark));
                    new FilePrefixStream(file, file.size()).transferTo(out);
                    other.install(draft, mark);
                } finally {
                    Files.deleteIfExists(draft);
                }
            }
        }
        return Optional.of(mark);
    }

    /** A service starts without a bookmark that it cannot read, so that does not fail a backup either. */
    private Optional<Bookmark> soundBookmarkOf(Mark mark) {
        try {
            return bookmarkOf(mark);
        } catch (IOException _) {
            return Optional.empty();
        }
    }

    /** Renames the newest snapshot so that no copy loads or prunes it, unless another copy has just done so. */
    void setAside(Mark mark) throws IOException {
        Optional<Snapshot> newest = newestSound(mark.version).filter(snapshot -> snapshot.mark.equals(mark));
        if (newest.isPresent()) {
            try {
                Files.move(newest.get().file, Path.of(newest.get().file + ".lost"), StandardCopyOption.ATOMIC_MOVE);
            } catch (NoSuchFileException _) {
                // The other copy was quicker.
            }
        }
    }

    /** Loads the newest sound snapshot that this version can read, if there is one. Each damaged or unreadable one that is passed over is reported. */
    Optional<Mark> loadNewest(InputDispatcher state, int version, Consumer<String> alerts) throws IOException {
        Optional<Opened> newest = openNewest(mark -> mark.version <= version, true, alerts);
        if (newest.isPresent()) {
            try (FileChannel file = newest.get().file) {
                InputStream saved = new FilePrefixStream(file, file.size() - Integer.BYTES - MARK_BYTES);
                state.load(
                        new DataInputStream(new BufferedInputStream(saved, BUFFER_BYTES)),
                        newest.get().snapshot.mark.version);
            }
        }
        return newest.map(opened -> opened.snapshot.mark);
    }

    /** Of the newest snapshot that this version can read. Its checksum is not verified. */
    Optional<Mark> newestMark(int version) throws IOException {
        return newest(version, false).map(Snapshot::mark);
    }

    /** The snapshot that {@link #loadNewest} would load. */
    Optional<Snapshot> newestSound(int version) throws IOException {
        return newest(version, true);
    }

    private Optional<Snapshot> newest(int version, boolean verifies) throws IOException {
        Optional<Opened> newest = openNewest(mark -> mark.version <= version, verifies, _ -> {});
        if (newest.isPresent()) {
            newest.get().file.close();
        }
        return newest.map(Opened::snapshot);
    }

    /** A file that has gone was pruned for newer ones, so the folder is listed again if none of the listed ones will do. */
    private Optional<Opened> openNewest(Predicate<Mark> test, boolean verifies, Consumer<String> alerts)
            throws IOException {
        for (int listings = 0; listings < MAX_LISTINGS; listings++) {
            boolean isOutdated = false;
            for (Path path : newestFirst(".snapshot")) {
                try {
                    Optional<Opened> opened = open(path, test, verifies);
                    if (opened.isPresent()) {
                        return opened;
                    }
                } catch (NoSuchFileException _) {
                    isOutdated = true;
                } catch (StreamCorruptedException _) {
                    alerts.accept("The snapshot " + path + " is damaged, and was passed over; delete it.");
                } catch (IOException e) {
                    alerts.accept("The snapshot " + path + " cannot be read (" + e + "), and was passed over.");
                }
            }
            if (!isOutdated) {
                break;
            }
        }
        return Optional.empty();
    }

    /** Empty if the snapshot fails the test. Its mark is tested first, so that only a snapshot that will be used is read whole. */
    private Optional<Opened> open(Path path, Predicate<Mark> test, boolean verifies) throws IOException {
        FileChannel file = FileChannel.open(path);
        boolean isUsable = false;
        try {
            Mark mark = readMark(file);
            if (mark == null || (verifies && test.test(mark) && verifiedMark(file) == null)) {
                throw new StreamCorruptedException(path.toString());
            }
            isUsable = test.test(mark);
            return isUsable ? Optional.of(new Opened(new Snapshot(path, mark), file)) : Optional.empty();
        } finally {
            if (!isUsable) {
                file.close();
            }
        }
    }

    @Override
    public String toString() {
        return folder.toString();
    }

    private Path fileOf(Mark mark) {
        return fileOf(mark.input.position, mark.version);
    }

    Path fileOf(long position, int version) {
        return folder.resolve(prefix + String.format(Locale.ROOT, "%019d", position) + suffix(version));
    }

    private static String suffix(int version) {
        return "-v" + version + ".snapshot";
    }

    private static void sync(Path path) throws IOException {
        try (FileChannel file = FileChannel.open(path)) {
            file.force(true);
        }
    }

    /** Deletes what that snapshot, which has just been saved, has made obsolete. A file that cannot be read may be another account's, and stays. */
    void prune(Mark own, SnapshotRetention retention) throws IOException {
        List<SnapshotRetention.Saved> listed = new ArrayList<>();
        Set<Path> unread = new HashSet<>();
        for (Path path : newestFirst(suffix(own.version))) {
            try (FileChannel file = FileChannel.open(path)) {
                Optional.ofNullable(readMark(file)).ifPresent(mark -> listed.add(saved(path, mark)));
            } catch (IOException _) {
                unread.add(path);
            }
        }
        Predicate<String> isObsolete = retention.obsolete(listed, saved(fileOf(own), own));
        for (String addition : List.of("", BOOKMARK)) {
            for (Path path : newestFirst(suffix(own.version) + addition)) {
                String snapshot = path.toString().substring(0, path.toString().length() - addition.length());
                if (isObsolete.test(snapshot) && !unread.contains(Path.of(snapshot))) {
                    Files.deleteIfExists(path);
                }
            }
        }
        for (Path draft : newestFirst(".draft")) {
            if (draft.toFile().lastModified() < Instant.now().minus(ABANDONED).toEpochMilli()) {
                Files.deleteIfExists(draft);
            }
        }
    }

    private static SnapshotRetention.Saved saved(Path path, Mark mark) {
        return new SnapshotRetention.Saved(path.toString(), mark.input.position, mark.timeNs);
    }

    private List<Path> newestFirst(String suffix) throws IOException {
        if (Files.notExists(folder)) {
            return List.of();
        }
        try (Stream<Path> files = Files.list(folder)) {
            return files.filter(file -> file.getFileName().toString().startsWith(prefix)
                            && file.toString().endsWith(suffix))
                    .sorted(Comparator.reverseOrder())
                    .toList();
        }
    }

    /** Null if the file is damaged. */
    private Mark verifiedMark(FileChannel file) throws IOException {
        Mark mark = readMark(file);
        long end = file.size() - Integer.BYTES;
        return mark != null && read(file, end, Integer.BYTES).getInt() == checksum(file, end) ? mark : null;
    }

    /** Null if the file does not end in a mark of this service. */
    private Mark readMark(FileChannel file) throws IOException {
        long start = file.size() - Integer.BYTES - MARK_BYTES;
        ByteBuffer bytes = start < 0 ? null : read(file, start, MARK_BYTES);
        if (bytes == null || bytes.getInt() != MAGIC || bytes.getInt() != client) {
            return null;
        }
        return new Mark(
                bytes.getInt(),
                new Place(bytes.getLong(), bytes.getLong()),
                new Place(bytes.getLong(), bytes.getLong()),
                bytes.getLong(),
                bytes.getLong());
    }

    private static int checksum(FileChannel file, long end) throws IOException {
        CRC32C crc = new CRC32C();
        ByteBuffer bytes = ByteBuffer.allocate(BUFFER_BYTES);
        for (long at = 0; at < end; at += BUFFER_BYTES) {
            crc.update(fill(bytes.clear().limit((int) Math.min(BUFFER_BYTES, end - at)), file, at));
        }
        return (int) crc.getValue();
    }

    private static ByteBuffer read(FileChannel file, long position, int length) throws IOException {
        return fill(ByteBuffer.allocate(length), file, position);
    }

    private static ByteBuffer fill(ByteBuffer bytes, FileChannel file, long position) throws IOException {
        while (bytes.hasRemaining()) {
            if (file.read(bytes, position + bytes.position()) < 0) {
                throw new EOFException("a snapshot was cut short while it was being read");
            }
        }
        return bytes.flip();
    }
}
