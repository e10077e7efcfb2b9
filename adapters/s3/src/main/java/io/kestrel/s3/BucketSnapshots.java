package io.kestrel.s3;

import io.kestrel.service.SnapshotStore;
import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * A service's snapshots in a bucket, through the cold tier's {@link S3Store}. A snapshot of any size is stored as numbered parts, of which only the last
 * is short. Part 0 is written last and deleted first, so a snapshot is whole if it has that part.
 */
public final class BucketSnapshots implements SnapshotStore, AutoCloseable {
    private static final int PART_BYTES = 16 << 20;
    private static final int MAX_OBJECTS = 1_000_000;
    private static final String FIRST_PART = partName("", 0);

    private final S3Store store;

    /**
     * @param location {@code s3://BUCKET/PREFIX}, which no other cluster's services may use
     * @param endpoint empty for Amazon's
     */
    public BucketSnapshots(String location, String endpoint) {
        if (!location.matches("s3://[^/].*")) {
            throw new IllegalArgumentException(
                    "Give the snapshots' location as s3://BUCKET/PREFIX, not as " + location + ".");
        }
        store = new S3Store(location, endpoint);
    }

    @Override
    public List<String> list() {
        return store.list(MAX_OBJECTS).stream()
                .filter(part -> part.endsWith(FIRST_PART))
                .map(BucketSnapshots::snapshotOf)
                .toList();
    }

    @Override
    public void upload(String name, Path file) throws IOException {
        byte[] bytes = new byte[PART_BYTES];
        try (RandomAccessFile in = new RandomAccessFile(file.toFile(), "r")) {
            for (long part = (in.length() - 1) / PART_BYTES; part >= 0; part--) {
                int length = (int) Math.min(PART_BYTES, in.length() - part * PART_BYTES);
                in.seek(part * PART_BYTES);
                in.readFully(bytes, 0, length);
                store.put(partName(name, part), new UnsafeBuffer(bytes), length);
            }
        }
    }

    @Override
    public void download(String name, Path file) throws IOException {
        byte[] bytes = new byte[PART_BYTES];
        try (OutputStream out = Files.newOutputStream(file)) {
            for (int part = 0, length = PART_BYTES; length == PART_BYTES; part++) {
                length = store.get(partName(name, part), 0, new UnsafeBuffer(bytes), PART_BYTES);
                out.write(bytes, 0, Math.max(0, length));
            }
        }
    }

    @Override
    public void deleteIf(Predicate<String> isObsolete) {
        store.list(MAX_OBJECTS).stream()
                .filter(part -> isObsolete.test(snapshotOf(part)))
                .forEach(store::delete);
    }

    @Override
    public void close() {
        store.close();
    }

    @Override
    public String toString() {
        return store.location();
    }

    private static String partName(String snapshot, long part) {
        return String.format(Locale.ROOT, "%s.%06d", snapshot, part);
    }

    private static String snapshotOf(String part) {
        return part.replaceFirst("\\.\\d+$", "");
    }
}
