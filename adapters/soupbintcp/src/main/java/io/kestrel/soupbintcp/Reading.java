package io.kestrel.soupbintcp;

import io.kestrel.client.Delivery;
import io.kestrel.client.Kestrel;
import io.kestrel.client.KestrelException;
import io.kestrel.client.Subscription;
import io.kestrel.client.subscribe.ExpiredException;
import io.kestrel.client.subscribe.LostException;
import io.kestrel.log.From;
import io.kestrel.transport.Grant;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/** The stream as a session: packet n is the stream's n-th message, on every relay and after any fail-over.
 * A message that the user's key may not read is an empty packet, since a SoupBinTCP client finds its place by counting packets.
 *
 * <p>It starts on a subscription of its own, under the user's key. Once that is near the end, a {@link LiveSession} takes over for good. */
final class Reading implements PayloadService, AutoCloseable {
    static final String ONLY_READS = "This session only reads; to publish, log in with a client ID as the session.";

    /** Empty packets are sent this soon, so that few of them ever stand before the user's next message. */
    private static final Duration LIMITED_PATIENCE = Duration.ofMillis(10);

    private static final byte[] EMPTY = {};
    /** Well within what a relay keeps in memory. */
    private static final int NEAR_BYTES = 16 << 20;

    private static final int MESSAGES_PER_LOOK = 256;
    private static final String FELL_BEHIND = "Fell behind: what follows is stale, but nothing is skipped.";

    private final Kestrel kestrel;
    private final Broadcast broadcast;
    private final Grant user;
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
    /** Null unless it has joined the broadcast. */
    private LiveSession live;

    private boolean isOnBroadcast;

    /** @param requested 0 for the newest message, as SoupBinTCP specifies; empty for the next to come */
    Reading(Kestrel kestrel, ReaderName name, OptionalLong requested, Grant user, Broadcast broadcast) {
        this.kestrel = kestrel;
        this.broadcast = broadcast;
        this.user = user;
        this.isLimited = !user.mayReadEverything();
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
            throw expired(number, e);
        }
    }

    private KestrelException expired(long next, ExpiredException cause) {
        subscribe(kestrel, next).close();
        return new KestrelException(
                "This session's place has expired, but its next message has not; log in again at number " + next + ".",
                cause);
    }

    @Override
    public void sendNext(Link link, Duration patience) throws IOException, InterruptedException {
        if (!isOnBroadcast && live != null && live.hasTakenOverAt(number)) {
            isOnBroadcast = true;
            subscription.close();
        }
        if (!isOnBroadcast) {
            PayloadService.super.sendNext(link, patience);
            return;
        }
        LiveSession.Chunk chunk = takeChunk(Duration.ZERO);
        if (chunk == null) {
            link.flush();
            chunk = takeChunk(patience);
        }
        if (wasBehind != (chunk == null ? live.isBehind(wasBehind) : chunk.isStale())) {
            wasBehind = !wasBehind;
            link.send(Link.DEBUG, wasBehind ? FELL_BEHIND : "Caught up.");
        }
        if (chunk != null) {
            link.sendPackets(chunk.packets.byteArray(), chunk.bytes);
        }
    }

    private LiveSession.Chunk takeChunk(Duration patience) throws InterruptedException {
        try {
            return live.take(patience);
        } catch (ExpiredException e) {
            throw expired(live.nextNumber(), e);
        } catch (LostException e) {
            // Its reader was ahead of a loss that the session's own subscription can name by number.
            try (Subscription later = kestrel.subscribe(From.LIVE)) {
                requireNoLoss(live.nextNumber(), later.firstNumberFrom(live.nextNumber()));
            }
            throw e;
        }
    }

    /** From then on the session counts as live, so it must be level. */
    private void joinBroadcastIfLevel() {
        try {
            if (broadcast.mayServe(user)
                    && subscription.lagBytes() < NEAR_BYTES
                    && broadcast.isLevel(subscription.lag())) {
                live = broadcast.join(user, name.isTimed(), subscription.streamId(), number);
            }
        } catch (ExpiredException _) {
            // What has been read comes first, and the next read meets this again.
        }
    }

    @Override
    public void close() {
        if (live != null) {
            live.close();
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
        throw new KestrelException(ONLY_READS);
    }

    @Override
    public Optional<byte[]> next(Duration patience) {
        if (live != null && live.hasTakenOverAt(number)) {
            return Optional.empty();
        }
        if (waiting == null && !(isLimited && number <= subscription.lastNumber())) {
            waiting = take(isLimited && patience.compareTo(LIMITED_PATIENCE) > 0 ? LIMITED_PATIENCE : patience);
        }
        if (isLimited && number < (waiting == null ? subscription.lastNumber() + 1 : waiting.number())) {
            requireNoLoss(number, subscription.firstNumberFrom(number));
            return claim() ? Optional.of(EMPTY) : Optional.empty();
        }
        Optional<Delivery> message = Optional.ofNullable(waiting);
        waiting = null;
        if (subscription.isBehind() != wasBehind) {
            wasBehind = !wasBehind;
            String fellBehind =
                    subscription.whyNoSource().map(why -> "Fell behind. " + why).orElse(FELL_BEHIND);
            notices.add(wasBehind ? fellBehind : "Caught up.");
        }
        if (live == null && !wasBehind && (message.isEmpty() || (number - first) % MESSAGES_PER_LOOK == 0)) {
            joinBroadcastIfLevel();
        }
        return message.map(this::payload).filter(_ -> claim());
    }

    /** Returns whether this is still to send the next packet itself, and then counts that. */
    private boolean claim() {
        boolean isOwn = live == null || live.claim(number);
        number += isOwn ? 1 : 0;
        return isOwn;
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

    private byte[] payload(Delivery message) {
        requireNoLoss(number, message.number());
        requireFit(name.isTimed(), message.bytes().length, number, message.position());
        return name.isTimed()
                ? ByteBuffer.allocate(Long.BYTES + message.bytes().length)
                        .putLong(message.timeNs())
                        .put(message.bytes())
                        .array()
                : message.bytes();
    }

    /**
     * A message that does not fit ends the session. Whatever packet stood in for it would take its number, and a client that
     * ignores Debug packets would never know. See journal/nothing-dropped-without-a-word.md.
     */
    static void requireFit(boolean isTimed, int bytes, long number, long position) {
        if ((isTimed ? Long.BYTES : 0) + bytes > Link.MAX_PAYLOAD_BYTES) {
            throw new KestrelException("oversize " + number + ": this message has " + bytes
                    + " bytes, too many for SoupBinTCP; read it with `kestrel sub --from " + position
                    + "`, and log in again at number " + (number + 1) + ".");
        }
    }

    static void requireNoLoss(long due, long found) {
        if (found != due) {
            throw new KestrelException("The cluster has lost whatever followed message " + (due - 1)
                    + "; to read on, log in again at number " + found + ".");
        }
    }
}
