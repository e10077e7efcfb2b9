package io.kestrel.cli;

import java.io.OutputStream;
import java.io.PrintStream;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Writes a server's log on a thread of its own, so that no other thread waits for whoever reads it. When the queue is full, lines are
 * dropped, and the log says how many once it is read again.
 */
final class QueuedLog extends OutputStream {
    static final int MAX_LINES = 4096;
    private static final Duration CLOSE_PATIENCE = Duration.ofMillis(500);

    private final PrintStream target;
    private final AtomicLong dropped = new AtomicLong();
    private final ThreadPoolExecutor writer = new ThreadPoolExecutor(
            1,
            1,
            0,
            TimeUnit.SECONDS,
            new ArrayBlockingQueue<>(MAX_LINES),
            Thread.ofPlatform().name("log").daemon().factory(),
            (_, _) -> dropped.incrementAndGet());

    /** How many dropped lines the log has told of. Only the writer's thread uses it. */
    private long reported;

    QueuedLog(PrintStream target) {
        this.target = target;
        writer.prestartCoreThread();
    }

    @Override
    public void write(int oneByte) {
        write(new byte[] {(byte) oneByte}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) {
        byte[] line = Arrays.copyOfRange(bytes, offset, offset + length);
        writer.execute(() -> {
            target.writeBytes(line);
            if (writer.getQueue().isEmpty() && dropped.get() > reported) {
                long unreported = dropped.get() - reported;
                reported += unreported;
                target.println(Errors.PREFIX + unreported
                        + " lines were dropped, as this log was not being read; check what reads stderr.");
            }
            target.flush();
        });
    }

    long droppedLines() {
        return dropped.get();
    }

    /** Gives the queued lines a moment to be written. */
    @Override
    public void close() {
        writer.shutdown();
        try {
            writer.awaitTermination(CLOSE_PATIENCE.toNanos(), TimeUnit.NANOSECONDS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
