package io.kestrel.service;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;

/** Reads a file up to a given offset, so that a service which reads its snapshot to the end gets only what it saved. */
final class FilePrefixStream extends InputStream {
    private final FileChannel file;
    private final long end;
    private long position;

    FilePrefixStream(FileChannel file, long end) {
        this.file = file;
        this.end = end;
    }

    @Override
    public int read() throws IOException {
        byte[] one = readNBytes(1);
        return one.length == 0 ? -1 : Byte.toUnsignedInt(one[0]);
    }

    @Override
    public int read(byte[] into, int offset, int length) throws IOException {
        int count = position == end
                ? -1
                : file.read(ByteBuffer.wrap(into, offset, Math.min(length, available())), position);
        position += Math.max(0, count);
        return count;
    }

    @Override
    public int available() {
        return (int) Math.min(Integer.MAX_VALUE, end - position);
    }
}
