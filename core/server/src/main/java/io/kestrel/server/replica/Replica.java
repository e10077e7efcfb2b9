package io.kestrel.server.replica;

import io.kestrel.archive.DiskWriter;
import io.kestrel.archive.LogBreak;
import io.kestrel.consensus.HardState;
import io.kestrel.consensus.LogClock;
import io.kestrel.consensus.LogEnd;
import io.kestrel.consensus.ReplicatedState;
import io.kestrel.consensus.Vouching;
import io.kestrel.log.Batch;
import io.kestrel.log.Chain;
import io.kestrel.log.Counter;
import io.kestrel.log.Counters;
import io.kestrel.log.DiskState;
import io.kestrel.log.Frame;
import io.kestrel.log.Geometry;
import io.kestrel.log.History;
import io.kestrel.log.Invariant;
import io.kestrel.log.MarkerMac;
import io.kestrel.log.Memory;
import io.kestrel.log.TermBuffers;
import io.kestrel.server.freshness.CommitDater;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This node's copy of the log: its term buffers, what is derived from them, and how far they are durable and
 * committed. It belongs to the consensus thread. Nothing is published to readers, and the witness gives no standing, until the node
 * is in good standing.
 *
 * <p>Its positions keep this order, which it checks as they move: {@code published <= commit <= end}, and {@code floor
 * <= durable <= end}, where the floor is the start of what memory holds. Only a truncation or a fresh copy moves one
 * back.
 */
public final class Replica {
    private static final Logger LOG = LoggerFactory.getLogger(Replica.class);

    public final TermBuffers terms;
    public final Chain chain;
    public final ReplicatedState replicatedState;
    public final CommitDater dater;
    public final MarkerMac markerMac;
    public final LogClock logClock;

    private final NodeStorage storage;
    private final DiskWriter writer;
    private final Counters counters;
    private final Runnable wakeWriter;
    private final Runnable onPublished;
    private final Batch batch = new Batch();

    private final Geometry geometry;
    private final Chain check;

    private HardState savedState;
    private volatile HardState savingState;
    private boolean settled = true;
    private boolean standing;
    private Vouching vouching;
    private LogBreak logBreak;
    private long durable;
    private long published;

    public Replica(
            LogClock logClock,
            long behindAfterNs,
            NodeStorage storage,
            DiskWriter writer,
            Counters counters,
            Runnable wakeWriter,
            Runnable onPublished) {
        this.terms = storage.terms;
        this.chain = storage.chain;
        this.replicatedState = storage.replicatedState;
        this.dater = new CommitDater(logClock, replicatedState, terms, this::messagesBefore, behindAfterNs);
        this.markerMac = storage.markerMac;

        this.logClock = logClock;
        this.storage = storage;
        this.writer = writer;
        this.counters = counters;
        this.wakeWriter = wakeWriter;
        this.onPublished = onPublished;
        this.geometry = storage.segments.geometry();
        this.check = new Chain(geometry);
        this.savedState = storage.state();
        this.durable = chain.position();
        this.vouching = storage.vouching();
        this.logBreak = storage.logBreak();
        if (storage.hasStanding()) {
            gainStanding();
        }
    }

    public long end() {
        return chain.position();
    }

    public LogEnd logEnd() {
        int epoch = replicatedState.epochs().last();
        return epoch == 0 ? LogEnd.EMPTY : new LogEnd(epoch, end());
    }

    public LogEnd committedEnd() {
        return new LogEnd(replicatedState.epochs().before(commit()), commit());
    }

    /** How far this log is committed beyond all doubt. {@link #commit} also believes the segment with which a start began. */
    public long provenCommit() {
        LogEnd recorded = storage.recordedCommit();
        boolean isHeld = recorded.position() <= commit()
                && replicatedState.epochs().before(recorded.position()) == recorded.epoch();
        return isHeld ? recorded.position() : 0;
    }

    /** Whether this log has the batch that ends there, and so all before it. */
    public boolean holds(LogEnd other) {
        return isBatchEnd(other.position()) && replicatedState.epochs().before(other.position()) == other.epoch();
    }

