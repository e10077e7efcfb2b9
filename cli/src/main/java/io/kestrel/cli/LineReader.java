package io.kestrel.cli;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;

/** Splits bytes at each newline and changes nothing else. A line of any length takes bounded memory. */
final class LineReader {
    private final InputStream in;
    private final int keptBytes;
    private final byte[] chunk = new byte[64 << 10];
    private final ByteArrayOutputStream line = new ByteArrayOutputStream();
    private int start;
    private int end;

    /** Longer lines are cut to {@code keptBytes}. */
    LineReader(InputStream in, int keptBytes) {
        this.in = in;
        this.keptBytes = keptBytes;
    }

    /** The next line without its newline, which the last may lack; null at the end. */
    byte[] next() throws IOException {
        line.reset();
        while (start < end || refill()) {
            int at = start;
            while (at < end && chunk[at] != '\n') {
                at++;
            }
            line.write(chunk, start, Math.min(at - start, keptBytes - line.size()));
            start = at + 1;
            if (at < end) {
                return line.toByteArray();
            }
        }
        return line.size() == 0 ? null : line.toByteArray();
    }

    private boolean refill() throws IOException {
        start = 0;
        end = in.read(chunk);
        return end > 0;
    }
}
