package io.kestrel.soupbintcp;

import io.kestrel.client.Failure;
import io.kestrel.client.Gateway;
import io.kestrel.client.Kestrel;
import io.kestrel.client.KestrelException;
import io.kestrel.client.NotResumedException;
import io.kestrel.client.Outcome;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * One client ID as a session: packet n acknowledges that client's message n. So the number that a SoupBinTCP client
 * keeps for reconnecting is also that of the first message that it must send again.
 */
final class Publishing implements Service {
    private final Gateway gateway;
    private final long first;
    private final Answers answers;
    private final Allowance allowance = new Allowance();
    /** The receiving thread's. */
    private long expected;

    /** @param isLate the login came well after its connection, from which it is dated */
    Publishing(Kestrel kestrel, PublisherName name, long requested, boolean isLate) {
        this.gateway = name.resumes()
                ? kestrel.resume(name.client(), requested, name.resumeCode())
                : kestrel.gateway(name.client(), requested);
        long unused = awaitOpen(gateway, requested, isLate) + 1;
        this.first = requested == 0 ? unused : requested;
        this.expected = first;
        this.answers = new Answers(first);
    }

    @Override
    public String name() {
        return new PublisherName(gateway.client(), gateway.resumeCode()).text();
    }

    @Override
    public long first() {
        return first;
    }

    @Override
    public void accept(byte[] payload) throws InterruptedException {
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
        return answers.take(patience).map(Publishing::acknowledge);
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

    /** Returns the client's last number. A login that has been overtaken must not be tried again, so it is told so in the same word, unless it may be newer than its date. */
    private static long awaitOpen(Gateway gateway, long requested, boolean isLate) {
        try {
            return gateway.lastSequenced();
        } catch (KestrelException e) {
            boolean isFenced = String.valueOf(e.getMessage()).contains(Failure.FENCED.reason());
            if (isFenced && isLate && !(e instanceof NotResumedException)) {
                throw new KestrelException(
                        "This login came too long after its connection to be ordered against another publisher's; connect again, and log in at once.",
                        e);
            }
            throw isFenced ? new KestrelException("fenced " + requested + ": " + e.getMessage(), e) : e;
        }
    }

    private static byte[] acknowledge(Outcome outcome) {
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
    private static String wordFor(Outcome.Unknown maybe) {
        if (maybe.reason().equals(Failure.FENCED.reason())) {
            return "fenced";
        }
        return maybe.reason().equals(Failure.EXPIRED.reason()) ? "expired" : "unknown";
    }
}
