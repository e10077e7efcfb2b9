package io.kestrel.transport;

import io.kestrel.log.Ring;

/**
 * One end of a reliable two-way stream of bytes, over UDP or through memory. Its owner writes into {@link #out} at
 * {@link #written} and reads from {@link #in} at {@link #consumed}, and then says how much.
 */
public abstract sealed class Pipe permits MemoryPipe, TunnelPipe, UdpPipe {
    private Ring out;
    private Ring in;

    // The two ends of a pipe between threads lie side by side in the heap. The padding keeps each end's counters off
    // the other's lines.
    @SuppressWarnings({"unused", "MultiVariableDeclaration"})
    private long pad0, pad1, pad2, pad3, pad4, pad5, pad6;

    private long written;
    private long consumed;

    Pipe(Ring out, Ring in) {
        this.out = out;
        this.in = in;
    }

    public final Ring out() {
        return out;
    }

    public final Ring in() {
        return in;
    }

    public final long written() {
        return written;
    }

    public final long consumed() {
        return consumed;
    }

    public final void write(int bytes) {
        written += bytes;
    }

    public final void consume(int bytes) {
        consumed += bytes;
    }

    /** Moves to other rings, which then hold the same bytes at the same positions, as far as those fit. */
    final void replaceRings(Ring newOut, Ring newIn) {
        if (newOut != out) {
            newOut.put(written - out.capacity(), out, written - out.capacity(), out.capacity());
        }
        if (newIn != in) {
            newIn.put(consumed, in, consumed, Math.min(in.capacity(), newIn.capacity()));
        }
        out = newOut;
        in = newIn;
    }

    public abstract int writable();

    public abstract int readable();

    /** Lets the other end know what was written and consumed. Returns whether anything was sent. */
    public abstract boolean flush(long nowNs);
}
