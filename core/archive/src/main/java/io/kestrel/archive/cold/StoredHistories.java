package io.kestrel.archive.cold;

import io.kestrel.archive.cold.HistoryObject.State;
import io.kestrel.log.Geometry;
import io.kestrel.log.History;
import io.kestrel.log.Memory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * A store's records of the histories that have used it. Each history after the first writes one record, under its own ID, and
 * changes no other's. Which of them owns the store is in the {@link StoreIdentity}. Every call waits for the store.
 */
public record StoredHistories(Store store, Geometry geometry, Memory memory) {
    /** File format 1 kept only the latest history, in this object. That history owns a store whose identity states no owner. */
    public static final String FORMAT_1_RECORD = "history";

    private static final String FOLDER = "histories/";
    private static final String CONTESTED = ".contested";

    /** The store holds more of the stream than the loss was accepted on, and has not been told of that loss. */
    public static final class OverlookedStream extends UncheckedIOException {
        private static final long serialVersionUID = 1;

        private OverlookedStream(String message) {
            super(message, new IOException(message));
        }
    }

    public static String recordName(long history) {
        return FOLDER + HexFormat.of().toHexDigits(history);
    }

    /** The IDs of the histories that have a record, sound or not. */
    public NavigableSet<Long> ids() {
        return HistoryStore.namesAfter(store, FOLDER)
                .takeWhile(name -> name.startsWith(FOLDER))
                .filter(name -> name.matches(FOLDER + "\\p{XDigit}{16}"))
                .map(name -> HexFormat.fromHexDigitsToLong(name.substring(FOLDER.length())))
                .collect(Collectors.toCollection(TreeSet::new));
    }

    /** The histories after that one of which no operator has said whether they are real or drills. The identity may be null. */
    public NavigableSet<Long> unsettledAfter(long history, StoreIdentity identity) {
        return ids().tailSet(Math.max(history, identity == null ? 0 : identity.settledThrough()), false);
    }

    /** The history with that ID; null unless the store has a record of it that can be believed. */
    public History find(long id) {
        History found = id == 0 ? History.ORIGINAL : read(recordName(id)).checked();
        found = found != null ? found : readFormat1(History.ORIGINAL).checked();
        return found != null && found.id() == id ? found : null;
    }

    /**
     * The ID of the history that owns the store, or 0 if nothing shows which does.
     *
     * @param identity may be null
     * @param own the history of the node that asks
     */
    public long owner(StoreIdentity identity, History own) {
        if (identity != null && identity.owner() != StoreIdentity.UNSTATED) {
            return identity.owner() == StoreIdentity.CLAIMANT ? own.id() : identity.owner();
        }
        History latest = readFormat1(own).checked();
        return latest == null ? 0 : latest.id();
    }

    /**
     * The record of file format 1. A bare one counts as sound if it equals the reader's own history, or the segments bear it out.
     * It counts as damaged if they contradict it, and otherwise stays bare.
     */
    public HistoryObject readFormat1(History own) {
        HistoryObject found = read(FORMAT_1_RECORD);
        if (found.state() != State.BARE) {
            return found;
        }
        State state = found.history().equals(own)
                ? State.SOUND
                : new BareHistoryCheck(store, geometry, memory, found.history()).run();
        return new HistoryObject(state == State.DAMAGED ? null : found.history(), state);
    }

    /**
     * Gives each store a record of that history, unless it has a sound one. It may have been given one before, and lost it.
     *
     * @throws OverlookedStream in place of hiding what the store holds
     */
    public void record(History own) {
        if (own.id() != 0) {
            store.copies().forEach(copy -> new StoredHistories(copy, geometry, memory).recordInOneStore(own));
        }
    }

    /** For a store without segments that is given to a new stream. */
    public void forgetAll() {
        for (long id : ids()) {
            store.delete(recordName(id) + CONTESTED);
            store.delete(recordName(id));
        }
        store.delete(FORMAT_1_RECORD);
    }

    /** Notes that an earlier history went on after that one had begun, so that its nodes need not wait for the operator after a reboot. */
    public void contest(long history) {
        store.putMark(recordName(history) + CONTESTED, memory);
    }

