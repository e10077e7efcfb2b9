package io.kestrel.bench;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import org.agrona.IoUtil;
import org.agrona.concurrent.UnsafeBuffer;

/** What a run and its reading threads tell each other while it lasts, in memory that their processes share. Each word has one writer. */
final class Board {
    /** Two cache lines, as the processor fetches them in pairs. The run writes the first slot, and each row has one of the others. */
    private static final int SLOT_BYTES = 128;

    private static final int ORIGIN = 0;
    private static final int DAWDLE = 8;
    private static final int ABSENT = 16;
    /** One more than the position, so that a new board says that nobody has found the stream. */
    private static final int POSITION = 0;

    private static final int DELIVERIES = 8;
    private static final int BEHIND = 16;

    private final UnsafeBuffer words;

    private Board(ByteBuffer memory) {
        this.words = new UnsafeBuffer(memory);
    }

    /** @param file null if no other process needs it */
    static Board create(Path file, int rows) {
        int bytes = (rows + 1) * SLOT_BYTES;
        return new Board(file == null ? ByteBuffer.allocateDirect(bytes) : IoUtil.mapNewFile(file.toFile(), bytes));
    }

    static Board open(Path file) {
        return new Board(IoUtil.mapExistingFile(file.toFile(), "the bench's board"));
    }

    /** All processes of a host have the same {@link System#nanoTime}. */
    void setClock(RunClock clock) {
        words.putLongRelease(ORIGIN, -clock.of(0));
    }

    /** As {@link RunClock#nowNs}. */
    long nowNs() {
        return System.nanoTime() - words.getLongAcquire(ORIGIN);
    }

    /** From now on the laggard's handler takes that long, even if it has been called already. */
    void setDawdleNs(long durationNs) {
        words.putLongRelease(DAWDLE, durationNs);
    }

    long dawdleNs() {
        return words.getLongAcquire(DAWDLE);
    }

    /** From now on the subscribers with lower numbers than that are not polled. */
    void setAbsent(int subscribers) {
        words.putIntRelease(ABSENT, subscribers);
    }

    boolean isAbsent(int subscriber) {
        return Integer.compareUnsigned(subscriber, words.getIntAcquire(ABSENT)) < 0;
    }

    void setProgress(int row, long slowestPosition, long deliveries, int behind) {
        words.putIntRelease(slot(row) + BEHIND, behind);
        words.putLongRelease(slot(row) + POSITION, slowestPosition + 1);
        words.putLongRelease(slot(row) + DELIVERIES, deliveries);
    }

    /** All of the row's subscribers have been given what lies before this; negative until all have found the stream. */
    long slowestPosition(int row) {
        return words.getLongAcquire(slot(row) + POSITION) - 1;
    }

    /** How many of the run's messages the row's subscribers have been given, in all. */
    long deliveries(int row) {
        return words.getLongAcquire(slot(row) + DELIVERIES);
    }

    /** How many of the row's subscribers have fallen behind, and not yet caught up. */
    int behind(int row) {
        return words.getIntAcquire(slot(row) + BEHIND);
    }

    private static int slot(int row) {
        return (row + 1) * SLOT_BYTES;
    }
}
