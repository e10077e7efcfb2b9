package io.kestrel.server;

import io.kestrel.archive.DiskWriter;
import io.kestrel.consensus.Ballot;
import io.kestrel.consensus.Ledger;
import io.kestrel.consensus.LogEnd;
import io.kestrel.log.Batch;
import io.kestrel.log.Chain;
import io.kestrel.log.Counter;
import io.kestrel.log.Counters;
import io.kestrel.log.TermBuffers;
import org.agrona.concurrent.NanoClock;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This node's copy of the log: its term buffers, what is derived from them, and how far they are durable and
 * committed. It belongs to the core's thread. Nothing is published to readers, and no witness is kept, until the node
 * is in good standing.
 */
final class Replica {
    private static final Logger LOG = LoggerFactory.getLogger(Replica.class);

    final TermBuffers terms;
    final Chain chain;
    final Ledger ledger;

    private final NanoClock clock;
    private final Storage storage;
    private final DiskWriter writer;
    private final Counters counters;
    private final Runnable wakeWriter;
    private final Runnable onPublished;
    private final Batch batch = new Batch();

    private Ballot savedBallot;
    private Ballot savingBallot;
    private boolean settled = true;
    private boolean standing;
    private long durable;
    private long published;

    Replica(
            NanoClock clock,
            Storage storage,
            DiskWriter writer,
            Counters counters,
            Runnable wakeWriter,
            Runnable onPublished) {
        this.terms = storage.terms;
        this.chain = storage.chain;
        this.ledger = storage.ledger;
        this.clock = clock;
        this.storage = storage;
        this.writer = writer;
        this.counters = counters;
        this.wakeWriter = wakeWriter;
        this.onPublished = onPublished;
        this.savedBallot = storage.ballot;
        this.durable = chain.position();
        if (storage.standing) {
            gainStanding();
        }
    }

    long end() {
        return chain.position();
    }

    LogEnd logEnd() {
        int epoch = ledger.epochs().last();
        return epoch == 0 ? LogEnd.EMPTY : new LogEnd(epoch, end());
    }

    long durable() {
        return durable;
    }

    long commit() {
        return ledger.commit();
    }

    long oldest() {
        return storage.segments.oldest();
    }

    boolean hasStanding() {
        return standing;
    }

    /** Whether the disk has carried out every ballot and truncation. Until then the log may not grow. */
    boolean isSettled() {
        return settled;
    }

    /** Takes in the disk's progress. Returns whether a ballot has just become durable. */
    boolean poll() {
        boolean saved = false;
        if (!settled) {
            if (!writer.isSettled()) {
                return false;
            }
            settled = true;
            saved = savingBallot != null;
            savedBallot = saved ? savingBallot : savedBallot;
            savingBallot = null;
        }
        if (saved || writer.durable() != durable) {
            durable = writer.durable();
            testify();
        }
        return saved;
    }

    void save(Ballot ballot) {
        savingBallot = ballot;
        writer.order(() -> storage.identity.save(ballot));
        unsettle();
    }

    void gainStanding() {
        standing = true;
        testify();
        commitTo(commit());
    }

    /** Verifies and applies the whole batches that lie between the log's end and {@code received}. */
    Chain.Link absorb(long received) {
        long before = end();
        Chain.Link link;
        while ((link = chain.extend(terms.ring().buffer(), terms.ring().offset(end()), received - end()))
                == Chain.Link.JOINED) {
            ledger.apply(chain.batch());
        }
        if (end() > before) {
            onAppended();
        }
        return link;
    }

    void onAppended() {
        writer.extendTo(end(), commit());
        wakeWriter.run();
    }

    /** The position must be a batch's end, in a log that is known to match the leader's. */
    void commitTo(long position) {
        ledger.onCommit(Math.min(position, end()));
        // A fresh copy knows of no revocation until it has its first checkpoint.
        if (standing && commit() > published && ledger.epochs().last() != 0) {
            published = commit();
            terms.commitTimes().record(published, clock.nanoTime());
            terms.publish(published);
            onPublished.run();
        }
    }

    void truncateTo(long position) {
        if (position < commit() || position < terms.floor()) {
            throw new IllegalStateException("The leader's log leaves this node's at position " + position
                    + ", but this one is committed up to " + commit() + "; a trusted disk must have been an old one.");
        }
        if (batchAt(position).position() != position) {
            throw new IllegalStateException(
                    "no batch starts at position " + position + ", so the log cannot end there");
        }
        LOG.info("Dropping {} uncommitted bytes from position {}", end() - position, position);
        counters.increment(Counter.TRUNCATIONS);
        long end = end();
        chain.rewindTo(batchAt(position));
        for (long at = position; at < end; at = batch.end()) {
            ledger.undo(batchAt(at));
        }
        durable = Math.min(durable, position);
        testify();
        writer.cutTo(position);
        unsettle();
    }

    /**
     * Drops the log, to copy it afresh from that segment. Standing is kept: this is done only when the log ends or
     * diverges before a committed position, which a majority must therefore hold without this node.
     */
    void restartAt(long segment) {
        LOG.info("Copying the log afresh from position {}", segment);
        counters.increment(Counter.RESETS);
        terms.restartAt(segment);
        published = 0;
        chain.startAt(segment);
        ledger.clear(segment);
        durable = segment;
        testify();
        writer.resetTo(segment);
        unsettle();
    }

    private Batch batchAt(long position) {
        return batch.wrap(terms.ring().buffer(), terms.ring().offset(position));
    }

    private void unsettle() {
        settled = false;
        wakeWriter.run();
    }

    private void testify() {
        if (standing) {
            int epoch = durable > oldest() ? ledger.epochs().before(durable) : 0;
            storage.witness.record(savedBallot, epoch, epoch == 0 ? 0 : durable);
        }
    }
}
