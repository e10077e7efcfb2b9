package io.kestrel.server.replica;

import io.kestrel.archive.LogBreak;
import io.kestrel.archive.ReadGate;
import io.kestrel.archive.Segments;
import io.kestrel.archive.StreamReader;
import io.kestrel.archive.cold.ColdImport;
import io.kestrel.archive.cold.ColdReader;
import io.kestrel.archive.cold.HistoryStore;
import io.kestrel.archive.cold.Index;
import io.kestrel.archive.cold.ManifestHeader;
import io.kestrel.client.KestrelException;
import io.kestrel.consensus.HardState;
import io.kestrel.consensus.LogEnd;
import io.kestrel.consensus.ReplicatedState;
import io.kestrel.log.Chain;
import io.kestrel.log.DiskState;
import io.kestrel.log.History;
import io.kestrel.server.ownership.ColdAccess;
import io.kestrel.server.ownership.HistoryToRestore;
import io.kestrel.server.ownership.StoreClaims;
import io.kestrel.server.runtime.NodeContext;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What a start with {@code --accept-loss} does with the cold tier: compares the log with it, and copies what only the store has. */
public final class ColdRestore {
    private static final Logger LOG = LoggerFactory.getLogger(ColdRestore.class);
    /** Listing a whole store could take half an hour. */
    private static final int SEGMENTS_SEARCHED_FOR_HISTORIES = 16_384;

    /**
     * @param highestHistory the highest ID of any history that has used the cold tier
     * @param recordedHistories the IDs of those of which it has a record
     * @param furthestEnd how far the cold tier shows the stream to have reached
     * @param ahead where the cold tier ends, if the log lacks some of that; otherwise empty
     * @param holes of a log that was taken from the cold tier: recent segments that neither it nor the store has
     */
    public record Findings(
            long highestHistory, Set<Long> recordedHistories, long furthestEnd, LogEnd ahead, Set<Long> holes) {
        static final Findings NONE = new Findings(0, Set.of(), 0, LogEnd.EMPTY, Set.of());
    }

    private final NodeContext node;
    private final NodeStorage storage;
    private final Startup startup;
    private final HistoryStore store;
    private final Segments segments;
    private final Chain chain;
    private final ReplicatedState replicatedState;

    ColdRestore(NodeContext node, NodeStorage storage, Startup startup) {
        this.node = node;
        this.storage = storage;
        this.startup = startup;
        this.store = storage.store;
        this.segments = storage.segments;
        this.chain = storage.chain;
        this.replicatedState = storage.replicatedState;
    }

    /** Copies what the store has beyond the log only once the peers have been heard, as that costs the node its standing. */
    Findings run() {
        LOG.info("Looking in the cold tier for more of the stream than this disk has");
        HistoryToRestore toRestore = HistoryToRestore.of(node, storage.guard);
        History latest = toRestore.choose(storage.history(), storage.mode.has(StartMode.Flag.TRUSTS_HISTORY));
        long highestHistory = toRestore.highestId();
        Set<Long> recorded = toRestore.recordedIds();
        if (latest.id() > storage.history().id()) {
            enter(latest);
        }
        ColdImport cold = compare(toRestore);
        if (cold.end() > replicatedState.commit() && !storage.mode.has(StartMode.Flag.TRUSTS_UNSIGNED)) {
            long backupEnd = cold.goesOnOnlyAsABackup()
                    ? ManifestHeader.backupEnd(store, node.host().memory())
                    : 0;
            if (backupEnd > 0) {
                LogEnd ahead = lackedOfBackup(cold, backupEnd);
                markStoresThatAreBehind(cold);
                return new Findings(
                        highestHistory,
                        recorded,
                        cold.furthestEnd(),
                        ahead,
                        ahead.equals(LogEnd.EMPTY) ? findHoles(cold) : Set.of());
            }
            cold.stored.requireSignatures(
                    ColdAccess.signers(node.key(), replicatedState::streamId),
                    node.host().memory());
        }
        markStoresThatAreBehind(cold);
        boolean hasIt = cold.end() == 0
                || (cold.end() <= chain.position()
                        && replicatedState.epochs().before(cold.end()) == cold.epochBefore(cold.end()));
        if (!hasIt) {
            requireNothingOnlyOnDisk(cold);
            if (!storage.mode.has(StartMode.Flag.IMPORTS)) {
                return new Findings(
                        highestHistory,
                        recorded,
                        cold.furthestEnd(),
                        new LogEnd(cold.epochBefore(cold.end()), cold.end()),
                        Set.of());
            }
            cold.stored.requireNoStrandedPieces();
            copy(cold);
        }
        Set<Long> holes = findHoles(cold);
        replicatedState.onCommit(Math.min(cold.end(), chain.position()));
        return new Findings(highestHistory, recorded, cold.furthestEnd(), LogEnd.EMPTY, holes);
    }

    /** After {@link #run}: the store's oldest segment, even if that has expired and waits for the hand-over. */
    long firstStored() {
        return HistoryStore.reader(
                        storage.guard.unfiltered(), node.geometry(), node.host().memory(), storage.history())
                .first();
    }

