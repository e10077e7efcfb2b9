package io.kestrel.soupbintcp;

import io.kestrel.client.Delivery;
import io.kestrel.client.Kestrel;
import io.kestrel.client.KestrelException;
import io.kestrel.client.Subscription;
import io.kestrel.client.subscribe.ExpiredException;
import io.kestrel.log.From;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/** The stream as a session: packet n is the stream's n-th message, on every relay and after any fail-over.
 * A message that the user's key may not read is an empty packet, since a SoupBinTCP client finds its place by counting packets. */
final class Reading implements Service {
    /** Empty packets are sent this soon, so that few of them ever stand before the user's next message. */
    private static final Duration LIMITED_PATIENCE = Duration.ofMillis(10);

    private static final byte[] EMPTY = {};

    private final Kestrel kestrel;
    private final ReaderName name;
    private final String acceptedName;
    private final boolean isLimited;
    private final long first;
    private final Subscription subscription;
    private final List<String> notices = new ArrayList<>();
    private long number;
    /** The message that follows the empty packets which are being sent, or null. */
    private Delivery waiting;

    private boolean wasBehind;

    /** @param requested 0 for the newest message, as SoupBinTCP specifies; empty for the next to come */
    Reading(Kestrel kestrel, ReaderName name, OptionalLong requested, boolean isLimited) {
        this.kestrel = kestrel;
        this.isLimited = isLimited;
        long wanted = requested.orElse(0) > 0 ? requested.getAsLong() : kestrel.messageCount() + 1;
        Optional<Subscription> fromNewest =
                requested.equals(OptionalLong.of(0)) ? subscribeIfKept(kestrel, wanted - 1) : Optional.empty();
        this.name = name;
        this.first = fromNewest.isPresent() ? wanted - 1 : wanted;
        this.number = first;
        this.subscription = fromNewest.orElseGet(() -> subscribe(kestrel, wanted));
        this.acceptedName = name.acceptIn(subscription.streamId());
    }

    /** Empty if the stream has had no message, or that one cannot be read, as when it has expired or been lost. */
    private static Optional<Subscription> subscribeIfKept(Kestrel kestrel, long number) {
        try {
            return number == 0 ? Optional.empty() : Optional.of(kestrel.subscribe(From.number(number)));
        } catch (KestrelException _) {
            return Optional.empty();
        }
    }

    /** The library's error names the oldest position, at which no SoupBinTCP client can log in. */
    private static Subscription subscribe(Kestrel kestrel, long first) {
        try {
            return kestrel.subscribe(From.number(first));
        } catch (ExpiredException e) {
            String advice = e.oldestNumber().isPresent()
                    ? "the oldest that is kept is number " + e.oldestNumber().getAsLong()
                    : "log in with a later number";
            throw new KestrelException("Message " + first + " has expired; " + advice + ".", e);
        }
    }

    /** Null if no message came in time. An expiry is reported as a login at the next number would report it. */
    private Delivery take(Duration patience) {
        try {
            return subscription.next(patience).orElse(null);
        } catch (ExpiredException e) {
            subscribe(kestrel, number).close();
            throw new KestrelException(
                    "This session's place has expired, but its next message has not; log in again at number " + number
                            + ".",
                    e);
        }
    }

    @Override
    public String name() {
        return acceptedName;
    }

    @Override
    public long first() {
        return first;
    }

    @Override
    public void accept(byte[] payload) {
        throw new KestrelException("This session only reads; to publish, log in with a client ID as the session.");
    }

    @Override
    public Optional<byte[]> next(Duration patience) {
        if (waiting == null && !(isLimited && number <= subscription.lastNumber())) {
            waiting = take(isLimited && patience.compareTo(LIMITED_PATIENCE) > 0 ? LIMITED_PATIENCE : patience);
        }
        if (isLimited && number < (waiting == null ? subscription.lastNumber() + 1 : waiting.number())) {
            requireNoLoss(subscription.firstNumberFrom(number));
            number++;
            return Optional.of(EMPTY);
        }
        Optional<Delivery> message = Optional.ofNullable(waiting);
        waiting = null;
        if (subscription.isBehind() != wasBehind) {
            wasBehind = !wasBehind;
            String fellBehind = subscription
                    .whyNoSource()
                    .map(why -> "Fell behind. " + why)
                    .orElse("Fell behind: what follows is stale, but nothing is skipped.");
            notices.add(wasBehind ? fellBehind : "Caught up.");
        }
        return message.map(this::payload);
    }

    @Override
    public List<String> takeNotices() {
        List<String> taken = List.copyOf(notices);
        notices.clear();
        return taken;
    }

    @Override
    public boolean owesAnswers() {
        return false;
    }

    /**
     * A message that does not fit ends the session. Whatever packet stood in for it would take its number, and a client that
     * ignores Debug packets would never know. See journal/nothing-dropped-without-a-word.md.
     */
    private byte[] payload(Delivery message) {
        requireNoLoss(message.number());
        int timeBytes = name.isTimed() ? Long.BYTES : 0;
        if (timeBytes + message.bytes().length > Link.MAX_PAYLOAD_BYTES) {
            throw new KestrelException("oversize " + number + ": this message has " + message.bytes().length
                    + " bytes, too many for SoupBinTCP; read it with `kestrel sub --from " + message.position()
                    + "`, and log in again at number " + (number + 1) + ".");
        }
        number++;
        return name.isTimed()
                ? ByteBuffer.allocate(timeBytes + message.bytes().length)
                        .putLong(message.timeNs())
                        .put(message.bytes())
                        .array()
                : message.bytes();
    }

    private void requireNoLoss(long nextInStream) {
        if (nextInStream != number) {
            throw new KestrelException("The cluster has lost whatever followed message " + (number - 1)
                    + "; to read on, log in again at number " + nextInStream + ".");
        }
    }
}