    /** Whether this log's uncommitted tail is not what another log knows to be committed up to there. */
    public boolean tailContradicts(LogEnd committed) {
        boolean differs = committed.position() <= end()
                ? !holds(committed)
                : replicatedState.epochs().last() > committed.epoch();
        return committed.epoch() != 0 && commit() < Math.min(end(), committed.position()) && differs;
    }

    /** What the start found beyond the log's end, for as long as the log lacks some of what that says is committed. */
    public LogBreak logBreak() {
        return end() < logBreak.statedCommit() ? logBreak : LogBreak.NONE;
    }

    public long durable() {
        return durable;
    }

    public long commit() {
        return replicatedState.commit();
    }

    public long oldest() {
        return storage.segments.oldest();
    }

    public boolean hasStanding() {
        return standing;
    }

    public HardState savedState() {
        return savedState;
    }

    /** As of {@link #savedState}. */
    public Vouching vouching() {
        return vouching;
    }

    /** The one that is on disk. */
    public History history() {
        return storage.history();
    }

    /** Whether the disk has carried out every ballot and truncation. Until then the log may not grow. */
    public boolean isSettled() {
        return settled;
    }

    /** Takes in the disk's progress. Returns whether a ballot has just become durable. */
    public boolean poll() {
        attendToOtherThreads();
        boolean saved = false;
        if (!settled) {
            if (!writer.isSettled()) {
                return false;
            }
            settled = true;
            saved = savingState != null;
            savedState = saved ? savingState : savedState;
            savingState = null;
            if (savedState.history().id() != history().id()) {
                storage.setHistory(savedState.history());
                dater.reset();
                logBreak = LogBreak.NONE;
            }
        }
        if (saved || writer.durable() != durable) {
            long synced = writer.durable();
            Invariant.requireAtLeast(synced, durable, "only a truncation takes the durable position back");
            Invariant.requireAtMost(synced, end(), "nothing beyond the log's end is durable");
            durable = synced;
            testify();
        }
        return saved;
    }

    /** A state that a later one has replaced before its turn is not written, so retries cannot queue up on a slow disk. */
    @SuppressWarnings("ReferenceEquality")
    public void save(HardState state) {
        savingState = state;
        writer.order(() -> {
            if (state == savingState) {
                storage.identity.save(state);
            }
        });
        unsettle();
    }

    /** Before the state that enters that history is saved. */
    public void saveFounding(History history, Founding founding) {
        if (storage.guard != null) {
            storage.guard.onFounded(history);
        }
        writer.order(() -> storage.founders.writeIfRoom(new Founding.Saved(history.id(), founding)));
        unsettle();
    }

    /** How far a reader had proven the stream to be committed, as {@link #saveProof} left it; or 0. */
    public long savedProof() {
        return storage.segments.commitRecord().provenEnd(history().id());
    }

    /** For a commit position of this history that the log lacks. */
    public void saveProof(long end) {
        long history = history().id();
        writer.order(() -> storage.segments.commitRecord().recordProof(history, end));
        unsettle();
    }

    /** Before the state that enters a history is saved, in which the log may hold other bytes from that position on. */
    public void eraseSealsFrom(long position) {
        writer.order(() -> storage.eraseSealsFrom(position));
        unsettle();
    }

    /** Lets the log start at its first file. */
    public void skipMissingStart() {
        writer.order(
                () -> storage.segments.skipMissingBefore(Long.MAX_VALUE, Long.MAX_VALUE, storage.segments.resets()));
        unsettle();
    }

    public void gainStanding() {
        standing = true;
        renewWitness();
        commitTo(commit());
    }

    /** The state that goes with it must be saved. */
    public void setVouching(Vouching latest) {
        if (latest != vouching) {
            vouching = latest;
            renewWitness();
        }
    }

