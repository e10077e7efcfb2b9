package io.kestrel.consensus;

import io.kestrel.log.Batch;
import io.kestrel.log.Checkpoint;
import io.kestrel.log.Section;
import org.agrona.DirectBuffer;

/**
 * Reads the checkpoints and fences of file format 1. Old segments are in the hash chain, so no migration can rewrite them.
 *
 * <p>Such a checkpoint has three counts, and then the bodies of the sections for clients, epochs and revoked keys, without
 * headers. Its last release added a trailer, with a time and perhaps a key for each client. Format 1 took those times from the
 * wall clock, so they are dropped, and its holders count as having opened {@linkplain ClientRecord#LONG_AGO long ago}.
 */
final class Format1 {
    private static final int COUNTS_BYTES = 12;

    /** In a client's word of the trailer: the key that opened it follows. A word of 0 means that the key was never noted. */
    private static final int HAS_OPENER = 1;

    /** A fence has pairs of words, the new holder's and then the old one's: tokens, times and keys. The first releases' end sooner. */
    private static final int FENCE_TIMES = 16;

    private static final int FENCE_OPENERS = 32;

    private Format1() {}

    static boolean wrote(Batch checkpoint) {
        return Checkpoint.version(checkpoint) == Checkpoint.FIRST_VERSION;
    }

    /** As {@link Section#find}. */
    static int find(Batch checkpoint, Section section) {
        return switch (section) {
            case CLIENTS -> checkpoint.payloadOffset() + Checkpoint.HEAD_BYTES + COUNTS_BYTES;
            case EPOCHS -> end(checkpoint, Section.CLIENTS);
            case REVOKED_KEYS -> end(checkpoint, Section.EPOCHS);
            default -> -1;
        };
    }

    static int bodyBytes(Batch checkpoint, Section section) {
        int counts = checkpoint.payloadOffset() + Checkpoint.HEAD_BYTES;
        return switch (section) {
            case CLIENTS -> checkpoint.buffer().getInt(counts) * ClientTable.LINE_BYTES;
            case EPOCHS -> checkpoint.buffer().getInt(counts + 4) * Epochs.ENTRY_BYTES;
            case REVOKED_KEYS -> checkpoint.buffer().getInt(counts + 8) * Long.BYTES;
            default -> 0;
        };
    }

    /** Sets the openers of the clients that have been read from that checkpoint. A full table left no room for its last ones'. */
    static void readTrailer(Batch checkpoint, ClientTable clients) {
        DirectBuffer buffer = checkpoint.buffer();
        int at = end(checkpoint, Section.REVOKED_KEYS);
        int end = checkpoint.payloadOffset() + checkpoint.payloadBytes();
        boolean hasTrailer = at < end;
        for (int i = 0; i < clients.size() && (!hasTrailer || at + Integer.BYTES <= end); i++) {
            int word = hasTrailer ? buffer.getInt(at) : 0;
            at += Integer.BYTES;
            if (word == 0) {
                clients.at(i).opener = Holder.ANY_KEY;
            } else if ((word & HAS_OPENER) != 0) {
                clients.at(i).opener = buffer.getLong(at);
                at += Long.BYTES;
            }
        }
    }

    /** The fence's new holder for index 0, and its old one for 1. */
    static Holder holder(Batch fence, int index) {
        DirectBuffer buffer = fence.buffer();
        int at = fence.payloadOffset() + index * Long.BYTES;
        boolean notesKey = fence.payloadBytes() > FENCE_OPENERS && buffer.getLong(at + FENCE_TIMES) != 0;
        long opener = notesKey ? buffer.getLong(at + FENCE_OPENERS) : Holder.ANY_KEY;
        return new Holder(buffer.getLong(at), ClientRecord.LONG_AGO, opener, 0);
    }

    private static int end(Batch checkpoint, Section section) {
        return find(checkpoint, section) + bodyBytes(checkpoint, section);
    }
}
