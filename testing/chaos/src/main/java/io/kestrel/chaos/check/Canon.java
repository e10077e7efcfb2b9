package io.kestrel.chaos.check;

import io.kestrel.chaos.history.Event.Delivered;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.agrona.collections.Long2ObjectHashMap;

/** The stream, as all subscribers and replays together saw it. */
final class Canon {
    private final Verdict verdict;
    private final Long2ObjectHashMap<Delivered> byNumber = new Long2ObjectHashMap<>();
    private final Map<Name, Delivered> byName = new HashMap<>();
    private List<Delivered> messages;

    Canon(Verdict verdict) {
        this.verdict = verdict;
    }

    /** Keeps the earliest delivery of each message. */
    void add(Delivered seen) {
        Delivered known = byNumber.get(seen.number());
        if (known != null) {
            verdict.require(isSame(known, seen), 2, "subscribers agree", known, seen);
        }
        if (known == null || seen.atNs() < known.atNs()) {
            byNumber.put(seen.number(), seen);
        }
    }

    /**
     * After the last {@link #add}, and before any question.
     *
     * @param expiringBeforeNs messages that are older than this may have expired before any subscriber reached them
     */
    void check(long expiringBeforeNs) {
        messages = byNumber.values().stream()
                .sorted(Comparator.comparingLong(Delivered::number))
                .toList();
        Map<Integer, Delivered> lastOfClient = new HashMap<>();
        boolean isWhole = !messages.isEmpty() && messages.getFirst().number() == 1;
        Delivered before = null;
        for (Delivered message : messages) {
            if (before != null) {
                if (message.number() != before.number() + 1 && message.timeNs() < expiringBeforeNs) {
                    isWhole = false;
                    lastOfClient.clear();
                } else {
                    verdict.require(
                            message.number() == before.number() + 1, 2, "the stream has no hole", before, message);
                }
                verdict.require(
                        before.position() < before.nextPosition() && before.nextPosition() <= message.position(),
                        2,
                        "positions rise",
                        before,
                        message);
                verdict.require(before.timeNs() <= message.timeNs(), 2, "time never goes back", before, message);
            }
            Delivered namesake = byName.put(new Name(message.client(), message.seq()), message);
            verdict.require(namesake == null, 3, "a number is sequenced once", namesake, message);
            Delivered last = lastOfClient.put(message.client(), message);
            boolean inTurn = last == null ? message.seq() == 1 || !isWhole : message.seq() == last.seq() + 1;
            verdict.require(inTurn, 3, "a client's messages keep their order", last, message);
            before = message;
        }
        verdict.count("messages in the stream", messages.size());
    }

    List<Delivered> messages() {
        return messages;
    }

    /** Null if it is not in the stream. */
    Delivered find(Name name) {
        return byName.get(name);
    }

    /** The first message of which something is true that stays true along the stream; null if there is none. */
    Delivered first(Predicate<Delivered> reached) {
        int low = 0;
        int high = messages.size();
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (reached.test(messages.get(middle))) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low < messages.size() ? messages.get(low) : null;
    }

    private static boolean isSame(Delivered one, Delivered other) {
        return one.position() == other.position()
                && one.nextPosition() == other.nextPosition()
                && one.client() == other.client()
                && one.seq() == other.seq()
                && one.timeNs() == other.timeNs()
                && one.digest() == other.digest();
    }
}
