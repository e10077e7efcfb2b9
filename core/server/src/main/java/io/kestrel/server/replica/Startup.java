package io.kestrel.server.replica;

import io.kestrel.archive.Anchor;
import io.kestrel.archive.CommitRecord;
import io.kestrel.archive.Disk;
import io.kestrel.archive.LogBreak;
import io.kestrel.archive.Recovery;
import io.kestrel.archive.Segments;
import io.kestrel.archive.TwoSlotFile;
import io.kestrel.client.KestrelException;
import io.kestrel.consensus.Ballot;
import io.kestrel.consensus.HardState;
import io.kestrel.consensus.LogEnd;
import io.kestrel.consensus.ReplicatedState;
import io.kestrel.log.Batch;
import io.kestrel.log.Chain;
import io.kestrel.log.Counter;
import io.kestrel.log.DiskState;
import io.kestrel.log.History;
import io.kestrel.server.runtime.NodeContext;
import java.io.UncheckedIOException;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One start of a node: loads the log, gathers the evidence for its {@link Standing}, and makes the verdict durable. */
final class Startup implements Recovery.Listener {
    private static final Logger LOG = LoggerFactory.getLogger(Startup.class);

    private final NodeContext node;
    private final NodeStorage storage;
    private final HardStateFile hardStateFile;
    private final Segments segments;
    private final DurabilityMark witness;
    private final Chain chain;
    private final ReplicatedState replicatedState;

    /** Null until the verdict is on disk. */
    private Anchor anchor;

    private Standing standing;
    private LogEnd recordedCommit = LogEnd.EMPTY;
    private long recordedHistory;
    private boolean hasRun;

    Startup(NodeContext node, NodeStorage storage) {
        this.node = node;
        this.storage = storage;
        this.hardStateFile = storage.identity;
        this.segments = storage.segments;
        this.witness = storage.witness;
        this.chain = storage.chain;
        this.replicatedState = storage.replicatedState;
    }

    /** Throws if the verdict refuses the start. Otherwise {@link #finish} must follow. */
    void begin() {
        storage.setHistory(hardStateFile.found() != null ? hardStateFile.found().history() : History.ORIGINAL);
        Recovery recovery = recover();
        Anchor found = new Anchor(segments.smallFiles().disk());
        List<TwoSlotFile<?>> boundFiles =
                List.of(hardStateFile.file(), segments.commitRecord().file());
        judge(recovery, found.showsCopy() || boundFiles.stream().anyMatch(TwoSlotFile::isCopy));

        // The verdict is on disk, so the evidence for it may go.
        boundFiles.forEach(TwoSlotFile::adopt);
        anchor = found;
        anchor.dropCopies();
        anchor.renew();
        recovery.finish(standing.logBreak());

        announce();
        takeRecordedCommit();
    }

    /** Before the log or its history is changed: neither the witness nor the operator speaks for the disk any more. */
    void forfeitStanding(HardState state, LogBreak logBreak) {
        witness.withdraw();
        standing = standing.forfeited(state, logBreak);
    }

    /** After {@link #forfeitStanding}: loads the log again, as its files have been replaced. */
    void reload() {
        Recovery recovery = recover();
        standing = standing.forfeited(
                standing.state(), recovery.findBreak(storage.history().id()));
        recovery.finish(standing.logBreak());
    }

    void finish() {
        int lastEpoch = replicatedState.epochs().last();
        if (standing.state().ballot().epoch() < lastEpoch) {
            standing = standing.with(Ballot.blank(lastEpoch));
        }
        if (standing.isWitnessed()) {
            node.counters().increment(Counter.WITNESSED_STARTS);
            return;
        }
        try {
            hardStateFile.save(stateUntilItRuns());
        } catch (Disk.NoRoom e) {
            // A disk that takes no write for lack of room need not stop a start that has nothing new to record.
            if (!stateUntilItRuns().equals(hardStateFile.found())) {
                throw e;
            }
        }
    }

    /** Nothing can refuse the start any more, and no worker runs yet. */
    void onRunning() {
        if (!hasRun && !stateUntilItRuns().equals(standing.state())) {
            hardStateFile.save(standing.state());
        }
        hasRun = true;
    }

