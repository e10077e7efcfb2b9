package io.kestrel.cli.process;

import java.io.OutputStream;
import java.io.PrintStream;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.LinkedTransferQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/**
 * Writes a server's log on a thread of its own, so that no other thread waits for whoever reads it. When the queue is full, lines are
 * dropped, and the log says how many once it is read again.
 */
final class QueuedLog extends OutputStream {
    static final int MAX_LINES = 4096;
    private static final Duration CLOSE_PATIENCE = Duration.ofMillis(500);

    private final PrintStream target;
    private final AtomicLong dropped = new AtomicLong();
    private final Semaphore room = new Semaphore(MAX_LINES);
    /** Its queue has no lock, which the writer might hold while it waits for a core. */
    private final ThreadPoolExecutor writer = new ThreadPoolExecutor(
            1,
            1,
            0,
            TimeUnit.SECONDS,
            new LinkedTransferQueue<>(),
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
        enqueue(() -> line);
    }

    /** The text is made on the log's thread. */
    void writeLater(Supplier<String> text) {
        enqueue(() -> text.get().getBytes(target.charset()));
    }

    private void enqueue(Supplier<byte[]> line) {
        if (!room.tryAcquire()) {
            dropped.incrementAndGet();
            return;
        }
        writer.execute(() -> {
            room.release();
            target.writeBytes(line.get());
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
