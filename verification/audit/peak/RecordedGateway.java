import io.kestrel.client.Connection;
import io.kestrel.client.Failure;
import io.kestrel.client.Publisher;
import java.util.ArrayDeque;
import java.util.SplittableRandom;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * One client ID, whose messages fall due at random (Poisson) times whatever the cluster does. Every outcome is recorded.
 *
 * <p>A message's bytes and topic follow from its client, number and <i>variant</i>. The variant changes after a refusal
 * and with each opening, so a copy that should not be in the stream cannot pass for a later one.
 */
final class RecordedGateway implements Publisher.Listener {
    private static final int MESSAGE_BYTES = 120;
    /** The rest of a message repeats these bytes. It thus compresses as orders do, and a cold store fits in memory. */
    private static final int RANDOM_BYTES = 16;

    private static final int TOPICS = 8;
    private static final int CLIENTS_PER_USER_OF_TOPICS = 4;
    private static final int MOST_OFFERS_IN_A_TURN = 8192;
    private static final long GIVE_UP_NS = 5_000_000_000L;

    private final int client;
    private final double meanGapNs;
    private final int retryEvery;
    private final Load.Sender sender;
    private final SplittableRandom random;
    private final UnsafeBuffer payload = new UnsafeBuffer(new byte[MESSAGE_BYTES]);
    private final ArrayDeque<Offer> unanswered = new ArrayDeque<>();
    private final ArrayDeque<Offer> spare = new ArrayDeque<>();
    private Publisher publisher;
    private boolean isOpen;
    private long dueNs;
    private long variant;
    private long acknowledgedSeq;
    private long acknowledgedVariant;

    private static final class Offer {
        long seq;
        long variant;
        long digest;
        long dueNs;
        long acceptedNs;
        long acknowledgedBefore;
        boolean isRetry;
    }

    RecordedGateway(int client, double rate, int retryEvery, Load.Sender sender) {
        this.client = client;
        this.meanGapNs = 1e9 / rate;
        this.retryEvery = retryEvery;
        this.sender = sender;
        this.random = new SplittableRandom(client);
    }

    void open(Connection connection) {
        variant++;
        isOpen = false;
        publisher = connection.publisher(client, this);
    }

    int client() {
        return client;
    }

    boolean isOpen() {
        return isOpen;
    }

    boolean isFinished(long endNs) {
        return dueNs > endNs && unanswered.isEmpty();
    }

    /** Offers what is due by that time, and returns how many offers were accepted. */
    int send(long untilNs) {
        if (dueNs <= untilNs && sender.nowNs - dueNs > GIVE_UP_NS) {
            long times = Rows.packTimes(dueNs, sender.nowNs, sender.nowNs);
            sender.outcomes.add(Rows.packId(client, Rows.Kind.UNSENT, false, 0), -1, 0, times, 0);
            dueNs = sender.nowNs;
        }
        if (!isOpen && publisher.state() == Publisher.State.OPEN) {
            isOpen = true;
            sender.outcomes.add(Rows.packId(client, Rows.Kind.OPENED, false, publisher.lastSequenced()), -1, 0, 0, 0);
        }
        int accepted = 0;
        while (isOpen
                && dueNs <= untilNs
                && accepted < MOST_OFFERS_IN_A_TURN
                && offer(publisher.nextSeq(), variant, false, false)) {
            if (acknowledgedSeq > 0 && random.nextInt(retryEvery) == 0) {
                offer(acknowledgedSeq, acknowledgedVariant, true, random.nextBoolean());
            }
            accepted++;
            do {
                dueNs += Math.round(random.nextExponential() * meanGapNs);
            } while (random.nextDouble() >= Load.shareOfRate(dueNs));
        }
        return accepted;
    }

    /** A retry that conflicts has another topic if this gateway uses topics, and otherwise other bytes. */
    private boolean offer(long seq, long ofVariant, boolean isRetry, boolean conflicts) {
        long seed = Hashes.mix(Hashes.mix((long) client << 48 | seq) + ofVariant);
        for (int at = 0; at < MESSAGE_BYTES; at += Long.BYTES) {
            payload.putLong(at, at < RANDOM_BYTES ? Hashes.mix(seed + at) : payload.getLong(at - RANDOM_BYTES));
        }
        long topic = Rows.NO_TOPIC;
        Publisher.Offer result;
        if (client % CLIENTS_PER_USER_OF_TOPICS == 0) {
            topic = Math.floorMod(seed + (conflicts ? 1 : 0), TOPICS);
            result = publisher.offer(seq, topic, payload, 0, MESSAGE_BYTES);
        } else if (isRetry) {
            payload.putByte(MESSAGE_BYTES - 1, (byte) (payload.getByte(MESSAGE_BYTES - 1) + (conflicts ? 1 : 0)));
            result = publisher.offer(seq, payload, 0, MESSAGE_BYTES);
        } else {
            result = publisher.offer(payload, 0, MESSAGE_BYTES);
        }
        if (result != Publisher.Offer.ACCEPTED) {
            return false;
        }
        Offer offer = spare.isEmpty() ? new Offer() : spare.pop();
        offer.seq = seq;
        offer.variant = ofVariant;
        offer.digest = Hashes.digest(topic, payload, 0, MESSAGE_BYTES);
        offer.dueNs = dueNs;
        offer.acceptedNs = sender.nowNs;
        offer.acknowledgedBefore = sender.highestPosition;
        offer.isRetry = isRetry;
        unanswered.add(offer);
        return true;
    }

    @Override
    public void onSequenced(long seq, long position, boolean duplicate) {
        Offer offer = recordOutcome(seq, duplicate ? Rows.Kind.DUPLICATE : Rows.Kind.SEQUENCED, position);
        sender.highestPosition = Math.max(sender.highestPosition, position);
        if (!offer.isRetry) {
            acknowledgedSeq = seq;
            acknowledgedVariant = offer.variant;
        }
    }

    @Override
    public void onFailed(long seq, Failure failure) {
        Rows.Kind refusal = failure == Failure.CONFLICT ? Rows.Kind.CONFLICT : Rows.Kind.REFUSED;
        Rows.Kind doubt = sender.isCrashing ? Rows.Kind.CRASHED : Rows.Kind.UNKNOWN;
        Offer offer = recordOutcome(seq, failure.isRefusal() ? refusal : doubt, -1);
        if (failure.isRefusal() && !offer.isRetry) {
            variant++;
        }
    }

    /** Records that the offers which still wait will never be answered. */
    void abandonOffers() {
        while (!unanswered.isEmpty()) {
            recordOutcome(unanswered.element().seq, Rows.Kind.UNANSWERED, -1);
        }
    }

    /** An answer out of turn leaves the oldest offer unanswered. The result is valid until the next offer. */
    private Offer recordOutcome(long seq, Rows.Kind kind, long position) {
        Offer offer = unanswered.remove();
        sender.outcomes.add(
                Rows.packId(client, seq == offer.seq ? kind : Rows.Kind.UNANSWERED, offer.isRetry, offer.seq),
                position,
                offer.digest,
                Rows.packTimes(offer.dueNs, offer.acceptedNs, sender.nowNs),
                offer.acknowledgedBefore);
        spare.push(offer);
        return offer;
    }
}
