package io.kestrel.server.ownership;

import io.kestrel.archive.cold.Store;
import io.kestrel.archive.cold.StoreIdentity;
import io.kestrel.archive.cold.StoreProbe;
import io.kestrel.archive.cold.StoredHistories;
import io.kestrel.archive.cold.StoredTail;
import io.kestrel.client.Cluster;
import io.kestrel.client.KestrelException;
import io.kestrel.log.History;
import io.kestrel.log.StreamId;
import io.kestrel.transport.Host;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;

/** What an operator's commands do to the cold stores: {@code format}, {@code claim-store} and {@code leave-store}. */
public final class StoreClaims {
    /** The object that marks a store which is being left. A copy of the store has it too, until the copy is claimed. */
    static final String LEFT = "left";

    /** The object that marks a store which was empty or out of date when it was claimed. No {@code seal} returns while a store has it. */
    public static final String UNFILLED = "unfilled/mark";

    private final Cluster cluster;
    private final List<Store> stores;
    private final Host host;

    public StoreClaims(Cluster cluster, Store cold, Host host) {
        this.cluster = cluster;
        this.stores = cold.copies();
        this.host = host;
    }

    /**
     * Which history is to own a claimed store.
     *
     * @param isNamed the operator has named it, which also rules out every later history that has used the store. Otherwise it
     *     is the running cluster's, and gets the store only from an earlier history.
     */
    public record Heir(long history, boolean isNamed) {
        /** The store keeps its owner. */
        public static final Heir NONE = new Heir(0, false);
    }

    /**
     * Before {@code format}: throws if a store belongs to a stream already.
     *
     * @param wasFormattedBefore a store with no sign of that may then be a bare mount point, which hides the earlier stream
     */
    public void requireUnused(boolean wasFormattedBefore) {
        for (Store store : stores) {
            if (holdsMessages(store)) {
                throw new KestrelException(
                        "The cold tier holds this cluster's stream, and formatting would found another;"
                                + " start the nodes on empty folders instead, and if most disks are lost, one with --accept-loss.");
            }
            StoreIdentity found = StoreIdentity.readFrom(store, host.memory());
            boolean isTaken = found == null
                    ? histories(store).owner(null, History.ORIGINAL) != 0
                    : !found.isPending() || found.streamId() != StreamId.UNKNOWN;
            if (isTaken) {
                throw new KestrelException(
                        "The cold store " + store.location() + " belongs to a stream that was founded"
                                + " earlier; to replace a lost disk, start its node on an empty folder, and only to give that stream"
                                + " up for a new one, run `kestrel claim-store --empty` with every node stopped.");
            }
            if (wasFormattedBefore
                    && found == null
                    && StoreProbe.read(store, host.memory().allocate(StoreProbe.BYTES)) == StoreProbe.NONE) {
                throw new KestrelException(
                        "This node has been formatted before, and the cold store shows no sign of that; mount it or correct"
                                + " cold_store, and after a loss use --accept-loss. Only if it is meant to be new, run `kestrel claim-store --empty`.");
            }
        }
    }

    /** For {@code format}: leaves a probe in each store that has no identity. */
    public void leaveProbes() {
        stores.stream()
                .filter(store -> StoreIdentity.readFrom(store, host.memory()) == null)
                .forEach(store ->
                        StoreProbe.writeIfAbsent(store, host.memory().allocate(StoreProbe.BYTES), host.random()));
        requireDistinct();
    }

    /** Marks the stores, so that no loss is accepted on them until they are claimed again. Running nodes go on using them. */
    public void leave() {
        for (Store store : stores) {
            if (isBlank(store)) {
                throw new KestrelException("The cold store " + store.location()
                        + " has nothing of this cluster's; mount it or correct its name.");
            }
            store.putMark(LEFT, host.memory());
        }
    }

