package io.kestrel.client;

import io.kestrel.client.publish.Outbox;
import io.kestrel.log.Ring;
import io.kestrel.transport.Answer;
import io.kestrel.transport.Request;
import org.agrona.concurrent.NanoClock;

/**
 * Keeps each twin's {@link UncomparedMessages} up to date from its requests and their answers. It also marks the requests that follow an
 * uncompared one, so that a leader compares them but does not append them.
 */
final class TwinComparisons {
    private final Outbox outbox;
    private final Ring ring;
    private final NanoClock clock;

    TwinComparisons(Outbox outbox, Ring ring, NanoClock clock) {
        this.outbox = outbox;
        this.ring = ring;
        this.clock = clock;
    }

    /** Takes a message that has just been put into the outbox. Behind an uncompared message, it may only be compared. */
    void onAdded(Publisher publisher, long at, long seq) {
        if (seq > publisher.uncompared.first()) {
            holdBack(publisher, at);
        } else {
            dropFromUncompared(publisher, at);
        }
    }

    void onAnswered(Publisher twin, long at, Answer kind) {
        long seq = Request.seq(ring, at);
        if (kind == Answer.CONFLICT) {
            twin.end(Failure.SHUT_OUT);
        } else if (kind == Answer.GAP || kind == Answer.FULL || kind == Answer.MISSING) {
            keepForComparison(twin, at);
            if (kind == Answer.MISSING || twin.isInStream(seq)) {
                twin.uncompared.onStalled(clock.nanoTime());
            }
        } else {
            dropFromUncompared(twin, at);
            twin.uncompared.onCompared(seq);
        }
    }

    /** Notes that a twin's message was not compared, and sees to it that its later ones are only compared when they are next sent. */
    void keepForComparison(Publisher twin, long at) {
        if (twin.state() != Publisher.State.OPEN) {
            return;
        }
        long seq = Request.seq(ring, at);
        if (!Request.isRepeat(ring, at)) {
            for (long later = outbox.after(at); later >= 0; later = outbox.after(later)) {
                if (outbox.owner(later) == twin.index && Request.seq(ring, later) > seq) {
                    holdBack(twin, later);
                }
            }
        }
        Content content = Content.of(ring, at);
        twin.uncompared.add(seq, content, false);
        twin.keep(seq, content);
    }

    private void holdBack(Publisher twin, long at) {
        Request.markRepeat(ring, at);
        twin.uncompared.add(Request.seq(ring, at), Content.of(ring, at), true);
    }

    private void dropFromUncompared(Publisher publisher, long at) {
        if (!publisher.uncompared.isEmpty()) {
            publisher.uncompared.remove(Request.seq(ring, at), Content.of(ring, at));
        }
    }
}
