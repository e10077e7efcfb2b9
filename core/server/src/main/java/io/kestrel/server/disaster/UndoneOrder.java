package io.kestrel.server.disaster;

import io.kestrel.client.KestrelException;
import io.kestrel.log.History;
import io.kestrel.server.replica.StartMode.Expired;
import io.kestrel.server.retention.ExpiryChoice;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * Whether a new history would bring back messages that an operator has ordered to expire. A restore is also the only
 * way to undo a mistaken order, and nothing shows which is meant, so the operator must say.
 *
 * @param orderedEnd the furthest order that is known of
 * @param heldFrom the oldest offset that a folder or the cold tier still holds
 */
record UndoneOrder(long orderedEnd, long heldFrom, Expired answer) {
    /** What a node of an earlier release says. */
    static final UndoneOrder NONE = new UndoneOrder(0, Long.MAX_VALUE, Expired.UNSTATED);

    /** If two nodes were given different answers, the messages are kept. */
    static UndoneOrder of(Survivors survivors) {
        List<UndoneOrder> all = Stream.concat(survivors.present().stream(), survivors.others().stream())
                .map(Announcement::expiry)
                .toList();
        return new UndoneOrder(
                all.stream().mapToLong(UndoneOrder::orderedEnd).max().orElseThrow(),
                all.stream().mapToLong(UndoneOrder::heldFrom).min().orElseThrow(),
                all.stream()
                        .map(UndoneOrder::answer)
                        .max(Comparator.naturalOrder())
                        .orElseThrow());
    }

    boolean lacksAnswer() {
        return heldFrom < orderedEnd && answer == Expired.UNSTATED;
    }

    void requireAnswer(History history) {
        if (lacksAnswer()) {
            throw new KestrelException("An operator has ordered that all before position "
                    + history.positionOf(orderedEnd) + " expires, but a folder or the cold tier still holds messages"
                    + " from position " + history.positionOf(heldFrom) + " on; accept the loss again with"
                    + " --expired=keep to undo that order, or with --expired=drop to delete them for good.");
        }
    }

    /** @param expirableEnd how far the surviving log allows anything to expire */
    ExpiryChoice choice(long expirableEnd) {
        return heldFrom < orderedEnd && answer == Expired.KEEP
                ? new ExpiryChoice(heldFrom, true)
                : new ExpiryChoice(Math.clamp(expirableEnd, 0, orderedEnd), false);
    }
}