    /** A copy keeps its mark through a start with {@code --moved} that fails, as the operator may then go back to the original. */
    private HardState stateUntilItRuns() {
        HardState state = standing.state();
        boolean isUnmarked = state.disk() == DiskState.INTACT || state.disk() == DiskState.FORMATTED;
        return isUnmarked && standing.remarks().contains(Standing.Remark.MOVED) ? state.with(DiskState.COPIED) : state;
    }

    /** As the node stops: has a backup that was taken while it ran show as one. */
    void onStop() {
        try {
            if (anchor != null) {
                anchor.renew();
            }
        } catch (UncheckedIOException e) {
            LOG.debug("The anchor keeps its name: {}", e.getMessage());
        }
    }

    Standing standing() {
        return standing;
    }

    /** What was found recorded as committed in that history; or empty. */
    LogEnd recordedCommit(History history) {
        return recordedHistory == history.id() ? recordedCommit : LogEnd.EMPTY;
    }

    LogEnd logEnd() {
        return new LogEnd(replicatedState.epochs().last(), chain.position());
    }

    @Override
    public void onStart(long segment) {
        replicatedState.clear(segment);
    }

    @Override
    public void onBatch(Batch batch) {
        replicatedState.apply(batch);
    }

    private Recovery recover() {
        try {
            Recovery recovery =
                    new Recovery(segments, node.host().memory(), node.cluster().id(), storage.markerMac);
            recovery.run(storage.terms, chain, this);
            return recovery;
        } catch (Recovery.ForeignData e) {
            throw new KestrelException(
                    "The data folder " + e.getMessage()
                            + "; do not empty it, as it may hold the only copy. Check the path, the release, and segment in the cluster file.");
        }
    }

    private void judge(Recovery recovery, boolean isCopy) {
        HardState found = hardStateFile.found();
        History history = storage.history();
        standing = Standing.decide(new Standing.Evidence(
                node.slot(),
                found,
                logEnd(),
                replicatedState.epochs()::before,
                () -> recovery.findBreak(history.id()),
                isCopy,
                witness.resume(),
                storage.mode));
        if (standing.remarks().contains(Standing.Remark.EARLY_MOVED)) {
            // Nothing is recorded, so a supervisor's next start with the flag is refused too.
            throw new KestrelException(Standing.Remark.EARLY_MOVED.text);
        }
        hardStateFile.requireOwnMembers(
                standing.state().disk(), replicatedState.members().latest());
        if (!standing.isWitnessed()) {
            DiskState mark = standing.state().disk();
            witness.withdraw();
            witness.setOwesComparison(true);
            witness.setClearedStore(0);
            if (found != null && !found.equals(stateUntilItRuns())) {
                hardStateFile.save(stateUntilItRuns());
            }
            witness.setMayBeBackup(mark == DiskState.INTACT || mark == DiskState.COPIED);
        }
    }

    private void announce() {
        LogBreak logBreak = standing.logBreak();
        if (!logBreak.equals(LogBreak.NONE)) {
            LOG.warn(
                    "The log is {} at position {}, in {}; the stream was committed beyond that, and must be copied from a peer",
                    logBreak.isDamage() ? "damaged" : "torn or damaged",
                    logBreak.position(),
                    Segments.name(node.geometry().segmentStart(logBreak.position())));
        }
        for (Standing.Remark remark : standing.remarks()) {
            if (remark.refusesStart()) {
                throw new KestrelException(remark.text);
            }
            LOG.warn(remark.text);
        }
    }

    /** The log's own markers may say less, and a log is sometimes cut back to what it knows to be committed. */
    private void takeRecordedCommit() {
        CommitRecord record = segments.commitRecord();
        // A folder enters a history before it commits anything there, and what precedes that history's start stays
        // committed.
        boolean isInherited = record.history() < storage.history().id()
                && record.position(record.history()) <= storage.history().start();
        long history = isInherited ? record.history() : storage.history().id();
        long position = record.position(history);
        if (position <= chain.position() && replicatedState.epochs().before(position) == record.epoch(history)) {
            replicatedState.onCommit(position);
            recordedCommit = new LogEnd(record.epoch(history), position);
            recordedHistory = history;
        }
    }
}
