package io.kestrel.service;

import io.kestrel.client.Publisher;
import io.kestrel.client.Subscriber;
import io.kestrel.transport.Network;

/** Decides, on a promoted {@link ServiceCopy}'s thread, what its {@link TwinWorker} sends: the outputs that the stream lacks, and requests for the time. */
final class CopyPublisher implements AutoCloseable {

    private final OutputMatcher matcher;
    private final TwinWorker worker;
    /** Admits addresses in the queue of computed outputs. */
    private final CatchUpGate outputGate = new CatchUpGate(0);

    private final CatchUpGate timerGate = new CatchUpGate(Timers.NONE);
    private final OverdueTimer timer;

    /** As {@link OutputMatcher#kept}, when the worker was last given outputs; negative before that. */
    private long keptAtOffer = -1;

    private long matchedBefore;
    private boolean waitsOnlyForTime;

    CopyPublisher(ServiceCopy.Setup setup, Network network, OutputMatcher matcher, InputDispatcher dispatcher) {
        this.timer = new OverdueTimer(setup.inputs().host().clock(), dispatcher);
        this.matcher = matcher;
        this.worker = new TwinWorker(setup, network);
    }

    /** @param timerNs the time of the service's first timer, or {@link Timers#NONE} */
    int poll(Subscriber inputs, Subscriber outputs, long timerNs) {
        worker.throwIfFailed();
        // A copy that replays the past would otherwise ask for times that the stream has long had.
        boolean wantsTime = timerNs != Timers.NONE
                && inputs.isLocated()
                && timerGate.admit(timerNs, inputs.position(), inputs.lagBytes()) == timerNs;
        worker.requestTime(wantsTime ? timerNs : Publisher.NO_TIME);
        if (!outputs.isLocated()) {
            return 0;
        }
        // After a pause, one poll of the inputs can cover megabytes of which the other reader has yet to hear.
        boolean isOneStream = worker.timeRequester == worker.twin;
        long aheadBytes = isOneStream && inputs.isLocated() ? inputs.position() - outputs.position() : 0;
        long lagBytes = Math.max(outputs.lagBytes(), aheadBytes);
        long end = outputGate.admit(matcher.computed.tail(), outputs.position(), lagBytes);
        // A twin that opens after a loss is never told of it. It gets nothing until the readers have heard of that
        // loss, which stops the copy.
        boolean maySend = hasCaughtUp()
                && !worker.twin.hasOpenedAfterLossUnknownTo(outputs)
                && !(isOneStream && worker.twin.hasOpenedAfterLossUnknownTo(inputs));
        boolean hasOffered = maySend && worker.offer(matcher, end);
        keptAtOffer = hasOffered ? matcher.kept : keptAtOffer;
        return hasOffered ? 1 : 0;
    }

    /**
     * Whether an output of a lost input has taken a number since outputs were offered. This must then be replaced before it is polled: the twin would
     * take that number for confirmed, drop its own output uncompared, and let the next get in under a wrong number.
     */
    boolean isMisnumbered() {
        return keptAtOffer >= 0 && keptAtOffer != matcher.kept;
    }

    /** Whether the copy has agreed with every output that the stream had when its twin opened. Only then are its outputs' numbers certain. */
    boolean hasCaughtUp() {
        return matcher.matched() >= worker.twin.outputsAtOpening();
    }

    /** For a copy that has failed, which must send no more. */
    void stop() {
        worker.stop();
    }

    @Override
    public void close() {
        worker.close();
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
        waitsOnlyForTime = !outputsWait && worker.timeRequester.isReady();
        return outputsWait || (!inputs.lacksSource() && (timerWaits || !worker.timeRequester.isReady()));
    }

    String whyStuck() {
        if (waitsOnlyForTime) {
            return "a timer is overdue, and its time is not written; the leader is out of its reach, has no room, or has a clock"
                    + " that is behind the stream's; check `kestrel status`";
        }
        return (worker.timeRequester.isReady() ? worker.twin : worker.timeRequester).whyUnanswered();
    }
}
