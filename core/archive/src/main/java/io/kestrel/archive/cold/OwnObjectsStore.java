package io.kestrel.archive.cold;

import io.kestrel.log.Geometry;
import io.kestrel.log.History;
import io.kestrel.log.Memory;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Keeps a history that does not own the store from changing any other history's objects. A drill looks just like a restore, so
 * until an operator hands the store over, the history that it was founded from may still be running. Meanwhile:
 *
 * <ul>
 *   <li>An inherited segment is read in place. It is written only if the store lacks it, since it was committed in both histories.
 *   <li>An inherited segment that expires is hidden from listings, and not deleted. So the history's own segments expire as usual.
 *   <li>A small object is copied on write, to a name with the history's ID.
 * </ul>
 *
 * <p>A history keeps its own version of a small object after the hand-over too, since that may come when its nodes are gone.
 *
 * <p>This lies below {@link HistoryStore}, so the names of segments have their IDs already.
 */
public final class OwnObjectsStore implements Store {
    private final Store store;
    private final Geometry geometry;
    private final Memory memory;
    private final Supplier<History> history;
    private final LongSupplier owner;
    private final LongSupplier expiredEnd;

    /**
     * @param owner the ID of the history that owns the store; it may wait for the store
     * @param expiredEnd all before this has expired in this history
     */
    public OwnObjectsStore(
            Store store,
            Geometry geometry,
            Memory memory,
            Supplier<History> history,
            LongSupplier owner,
            LongSupplier expiredEnd) {
        this.store = store;
        this.geometry = geometry;
        this.memory = memory;
        this.history = history;
        this.owner = owner;
        this.expiredEnd = expiredEnd;
    }

    @Override
    public void put(String name, UnsafeBuffer from, int length) {
        History own = history.get();
        if (mayChangeAll(own)) {
            if (own.id() != 0 && isSmall(name) && !name.endsWith(Index.OBJECT_SUFFIX)) {
                store.put(ownName(name, own), from, length);
            }
            store.put(name, from, length);
        } else if (isInherited(name, own)
                && HistoryStore.reader(store, geometry, memory, own).stored(HistoryStore.segmentOf(name)) != null) {
            throw Store.failure(
                    name + " is an earlier history's, and is not replaced until `kestrel claim-store` has handed "
                            + store.location() + " over");
        } else {
            store.put(ownName(name, own), from, length);
        }
    }

    @Override
    public int get(String name, long offset, UnsafeBuffer into, int length) {
        if (isSmall(name)) {
            for (History.Jump jump : history.get().jumps().reversed()) {
                int count = store.get(HistoryStore.nameIn(jump.position(), name), offset, into, length);
                if (count != MISSING) {
                    return count;
                }
            }
        }
        return store.get(name, offset, into, length);
    }

    @Override
    public List<String> list(String after, int limit) {
        History own = history.get();
        long hiddenEnd = Math.min(expiredEnd.getAsLong(), geometry.segmentStart(own.start()));
        boolean skips = hiddenEnd > 0 && Index.stem(hiddenEnd).compareTo(after) > 0 && owner.getAsLong() != own.id();
        return store.list(skips ? Index.stem(hiddenEnd) : after, limit);
    }

    @Override
    public void delete(String name) {
        deletable(List.of(name)).forEach(store::delete);
    }

    @Override
    public void requireUnlocked(String name) {
        deletable(List.of(name)).forEach(store::requireUnlocked);
    }

    @Override
    public void deleteInOrder(List<String> names) {
        store.deleteInOrder(deletable(names));
    }

    @Override
    public String location() {
        return store.location();
    }

    /** The stored names of those objects that this history may delete. */
    private List<String> deletable(List<String> names) {
        History own = history.get();
        return mayChangeAll(own)
                ? names
                : names.stream()
                        .filter(name -> !isInherited(name, own))
                        .map(name -> ownName(name, own))
                        .toList();
    }

    /** Throws if the store has gone to a later history, as even this one's own objects are then the owner's. */
    private boolean mayChangeAll(History own) {
        long owning = owner.getAsLong();
        if (owning > own.id()) {
            throw Store.failure(store.location() + " has been handed to a later history than this node's, " + owning
                    + "; if that was a drill, run `kestrel claim-store --history " + own.id() + "`");
        }
        return owning == own.id();
    }

    private static boolean isInherited(String name, History own) {
        return HistoryStore.segmentOf(name) >= 0 && HistoryStore.idOf(name) != own.id();
    }

    private static String ownName(String name, History own) {
        return isSmall(name) ? HistoryStore.nameIn(own.id(), name) : name;
    }

    /** Segments and the records of histories are in folders, and have a history's ID in their names already. */
    private static boolean isSmall(String name) {
        return name.indexOf('/') < 0;
    }
}
