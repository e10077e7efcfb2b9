package io.kestrel.service;

import io.kestrel.client.Publisher;
import io.kestrel.client.Subscriber;
import io.kestrel.log.Filter;
import io.kestrel.log.From;
import io.kestrel.transport.Network;
import org.agrona.CloseHelper;

/** What a promoted {@link ServiceCopy} sends: the outputs that the stream lacks, and its requests for the time. */
final class CopyPublisher implements AutoCloseable {
    private static final long UNKNOWN = Long.MAX_VALUE;

    private final ServiceCopy.Setup setup;
    private final Network network;
    private final OutputMatcher matcher;
    private final Twin twin;
    /** The same as {@link #twin}, unless the outputs go to another cluster. */
    private final Twin timeRequester;
    /** Admits addresses in the queue of computed outputs. */
    private final CatchUpGate outputGate = new CatchUpGate(0);

    private final CatchUpGate timerGate = new CatchUpGate(Timers.NONE);

    /** How many outputs the stream had had when the twin opened. */
    private long earlierOutputs = UNKNOWN;
    /** A position beyond all of those. */
    private long earlierOutputsEnd = UNKNOWN;
    /** Null unless that position is being sought. */
    private Subscriber endFinder;

    CopyPublisher(ServiceCopy.Setup setup, Network network, OutputMatcher matcher) {
        this.setup = setup;
        this.network = network;
        this.matcher = matcher;
        this.twin = new Twin(setup.outputs(), network, setup.client());
        this.timeRequester =
                setup.inputs().equals(setup.outputs()) ? twin : new Twin(setup.inputs(), network, setup.client());
    }

    /** @param timerNs the time of the service's first timer, or {@link Timers#NONE} */
    int poll(Subscriber inputs, Subscriber outputs, long timerNs) {
        // A copy that replays the past would otherwise ask for times that the stream has long had.
        boolean wantsTime = timerNs != Timers.NONE
                && inputs.isLocated()
                && timerGate.admit(timerNs, inputs.position(), inputs.lagBytes()) == timerNs;
        timeRequester.publisher.requestTime(wantsTime ? timerNs : Publisher.NO_TIME);
        int work = requireEarlierOutputs(outputs);
        if (outputs.isLocated()) {
            long end = outputGate.admit(matcher.computed.tail(), outputs.position(), outputs.lagBytes());
            work += matcher.offer(twin.publisher, end);
        }
        return work + twin.poll() + (timeRequester == twin ? 0 : timeRequester.poll());
    }

    long patienceNs() {
        return Math.min(twin.patienceNs(), timeRequester.patienceNs());
    }

    @Override
    public void close() {
        CloseHelper.closeAll(twin, timeRequester, endFinder);
    }

    /**
     * Throws if the stream has had outputs and none is left to read, as the copy would wait for them for ever. A live subscriber starts beyond all
     * that was committed before it was made, so a reader that gets there without an output has not merely been slow.
     */
    private int requireEarlierOutputs(Subscriber outputs) {
        if (earlierOutputs == UNKNOWN && twin.publisher.state() == Publisher.State.OPEN) {
            earlierOutputs = twin.publisher.lastSequenced();
            if (earlierOutputs > 0 && matcher.lastObserved() == 0) {
                endFinder = setup.outputs().subscribe(network, From.LIVE, Filter.NONE);
            }
        }
        int work = endFinder == null ? 0 : endFinder.poll(_ -> {});
        if (endFinder != null && endFinder.isLocated()) {
            earlierOutputsEnd = endFinder.position();
            endFinder.close();
            endFinder = null;
        }
        if (matcher.lastObserved() == 0 && outputs.isLocated() && outputs.position() >= earlierOutputsEnd) {
            throw matcher.outputsAreGone(earlierOutputs);
        }
        return work;
    }
}
