package io.kestrel.server.disaster;

import io.kestrel.archive.Segments;
import io.kestrel.archive.cold.Index;
import io.kestrel.client.KestrelException;
import io.kestrel.consensus.LogEnd;
import io.kestrel.log.History;
import io.kestrel.server.replica.NodeStorage;
import io.kestrel.server.replica.Replica;
import io.kestrel.server.replica.StartMode;
import io.kestrel.server.runtime.NodeContext;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The checks that stop a {@link LossAcceptance} from building on an unfit copy. Each error tells the operator what to do. */
final class LossRefusals {
    private static final Logger LOG = LoggerFactory.getLogger(LossRefusals.class);

    /** Ample for a peer or the cold tier to supply a stride. */
    private static final long WAIT_FOR_REPAIR_NS = TimeUnit.SECONDS.toNanos(10);

    private static final long NOT_YET = Long.MAX_VALUE;

    private final NodeContext node;
    private final Replica replica;
    private final History lastLoss;
    private final boolean lastLossIsPending;
    private final Segments segments;
    private final Set<Long> holes;

    private long damagedSinceNs = NOT_YET;

    LossRefusals(NodeContext node, NodeStorage storage, Replica replica, StartMode mode) {
        this.node = node;
        this.replica = replica;
        // A store that knows of that history has settled whether it was real or a drill, and the start has acted on
        // that.
        this.lastLoss =
                storage.cold.recordedHistories().contains(mode.lastLoss().id()) ? History.ORIGINAL : mode.lastLoss();
        this.lastLossIsPending = mode.lastLossIsPending();
        this.segments = storage.segments;
        this.holes = storage.cold.holes();
    }

    boolean holdsWhatWasGivenUp(Announcement one) {
        return wasGivenUp(one.history(), one.log());
    }

    /** Checks the node's log, and then what it has seen in the cold tier beyond that. */
    void requireNothingGivenUp(Announcement one) {
        boolean isInFolder = holdsWhatWasGivenUp(one);
        LogEnd copy = isInFolder ? one.log() : one.stored();
        if (!wasGivenUp(one.history(), copy)) {
            return;
        }
        String finding = (isInFolder ? "The folder of node " + one.node() : "The cold tier")
                + " holds messages that were given up at the loss which the file ";
        if (lastLossIsPending) {
            throw new KestrelException(finding + "last-loss.pending records; if the cluster ever went on from position "
                    + lastLoss.id() + ", rename that file to last-loss, and otherwise delete it.");
        }
        long keptEnd = lastLoss.sharedEnd(one.history(), copy.epoch());
        long segment = node.geometry().segmentStart(keptEnd);
        String remedy = isInFolder
                ? "keep a copy of it, cut its " + Segments.name(segment) + " to " + (keptEnd - segment)
                        + " bytes and move its later segments aside, or start that node on an empty folder"
                : "move aside its folder tails, and its objects from " + Index.name(segment)
                        + " on. Only a node's folder can then supply the first " + (keptEnd - segment)
                        + " bytes of that segment, which were kept";
        throw new KestrelException(finding + "last-loss records; " + remedy
                + ". If that loss was a drill, or to let those messages return, move last-loss aside instead.");
    }

    private boolean wasGivenUp(History history, LogEnd copy) {
        return lastLoss.id() > history.id()
                && copy.epoch() != 0
                && copy.position() > lastLoss.sharedEnd(history, copy.epoch());
    }

    /** The other founders cannot copy past damage in the only copy, so the history would never begin, and nothing would say why. */
    void requireUsableCopy(long nowNs) {
        Long damaged = segments.damaged().ceiling(0L);
        boolean blocks = damaged != null
                && replica.history().id() != 0
                && !replica.history().isBegunBy(replica.commit());
        damagedSinceNs = blocks ? Math.min(damagedSinceNs, nowNs) : NOT_YET;
        if (blocks && nowNs - damagedSinceNs > WAIT_FOR_REPAIR_NS) {
            long firstFile = segments.firstFile();
            if (damaged < firstFile && firstFile < replica.end()) {
                LOG.warn(
                        "The only copy of the stream has no file before {}, though its file named start says otherwise; going on from there",
                        Segments.name(firstFile));
                replica.skipMissingStart();
                damagedSinceNs = NOT_YET;
                return;
            }
            throw new KestrelException(
                    "The only copy of the stream is damaged in "
                            + Segments.name(node.geometry().segmentStart(damaged))
                            + "; put back a sound copy of that file, or move it and all later segments aside and accept the loss again.");
        }
    }

    /** A peer's whole segments go back to the store, but a part of one could never be read again. */
    void requireNoEndInAHole(Announcement peer) {
        long segment = node.geometry().segmentStart(peer.commit().position());
        if (peer.commit().position() > segment && holes.contains(segment)) {
            throw new KestrelException(
                    "Node " + peer.node() + " has messages in " + Segments.name(segment) + ", which the cold"
                            + " tier lacks, and going on from the store's end would drop them; put that segment back in the store."
                            + " Otherwise start this node on an empty folder without the flag, and give the flag to that node,"
                            + " which names the choices.");
        }
    }

    KestrelException refusalToLeaveOut(int id) {
        return new KestrelException(
                "Node " + id
                        + " holds committed messages, or ones that may be, that none of the next voters has; accept the loss with --voters and name it there, or stop it to give those messages up.");
    }

    KestrelException refusalOf(Announcement damaged) {
        long segment = node.geometry().segmentStart(damaged.logBreak().position());
        return new KestrelException("The only copy of the stream is damaged in " + Segments.name(segment) + " of node "
                + damaged.node()
                + ", and is sound after that; put back a sound copy of that file, or, to give up what"
                + " follows, cut the file to " + (damaged.logBreak().position() - segment) + " bytes and move all later"
                + " segments aside. Then start that node again, and accept the loss again.");
    }
}
