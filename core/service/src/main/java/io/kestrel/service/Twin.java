package io.kestrel.service;

import io.kestrel.client.Connection;
import io.kestrel.client.Failure;
import io.kestrel.client.KestrelException;
import io.kestrel.client.Publisher;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Network;
import io.kestrel.transport.Worker;
import java.util.concurrent.TimeUnit;

/** A copy's share in the service's client ID. Outcomes are ignored: the client resends a twin's messages until they are in, and the copy reads them back. */
final class Twin implements Publisher.Listener, Worker, AutoCloseable {
    private static final long RETRY_NS = TimeUnit.SECONDS.toNanos(1);
    private static final String TABLE_FULL =
            "the cluster has no room for another client ID; revoke the key that has filled its table, or try a key for at most "
                    + Grant.MAX_NARROW_CLIENTS + " IDs, for which it keeps a reserve";

    /** It is replaced only before it has opened. */
    private Publisher publisher;

    /** These two belong to the twin's thread while it {@link #hasRun}, and otherwise to the copy's. */
    private final OutputQueue run = new OutputQueue();

    private long nextSeq;
    private volatile boolean hasRun;
    private volatile long matched;
    private volatile long wantedTimeNs = Publisher.NO_TIME;
    private volatile boolean isReady;
    private final Network network;

    private final ServiceCopy.Access access;
    private final Connection connection;
    private long retryNs;
    private volatile long outputsAtOpening = Long.MAX_VALUE;

    Twin(ServiceCopy.Access access, Network network, int client) {
        this.access = access;
        this.network = network;
        this.connection = access.connect(network);
        open(client);
    }

    /** For the copy's thread: hands over the computed outputs before that address, unless the last are still being offered. */
    void offer(OutputMatcher matcher, long end) {
        if (matched != matcher.matched()) {
            matched = matcher.matched();
        }
        if (!hasRun) {
            long first = nextSeq <= matched ? matcher.computed.head() : run.head();
            if (first < end) {
                nextSeq = Math.max(nextSeq, matched + 1);
                run.copy(matcher.computed, first, end);
                hasRun = true;
                network.wake();
            }
        }
    }

    void requestTime(long timeNs) {
        if (wantedTimeNs != timeNs) {
            wantedTimeNs = timeNs;
            network.wake();
        }
    }

    private int offerRun() {
        long through = matched;
        publisher.confirmThrough(through);
        int count = 0;
        if (hasRun) {
            for (; !run.isEmpty(); run.removeFirst(), nextSeq++, count++) {
                long entry = run.head();
                if (nextSeq > through
                        && (nextSeq <= publisher.lastSequenced()
                                || publisher.offer(nextSeq, run.topic(entry), run.buffer, run.offset(entry), run.length(entry))
                                        != Publisher.Offer.ACCEPTED)) {
                    return count;
                }
            }
            hasRun = false;
        }
        return count;
    }

    @Override
    public String name() {
        return "twin";
    }

    @Override
    public Network network() {
        return network;
    }

    private void open(int client) {
        publisher = connection.twin(client, this);
        retryNs = access.host().clock().nanoTime() + RETRY_NS;
    }

    /** @throws KestrelException if it can never publish again. After a conflict it does not, as the {@link OutputMatcher} is about to say more. */
    @Override
    public int doWork() {
        publisher.requestTime(wantedTimeNs);
        int work = offerRun() + connection.poll();
        if (isReady != (publisher.state() == Publisher.State.OPEN && connection.hasSession())) {
            isReady = !isReady;
        }
        if (publisher.foundClientTableFull()) {
            throw cannotPublish(publisher.client(), TABLE_FULL);
        }
        if (publisher.state() == Publisher.State.REFUSED && publisher.endedBy().orElse(null) == Failure.FULL) {
            if (access.host().clock().nanoTime() >= retryNs) {
                open(publisher.client());
            }
            return work;
        }
        if (publisher.state() != Publisher.State.OPEN
                && publisher.state() != Publisher.State.OPENING
                && publisher.endedBy().orElse(null) != Failure.SHUT_OUT) {
            throw cannotPublish(publisher.client(), publisher.endedBy().orElseThrow());
        }
        // A twin that sends no message would never be told, and its requests for the time would be ignored.
        if (publisher.state() == Publisher.State.OPEN && publisher.precedesLoss()) {
            throw cannotPublish(publisher.client(), Failure.LOST);
        }
        if (outputsAtOpening == Long.MAX_VALUE && publisher.state() == Publisher.State.OPEN) {
            outputsAtOpening = publisher.lastSequenced();
        }
        return work;
    }

    /** {@link Long#MAX_VALUE} until it has opened. */
    long outputsAtOpening() {
        return outputsAtOpening;
    }

    /** Whether it has the client ID, and a session with some node. */
    boolean isReady() {
        return isReady;
    }

    /** A clause for an alert. */
    String whyUnanswered() {
        return connection
                .rejection()
                .map(why -> "a node turned it away, as " + why.advice())
                .or(connection::versionMismatch)
                .orElse("the leader is out of its reach, or has no room; check `kestrel status`");
    }

    @Override
    public long patienceNs() {
        return connection.patienceNs();
    }

    @Override
    public void onSequenced(long seq, long position, boolean duplicate) {}

    @Override
    public void onFailed(long seq, Failure failure) {}

    @Override
    public void close() {
        connection.close();
    }

    static KestrelException cannotPublish(int client, Failure why) {
        String reason = why == Failure.LOST || why == Failure.INTERRUPTED
                ? "the cluster has lost part of the stream; start the service again, which then goes on from before the loss or says what it lacks, or start it afresh under a new client ID"
                : why.reason();
        return cannotPublish(client, reason);
    }

    private static KestrelException cannotPublish(int client, String reason) {
        return new KestrelException("Service " + client + " cannot publish: " + reason + ".");
    }
}
