package io.kestrel.transport;

import io.kestrel.log.Ring;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * A pipe between two threads or two processes. Neither end trusts the other's counters: whatever they say, an end stays
 * inside its rings and never waits. Bytes become visible only when flushed, so a writer that dies leaves no half record.
 */
public final class MemoryPipe extends Pipe {
    private static final int LINE_BYTES = 128;
    private static final int HEADER_BYTES = 4 * LINE_BYTES;

    private final UnsafeBuffer header;
    private final int mine;
    private final int theirs;
    private long flushedWritten;
    private long flushedConsumed;

    @SuppressWarnings({"unused", "MultiVariableDeclaration"})
    private long pad7, pad8, pad9, pad10, pad11, pad12, pad13;

    private MemoryPipe(UnsafeBuffer region, Ring out, Ring in, int end) {
        super(out, in);
        this.header = region;
        this.mine = end * 2 * LINE_BYTES;
        this.theirs = (1 - end) * 2 * LINE_BYTES;
    }

    public static int regionBytes(int requestBytes, int answerBytes) {
        return HEADER_BYTES + requestBytes + answerBytes;
    }

    /** The end that writes requests. */
    public static MemoryPipe asking(UnsafeBuffer region, int requestBytes) {
        return new MemoryPipe(region, requests(region, requestBytes), answers(region, requestBytes), 0);
    }

    /** The end that writes answers. */
    public static MemoryPipe answering(UnsafeBuffer region, int requestBytes) {
        return new MemoryPipe(region, answers(region, requestBytes), requests(region, requestBytes), 1);
    }

    @Override
    public int writable() {
        long room = header.getLongVolatile(theirs + LINE_BYTES) + out().capacity() - written();
        return Math.clamp(room, 0, out().capacity());
    }

    @Override
    public int readable() {
        return Math.clamp(header.getLongVolatile(theirs) - consumed(), 0, in().capacity());
    }

    @Override
    public boolean flush(long nowNs) {
        if (flushedConsumed != consumed()) {
            flushedConsumed = consumed();
            header.putLongRelease(mine + LINE_BYTES, flushedConsumed);
        }
        if (flushedWritten == written()) {
            return false;
        }
        flushedWritten = written();
        header.putLongRelease(mine, flushedWritten);
        return true;
    }

    private static Ring requests(UnsafeBuffer region, int requestBytes) {
        return new Ring(new UnsafeBuffer(region, HEADER_BYTES, requestBytes));
    }

    private static Ring answers(UnsafeBuffer region, int requestBytes) {
        int offset = HEADER_BYTES + requestBytes;
        return new Ring(new UnsafeBuffer(region, offset, region.capacity() - offset));
    }
}