    public boolean isContested(long history) {
        return store.has(recordName(history) + CONTESTED, memory);
    }

    /** The name of an object, from that segment on, that was written in a later history than that; or null. */
    public String firstOfHistoryAfter(long history, long segment) {
        return HistoryStore.namesAfter(store, Index.stem(segment))
                .filter(name -> HistoryStore.segmentOf(name) >= 0 && HistoryStore.idOf(name) > history)
                .findFirst()
                .orElse(null);
    }

    /**
     * The name of the first index or piece of the earlier history that lies beyond what the later one kept of it; or null. A loss is accepted
     * on all that the store has, so the founders of the later history did not see such a segment.
     */
    private String firstGivenUp(History earlier, History later) {
        // Where the surviving log ended is known only of the latest loss.
        long parting = later.startAfter(earlier);
        ColdReader cold = HistoryStore.reader(store, geometry, memory, earlier);
        long keptEnd = parting < later.start() ? parting : later.end();
        Index beyond = cold.nextFrom(geometry.segmentStart(keptEnd));
        while (beyond != null && (cold.stored(beyond.imprint().segment()) == null || isOfInterruptedBackup(beyond))) {
            beyond = cold.nextFrom(beyond.imprint().end());
        }
        if (beyond != null) {
            return HistoryStore.nameIn(
                    earlier.idAt(beyond.imprint().end() - 1),
                    Index.name(beyond.imprint().segment()));
        }
        return new StoredTail(store, StoredTail.FOLDER, geometry, memory, null)
                .list(earlier).pieces().reversed().stream()
                        .filter(piece -> piece.isFinished() && piece.end() > keptEnd)
                        .map(StoredTail.Piece::name)
                        .findFirst()
                        .orElse(null);
    }

    /** No restore takes such a segment, so it has not been overlooked. */
    private boolean isOfInterruptedBackup(Index index) {
        long end = Packer.isOfBackup(index) ? ManifestHeader.backupEnd(store, memory) : 0;
        return end > 0 && end < index.imprint().end();
    }

    private void recordInOneStore(History own) {
        State found = read(recordName(own.id())).state();
        if (found == State.MISSING) {
            requireNothingOverlooked(own);
        }
        if (found != State.SOUND) {
            UnsafeBuffer buffer = memory.allocate(HistoryObject.MAX_BYTES);
            store.put(recordName(own.id()), buffer, HistoryObject.write(own, buffer));
        }
    }

    private void requireNothingOverlooked(History own) {
        History told = latestKnownOfLineage(own);
        History format1 = readFormat1(own).checked();
        told = format1 != null && format1.id() > told.id() ? format1 : told;
        String overlooked = told.id() >= own.id() ? null : firstGivenUp(told, own);
        if (overlooked != null) {
            throw new OverlookedStream("The cold tier holds more of the stream than the loss was accepted on, from "
                    + overlooked
                    + " on, as when another store was mounted then; to keep that, keep every data folder aside, and accept"
                    + " the loss again on empty ones. To keep what has been published since instead, move aside that object"
                    + " and the later ones with the same ID, or with none, in their names.");
        }
    }

    /** Of that history and those that led to it, the latest of which the store has a record or a segment. */
    private History latestKnownOfLineage(History own) {
        NavigableSet<Long> recorded = ids();
        for (int jumps = own.jumps().size(); jumps > 0; jumps--) {
            History past = new History(own.jumps().subList(0, jumps), 0, 0);
            ColdReader cold = HistoryStore.reader(store, geometry, memory, past);
            if (recorded.contains(past.id()) || cold.nextListed(geometry.segmentStart(past.start())) >= 0) {
                return past;
            }
        }
        return History.ORIGINAL;
    }

    /** From the store that has it in the best state. */
    private HistoryObject read(String name) {
        UnsafeBuffer buffer = memory.allocate(HistoryObject.MAX_BYTES);
        return store.copies().stream()
                .map(copy -> HistoryObject.read(buffer, copy.get(name, 0, buffer, HistoryObject.MAX_BYTES)))
                .max(Comparator.comparing(HistoryObject::state))
                .orElseThrow();
    }
}
