package io.kestrel.examples.venue;

import java.io.OutputStream;
import java.io.PrintStream;
import java.util.Arrays;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Writes stderr on a thread of its own, so that no session waits for whoever reads the log. When the queue is full,
 * lines are dropped, and the log says how many once it is read again.
 */
final class QueuedStderr extends OutputStream {
    /** Enough for a burst that names every result of a busy session. */
    private static final int MAX_LINES = 100_000;

    private static final long CLOSE_PATIENCE_S = 1;

    private final PrintStream target = System.err;
    private final AtomicLong dropped = new AtomicLong();
    private final ThreadPoolExecutor writer = new ThreadPoolExecutor(
            1,
            1,
            0,
            TimeUnit.SECONDS,
            new ArrayBlockingQueue<>(MAX_LINES),
            Thread.ofPlatform().name("log").daemon().factory(),
            (_, _) -> dropped.incrementAndGet());

    private QueuedStderr() {
        writer.prestartCoreThread();
    }

    /** Takes the place of {@link System#err}, for the libraries too. Close that before the process ends. */
    static void install() {
        System.setErr(new PrintStream(new QueuedStderr(), false, System.err.charset()));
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
            if (writer.getQueue().isEmpty() && dropped.get() > 0) {
                target.println(dropped.getAndSet(0)
                        + " lines were dropped, as this log was not being read; check what reads stderr.");
            }
            target.flush();
        });
    }

    /** Gives the queued lines a moment to be written. */
    @Override
    public void close() {
        writer.shutdown();
        try {
            writer.awaitTermination(CLOSE_PATIENCE_S, TimeUnit.SECONDS);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }
}
