package io.kestrel.cli.process;

import io.kestrel.client.KestrelException;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import org.agrona.ExpandableArrayBuffer;

/** Standard output for verbs that print millions of lines: bytes in a buffer, and a failure that is not swallowed. */
public final class Stdout {
    private static final int FLUSH_BYTES = 64 << 10;

    private final OutputStream out;
    private final ExpandableArrayBuffer buffer = new ExpandableArrayBuffer(2 * FLUSH_BYTES);
    private final StdoutReader reader = new StdoutReader();
    private int length;
    private boolean abandoned;

    public Stdout() {
        this(new FileOutputStream(FileDescriptor.out));
    }

    Stdout(OutputStream out) {
        this.out = out;
    }

    public Stdout ascii(String text) {
        length += buffer.putStringWithoutLengthAscii(length, text);
        return this;
    }

    public Stdout number(long value) {
        buffer.checkLimit(length + 32);
        length += buffer.putLongAscii(length, value);
        return this;
    }

    public Stdout bytes(byte[] bytes) {
        buffer.putBytes(length, bytes);
        length += bytes.length;
        return this;
    }

    public Stdout character(int character) {
        buffer.putByte(length++, (byte) character);
        return this;
    }

    public void endLine() {
        character('\n');
        if (length >= FLUSH_BYTES) {
            flush();
        }
    }

    public void flush() {
        try {
            if (length > 0 && !abandoned) {
                out.write(buffer.byteArray(), 0, length);
            }
        } catch (IOException e) {
            if (!checkAbandoned()) {
                throw new KestrelException(
                        "Cannot write the output (" + e.getMessage() + "); redirect it elsewhere.", e);
            }
        } finally {
            // A part may have been written, which a later flush must not repeat.
            length = 0;
        }
    }

    /** Whether the pipe's reader is known to have gone. What is printed after that is dropped. */
    public boolean isAbandoned() {
        return abandoned;
    }

    /** As {@link #isAbandoned}, but it asks the system. */
    public boolean checkAbandoned() {
        abandoned |= reader.hasLeft();
        return abandoned;
    }
}
