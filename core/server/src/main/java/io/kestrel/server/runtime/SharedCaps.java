package io.kestrel.server.runtime;

import io.kestrel.client.status.AdminChange;
import io.kestrel.consensus.KeyCaps;
import io.kestrel.transport.Key;
import io.kestrel.transport.Roots;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.LongPredicate;
import java.util.function.Predicate;

/**
 * Reads the log's caps so that a key and its renewal share one. An entry for either ID holds for both, and the renewal's goes first.
 * While there is room, both keep their entries, because a leader of 0.2.0 knows each ID only by its own.
 */
public record SharedCaps(Key nodeKey, KeyCaps.Table logged) {
    /** In bytes a second, by {@link Key#newestIdOf}. A cap in the log goes before one in the cluster file. */
    public Map<Long, Long> byNewestId(Map<Long, Long> ofFile) {
        Map<Long, Long> caps = new TreeMap<>();
        addTo(caps, ofFile);
        addTo(caps, logged.bytesPerSecondByKey());
        return caps;
    }

    /** The entry of that key's renewal while both work, or else its own; 0 if there is neither. A renewal without an entry needs one, and so reads as 0. */
    public int of(long keyId) {
        int ofNewest = nodeKey.roots().isOutdated(keyId) ? logged.of(nodeKey.successorOf(keyId)) : 0;
        return ofNewest != 0 ? ofNewest : logged.of(keyId);
    }

    /** The log's cap that holds for that key, whichever of its IDs has the entry; or 0. */
    public int inLog(long keyId) {
        return (int) among(logged.bytesPerSecondByKey(), keyId);
    }

    /** Of those caps, the one that holds for that key, or 0. A retired ID shares nothing. */
    public long among(Map<Long, ? extends Number> source, long keyId) {
        if (nodeKey.givesSuccessorTo(keyId) && !nodeKey.roots().isOutdated(keyId)) {
            return source.containsKey(keyId) ? source.get(keyId).longValue() : 0;
        }
        Map<Long, Long> caps = new TreeMap<>();
        addTo(caps, source);
        return caps.getOrDefault(nodeKey.newestIdOf(keyId), 0L);
    }

    /** Whether that change can be made in a table that is full. */
    public boolean findsPlaceFor(AdminChange change, LongPredicate isRevoked) {
        return change.amount() == 0
                || needless(isRevoked).isPresent()
                || entryOfSameKey(change, _ -> true).isPresent();
    }

    /**
     * The next record that the change needs; empty once it is made. A full table gives up a revoked key's entry, or an old ID's that its renewal has too.
     * If it has no such entry, it takes a renewal's as one more, which makes the old ID's the next to go.
     */
    public Optional<AdminChange> nextStep(AdminChange change, boolean isFull, LongPredicate isRevoked) {
        long keyId = change.keyId();
        boolean isOldId = nodeKey.givesSuccessorTo(keyId);
        if (isOldId && change.amount() == 0) {
            // That is how an old ID is retired, so its renewal keeps its entry.
            return Optional.of(change).filter(_ -> logged.of(keyId) != 0);
        }
        Optional<Long> differing = entryOfSameKey(change, id -> logged.of(id) != change.amount());
        if (differing.isPresent() || (isFull ? of(keyId) : logged.of(keyId)) == change.amount()) {
            return differing.map(id -> AdminChange.cap(id, change.amount()));
        }
        return Optional.of(
                isFull ? needless(isRevoked).map(id -> AdminChange.cap(id, 0)).orElse(change) : change);
    }

    private Optional<Long> entryOfSameKey(AdminChange change, Predicate<Long> condition) {
        long newest = nodeKey.newestIdOf(change.keyId());
        return firstEntry(id -> nodeKey.newestIdOf(id) == newest && condition.test(id));
    }

    private Optional<Long> needless(LongPredicate isRevoked) {
        return firstEntry(
                id -> isRevoked.test(id) || (nodeKey.givesSuccessorTo(id) && logged.of(nodeKey.successorOf(id)) != 0));
    }

    private Optional<Long> firstEntry(Predicate<Long> condition) {
        return logged.bytesPerSecondByKey().keySet().stream().filter(condition).findFirst();
    }

    /** Of one key's entries the newest ID's holds, or else that of the ID which still works, or else the least. */
    private void addTo(Map<Long, Long> caps, Map<Long, ? extends Number> source) {
        Comparator<Long> byPrecedence = Comparator.<Long, Boolean>comparing(id -> !nodeKey.givesSuccessorTo(id))
                .thenComparing(id ->
                        Roots.haveSameLabel(id, Roots.label(nodeKey.roots().oldest())))
                .thenComparing(id -> -source.get(id).longValue());
        Map<Long, Long> holders = new TreeMap<>();
        source.keySet().forEach(id -> holders.merge(nodeKey.newestIdOf(id), id, BinaryOperator.maxBy(byPrecedence)));
        holders.forEach((newest, id) -> caps.put(newest, source.get(id).longValue()));
    }
}
