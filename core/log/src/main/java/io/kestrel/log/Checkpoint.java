package io.kestrel.log;

import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/**
 * The head of a checkpoint's payload: enough to tell whose segment this is and where recovery may start. The derived
 * state follows at {@link #HEAD_BYTES}, in {@link Section}s.
 */
public record Checkpoint(int version, int segmentBytes, long clusterId, long commit) {
    public static final int VERSION = 2;

    /** Checkpoints of this version have the same head, but no sections. */
    public static final int FIRST_VERSION = 1;

    public static final int HEAD_BYTES = 24;

    /** Reads the first frame of a segment's first batch; returns null if that is no checkpoint. */
    public static Checkpoint of(Batch batch) {
        if (!batch.nextFrame() || batch.type() != Frame.CHECKPOINT || batch.payloadBytes() < HEAD_BYTES) {
            return null;
        }
        DirectBuffer buffer = batch.buffer();
        int at = batch.payloadOffset();
        return new Checkpoint(buffer.getInt(at), buffer.getInt(at + 4), buffer.getLong(at + 8), commit(buffer, at));
    }

    /** How far the log was committed when the checkpoint with that payload was written. */
    public static long commit(DirectBuffer buffer, int at) {
        return buffer.getLong(at + 16);
    }

    /** Of the batch's current frame, which is a checkpoint. */
    public static int version(Batch checkpoint) {
        return checkpoint.buffer().getInt(checkpoint.payloadOffset());
    }

    static void requireReadable(Batch checkpoint) {
        int version = version(checkpoint);
        if (version == VERSION) {
            // The version comes first, as it explains any unknown section.
            ClusterVersion.requireReadable(ClusterVersion.statedBy(checkpoint));
            Section.requireMandatoryOnesKnown(checkpoint);
        } else if (version != FIRST_VERSION) {
            throw new UnknownFormatException("a checkpoint of file format " + version, checkpoint.framePosition());
        }
    }

    public static void writeHead(MutableDirectBuffer buffer, int at, int segmentBytes, long clusterId, long commit) {
        buffer.putInt(at, VERSION);
        buffer.putInt(at + 4, segmentBytes);
        buffer.putLong(at + 8, clusterId);
        buffer.putLong(at + 16, commit);
    }
}
