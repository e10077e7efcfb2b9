package io.kestrel.sim.check;

import io.kestrel.sim.world.Drive;
import io.kestrel.sim.world.Folder;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;

/** A batch as read from a disk, by the format's description and not by the product's code. */
record StoredBatch(long position, String file, int offset, byte[] bytes) {
    private static final int HEADER_BYTES = 40;
    private static final int FRAME_HEADER_BYTES = 16;

    record Frame(long position, int type, int client, long seq, byte[] payload) {
        boolean isMessage() {
            return type == 1 || type == 16;
        }

        long topic() {
            return type == 16
                    ? ByteBuffer.wrap(payload).order(ByteOrder.LITTLE_ENDIAN).getLong()
                    : -1;
        }
    }

    /** Null unless a whole batch that names that position is synced there. */
    static StoredBatch read(Folder folder, int segmentBytes, long position) {
        int offset = (int) (position % segmentBytes);
        String file = Holder.segmentName(position - offset);
        byte[] segment = folder.syncedBytes(file);
        if (segment == null || offset + HEADER_BYTES > segment.length) {
            return null;
        }
        ByteBuffer view = ByteBuffer.wrap(segment).order(ByteOrder.LITTLE_ENDIAN);
        int length = view.getInt(offset + 4);
        if (length < HEADER_BYTES || length > segment.length - offset || view.getLong(offset + 8) != position) {
            return null;
        }
        CRC32C crc = new CRC32C();
        crc.update(segment, offset + 4, length - 4);
        return (int) crc.getValue() == view.getInt(offset)
                ? new StoredBatch(position, file, offset, Arrays.copyOfRange(segment, offset, offset + length))
                : null;
    }

    static int frameBytes(int payloadBytes) {
        return FRAME_HEADER_BYTES + (payloadBytes + 7) / 8 * 8;
    }

    boolean isIn(Folder folder) {
        return folder.holds(file, offset, bytes);
    }

    /** How many of its first bytes that folder has, up to a sector's end within the batch. */
    int frontIn(Folder folder) {
        int front = 0;
        for (int next = Drive.SECTOR_BYTES - offset % Drive.SECTOR_BYTES;
                next < bytes.length && folder.holds(file, offset + front, Arrays.copyOfRange(bytes, front, next));
                next += Drive.SECTOR_BYTES) {
            front = next;
        }
        return front;
    }

    boolean isRestIn(Folder folder, int front) {
        return folder.holds(file, offset + front, Arrays.copyOfRange(bytes, front, bytes.length));
    }

    long end() {
        return position + bytes.length;
    }

    int crc() {
        return view().getInt(0);
    }

    int previousCrc() {
        return view().getInt(16);
    }

    int epoch() {
        return view().getInt(20);
    }

    long timeNs() {
        return view().getLong(24);
    }

    long messagesBefore() {
        return view().getLong(32);
    }

    List<Frame> frames() {
        ByteBuffer view = view();
        List<Frame> frames = new ArrayList<>();
        for (int at = HEADER_BYTES; at < bytes.length && view.getInt(at) != 0; ) {
            int start = at + FRAME_HEADER_BYTES;
            byte[] payload = Arrays.copyOfRange(bytes, start, start + (view.getInt(at) & 0xFF_FFFF));
            frames.add(new Frame(
                    position + at, view.get(at + 3) & 0xFF, view.getInt(at + 4), view.getLong(at + 8), payload));
            at += frameBytes(payload.length);
        }
        return frames;
    }

    private ByteBuffer view() {
        return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    }
}
