package io.kestrel.sim;

import io.kestrel.log.StreamId;
import io.kestrel.server.integrity.ArchiveStatusClient;
import io.kestrel.server.retention.ArchiveStatus;
import io.kestrel.sim.world.Mark;
import io.kestrel.sim.world.Violation;
import io.kestrel.sim.world.World;
import io.kestrel.transport.Address;
import io.kestrel.transport.Grant;

/**
 * Keeps asking the nodes to upload the unfinished segment, as {@code kestrel seal} does, since a run is too short for them to do so by
 * themselves. Whenever a node says that it has, every store must hold those bytes.
 */
final class Sealer extends Actor {
    private static final long ASK_GAP_NS = 50 * World.MS;
    private static final long LIMIT_NS = 20 * World.SECOND;

    private final ArchiveStatusClient nodes;
    private long commit;
    private long coldEnd;
    private long askDueNs = Long.MIN_VALUE;

    private Sealer(Venue venue) {
        super(venue, venue.clientHosts.getFirst(), "seal");
        this.nodes = new ArchiveStatusClient(
                program.host(),
                network(),
                // The verb asks the nodes who votes, as a cluster file names only the founders as voters.
                venue.cluster.with(venue.lists.committed(), Address::parse),
                venue.key(Grant.Role.ADMIN, 0, Integer.MAX_VALUE),
                this::onAnswer);
        program.run(this);
    }

    /** Starts one in half of the runs that have a cold tier. Returns the check for the end of the run, when all faults have healed. */
    static Runnable startInSomeRuns(Venue venue) {
        if (!venue.plan.settings().cold().exists()
                || venue.world.stream("seals").chance(0.5)) {
            return () -> {};
        }
        Sealer duringFaults = new Sealer(venue);
        return () -> {
            duringFaults.program.kill();
            long end = venue.chronicle.end();
            Sealer last = new Sealer(venue);
            venue.await("the cold tier has the unfinished segment", LIMIT_NS, () -> last.coldEnd >= end);
        };
    }

    @Override
    public int doWork() {
        nodes.poll();
        if (world.nowNs() >= askDueNs) {
            askDueNs = world.nowNs() + ASK_GAP_NS;
            nodes.askToStore(StreamId.UNKNOWN, 0, commit);
        }
        return 0;
    }

    @Override
    public long patienceNs() {
        return ASK_GAP_NS;
    }

    private void onAnswer(ArchiveStatus node) {
        commit = Math.max(commit, node.commit());
        coldEnd = Math.max(coldEnd, node.coldEnd());
        if (node.tailEnd() > 0) {
            venue.chronicle.claim(node.tailEnd(), program);
            if (!venue.chronicle.isTailStored(node.tailEnd())) {
                throw new Violation(
                        "node %d says that the cold tier has the stream up to %d, but a store lacks it",
                        node.node(), node.tailEnd());
            }
            world.mark(Mark.TAIL_REPORTED_STORED);
        }
    }
}
