package io.kestrel.checks;

import io.kestrel.transport.Network;
import io.kestrel.transport.os.UdpNetwork;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.openjdk.jcstress.annotations.Actor;
import org.openjdk.jcstress.annotations.Expect;
import org.openjdk.jcstress.annotations.JCStressTest;
import org.openjdk.jcstress.annotations.Outcome;
import org.openjdk.jcstress.annotations.State;
import org.openjdk.jcstress.infra.results.I_Result;

/**
 * One thread publishes work and rings while another looks for work and goes to sleep. A lost ring leaves the sleeper
 * in a sleep that nothing ends, which shows as a sleep of the whole ten seconds.
 */
@JCStressTest
@Outcome(id = "0", expect = Expect.ACCEPTABLE, desc = "The work was found.")
@Outcome(id = "1", expect = Expect.FORBIDDEN, desc = "The sleeper slept through the ring.")
@State
public class DoorbellStress {
    private static final long FOR_EVER_NS = TimeUnit.SECONDS.toNanos(10);
    /** Shared, because each has a descriptor; there is one sleeper in a process. */
    private static final Network NETWORK = new UdpNetwork();

    private static volatile boolean ringWasLost;

    private final AtomicInteger work = new AtomicInteger();
    private volatile boolean found;

    @Actor
    public void ringer() {
        work.setRelease(1);
        NETWORK.wake();
        // The next ring would make up for a lost one.
        while (!found) {
            Thread.onSpinWait();
        }
    }

    @Actor
    public void sleeper(I_Result result) {
        while (work.getAcquire() == 0 && !ringWasLost) {
            long startNs = System.nanoTime();
            NETWORK.await(FOR_EVER_NS);
            ringWasLost = System.nanoTime() - startNs >= FOR_EVER_NS;
        }
        found = true;
        result.r1 = ringWasLost ? 1 : 0;
    }
}
