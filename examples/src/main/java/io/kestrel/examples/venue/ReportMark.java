package io.kestrel.examples.venue;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Optional;
import java.util.function.LongSupplier;

/**
 * What a {@link FixOutbox} must know beyond QuickFIX/J's store, which names no stream and which a reset empties. Its file is overwritten in place, within one sector.
 *
 * @param streamId the results' stream, to which the positions belong, or {@link #NONE} until that is known
 * @param earlierStreams on how many streams the session has reported before this one
 * @param firstInput the results of inputs before this position of the orders' stream may have been reported from an earlier stream, or from a part that was lost
 * @param firstNumber the store's messages before this MsgSeqNum report on an earlier stream
 * @param settled no report up to this position is ever sent again
 * @param maybeSent the reports up to this position have been in a store that has since been emptied
 */
record ReportMark(long streamId, int earlierStreams, long firstInput, int firstNumber, long settled, long maybeSent) {
    static final long NONE = -1;

    private static final int BYTES = 2 * Integer.BYTES + 4 * Long.BYTES;

    static Optional<ReportMark> read(Path file) throws IOException {
        return bytesOf(file, BYTES)
                .map(bytes -> new ReportMark(
                        bytes.getLong(),
                        bytes.getInt(),
                        bytes.getLong(),
                        bytes.getInt(),
                        bytes.getLong(),
                        bytes.getLong()));
    }

    /** Release 0.2.0 saved only the settled position, in a file of another name. */
    static long readBarePosition(Path file) throws IOException {
        return bytesOf(file, Long.BYTES).map(ByteBuffer::getLong).orElse(NONE);
    }

    ReportMark withFirstNumber(int number) {
        return new ReportMark(streamId, earlierStreams, firstInput, number, settled, maybeSent);
    }

    /** Raises each position to at least the given one. */
    ReportMark withPositions(long leastSettled, long leastMaybeSent) {
        return new ReportMark(
                streamId,
                earlierStreams,
                firstInput,
                firstNumber,
                Math.max(settled, leastSettled),
                Math.max(maybeSent, leastMaybeSent));
    }

    /** Of a stream that has replaced this one, until {@link #at} says which it is and where the orders end. */
    ReportMark ofNextStream(int nextNumber) {
        return new ReportMark(NONE, earlierStreams + 1, Long.MAX_VALUE, nextNumber, NONE, NONE);
    }

    /**
     * After an accepted loss of results that had been reported, which may come again at new positions; until {@link #at} says where the orders end. The new
     * history's start counts as sent, so that the next start does not take the same loss for another.
     */
    ReportMark ofHistoryFrom(long position) {
        return new ReportMark(streamId, earlierStreams, Long.MAX_VALUE, firstNumber, settled, position);
    }

    /** At a start. No input beyond the present end of the orders' stream can have been reported on. */
    ReportMark at(long resultsStreamId, LongSupplier ordersEnd) {
        long input = firstInput == 0 ? 0 : Math.min(firstInput, ordersEnd.getAsLong());
        return new ReportMark(resultsStreamId, earlierStreams, input, firstNumber, settled, maybeSent);
    }

    void write(Path file, boolean syncs) throws IOException {
        ByteBuffer bytes = ByteBuffer.allocate(BYTES);
        bytes.putLong(streamId)
                .putInt(earlierStreams)
                .putLong(firstInput)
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
