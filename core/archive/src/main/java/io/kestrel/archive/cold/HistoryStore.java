package io.kestrel.archive.cold;

import io.kestrel.log.Geometry;
import io.kestrel.log.History;
import io.kestrel.log.Memory;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * One history's view of a store. A segment that was finished after a loss has that history's ID in its objects' names.
 * So what an earlier history left beyond the loss, or still uploads, is never read, replaced or deleted.
 */
public final class HistoryStore implements Store {
    private static final int ID_CHARACTERS = 17;
    private static final int NAMES_PER_PAGE = 1000;

    private final Store store;
    private final Geometry geometry;
    private final Memory memory;
    private final Supplier<History> history;
    private volatile long recordedId;

    public HistoryStore(Store store, Geometry geometry, Memory memory, Supplier<History> history) {
        this.store = store;
        this.geometry = geometry;
        this.memory = memory;
        this.history = history;
    }

    /** A reader of that history's segments. */
    public static ColdReader reader(Store store, Geometry geometry, Memory memory, History history) {
        return new ColdReader(new HistoryStore(store, geometry, memory, () -> history), geometry, memory);
    }

    /** The name of that history's own version of an object. */
    public static String nameIn(long history, String name) {
        int dot = name.contains(".") ? name.indexOf('.') : name.length();
        return history == 0
                ? name
                : name.substring(0, dot) + "-" + HexFormat.of().toHexDigits(history) + name.substring(dot);
    }

    /** The history that a segment's object is named for. */
    static long idOf(String stored) {
        int dot = stored.indexOf('.');
        boolean hasId = stored.matches("[^.]+-\\p{XDigit}{16}\\..*");
        return hasId ? HexFormat.fromHexDigitsToLong(stored, dot - ID_CHARACTERS + 1, dot) : 0;
    }

    /** The segment that an object of any history belongs to, or -1. */
    public static long segmentOf(String stored) {
        return Index.segmentOf(withoutId(stored));
    }

    /** Every name after that text. Pages are fetched as the stream is consumed. */
    static Stream<String> namesAfter(Store store, String after) {
        return Stream.iterate(
                        store.list(after, NAMES_PER_PAGE),
                        page -> !page.isEmpty(),
                        page -> page.size() < NAMES_PER_PAGE ? List.of() : store.list(page.getLast(), NAMES_PER_PAGE))
                .flatMap(List::stream);
    }

    /** The store's records of every history. */
    public StoredHistories histories() {
        return new StoredHistories(store, geometry, memory);
    }

    /** The history's record goes first, as without it nobody could find the object. */
    @Override
    public void put(String name, UnsafeBuffer from, int length) {
        String stored = storedName(name);
        History own = history.get();
        if (!stored.equals(name) && own.id() != recordedId) {
            histories().record(own);
            recordedId = own.id();
        }
        store.put(stored, from, length);
    }

    @Override
    public int get(String name, long offset, UnsafeBuffer into, int length) {
        return store.get(storedName(name), offset, into, length);
    }

    @Override
    public List<String> list(String after, int limit) {
        for (int asked = limit; ; asked *= 2) {
            List<String> all = store.list(storedName(after), asked);
            List<String> names = all.stream()
                    .map(this::plainName)
                    .filter(Objects::nonNull)
                    .limit(limit)
                    .toList();
            if (names.size() == limit || all.size() < asked) {
                return names;
            }
        }
    }

    @Override
    public void delete(String name) {
        store.delete(storedName(name));
    }

    @Override
    public void requireUnlocked(String name) {
        store.requireUnlocked(storedName(name));
    }

    @Override
    public void deleteInOrder(List<String> names) {
        store.deleteInOrder(names.stream().map(this::storedName).toList());
    }

    @Override
    public String location() {
        return store.location();
    }

    @Override
    public List<Store> copies() {
        List<Store> copies = store.copies();
        return copies.size() == 1
                ? List.of(this)
                : copies.stream()
                        .<Store>map(copy -> new HistoryStore(copy, geometry, memory, history))
                        .toList();
    }

    private String storedName(String name) {
        long segment = Index.segmentOf(name);
        return segment < 0 ? name : nameIn(history.get().idAt(segment + geometry.segmentBytes() - 1), name);
    }

    /** Null for another history's object. */
    private String plainName(String stored) {
        String plain = withoutId(stored);
        return storedName(plain).equals(stored) ? plain : null;
    }

    private static String withoutId(String stored) {
        int dot = stored.indexOf('.');
        return idOf(stored) != 0 ? stored.substring(0, dot - ID_CHARACTERS) + stored.substring(dot) : stored;
    }
}
