package io.kestrel.server;

import io.kestrel.archive.Disk;
import io.kestrel.archive.Recovery;
import io.kestrel.archive.Segments;
import io.kestrel.client.KestrelException;
import io.kestrel.consensus.Ballot;
import io.kestrel.consensus.Ledger;
import io.kestrel.consensus.LogEnd;
import io.kestrel.log.Batch;
import io.kestrel.log.Chain;
import io.kestrel.log.Counter;
import io.kestrel.log.Memory;
import io.kestrel.log.TermBuffers;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What a node finds when it starts: its log, its ballot, and whether they can be shown to be current. */
final class Storage implements Recovery.Listener, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Storage.class);

    final Identity identity;
    final Segments segments;
    final Witness witness;
    final TermBuffers terms;
    final Chain chain;
    final Ledger ledger;
    final Ballot ballot;
    final boolean standing;

    private final SharedStream stream;

    Storage(Context node, Disk disk, boolean trustDisk) {
        Memory memory = node.host().memory();
        long clusterId = node.cluster().id();
        this.identity = new Identity(node.cluster(), node.id(), disk, memory);
        this.segments = new Segments(disk, memory, node.geometry(), node.counters());
        this.witness = new Witness(memory, clusterId, node.id());
        this.chain = new Chain(node.geometry());
        this.ledger = new Ledger(clusterId, node.geometry());
        this.stream = new SharedStream(memory, node.settings(), node.cluster().feedAddress(node.id()));
        this.terms = stream.terms;
        try {
            recover(memory, clusterId, trustDisk);
        } catch (RuntimeException e) {
            stream.close();
            throw e;
        }
        int lastEpoch = ledger.epochs().last();
        Ballot found = identity.found();
        this.ballot = found != null && found.epoch() >= lastEpoch ? found : Ballot.blank(lastEpoch);
        boolean witnessed = found != null && bearsOut(witness.resume(), found);
        this.standing = witnessed || trustDisk;
        if (witnessed) {
            node.counters().increment(Counter.WITNESSED_STARTS);
        } else {
            witness.close();
            witness.withdraw();
            identity.save(ballot);
        }
        if (trustDisk && !witnessed) {
            LOG.warn("Trusting this disk on the operator's word: if it is not current, sequenced messages may be lost");
        }
        LOG.info(
                "Node {} has the log up to position {}, and is {}",
                node.id(),
                chain.position(),
                standing ? "in good standing" : "recovering");
    }

    @Override
    public void onStart(long segment) {
        ledger.clear(segment);
    }

    @Override
    public void onBatch(Batch batch) {
        ledger.apply(batch);
    }

    @Override
    public void close() {
        witness.close();
        stream.close();
    }

    private void recover(Memory memory, long clusterId, boolean trustDisk) {
        try {
            new Recovery(segments, memory, clusterId).run(terms, chain, this);
        } catch (Recovery.ForeignData e) {
            throw new KestrelException(
                    "The data folder " + e.getMessage() + "; pass this node's own, or an empty one.");
        }
        if (trustDisk && ledger.epochs().last() == 0) {
            throw new KestrelException(
                    "An empty disk cannot be trusted; start without --trust-disk to copy from the peers.");
        }
    }

    private boolean bearsOut(Witness.Testimony testimony, Ballot found) {
        if (testimony == null || !found.covers(testimony.ballot())) {
            return false;
        }
        LogEnd durable = testimony.durable();
        return chain.position() >= durable.position() && ledger.epochs().before(durable.position()) == durable.epoch();
    }
}
