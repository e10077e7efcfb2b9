package io.kestrel.checks;

import io.kestrel.log.TermBuffers;
import org.agrona.concurrent.UnsafeBuffer;
import org.openjdk.jcstress.annotations.Actor;
import org.openjdk.jcstress.annotations.Expect;
import org.openjdk.jcstress.annotations.JCStressTest;
import org.openjdk.jcstress.annotations.Outcome;
import org.openjdk.jcstress.annotations.State;
import org.openjdk.jcstress.infra.results.II_Result;

/** A reader copies a term while the writer recycles it. The result is the first and the last word copied. */
@JCStressTest
@Outcome(id = "1, 1", expect = Expect.ACCEPTABLE, desc = "Copied in time.")
@Outcome(id = "-1, -1", expect = Expect.ACCEPTABLE, desc = "Lapped, and told so.")
@Outcome(expect = Expect.FORBIDDEN, desc = "Bytes of the next lap were taken for this one's.")
@State
public class LappedReaderStress {
    private static final int TERM_BYTES = 128;
    private static final int LAST = TERM_BYTES - Integer.BYTES;

    private final TermBuffers terms =
            TermBuffers.create(new UnsafeBuffer(new byte[TermBuffers.regionBytes(TERM_BYTES, 1)]), TERM_BYTES);
    private final UnsafeBuffer copy = new UnsafeBuffer(new byte[TERM_BYTES]);

    public LappedReaderStress() {
        terms.ring().putInt(0, 1);
        terms.ring().putInt(LAST, 1);
    }

    @Actor
    public void writer() {
        terms.reserve(2 * TERM_BYTES);
        terms.ring().putInt(TERM_BYTES + LAST, 2);
        terms.ring().putInt(TERM_BYTES, 2);
    }

    @Actor
    public void reader(II_Result result) {
        boolean intact = terms.copy(0, copy, 0, TERM_BYTES);
        result.r1 = intact ? copy.getInt(0) : -1;
        result.r2 = intact ? copy.getInt(LAST) : -1;
    }
}
