package io.kestrel.server.disaster;

import io.kestrel.client.KestrelException;
import io.kestrel.log.History;
import io.kestrel.server.replica.StartMode.Expired;
import io.kestrel.server.retention.ArchiveStatus.Span;
import io.kestrel.server.retention.ExpiryChoice;
import io.kestrel.server.retention.HeldRanges;
import io.kestrel.server.retention.Holdings;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * Whether a new history would bring back messages that an operator has ordered to expire. A restore is also the only
 * way to undo a mistaken order, and nothing shows which is meant, so the operator must say.
 *
 * @param orderedEnd the furthest order that is known of
 * @param held what the folders and the cold tier still hold
 */
record UndoneOrder(long orderedEnd, HeldRanges held, Expired answer) {
    /** What a node of an earlier release says. */
    static final UndoneOrder NONE = new UndoneOrder(0, HeldRanges.NONE, Expired.UNSTATED);

    /** If two nodes were given different answers, the messages are kept. */
    static UndoneOrder of(Survivors survivors) {
        List<Announcement> nodes = Stream.concat(survivors.present().stream(), survivors.others().stream())
                .toList();
        List<UndoneOrder> all = nodes.stream().map(Announcement::expiry).toList();
        Holdings union = new Holdings();
        for (Announcement node : nodes) {
            HeldRanges held = node.expiry().held;
            union.add(held.first().from(), held.first().end())
                    .add(held.joinedFrom(), node.log().position());
        }
        Span first = all.stream()
                .map(it -> it.held.first())
                .min(Comparator.comparingLong(Span::from))
                .orElseThrow();
        return new UndoneOrder(
                all.stream().mapToLong(UndoneOrder::orderedEnd).max().orElseThrow(),
                new HeldRanges(first, union.start(survivors.longest().log().position())),
                all.stream()
                        .map(UndoneOrder::answer)
                        .max(Comparator.naturalOrder())
                        .orElseThrow());
    }

    boolean lacksAnswer() {
        return heldFrom() < orderedEnd && answer == Expired.UNSTATED;
    }

    void requireAnswer(History history) {
        if (lacksAnswer()) {
            throw new KestrelException("An operator has ordered that all before position "
                    + history.positionOf(orderedEnd) + " expires, but a folder or the cold tier still holds messages"
                    + " from position " + history.positionOf(heldFrom()) + " on; accept the loss again with"
                    + " --expired=keep to undo that order, or with --expired=drop to delete them for good."
                    + (held.joinedFrom() > heldFrom()
                            ? " A gap follows the first of them, so nothing before position "
                                    + history.positionOf(keptFrom()) + " can be read again either way."
                            : ""));
        }
    }

    /** @param expirableEnd how far the surviving log allows anything to expire */
    ExpiryChoice choice(long expirableEnd) {
        return heldFrom() < orderedEnd && answer == Expired.KEEP
                ? new ExpiryChoice(keptFrom(), true)
                : new ExpiryChoice(Math.clamp(expirableEnd, 0, orderedEnd), false);
    }

    private long heldFrom() {
        return held.first().from();
    }

    /** Where the stream starts if the order is undone. A start before a gap would fail every replay from the start. */
    private long keptFrom() {
        return held.joinedFrom() == Holdings.NO_BOUND ? orderedEnd : held.joinedFrom();
    }
}