    /**
     * The operator's word that the stores are this cluster's, and belong to the members that the cluster file now lists. The nodes
     * complete the claim: see {@link StoreAdoption}.
     *
     * @return the history that now owns the stores; negative if that is left to the nodes
     */
    public long claim(boolean mayBeEmpty, Heir heir) {
        for (Store store : stores) {
            if (!mayBeEmpty && isBlank(store)) {
                throw new KestrelException(
                        "The cold store " + store.location() + " has nothing of this cluster's; mount it"
                                + " or correct cold_store, and only if it is meant to be empty, add --empty.");
            }
        }
        requireDistinct();
        // A store that is put back on the list, or has lost its identity, must not undo the last hand-over.
        Store source = stores.stream()
                .filter(StoreClaims::holdsMessages)
                .max(Comparator.comparingLong(store -> ownIdentityIn(store).generation()))
                .orElse(mayBeEmpty ? null : stores.getFirst());
        StoreIdentity claim = source == null
                ? pending(StoreIdentity.DAMAGED).ownedBy(StoreIdentity.CLAIMANT, 0)
                : handOver(source, heir);
        stores.forEach(store -> requireSameStream(store, source, claim));
        for (Store store : stores) {
            if (source == null) {
                histories(store).forgetAll();
            }
            // A store that comes back to the list may have the present generation, and yet have missed segments.
            boolean mayBeAdded = mayBeEmpty && stores.size() > 1;
            if (mayBeAdded || !holdsMessages(store) || ownIdentityIn(store).generation() < claim.generation()) {
                store.putMark(UNFILLED, host.memory());
            }
            claim.writeTo(store, host.memory());
            store.delete(LEFT);
        }
        return claim.owner();
    }

    private void requireDistinct() {
        StoreAliases.find(stores, host).forEach((index, objection) -> {
            throw new KestrelException("The cold store " + stores.get(index).location() + " " + objection + ".");
        });
    }

    /** One that is missing or another cluster's counts as damaged. */
    private StoreIdentity ownIdentityIn(Store store) {
        StoreIdentity found = StoreIdentity.readFrom(store, host.memory());
        return found != null && found.clusterId() == cluster.id() ? found : StoreIdentity.DAMAGED;
    }

    private StoreIdentity handOver(Store source, Heir heir) {
        StoreIdentity claim = pending(ownIdentityIn(source));
        StoredHistories histories = histories(source);
        long settled = Math.max(claim.settledThrough(), heir.history());
        if (!heir.isNamed()) {
            return heir.history() > histories.owner(claim, History.ORIGINAL)
                    ? claim.ownedBy(heir.history(), settled)
                    : claim;
        }
        NavigableSet<Long> recorded = histories.ids();
        recorded.add(0L);
        if (!recorded.contains(heir.history()) && histories.find(heir.history()) == null) {
            throw new KestrelException("The cold store " + source.location() + " has no record of history "
                    + heir.history() + "; give --history one of " + recorded + ".");
        }
        return claim.ownedBy(heir.history(), Math.max(settled, recorded.getLast()));
    }

    private StoreIdentity pending(StoreIdentity before) {
        return new StoreIdentity(
                cluster.id(),
                cluster.membersChecksum(),
                before.streamId(),
                before.owner(),
                before.settledThrough(),
                before.generation(),
                host.random().nextLong() | 1,
                true);
    }

    private void requireSameStream(Store store, Store source, StoreIdentity claim) {
        StoreIdentity found = StoreIdentity.readFrom(store, host.memory());
        if (found != null && StreamId.differ(found.streamId(), claim.streamId())) {
            throw new KestrelException("The cold store " + store.location() + " belongs to another stream than "
                    + source.location() + "; take one of them out of cold_store.");
        }
    }

    private boolean isBlank(Store store) {
        return StoreIdentity.readFrom(store, host.memory()) == null && !holdsMessages(store);
    }

    /** A stream that has not filled a segment yet is all in the pieces of its tail. */
    private static boolean holdsMessages(Store store) {
        return StoreIdentity.holdsStream(store)
                || store.list(StoredTail.FOLDER, 1).stream().anyMatch(name -> name.startsWith(StoredTail.FOLDER));
    }

    private StoredHistories histories(Store store) {
        return new StoredHistories(store, cluster.settings().geometry(), host.memory());
    }
}
