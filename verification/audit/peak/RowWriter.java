import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Writes a file of {@link Rows}. The writes run on a thread of their own, so the caller never waits for the file. */
final class RowWriter implements AutoCloseable {
    private static final int BUFFER_BYTES = 8192 * Rows.ROW_BYTES;

    private final FileChannel file;
    private final ExecutorService writer = Executors.newSingleThreadExecutor();
    private final Queue<ByteBuffer> free = new ConcurrentLinkedQueue<>();
    private ByteBuffer buffer = emptyBuffer();

    RowWriter(Path path) throws IOException {
        file = FileChannel.open(path, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
    }

    void add(long first, long second, long third, long fourth, long fifth) {
        buffer.putLong(first).putLong(second).putLong(third).putLong(fourth).putLong(fifth);
        if (!buffer.hasRemaining()) {
            flush();
        }
    }

    private ByteBuffer emptyBuffer() {
        ByteBuffer used = free.poll();
        return used != null
                ? used.clear()
                : ByteBuffer.allocateDirect(BUFFER_BYTES).order(ByteOrder.LITTLE_ENDIAN);
    }

    private void flush() {
        ByteBuffer full = buffer.flip();
        buffer = emptyBuffer();
        writer.execute(() -> {
            try {
                while (full.hasRemaining()) {
                    file.write(full);
                }
                free.add(full);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }

    @Override
    public void close() throws IOException {
        flush();
        writer.close();
        file.close();
    }
}