    /** Takes the folder into a later history, if its log holds nothing that was given up, as with a backup that is restored again. */
    private void enter(History latest) {
        Standing before = startup.standing();
        LogEnd log = startup.logEnd();
        long sharedEnd = log.epoch() == 0 ? 0 : latest.sharedEnd(storage.history(), log.epoch());
        if (log.epoch() != 0 && before.state().lacksHistoryOf(log)) {
            throw new KestrelException(
                    "This log goes on past an earlier loss, and without its own file named ballot its"
                            + " positions are unknown; put that file back, or start the node on an empty folder.");
        }
        if (chain.position() > sharedEnd) {
            long segment = node.geometry().segmentStart(sharedEnd);
            throw new KestrelException("This disk holds messages that were given up when a loss was accepted earlier;"
                    + " keep a copy of the folder aside. Then cut " + Segments.name(segment) + " to "
                    + (sharedEnd - segment) + " bytes and move all later segments aside, which keeps what came before;"
                    + " or accept the loss on an empty folder, which gives up what the cold tier lacks of that.");
        }
        startup.forfeitStanding(
                before.state().in(latest, DiskState.LOST),
                before.logBreak().hasRemains() ? before.logBreak() : LogBreak.NONE);
        storage.eraseSealsFrom(sharedEnd);
        storage.setHistory(latest);
    }

    /** Throws unless the disk and the store hold one stream. The store is then given what only the disk has. */
    private ColdImport compare(HistoryToRestore toRestore) {
        long storedBytes = new ColdReader(store, node.geometry(), node.host().memory()).storedSegmentBytes();
        if (storedBytes != 0 && storedBytes != node.geometry().segmentBytes()) {
            throw new KestrelException(
                    "The cold tier has segments of " + storedBytes + " bytes; set segment to that size in every"
                            + " node's cluster file, as it cannot change, and use new data folders in place of any that were made with another.");
        }
        ColdAccess access = new ColdAccess(node, segments, replicatedState::streamId);
        ColdImport cold = access.newImport(store, storage.history(), replicatedState.commit());
        StreamReader own =
                new StreamReader(storage.terms, segments, node.geometry(), ReadGate.OPEN, replicatedState::commit);
        if (cold.hasParted(own)) {
            throw new KestrelException(
                    "This disk and the cold tier hold different streams; keep the folder aside and accept"
                            + " the loss on an empty one, or move the cold tier's objects aside to keep this disk's stream.");
        }
        long searchedBytes =
                (long) SEGMENTS_SEARCHED_FOR_HISTORIES * node.geometry().segmentBytes();
        toRestore.requireNoUnrecordedHistory(
                storage.history(), Math.max(0, Math.max(cold.furthestEnd(), replicatedState.commit()) - searchedBytes));
        if (cold.uploadWhatOnlyTheDiskHas(access.newPacker(() -> {}), own)) {
            cold = access.newImport(store, storage.history(), replicatedState.commit());
        }
        return cold;
    }

    /**
     * For a store that is a copy of a backup. No node has signed that, so nothing is copied from it, and this folder or a peer's must have
     * been restored from that backup. The manifest is not proven here, as a forger gains no more by it than by deleting objects.
     */
    private LogEnd lackedOfBackup(ColdImport cold, long backupEnd) {
        if (cold.end() > backupEnd) {
            LOG.warn(
                    "The cold tier is a copy of a backup. A later one was interrupted, and left segments up to offset {} there;"
                            + " nothing vouches for them, so they are not restored",
                    cold.end());
        }
        long end = Math.min(cold.end(), node.geometry().segmentStart(backupEnd));
        if (end <= replicatedState.commit()) {
            return LogEnd.EMPTY;
        }
        if (storage.mode.has(StartMode.Flag.IMPORTS)) {
            throw new KestrelException(
                    "The cold tier is a copy of a backup that reaches further than any folder, and only `kestrel restore` can prove a backup;"
                            + " restore this node from that backup first, into an empty folder.");
        }
        return new LogEnd(cold.epochBefore(end), end);
    }

    /** The nodes take all before their disks to be in every store, so a seal must wait for the survey. */
    private void markStoresThatAreBehind(ColdImport cold) {
        cold.storesThatAreBehind()
                .forEach(behind ->
                        behind.putMark(StoreClaims.UNFILLED, node.host().memory()));
    }

    private static void requireNothingOnlyOnDisk(ColdImport cold) {
        long onlyHere = cold.firstOnlyOnDisk();
        if (onlyHere >= 0) {
            throw new KestrelException("This disk is behind the cold tier, but has messages in "
                    + Segments.name(onlyHere) + ", which the"
                    + " store lacks and copying would drop; put back " + Index.name(onlyHere) + " and its object."
                    + " Otherwise, to end the stream with this disk, move the store's later objects aside; or, to"
                    + " keep those, keep the folder aside, and accept the loss on an empty one.");
        }
    }

    private void copy(ColdImport cold) {
        LOG.warn(
                "The cold tier reaches position {}, and this disk is committed only to {}; copying",
                cold.end(),
                replicatedState.commit());
        HardState restored = startup.standing().state().with(DiskState.RESTORED);
        startup.forfeitStanding(restored, LogBreak.NONE);
        storage.identity.save(restored);
        segments.aside()
                .copyFromLog(
                        replicatedState.commit(), chain.position(), node.host().memory());
        cold.copy();
        startup.reload();
    }

    private Set<Long> findHoles(ColdImport cold) {
        Set<Long> lacking = cold.holesBeforeTheLog();
        lacking.stream()
                .filter(segment -> segment >= segments.expiry().end())
                .min(Long::compare)
                .ifPresent(segment -> LOG.error(
                        "The cold tier lacks {}, and replays will fail there until it is put back; run `kestrel verify`",
                        Index.name(segment)));
        return startup.standing().state().disk() == DiskState.RESTORED ? lacking : Set.of();
    }
}
