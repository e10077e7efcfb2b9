package io.kestrel.service;

import io.kestrel.client.Publisher;
import io.kestrel.transport.AbstractWorker;
import io.kestrel.transport.Host;
import io.kestrel.transport.Network;
import io.kestrel.transport.Worker;
import org.agrona.CloseHelper;
import org.agrona.LangUtil;

/**
 * Runs a copy's {@link Twin twins} on a thread of their own, as sending an output costs about as much as working it out. The copy's thread decides what
 * may be sent, and lends this one a run of outputs at a time. Only the methods of {@link Worker} are for this thread.
 *
 * <p>An output is offered only if every earlier one has been compared by the copy, or has been offered too, in which case the leader compares it. So nothing
 * that follows a wrong output gets in, and a copy that replays the past asks nothing of the leader.
 */
final class TwinWorker extends AbstractWorker implements AutoCloseable {
    final Twin twin;
    /** The same as {@link #twin}, unless the outputs go to another cluster. */
    final Twin timeRequester;

    private final Network copyNetwork;
    private final AutoCloseable thread;

    /** The outputs to offer next. With {@link #nextSeq}, they belong to this thread while {@link #isLent}, and otherwise to the copy's. */
    private final OutputQueue run = new OutputQueue();

    private long nextSeq;
    private volatile boolean isLent;
    private volatile long matched;
    private volatile long wantedTimeNs = Publisher.NO_TIME;
    private volatile Throwable failure;

    TwinWorker(ServiceCopy.Setup setup, Network copyNetwork) {
        super("twin-" + setup.client(), setup.inputs().host().networks().get());
        Host host = setup.inputs().host();
        this.copyNetwork = copyNetwork;
        try {
            this.twin = new Twin(setup.outputs(), network, setup.client(), copyNetwork::wake);
            this.timeRequester = setup.inputs().equals(setup.outputs())
                    ? twin
                    : new Twin(setup.inputs(), network, setup.client(), copyNetwork::wake);
            this.thread = host.threads()
                    .start(this, setup.inputs().cluster().settings().spinNs(), this::onFailure);
        } catch (RuntimeException e) {
            network.close();
            throw e;
        }
    }

    /** Has the computed outputs before that address offered, unless earlier ones still wait. Returns whether it has taken any. */
    boolean offer(OutputMatcher matcher, long end) {
        if (matched != matcher.matched()) {
            matched = matcher.matched();
            network.wake();
        }
        if (isLent) {
            return false;
        }
        long first = nextSeq <= matched ? matcher.computed.head() : run.head();
        if (first >= end) {
            return false;
        }
        nextSeq = Math.max(nextSeq, matched + 1);
        run.copy(matcher.computed, first, end);
        isLent = true;
        network.wake();
        return true;
    }

    /** As {@link Publisher#requestTime}. */
    void requestTime(long timeNs) {
        if (wantedTimeNs != timeNs) {
            wantedTimeNs = timeNs;
            network.wake();
        }
    }

    /** Throws whatever has ended the thread. */
    void throwIfFailed() {
        if (failure != null) {
            LangUtil.rethrowUnchecked(failure);
        }
    }

    /** Ends the thread, and leaves the twins open. */
    void stop() {
        CloseHelper.close(thread);
    }

    @Override
    public void close() {
        CloseHelper.closeAll(thread, twin, timeRequester, network);
    }

    @Override
    public int doWork() {
        timeRequester.publisher.requestTime(wantedTimeNs);
        // The run is looked at first, so that the count is no older than the run.
        boolean hasRun = isLent;
        long compared = matched;
        twin.publisher.confirmThrough(compared);
        int work = hasRun ? offerRun(twin.publisher, compared) : 0;
        return work + twin.poll() + (timeRequester == twin ? 0 : timeRequester.poll());
    }

    @Override
    public long patienceNs() {
        return Math.min(twin.patienceNs(), timeRequester.patienceNs());
    }

    /** A run that the stream has overtaken is given back, as only the copy knows which of its outputs the stream lacks. */
    private int offerRun(Publisher publisher, long compared) {
        int count = 0;
        for (; !run.isEmpty() && nextSeq > Math.max(compared, publisher.lastSequenced()); count++) {
            long entry = run.head();
            if (publisher.offer(nextSeq, run.topic(entry), run.buffer, run.offset(entry), run.length(entry))
                    != Publisher.Offer.ACCEPTED) {
                return count;
            }
            run.removeFirst();
            nextSeq++;
        }
        if (run.isEmpty() || compared >= publisher.lastSequenced()) {
            isLent = false;
            copyNetwork.wake();
        }
        return count;
    }

    private void onFailure(Throwable thrown) {
        failure = thrown;
        copyNetwork.wake();
    }
}
