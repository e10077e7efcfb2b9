package io.kestrel.archive;

import java.util.Arrays;
import org.agrona.MutableDirectBuffer;

/**
 * A cursor that reads or writes the fields of a small file's body, one after the other. A field beyond the body's end reads as
 * zero, false or empty, which is how a file that was written before the field existed is read.
 */
public final class Fields {
    private final MutableDirectBuffer body;
    private int at;

    public Fields(MutableDirectBuffer body) {
        this.body = body;
    }

    public boolean hasNext() {
        return at < body.capacity();
    }

    public long nextLong() {
        at += Long.BYTES;
        return at <= body.capacity() ? body.getLong(at - Long.BYTES) : 0;
    }

    public int nextInt() {
        at += Integer.BYTES;
        return at <= body.capacity() ? body.getInt(at - Integer.BYTES) : 0;
    }

    public boolean nextBoolean() {
        at++;
        return at <= body.capacity() && body.getByte(at - 1) != 0;
    }

    public long[] nextLongs() {
        long[] values = new long[nextInt()];
        Arrays.setAll(values, _ -> nextLong());
        return values;
    }

    public Fields putLong(long value) {
        body.putLong(at, value);
        at += Long.BYTES;
        return this;
    }

    public Fields putInt(int value) {
        body.putInt(at, value);
        at += Integer.BYTES;
        return this;
    }

    public Fields putBoolean(boolean value) {
        body.putByte(at++, (byte) (value ? 1 : 0));
        return this;
    }

    /** Writes the count first, so that the list may have another length next time. */
    public Fields putLongs(long[] values) {
        putInt(values.length);
        Arrays.stream(values).forEach(this::putLong);
        return this;
    }

    /** A copy of all that has been written. */
    public byte[] written() {
        byte[] bytes = new byte[at];
        body.getBytes(0, bytes);
        return bytes;
    }

    /** Goes back to the first field, and returns how many bytes had been passed. */
    int rewind() {
        int length = at;
        at = 0;
        return length;
    }
}
