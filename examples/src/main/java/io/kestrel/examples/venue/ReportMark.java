package io.kestrel.examples.venue;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Optional;

/**
 * What a {@link FixOutbox} must know beyond QuickFIX/J's store, which names no stream and which a reset empties. Its file is overwritten in place, within one sector.
 *
 * @param streamId the results' stream, to which the positions belong, or {@link #NONE} until that is known
 * @param earlierStreams on how many streams the session has reported before this one
 * @param firstNumber the store's messages before this MsgSeqNum report on an earlier stream
 * @param settled no report up to this position is ever sent again
 * @param maybeSent the reports up to this position have been in a store that has since been emptied
 */
record ReportMark(long streamId, int earlierStreams, int firstNumber, long settled, long maybeSent) {
    static final long NONE = -1;

    private static final int BYTES = 2 * Integer.BYTES + 3 * Long.BYTES;

    static Optional<ReportMark> read(Path file) throws IOException {
        return bytesOf(file, BYTES)
                .map(bytes -> new ReportMark(
                        bytes.getLong(), bytes.getInt(), bytes.getInt(), bytes.getLong(), bytes.getLong()));
    }

    /** Release 0.2.0 saved only the settled position, in a file of another name. */
    static long readBarePosition(Path file) throws IOException {
        return bytesOf(file, Long.BYTES).map(ByteBuffer::getLong).orElse(NONE);
    }

    void write(Path file, boolean syncs) throws IOException {
        ByteBuffer bytes = ByteBuffer.allocate(BYTES);
        bytes.putLong(streamId)
                .putInt(earlierStreams)
                .putInt(firstNumber)
                .putLong(settled)
                .putLong(maybeSent);
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            channel.write(bytes.flip());
            if (syncs) {
                channel.force(false);
            }
        }
    }

    private static Optional<ByteBuffer> bytesOf(Path file, int length) throws IOException {
        byte[] bytes = Files.exists(file) ? Files.readAllBytes(file) : new byte[0];
        return bytes.length == length ? Optional.of(ByteBuffer.wrap(bytes)) : Optional.empty();
    }
}
