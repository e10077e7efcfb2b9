package io.kestrel.cli.messages;

import io.kestrel.client.KestrelException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Splits bytes into lines, which end in LF or CRLF, and drops a byte-order mark before the first. No other byte is
 * changed, and a line of any length takes bounded memory.
 */
final class LineReader {
    private static final byte[] UTF_8_MARK = {(byte) 0xEF, (byte) 0xBB, (byte) 0xBF};
    private static final byte[] UTF_16LE_MARK = {(byte) 0xFF, (byte) 0xFE};
    private static final byte[] UTF_16BE_MARK = {(byte) 0xFE, (byte) 0xFF};

    private final InputStream in;
    private final int keptBytes;
    private final byte[] chunk = new byte[64 << 10];
    private final ByteArrayOutputStream line = new ByteArrayOutputStream();
    private int start;
    private int end;
    private boolean isFirstLine = true;

    /** Longer lines are cut to {@code keptBytes}. */
    LineReader(InputStream in, int keptBytes) {
        this.in = in;
        this.keptBytes = keptBytes;
    }

    /**
     * The next line without its ending, which the last may lack; null at the end.
     *
     * @throws KestrelException instead of the first line, if the input is text whose lines end otherwise
     */
    byte[] next() throws IOException {
        line.reset();
        int roomBytes = UTF_8_MARK.length + keptBytes + 1;
        while (start < end || refill()) {
            int at = start;
            while (at < end && chunk[at] != '\n') {
                at++;
            }
            line.write(chunk, start, Math.min(at - start, roomBytes - line.size()));
            start = at + 1;
            if (at < end) {
                return content(line.toByteArray());
            }
        }
        boolean isWholeInput = isFirstLine;
        byte[] last = content(line.toByteArray());
        if (isWholeInput && IntStream.range(0, last.length).anyMatch(i -> last[i] == '\r')) {
            throw unreadable("ends its lines with a bare CR", "with LF or CRLF");
        }
        return last.length == 0 ? null : last;
    }

    private byte[] content(byte[] raw) {
        if (isFirstLine && (startsWith(raw, UTF_16LE_MARK) || startsWith(raw, UTF_16BE_MARK))) {
            throw unreadable("is UTF-16", "as UTF-8");
        }
        int from = isFirstLine && startsWith(raw, UTF_8_MARK) ? UTF_8_MARK.length : 0;
        int to = raw.length > from && raw[raw.length - 1] == '\r' ? raw.length - 1 : raw.length;
        int length = Math.min(to - from, keptBytes);
        isFirstLine = false;
        return length == raw.length ? raw : Arrays.copyOfRange(raw, from, from + length);
    }

    private static boolean startsWith(byte[] bytes, byte[] mark) {
        return bytes.length >= mark.length && Arrays.equals(bytes, 0, mark.length, mark, 0, mark.length);
    }

    private static KestrelException unreadable(String form, String remedy) {
        return new KestrelException(
                "The input " + form + "; save it " + remedy + ", or send exact bytes with --base64.");
    }

    private boolean refill() throws IOException {
        start = 0;
        end = in.read(chunk);
        return end > 0;
    }
}
