package io.kestrel.server.replica;

import io.kestrel.archive.Disk;
import io.kestrel.archive.RecordType;
import io.kestrel.client.KestrelException;

/** The file that {@code kestrel restore} writes first and deletes last. A folder that has it is incomplete or unverified, so no node starts on it. */
public final class RestoreMark {
    /** It holds a number that stands for what is being restored, by which a second run knows what it may keep. */
    public static final RecordType<Long> TYPE = RecordType.ofLong("restoring");

    private RestoreMark() {}

    public static void requireAbsent(Disk disk) {
        if (disk.has(TYPE.name())) {
            throw new KestrelException(
                    "A restore into this data folder has not finished; run `kestrel restore` again, or empty the folder.");
        }
    }
}
