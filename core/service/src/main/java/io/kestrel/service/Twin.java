package io.kestrel.service;

import io.kestrel.client.Connection;
import io.kestrel.client.Failure;
import io.kestrel.client.KestrelException;
import io.kestrel.client.Publisher;
import io.kestrel.client.Subscriber;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Network;
import java.util.concurrent.TimeUnit;

/** A copy's share in the service's client ID. Outcomes are ignored: the client resends a twin's messages until they are in, and the copy reads them back. */
final class Twin implements Publisher.Listener, AutoCloseable {
    private static final long RETRY_NS = TimeUnit.SECONDS.toNanos(1);
    private static final long DIAGNOSIS_GAP_NS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final String OUT_OF_REACH = "the leader is out of its reach, or has no room; check `kestrel status`";
    private static final String TABLE_FULL =
            "the cluster has no room for another client ID; revoke the key that has filled its table, or try a key for at most "
                    + Grant.MAX_NARROW_CLIENTS + " IDs, for which it keeps a reserve";

    /** It is replaced only before it has opened. */
    Publisher publisher;

    private final ServiceCopy.Access access;
    private final Connection connection;
    private final Runnable onOpened;
    private long retryNs;
    private long diagnosisDueNs = Long.MIN_VALUE;
    private volatile long outputsAtOpening = Long.MAX_VALUE;
    private volatile long historyAtOpening;
    private volatile boolean isReady;
    private volatile String whyUnanswered = OUT_OF_REACH;

    Twin(ServiceCopy.Access access, Network network, int client, Runnable onOpened) {
        this.onOpened = onOpened;
        this.access = access;
        this.connection = access.connect(network);
        open(client);
    }

    private void open(int client) {
        publisher = connection.twin(client, this);
        publisher.carryOutputs();
        retryNs = access.host().clock().nanoTime() + RETRY_NS;
    }

    /** @throws KestrelException if it can never publish again. After a conflict it does not, as the {@link OutputMatcher} is about to say more. */
    int poll() {
        long nowNs = access.host().clock().nanoTime();
        int work = connection.poll(nowNs);
        diagnose(nowNs);
        if (publisher.foundClientTableFull()) {
            throw cannotPublish(publisher.client(), TABLE_FULL);
        }
        if (publisher.state() == Publisher.State.REFUSED && publisher.endedBy().orElse(null) == Failure.FULL) {
            if (nowNs >= retryNs) {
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
            historyAtOpening = publisher.holder(nowNs).history();
            outputsAtOpening = publisher.lastSequenced();
            onOpened.run();
        }
        return work;
    }

    /** Any thread: {@link Long#MAX_VALUE} until it has opened. */
    long outputsAtOpening() {
        return outputsAtOpening;
    }

    /** Any thread: whether it has opened after a loss of which that reader of its cluster has yet to hear. */
    boolean hasOpenedAfterLossUnknownTo(Subscriber reader) {
        return reader.historyStart() < historyAtOpening;
    }

    /** Any thread: whether it has the client ID, and a session with some node. */
    boolean isReady() {
        return isReady;
    }

    /** Any thread: a clause for an alert. */
    String whyUnanswered() {
        return whyUnanswered;
    }

    private void diagnose(long nowNs) {
        if (isReady != (publisher.state() == Publisher.State.OPEN && connection.hasSession())) {
            isReady = !isReady;
        }
        if (nowNs >= diagnosisDueNs) {
            diagnosisDueNs = nowNs + DIAGNOSIS_GAP_NS;
            whyUnanswered = connection
                    .rejection()
                    .map(why -> "a node turned it away, as " + why.advice())
                    .or(connection::versionMismatch)
                    .orElse(OUT_OF_REACH);
        }
    }

    long patienceNs() {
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

    static KestrelException cannotPublish(int client, String reason) {
        return new KestrelException("Service " + client + " cannot publish: " + reason + ".");
    }
}
