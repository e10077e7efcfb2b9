package io.kestrel.checks;

import io.kestrel.transport.MemoryPipe;
import io.kestrel.transport.Pipe;
import org.agrona.concurrent.UnsafeBuffer;
import org.openjdk.jcstress.annotations.Actor;
import org.openjdk.jcstress.annotations.Expect;
import org.openjdk.jcstress.annotations.JCStressTest;
import org.openjdk.jcstress.annotations.Outcome;
import org.openjdk.jcstress.annotations.State;
import org.openjdk.jcstress.infra.results.II_Result;

/** Two records pass through a ring that holds one. The result is what two reads found, or -1 for nothing. */
@JCStressTest
@Outcome(
        id = {"1, -1", "1, 2"},
        expect = Expect.ACCEPTABLE,
        desc = "In order, each once.")
@Outcome(expect = Expect.FORBIDDEN, desc = "Overwritten before it was consumed, or read before it was written.")
@State
public class MemoryPipeStress {
    private static final int RING_BYTES = 8;

    private final UnsafeBuffer region = new UnsafeBuffer(new byte[MemoryPipe.regionBytes(RING_BYTES, RING_BYTES)]);
    private final Pipe asking = MemoryPipe.asking(region, RING_BYTES);
    private final Pipe answering = MemoryPipe.answering(region, RING_BYTES);

    public MemoryPipeStress() {
        write(1);
    }

    @Actor
    public void writer() {
        write(2);
    }

    @Actor
    public void reader(II_Result result) {
        result.r1 = read();
        result.r2 = read();
    }

    private void write(int value) {
        if (asking.writable() >= RING_BYTES) {
            asking.out().putInt(asking.written(), value);
            asking.write(RING_BYTES);
            asking.flush(0);
        }
    }

    private int read() {
        if (answering.readable() < RING_BYTES) {
            return -1;
        }
        int value = answering.in().getInt(answering.consumed());
        answering.consume(RING_BYTES);
        answering.flush(0);
        return value;
    }
}
