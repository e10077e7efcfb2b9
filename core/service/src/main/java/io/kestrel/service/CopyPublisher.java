package io.kestrel.service;

import io.kestrel.client.Publisher;
import io.kestrel.client.Subscriber;
import io.kestrel.transport.Network;
import org.agrona.CloseHelper;

/** What a promoted {@link ServiceCopy} sends: the outputs that the stream lacks, and its requests for the time. */
final class CopyPublisher implements AutoCloseable {

    private final OutputMatcher matcher;
    private final Twin twin;
    /** The same as {@link #twin}, unless the outputs go to another cluster. */
    private final Twin timeRequester;
    /** Admits addresses in the queue of computed outputs. */
    private final CatchUpGate outputGate = new CatchUpGate(0);

    private final CatchUpGate timerGate = new CatchUpGate(Timers.NONE);
    private final OverdueTimer timer;

    private long matchedBefore;
    private boolean waitsOnlyForTime;

    CopyPublisher(ServiceCopy.Setup setup, Network network, OutputMatcher matcher, InputDispatcher dispatcher) {
        this.timer = new OverdueTimer(setup.inputs().host().clock(), dispatcher);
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
        int work = 0;
        if (outputs.isLocated()) {
            // After a pause, one poll of the inputs can cover megabytes of which the other reader has yet to hear.
            long aheadBytes = timeRequester == twin && inputs.isLocated() ? inputs.position() - outputs.position() : 0;
            long lagBytes = Math.max(outputs.lagBytes(), aheadBytes);
            long end = outputGate.admit(matcher.computed.tail(), outputs.position(), lagBytes);
            work += matcher.offer(twin.publisher, end);
        }
        return work + twin.poll() + (timeRequester == twin ? 0 : timeRequester.poll());
    }

    /** Whether the copy has agreed with every output that the stream had when its twin opened. Only then are its outputs' numbers certain. */
    boolean hasCaughtUp() {
        return matcher.matched() >= twin.outputsAtOpening();
    }

    long patienceNs() {
        return Math.min(twin.patienceNs(), timeRequester.patienceNs());
    }

    @Override
    public void close() {
        CloseHelper.closeAll(twin, timeRequester);
    }

    /** Whether outputs wait that the stream lacks, and none has come back since the last call; or the copy reads, but could ask no node for the time, or asks in vain. */
    boolean isStuck(Subscriber inputs, boolean readsInputs, Subscriber outputs) {
        boolean hasMoved = matcher.matched() != matchedBefore;
        matchedBefore = matcher.matched();
        boolean outputsWait = !hasMoved
                && !matcher.computed.isEmpty()
                && outputs.isLocated()
                && !outputs.lacksSource()
                && outputs.lagBytes() < CatchUpGate.LEVEL_BYTES;
        boolean timerWaits = timer.isOverdue() && readsInputs && inputs.lagBytes() < CatchUpGate.LEVEL_BYTES;
        waitsOnlyForTime = !outputsWait && timeRequester.isReady();
        return outputsWait || (!inputs.lacksSource() && (timerWaits || !timeRequester.isReady()));
    }

    String whyStuck() {
        if (waitsOnlyForTime) {
            return "a timer is overdue, and its time is not written; the leader is out of its reach, has no room, or has a clock"
                    + " that is behind the stream's; check `kestrel status`";
        }
        return (timeRequester.isReady() ? twin : timeRequester).whyUnanswered();
    }
}
