package io.kestrel.cli.metrics;

import io.kestrel.client.KestrelException;
import io.kestrel.log.trace.Sample;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.agrona.CloseHelper;
import org.agrona.concurrent.UnsafeBuffer;
import org.slf4j.LoggerFactory;

/** Appends samples to a file as CSV, without allocating: the route, the range of the log, and the times. A failed write only ends the trace. */
public final class TraceFile implements Consumer<Sample>, AutoCloseable {
    private static final int MAX_LINE_BYTES = 1 << 10;

    private final Path path;
    private final long spacingBytes;
    private final UnsafeBuffer lines = new UnsafeBuffer(new byte[64 * MAX_LINE_BYTES]);
    private int length;
    /** Null if nothing is being traced. */
    private OutputStream out;

    /** @param path null for no trace */
    TraceFile(Path path, long spacingBytes) {
        this.path = path;
        this.spacingBytes = spacingBytes;
        try {
            this.out = path == null ? null : new FileOutputStream(path.toFile(), true);
        } catch (IOException e) {
            throw new KestrelException("Cannot write " + e.getMessage() + "; give --trace another file.", e);
        }
    }

    @Override
    public void accept(Sample sample) {
        if (out != null && Sample.lastKeptMark(sample.start, sample.end, spacingBytes) >= 0) {
            length += lines.putStringWithoutLengthAscii(length, sample.route.name());
            putField(sample.start);
            putField(sample.end);
            for (long timeNs : sample.timesNs) {
                putField(timeNs);
            }
            lines.putByte(length++, (byte) '\n');
            if (length > lines.capacity() - MAX_LINE_BYTES) {
                flush();
            }
        }
    }

    void flush() {
        try {
            if (length > 0) {
                out.write(lines.byteArray(), 0, length);
            }
        } catch (IOException e) {
            LoggerFactory.getLogger(TraceFile.class).warn("The trace in {} ends here: {}", path, e.getMessage());
            close();
        }
        length = 0;
    }

    @Override
    public void close() {
        CloseHelper.quietClose(out);
        out = null;
    }

    private void putField(long value) {
        lines.putByte(length++, (byte) ',');
        length += lines.putLongAscii(length, value);
    }
}
