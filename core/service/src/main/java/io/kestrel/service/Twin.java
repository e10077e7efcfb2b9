package io.kestrel.service;

import io.kestrel.client.Connection;
import io.kestrel.client.Failure;
import io.kestrel.client.KestrelException;
import io.kestrel.client.Publisher;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Network;
import java.util.concurrent.TimeUnit;

/** A copy's share in the service's client ID. Outcomes are ignored: the client resends a twin's messages until they are in, and the copy reads them back. */
final class Twin implements Publisher.Listener, AutoCloseable {
    private static final long RETRY_NS = TimeUnit.SECONDS.toNanos(1);
    private static final String TABLE_FULL =
            "the cluster has no room for another client ID; revoke the key that has filled its table, or try a key for at most "
                    + Grant.MAX_NARROW_CLIENTS + " IDs, for which it keeps a reserve";

    /** It is replaced only before it has opened. */
    Publisher publisher;

    private final ServiceCopy.Access access;
    private final Connection connection;
    private long retryNs;
    private long outputsAtOpening = Long.MAX_VALUE;

    Twin(ServiceCopy.Access access, Network network, int client) {
        this.access = access;
        this.connection = access.connect(network);
        open(client);
    }

    private void open(int client) {
        publisher = connection.twin(client, this);
        retryNs = access.host().clock().nanoTime() + RETRY_NS;
    }

    /** @throws KestrelException if it can never publish again. After a conflict it does not, as the {@link OutputMatcher} is about to say more. */
    int poll() {
        int work = connection.poll();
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
        return publisher.state() == Publisher.State.OPEN && connection.hasSession();
    }

    /** A clause for an alert. */
    String whyUnanswered() {
        return connection
                .rejection()
                .map(why -> "a node turned it away, as " + why.advice())
                .or(connection::versionMismatch)
                .orElse("the leader is out of its reach, or has no room; check `kestrel status`");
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

    private static KestrelException cannotPublish(int client, String reason) {
        return new KestrelException("Service " + client + " cannot publish: " + reason + ".");
    }
}
