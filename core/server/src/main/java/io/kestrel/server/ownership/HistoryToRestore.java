package io.kestrel.server.ownership;

import io.kestrel.archive.cold.HistoryObject;
import io.kestrel.archive.cold.Store;
import io.kestrel.archive.cold.StoreIdentity;
import io.kestrel.archive.cold.StoredHistories;
import io.kestrel.client.KestrelException;
import io.kestrel.log.Geometry;
import io.kestrel.log.History;
import io.kestrel.log.Memory;
import io.kestrel.server.runtime.NodeContext;
import java.util.NavigableSet;

/**
 * Chooses the history in the cold store from which an accepted loss goes on. That is the store's owner, or the folder's own history
 * if that is later. Any other that was never handed the store may have been a drill or a true restore, so the operator must choose.
 */
public final class HistoryToRestore {
    private final StoredHistories histories;
    private final StoreIdentity identity;

    /** Waits for the store, and throws unless a loss may be accepted on it. */
    public static HistoryToRestore of(NodeContext node, StoreGuard guard) {
        guard.requireKnown();
        return new HistoryToRestore(
                guard.store(), guard.identity(), node.geometry(), node.host().memory());
    }

    /** For a store whose identity the caller has checked. That may be null. */
    public HistoryToRestore(Store cold, StoreIdentity identity, Geometry geometry, Memory memory) {
        for (Store store : cold.copies()) {
            if (store.has(StoreClaims.LEFT, memory)) {
                throw new KestrelException(
                        "The cold store " + store.location() + " was marked by `kestrel leave-store`,"
                                + " so another may hold more of the stream; mount or name that one, and only if there is none, run"
                                + " `kestrel claim-store` on this one.");
            }
        }
        this.histories = new StoredHistories(cold, geometry, memory);
        this.identity = identity;
    }

    /**
     * Returns the folder's own history if the store has no later one.
     *
     * @param trustsBareRecord the operator vouches for a record without a checksum that the segments cannot confirm
     */
    public History choose(History own, boolean trustsBareRecord) {
        History chosen = identity == null || identity.owner() == StoreIdentity.UNSTATED
                ? ownerOfFormat1(own, trustsBareRecord)
                : identity.owner() > own.id() ? recorded(identity.owner()) : own;
        NavigableSet<Long> later = histories.unsettledAfter(chosen.id(), identity);
        if (!later.isEmpty()) {
            throw new KestrelException(
                    "After history " + chosen.id() + ", the cold store was used by the histories " + later
                            + ", to which it was never handed, so each may have been a drill; name the real history with"
                            + " `kestrel claim-store --history ID`, and accept the loss again.");
        }
        return chosen;
    }

    /** The highest ID of any history that has used the store, so that the next one can begin beyond it. */
    public long highestId() {
        NavigableSet<Long> ids = histories.ids();
        return Math.max(settledThrough(), ids.isEmpty() ? 0 : ids.getLast());
    }

    public NavigableSet<Long> recordedIds() {
        return histories.ids();
    }

    /** Throws if a later history than the chosen one has segments from there on, but has lost its record. */
    public void requireNoUnrecordedHistory(History chosen, long segment) {
        String later = histories.firstOfHistoryAfter(Math.max(chosen.id(), settledThrough()), segment);
        if (later != null) {
            throw new KestrelException("The cold tier holds " + later + ", of a later history than its records tell of;"
                    + " put back the object with that ID in histories/ (older releases named it history), or, to give that"
                    + " history up, move aside every object with that ID in its name.");
        }
    }

    private History ownerOfFormat1(History own, boolean trustsBareRecord) {
        HistoryObject found = histories.readFormat1(own);
        if (found.state() == HistoryObject.State.DAMAGED) {
            throw Store.failure("the cold tier's object named " + StoredHistories.FORMAT_1_RECORD
                    + " is damaged; put back a sound copy, or move it aside");
        }
        if (found.history() == null || found.history().id() <= own.id()) {
            return own;
        }
        if (found.state() == HistoryObject.State.BARE && !trustsBareRecord) {
            throw new KestrelException(
                    "The cold tier's object named " + StoredHistories.FORMAT_1_RECORD + " has no checksum,"
                            + " and the segments that could confirm it are not there; it says that the stream went on from position "
                            + found.history().id() + " after "
                            + found.history().jumps().getLast().messages()
                            + " messages, so if the log of that loss agrees, add --trust-history.");
        }
        return found.history();
    }

    private History recorded(long id) {
        History found = histories.find(id);
        if (found == null) {
            throw new KestrelException(
                    "The cold tier's object named " + StoredHistories.recordName(id) + " is missing or"
                            + " damaged; put back a sound copy, or give that later history up with `kestrel claim-store --history ID`.");
        }
        return found;
    }

    private long settledThrough() {
        return identity == null ? 0 : identity.settledThrough();
    }
}
