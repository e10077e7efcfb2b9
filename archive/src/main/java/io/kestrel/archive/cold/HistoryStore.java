package io.kestrel.archive.cold;

import io.kestrel.log.Geometry;
import io.kestrel.log.History;
import io.kestrel.log.Memory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * One history's view of a store. A segment that was finished after a loss has that history's ID in its objects' names.
 * So what an earlier history left beyond the loss, or still uploads, is never read, replaced or deleted.
 */
public final class HistoryStore implements Store {
    /** The object that holds the latest history, and is absent until there has been a loss. */
    public static final String HISTORY = "history";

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

    /** The store holds more of the stream than the loss was accepted on, and has not been told of that loss. */
    public static final class OverlookedStream extends UncheckedIOException {
        private static final long serialVersionUID = 1;

        private OverlookedStream(String message) {
            super(message, new IOException(message));
        }
    }

    /** The latest history that the store has been told of. */
    public History readHistory() {
        History found = readObject().history();
        if (found == null) {
            throw damaged();
        }
        return found;
    }

    /**
     * Tells the store of this history, unless it has a sound record of it, or knows of a later one. It may have been told before,
     * and lost or damaged that.
     *
     * @throws OverlookedStream in place of hiding what the store holds
     */
    public void recordHistory() {
        History own = history.get();
        if (own.id() != 0 && mustRecord(own, readObject())) {
            UnsafeBuffer buffer = memory.allocate(HistoryObject.MAX_BYTES);
            store.put(HISTORY, buffer, HistoryObject.write(own, buffer));
        }
        recordedId = own.id();
    }

    /** The name of an object, from that segment on, that was written in a later history than this view's; or null. */
    public String firstOfLaterHistory(long segment) {
        long own = history.get().id();
        for (String after = Index.stem(segment); ; ) {
            List<String> names = store.list(after, NAMES_PER_PAGE);
            String later =
                    names.stream().filter(name -> idOf(name) > own).findFirst().orElse(null);
            if (later != null || names.size() < NAMES_PER_PAGE) {
                return later;
            }
            after = names.getLast();
        }
    }

    /** The history goes first, as without it nobody could find the object. */
    @Override
    public void put(String name, UnsafeBuffer from, int length) {
        String stored = storedName(name);
        if (!stored.equals(name) && history.get().id() > recordedId) {
            recordHistory();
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

    private HistoryObject readObject() {
        UnsafeBuffer buffer = memory.allocate(HistoryObject.MAX_BYTES);
        int length = store.get(HISTORY, 0, buffer, HistoryObject.MAX_BYTES);
        return length == MISSING
                ? new HistoryObject(History.ORIGINAL, true)
                : HistoryObject.read(buffer, length, history.get(), geometry.segmentBytes());
    }

    private boolean mustRecord(History own, HistoryObject found) {
        History stored = found.history();
        if (stored == null) {
            if (firstOfLaterHistory(geometry.segmentStart(own.start())) != null) {
                throw damaged();
            }
            stored = latestWithObjects(own);
        }
        if (stored.id() < own.id()) {
            // Where the log ended is known only of the latest loss.
            long firstUnknown = own.startAfter(stored);
            requireNothingBeyond(firstUnknown < own.start() ? firstUnknown : own.end(), stored);
            return true;
        }
        return stored.id() == own.id() && (found.history() == null || !found.isSound());
    }

    /** The store is told of a history before it takes an object of it, so it has known this one, of those that led to {@code own}. */
    private History latestWithObjects(History own) {
        for (int jumps = own.jumps().size(); jumps > 0; jumps--) {
            History past = new History(own.jumps().subList(0, jumps), 0, 0);
            ColdReader cold = new ColdReader(new HistoryStore(store, geometry, memory, () -> past), geometry, memory);
            if (cold.nextListed(geometry.segmentStart(past.start())) >= 0) {
                return past;
            }
        }
        return History.ORIGINAL;
    }

    /** A loss is accepted on all that the store has, so one with more is not the store in which the founders looked. */
    private void requireNothingBeyond(long end, History stored) {
        HistoryStore view = new HistoryStore(store, geometry, memory, () -> stored);
        ColdReader cold = new ColdReader(view, geometry, memory);
        Index beyond = cold.nextFrom(geometry.segmentStart(end));
        while (beyond != null && !cold.hasObject(beyond)) {
            beyond = cold.nextFrom(beyond.imprint().end());
        }
        if (beyond != null) {
            throw new OverlookedStream("The cold tier holds more of the stream than the loss was accepted on, from "
                    + view.storedName(Index.name(beyond.imprint().segment()))
                    + " on, as when another store was mounted then; to keep that, keep every data folder aside, and accept"
                    + " the loss again on empty ones. To keep what has been published since instead, move aside that object"
                    + " and the later ones with the same ID, or with none, in their names.");
        }
    }

    private static UncheckedIOException damaged() {
        String message =
                "the cold tier's object named " + HISTORY + " is damaged; put back a sound copy, or move it aside";
        return new UncheckedIOException(message, new IOException(message));
    }

    private String storedName(String name) {
        long segment = Index.segmentOf(name);
        long id = segment < 0 ? 0 : history.get().idAt(segment + geometry.segmentBytes() - 1);
        return id == 0 ? name : name.replaceFirst("\\.", "-" + HexFormat.of().toHexDigits(id) + ".");
    }

    /** Null for another history's object. */
    private String plainName(String stored) {
        int dot = stored.indexOf('.');
        String plain = idOf(stored) != 0 ? stored.substring(0, dot - ID_CHARACTERS) + stored.substring(dot) : stored;
        return storedName(plain).equals(stored) ? plain : null;
    }

    /** 0 for a name that bears none. */
    private static long idOf(String stored) {
        int dot = stored.indexOf('.');
        boolean hasId = stored.matches("[^.]+-\\p{XDigit}{16}\\..*");
        return hasId ? HexFormat.fromHexDigitsToLong(stored, dot - ID_CHARACTERS + 1, dot) : 0;
    }
}