    /** Readers get nothing more from it, and the next process will not be trusted. */
    public void loseStanding() {
        standing = false;
        storage.witness.withdraw();
        storage.setKnownCommit(0);
        published = 0;
        terms.markCurrentUntil(Long.MIN_VALUE);
        terms.publish(0);
    }

    /**
     * Checks the batch that holds that position, if it is in memory. The check is quick if the batch starts there.
     *
     * @throws DamagedMemoryException if it has changed
     */
    public void requireIntactAt(long position) {
        if (position >= terms.floor() && position < end() && !isBatchEnd(position)) {
            requireIntact(geometry.strideStart(position), position + 1);
        }
    }

    /** Whether that is the log's end, or the start of a sound batch in memory. */
    private boolean isBatchEnd(long position) {
        boolean isInMemory = position >= terms.floor() && position < end() && position % Long.BYTES == 0;
        return position == end() || (isInMemory && verifiesFrom(position, position + 1));
    }

    /** The end of the batch that starts there, if that holds only a marker, and not its epoch's first; otherwise the same position. */
    public long afterLoneMarker(long position) {
        boolean isMarker = position < end()
                && batchAt(position).epoch() == replicatedState.epochs().before(position)
                && batch.nextFrame()
                && batch.type() == Frame.MARKER
                && batch.frameEnd() == batch.end();
        return isMarker ? batch.end() : position;
    }

    /** The position must be a batch's end, in memory. */
    public long messagesBefore(long position) {
        return position == end() ? chain.messages() : batchAt(position).messagesBefore();
    }

    /** Verifies and applies the whole batches that lie between the log's end and {@code received}. */
    public Chain.Link absorb(long received) {
        long before = end();

        Chain.Link link;
        while ((link = chain.extend(terms.ring().buffer(), terms.ring().offset(end()), received - end()))
                == Chain.Link.JOINED) {
            replicatedState.apply(chain.batch());
        }
        if (end() > before) {
            dater.onReceived();
            onAppended();
        }
        return link;
    }

    /** As {@link TailClearance#isOutweighedIn}. */
    public boolean isOutweighed() {
        return storage.clearance.isOutweighedIn(history().id());
    }

    public boolean mayServe() {
        return standing && !storage.isWithheld();
    }

    public void onAppended() {
        Invariant.requireAtMost(terms.floor(), durable, "memory keeps all that is not yet durable");
        writer.extendTo(end(), commit());
        wakeWriter.run();
    }

    /** The position must be a batch's end, in a log that is known to match the leader's. */
    public void commitTo(long position) {

        replicatedState.onCommit(Math.min(position, end()));
        Invariant.requireAtMost(commit(), end(), "the log holds all that it knows to be committed");
        storage.setKnownCommit(commit());

        // A fresh copy knows of no revocation until it has its first checkpoint.
        long end = mayServe() && replicatedState.epochs().last() != 0 ? dater.date() : 0;
        if (end > published) {
            Invariant.requireAtMost(end, commit(), "readers are given only what is committed");
            if (published == 0) {
                terms.setStreamId(replicatedState.streamId());
            }
            published = end;
            terms.publish(published);
            onPublished.run();
        }
    }

    public void truncateTo(long position) {
        if (position < commit() || position < terms.floor()) {
            throw new IllegalStateException("The leader's log leaves this node's at position " + position
                    + ", but this one is committed up to " + commit() + "; a trusted disk must have been an old one.");
        }
        requireIntact(geometry.strideStart(position), end());
        if (batchAt(position).position() != position) {
            throw new IllegalStateException(
                    "no batch starts at position " + position + ", so the log cannot end there");
        }
        LOG.info("Dropping {} uncommitted bytes from position {}", end() - position, position);
        counters.increment(Counter.TRUNCATIONS);
        storage.onTruncated(position);
        dater.onReceived();
        long end = end();
        chain.rewindTo(batchAt(position));
        for (long at = position; at < end; at = batch.end()) {
            replicatedState.undo(batchAt(at));
        }
        Invariant.requireEqual(end(), position, "a truncation ends the log where it was meant to");
        if (replicatedState.clients().takeForgottenTwins()) {
            long segment = Math.max(terms.floor(), geometry.segmentStart(position));
            requireIntact(segment, position);
            for (long at = segment; at < position; at = batch.end()) {
                replicatedState.clients().recallTwins(batchAt(at));
            }
        }
        durable = Math.min(durable, position);
        testify();
        writer.cutTo(position);
        unsettle();
    }

