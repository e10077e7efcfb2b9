package io.kestrel.server.replica;

import io.kestrel.archive.RecordType;
import io.kestrel.archive.SmallFiles;
import io.kestrel.transport.Encryption;

/**
 * The file by which a restored folder's node requires encryption, whatever version its log has. A backup may be from before the
 * raise, and must not let programs that do not encrypt back in.
 */
public final class EncryptionMark {
    private static final RecordType<Long> TYPE = RecordType.ofLong("encrypted");

    private EncryptionMark() {}

    /** The caller syncs the folder. */
    public static void set(SmallFiles files, boolean isRequired) {
        if (isRequired) {
            files.open(TYPE).write((long) Encryption.SINCE_VERSION);
        } else if (files.disk().has(TYPE.name())) {
            files.disk().delete(TYPE.name());
        }
    }

    /** For a running node, which a full disk must not stop. */
    static void setIfRoom(SmallFiles files) {
        boolean _ = files.open(TYPE).writeIfRoom((long) Encryption.SINCE_VERSION);
    }

    /** Only the file's presence counts, so damage to it cannot turn encryption off. */
    static void apply(SmallFiles files, Encryption encryption) {
        if (files.disk().has(TYPE.name())) {
            encryption.onClusterVersion(Encryption.SINCE_VERSION);
        }
    }
}
