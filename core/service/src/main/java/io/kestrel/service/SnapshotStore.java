package io.kestrel.service;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Predicate;

/**
 * A place that all of a service's hosts can reach, from which a fresh host fetches a snapshot. {@code io.kestrel.s3.BucketSnapshots} is one. Several
 * copies use it at once, and no name is uploaded twice. Any call may also fail with an unchecked exception.
 */
public interface SnapshotStore {
    /** The names of the uploads that are whole, in any order. */
    List<String> list() throws IOException;

    /** The upload is durable when this returns. Open the file only once, as it may be replaced or deleted meanwhile. */
    void upload(String name, Path file) throws IOException;

    /** Overwrites the file. The caller verifies its checksum. */
    void download(String name, Path file) throws IOException;

    /** Deletes every upload with such a name, whether whole or not. */
    void deleteIf(Predicate<String> isObsolete) throws IOException;
}
