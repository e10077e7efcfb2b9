package io.kestrel.soupbintcp;

import io.kestrel.client.Failure;
import io.kestrel.client.Gateway;
import io.kestrel.client.KestrelException;
import io.kestrel.client.Outcome;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * One client ID as a session: packet n acknowledges that client's message n. So the number that a SoupBinTCP client
 * keeps for reconnecting is also that of the first message that it must send again.
 */
final class Publishing implements PayloadService {
    private final Supplier<Gateway> onceHeard;
    private final PublisherName name;
    private final long first;
    private final Answers answers;
    private final Allowance allowance = new Allowance();
    /** The receiving thread's. */
    private long expected;

    /** Null until the client has sent a heartbeat or a message. */
    private volatile Gateway gateway;

    /** @param onceHeard gives the gateway, and is called when the client has shown that it has this session's name */
    Publishing(Supplier<Gateway> onceHeard, PublisherName name, long first) {
        this.onceHeard = onceHeard;
        this.name = name;
        this.first = first;
        this.expected = first;
        this.answers = new Answers(first);
    }

    @Override
    public String name() {
        return name.text();
    }

    @Override
    public long first() {
        return first;
    }

    @Override
    public void onHeard() {
        if (gateway == null) {
            gateway = onceHeard.get();
        }
    }

    @Override
    public void accept(byte[] payload) throws InterruptedException {
        onHeard();
        if (payload.length <= Long.BYTES || ByteBuffer.wrap(payload).getLong() != expected) {
            throw new KestrelException(
                    "The next packet must hold the number " + expected + " in 8 bytes, and then a message.");
        }
        int bytes = payload.length;
        allowance.take(bytes);
        answers.expect();
        long seq = expected++;
        var _ = publish(seq, Arrays.copyOfRange(payload, Long.BYTES, bytes)).thenAccept(done -> {
            // An unknown message is still kept, and resent, until the session has ended.
            if (!(done instanceof Outcome.Unknown)) {
                allowance.giveBack(bytes);
            }
            answers.settle(seq, done);
        });
    }

    @Override
    public Optional<byte[]> next(Duration patience) throws InterruptedException {
        return answers.take(patience).map(this::acknowledge);
    }

    @Override
    public boolean owesAnswers() {
        return !answers.isEmpty();
    }

    private CompletableFuture<Outcome> publish(long seq, byte[] message) {
        try {
            return gateway.publishAsync(seq, message);
        } catch (RuntimeException e) {
            answers.withdrawLast();
            throw e;
        }
    }

    private byte[] acknowledge(Outcome outcome) {
        return switch (outcome) {
            case Outcome.Sequenced done ->
                ByteBuffer.allocate(2 * Long.BYTES)
                        .putLong(done.seq())
                        .putLong(done.position())
                        .array();
            case Outcome.Refused no -> throw new KestrelException("refused " + no.seq() + ": " + no.reason() + ".");
            case Outcome.Unknown maybe ->
                throw new KestrelException(wordFor(maybe) + " " + maybe.seq() + ": " + maybe.reason() + ".");
        };
    }

    /** A client answers "unknown" by logging in and sending again, which here would be in vain. */
    private String wordFor(Outcome.Unknown maybe) {
        Failure end = gateway.endedBy().orElse(null);
        if (end == Failure.FENCED || end == Failure.LOST) {
            return end == Failure.FENCED ? "fenced" : "lost";
        }
        return maybe.reason().equals(Failure.EXPIRED.reason()) ? "expired" : "unknown";
    }
}