    /**
     * Sets the log aside, to copy it afresh from that segment. Standing is kept: a node that has it does this only when the
     * log ends or diverges before a committed position, which a majority must therefore hold without this node.
     */
    public void restartAt(long segment) {
        restartAt(segment, commit());
    }

    /** Sets the log aside at an accepted loss. The lost majority may have committed its tail too. */
    public void giveUpLog() {
        restartAt(0, Long.MAX_VALUE);
    }

    /** At an accepted loss, before the tail may be cut. It may have been committed, a moment before the disk could record that. */
    public void keepCopyOfTail(Memory memory) {
        long from = commit();
        long to = end();
        writer.order(() -> storage.segments.aside().copyFromLog(from, to, memory));
    }

    private void restartAt(long segment, long tailStart) {
        LOG.info("Copying the log afresh from position {}", segment);
        counters.increment(Counter.RESETS);
        dater.reset();
        storage.setKnownCommit(0);
        terms.restartAt(segment);
        published = 0;
        chain.startAt(segment);
        replicatedState.clear(segment);
        durable = segment;
        testify();
        writer.resetTo(segment, tailStart);
        unsettle();
    }

    private void attendToOtherThreads() {
        long suspect = storage.segments.damage().takeDamagedInMemory();
        if (suspect >= terms.floor() && suspect < end()) {
            requireIntact(suspect, Math.min(end(), geometry.strideEnd(suspect)));
        }
        long forgedEnd = storage.segments.forgedInMemoryEnd();
        if (forgedEnd <= Math.min(durable, commit())) {
            terms.dropBefore(forgedEnd);
        }
        // Memory may hold more segments than expiry always leaves, and whatever is there is served.
        long expiredEnd = replicatedState.expiry().inForce().start();
        if (expiredEnd <= Math.min(durable, commit())) {
            terms.dropBefore(expiredEnd);
        }
        if (storage.witness.releaseIfUnlinked() && standing) {
            LOG.warn("This node's witness was removed from shared memory, and is made again; see `kestrel doctor`");
            counters.increment(Counter.WITNESSES_REMADE);
            renewWitness();
        }
    }

    /** From a batch's start, in memory. */
    public void requireIntact(long from, long to) {
        if (!verifiesFrom(from, to)) {
            throw new DamagedMemoryException(check.position());
        }
    }

    private boolean verifiesFrom(long from, long to) {
        check.startAt(from);
        for (long at = from; at < to; at = check.position()) {
            long availableBytes = Math.min(end(), geometry.strideEnd(at)) - at;
            if (check.extend(terms.ring().buffer(), terms.ring().offset(at), availableBytes) != Chain.Link.JOINED) {
                return false;
            }
        }
        return true;
    }

    private Batch batchAt(long position) {
        return batch.wrap(terms.ring().buffer(), terms.ring().offset(position));
    }

    private void unsettle() {
        settled = false;
        wakeWriter.run();
    }

    /** A disk that was vouched for cannot be told from the one that it may be a copy of, until it has its own number. */
    private void renewWitness() {
        testify();
        if (standing && vouching != Vouching.UNNUMBERED) {
            storage.witness.giveStanding();
        }
    }

    /** A withdrawn witness follows a disk against which nothing is known, and stays as it is for one that is marked. */
    private void testify() {
        if (standing || (storage.witness.exists() && savedState.disk() == DiskState.INTACT)) {
            int epoch = durable > oldest() ? replicatedState.epochs().before(durable) : 0;
            storage.witness.record(savedState, vouching, epoch, epoch == 0 ? 0 : durable);
        }
    }
}
