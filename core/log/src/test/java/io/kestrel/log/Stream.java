package io.kestrel.log;

import java.util.function.Consumer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** An appender over small term buffers, with a clock that tests can move. */
final class Stream implements Appender.Checkpoints {
    static final Geometry GEOMETRY = Geometry.of(4096);
    static final int TERMS = 4;

    final TermBuffers terms = TermBuffers.create(
            new UnsafeBuffer(new byte[TermBuffers.regionBytes(GEOMETRY.segmentBytes(), TERMS)]),
            GEOMETRY.segmentBytes());
    final Chain chain = new Chain(GEOMETRY);
    long timeNs = 1000;
    Appender appender = appender(1);

    Appender appender(int epoch) {
        return new Appender(GEOMETRY, terms, chain, this, () -> timeNs, epoch);
    }

    /** Adds a message whose bytes are all its number, and returns its position. */
    long add(long seq, int payloadBytes) {
        long position = appender.claim(Frame.MESSAGE, 7, seq, payloadBytes);
        appender.buffer().setMemory(appender.payloadOffset(position), payloadBytes, (byte) seq);
        return position;
    }

    /** Adds a batch of one message, and returns where the batch starts. */
    long addBatch(long seq, int payloadBytes) {
        long start = chain.position();
        add(seq, payloadBytes);
        appender.flush();
        return start;
    }

    /** A chain that has read as far as it can from there. */
    Chain read(long start, Consumer<Batch> listener) {
        Chain reader = new Chain(GEOMETRY);
        reader.startAt(start);
        Ring ring = terms.ring();
        while (reader.extend(ring.buffer(), ring.offset(reader.position()), Long.MAX_VALUE) == Chain.Link.JOINED) {
            listener.accept(reader.batch());
        }
        return reader;
    }

    Batch batchAt(long position) {
        return new Batch().wrap(terms.ring().buffer(), terms.ring().offset(position));
    }

    @Override
    public int checkpointBytes() {
        return Checkpoint.HEAD_BYTES;
    }

    @Override
    public void writeCheckpoint(MutableDirectBuffer buffer, int offset) {
        Checkpoint.writeHead(buffer, offset, GEOMETRY.segmentBytes(), 42, 0);
    }
}
