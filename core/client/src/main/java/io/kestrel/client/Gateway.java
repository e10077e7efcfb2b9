package io.kestrel.client;

import io.kestrel.log.Topic;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Publishes as one client ID. Any number of threads may use it; messages are sequenced in the order of the calls.
 *
 * <pre>{@code
 * Gateway orders = kestrel.gateway(12);
 * switch (orders.publish(order)) {
 *     case Outcome.Sequenced done -> confirm(done.position());
 *     case Outcome.Refused no -> reject(no.reason());
 *     case Outcome.Unknown maybe when orders.hasEnded() -> stop(maybe.reason());
 *     case Outcome.Unknown maybe -> retryLater(maybe.seq(), order); // with orders.publish(seq, order)
 * }
 * }</pre>
 *
 * <p>Every message has its outcome within the timeout. One that is unknown after it was sent is resent until it is in, or the gateway is fenced or closed, so it
 * keeps its number and later messages follow it. One that could not be sent is refused, or is unknown if the caller chose
 * its number, as another process may have sent the same. A message has 1 to 65,526 bytes; any other is refused and takes no number.
 * If a message fails before the gateway has opened, and the opening may have fenced the client ID's holder all the same, the reason says so.
 *
 * <p>A gateway that {@linkplain #hasEnded has ended} puts nothing more in the stream. While it can reach the cluster, a retry still
 * finds out what became of a message: it is sequenced if the stream has it, and refused if other bytes have its number. If the
 * number is free, the message stays unknown, as a successor may be sending it.
 */
public final class Gateway {
    private final GatewayWorker gatewayWorker;
    private final GatewayState gatewayState;
    private final long topic;

    Gateway(GatewayWorker gatewayWorker, GatewayState gatewayState) {
        this(gatewayWorker, gatewayState, Topic.NONE);
    }

    private Gateway(GatewayWorker gatewayWorker, GatewayState gatewayState, long topic) {
        this.topic = topic;
        this.gatewayWorker = gatewayWorker;
        this.gatewayState = gatewayState;
    }

    /**
     * A view of this gateway that gives each message that {@link Topic}, as in {@code results.withTopic(broker).publish(fill)}. All views
     * share one run of sequence numbers. A retry with another topic is refused as a conflict.
     * A message on a topic that the key may not write is not sent, and takes no number.
     */
    public Gateway withTopic(long newTopic) {
        return new Gateway(gatewayWorker, gatewayState, Topic.requireValid(newTopic));
    }

    public int client() {
        return gatewayState.client;
    }

    /**
     * The highest number known to be in the stream, an earlier process's included; 0 for a new client. A restarted
     * gateway resumes after it. The first call waits for the cluster.
     *
     * @throws KestrelException if the cluster does not confirm this gateway within the timeout. It has then displaced nobody, unless
     *     that is an {@link UnsettledOpeningException}.
     */
    public long lastSequenced() {
        gatewayWorker.awaitOpen(gatewayState);
        return gatewayState.lastSequenced();
    }

    /** Whether this gateway has learned that it can never publish again. If so, stop retrying. It is true before any outcome says so. */
    public boolean hasEnded() {
        return endedBy().isPresent();
    }

    /**
     * Why it has ended: {@link Failure#FENCED}, {@link Failure#SHUT_OUT}, {@link Failure#LOST}, {@link Failure#REVOKED},
     * {@link Failure#OPEN_AGAIN}, {@link Failure#OTHER_STREAM}, or {@link Failure#CLOSED} if its client was closed or has failed.
     */
    public Optional<Failure> endedBy() {
        return gatewayWorker.endOf(gatewayState);
    }

    /**
     * Names this gateway's opening and its last number, for {@link Kestrel#resume}. A gateway that has resumed another
     * has a holder of its own, so save that one. This call waits and throws as {@link #lastSequenced} does.
     */
    public Holder holder() {
        gatewayWorker.awaitOpen(gatewayState);
        return gatewayWorker.holderOf(gatewayState);
    }

    /**
     * Asks for an {@link Event.Kind#TIME} in the stream, stamped at or after that time, and returns at once. The request replaces this
     * gateway's last one. It stands until then, and each new leader writes the event once more, so withdraw it when it has been met.
     * While it stands, a gateway that has yet to open goes on trying, beyond the timeout.
     */
    public void requestTime(Instant time) {
        gatewayWorker.requestTime(
                gatewayState, Math.max(1, TimeUnit.NANOSECONDS.convert(Duration.between(Instant.EPOCH, time))));
    }

    public void withdrawTimeRequest() {
        gatewayWorker.requestTime(gatewayState, Publisher.NO_TIME);
    }

    /** Publishes under the next number, and waits for the outcome. */
    public Outcome publish(byte[] bytes) {
        gatewayWorker.requireMayBlock();
        return publishAsync(bytes).join();
    }

    /** Publishes under a number from 1 upward, and waits. A number that is in the stream gets its first position. */
    public Outcome publish(long seq, byte[] bytes) {
        gatewayWorker.requireMayBlock();
        return publishAsync(seq, bytes).join();
    }

    /**
     * Copies the message, and waits only if too much is unanswered already. A client's gateways then take turns, by bytes,
     * and a message whose turn comes too late for an answer may be refused. Once nothing has been answered for a whole timeout,
     * messages that would have to wait fail at once. The future never fails. It is completed on the connection's
     * thread, or by {@link Kestrel#close}, so what depends on it must not block.
     */
    public CompletableFuture<Outcome> publishAsync(byte[] bytes) {
        return gatewayWorker.submit(gatewayState, Outcome.NO_SEQ, topic, bytes);
    }

    /** As {@link #publishAsync(byte[])}, under a number from 1 upward. */
    public CompletableFuture<Outcome> publishAsync(long seq, byte[] bytes) {
        if (seq < 1) {
            throw new IllegalArgumentException("Sequence numbers start at 1.");
        }
        return gatewayWorker.submit(gatewayState, seq, topic, bytes);
    }
}
