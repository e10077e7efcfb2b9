package io.kestrel.server;

import io.kestrel.client.KestrelException;
import io.kestrel.consensus.Election;
import io.kestrel.consensus.LogEnd;
import io.kestrel.consensus.MajorityClock;
import io.kestrel.log.DiskState;
import io.kestrel.log.History;
import io.kestrel.server.Announcement.Founding;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts a new {@link History} when the operator has accepted a loss, and joins or refuses one that a peer announces.
 *
 * <p>The node with the longest log founds it, and names those that are present as its fellow founders. They are in good
 * standing at once, as none has promised anything in that history yet, and only a log that reaches its start may stand
 * for election. Later, only an empty disk may join: any other could hold messages that were given up for lost.
 */
final class LossAcceptance {
    private static final Logger LOG = LoggerFactory.getLogger(LossAcceptance.class);

    /** An absent node may have the longest copy, and may only be slow to start. */
    private static final long WAIT_FOR_ABSENT_NS = TimeUnit.SECONDS.toNanos(10);

    /**
     * A new history starts at the count of nanoseconds since this date. No stream has averaged a byte a nanosecond since
     * then, so that is beyond every earlier history, even one of which no trace is left.
     */
    private static final long POSITION_ORIGIN_NS =
            TimeUnit.SECONDS.toNanos(Instant.parse("2027-01-01T00:00:00Z").getEpochSecond());

    /** For when the clock is evidently wrong: about a petabyte, which is 48 days at peak. */
    private static final long BLIND_JUMP_BYTES = 1L << 50;

    private static final long MAX_POSITION_BY_CLOCK = Long.MAX_VALUE / 4;
    private static final long NOT_YET = Long.MAX_VALUE;

    private final Context node;
    private final Replica replica;
    private final Election election;
    private final Peers peers;
    private final Announcer announcer;
    private final Consumer<String> stop;

    private boolean accepts;
    /** Its ballot file was missing or damaged, so nothing says which history its log is of. */
    private boolean historyIsUnknown;

    private long knownEnd;
    private long stuckSinceNs = NOT_YET;
    private Founding founding = Founding.UNSEEN;
    private boolean awaitsStanding;

    /** {@code stop} ends the node with that message. */
    LossAcceptance(
            Context node, Storage storage, Replica replica, Election election, Peers peers, Consumer<String> stop) {
        this.node = node;
        this.replica = replica;
        this.election = election;
        this.peers = peers;
        this.announcer = new Announcer(node, peers);
        this.stop = stop;
        this.historyIsUnknown = storage.identity.found() == null;
        this.knownEnd = storage.knownEnd();
    }

    /** The operator accepts a loss. Until it is clear whether there is one, no election may hide it. */
    void accept() {
        LOG.warn(
                "Node {} will start a new history if the cluster cannot go on otherwise; looking for its peers",
                node.id());
        setAccepts(true);
    }

    /** Takes the open datagram. Returns false if it is malformed or forged. */
    boolean onAnnouncement(long from, long nowNs) {
        return announcer.onDatagram(from, nowNs);
    }

    /** A leader of this node's history has committed that far. */
    void onLeader(long commit) {
        historyIsUnknown = false;
        knownEnd = Math.max(knownEnd, commit);
    }

    void poll(long nowNs) {
        if (!replica.isSettled()) {
            return;
        }
        if (awaitsStanding && election.state().admissions().of(node.id()) == 0 && election.gainStandingOnceSaved()) {
            replica.gainStanding();
        }
        awaitsStanding = false;
        if (announcer.isDue(election.hasLiveLeader(nowNs), nowNs)) {
            Announcement own = announcement(nowNs);
            announcer.announce(own, nowNs);
            Survivors survivors =
                    new Survivors(announcer.present(own, nowNs), node.cluster().size());
            Announcement later = announcer.ofLaterHistory(own.history(), own.incarnation(), nowNs);
            if (later != null) {
                join(later.history(), later.founding(), survivors, nowNs);
            } else {
                review(survivors, nowNs);
            }
        }
    }

    private Announcement announcement(long nowNs) {
        return new Announcement(
                node.id(),
                election.incarnation(),
                replica.logEnd(),
                knownEnd,
                election.state().disk(),
                replica.hasStanding(),
                election.hasLiveLeader(nowNs),
                accepts,
                election.state().history(),
                founding);
    }

    private void review(Survivors survivors, long nowNs) {
        boolean canGoOn = survivors.anyAcceptsLoss() && survivors.canGoOn(replica.chain.messages() > 0);
        if (canGoOn && accepts) {
            LOG.warn(
                    "The cluster can go on as it is, so --accept-loss changes nothing; leave it out of the next start");
            setAccepts(false);
        }
        if (canGoOn || !survivors.anyAcceptsLoss() || !survivors.areAMajority()) {
            stuckSinceNs = NOT_YET;
            return;
        }
        if (stuckSinceNs == NOT_YET && !survivors.areEveryone()) {
            LOG.warn("Waiting a moment for nodes {}, which may have a longer copy", absent(survivors.incarnations()));
        }
        stuckSinceNs = Math.min(stuckSinceNs, nowNs);
        boolean isTime = survivors.areEveryone() || nowNs - stuckSinceNs >= WAIT_FOR_ABSENT_NS;
        Announcement longest = survivors.longest();
        if (isTime && longest.node() == node.id() && replica.durable() == replica.end()) {
            Founding how = new Founding(survivors.incarnations(), longest.disk() == DiskState.RESTORED);
            join(nextHistory(survivors.knownEnd()), how, survivors, nowNs);
        }
    }

    /** The shift is a whole number of segments, so that a position still shows where in its file it is. */
    private History nextHistory(long endOnceReached) {
        History old = election.state().history();
        LogEnd log = replica.logEnd();
        long known = Math.max(old.id(), old.positionOf(Math.max(endOnceReached, log.position())));
        long wallNs = node.host().wallClock().nanoTime();
        long byClock = wallNs - POSITION_ORIGIN_NS;
        boolean clockIsSane = byClock > known
                && byClock < MAX_POSITION_BY_CLOCK
                && wallNs > replica.chain.timeNs() - MajorityClock.TOLERANCE_NS;
        long least =
                clockIsSane ? byClock : known + node.host().random().nextLong(BLIND_JUMP_BYTES, 2 * BLIND_JUMP_BYTES);
        long shift = node.geometry().segmentStart(least - log.position())
                + node.geometry().segmentBytes();
        History.Jump jump = new History.Jump(log.position(), replica.chain.messages(), log.position() + shift);
        History next = old.then(jump, log.epoch());
        if (next.jumps().size() > History.MAX_JUMPS) {
            throw new KestrelException("A cluster can accept no more than " + History.MAX_JUMPS
                    + " losses; make a new one" + " with `kestrel init`.");
        }
        return next;
    }

    private void join(History next, Founding how, Survivors survivors, long nowNs) {
        LogEnd log = replica.logEnd();
        LogEnd start = new LogEnd(next.epoch(), next.start());
        boolean isFounder = how.founder(node.id()) == election.incarnation();
        boolean isEmpty = log.equals(LogEnd.EMPTY);
        if (!isFounder && !isEmpty && !historyIsUnknown) {
            stop.accept("The cluster accepted a loss without this disk, and has started a new history; keep this folder"
                    + " aside, as it may hold messages that were lost, and start the node on an empty one.");
            return;
        }
        if (isFounder) {
            report(next, how, survivors.knownEnd());
            setAccepts(false);
        } else {
            LOG.info("Node {} joins the history that starts at position {}", node.id(), next.id());
        }
        boolean hasTheCopy = log.equals(start) && election.state().disk() == DiskState.RESTORED;
        boolean keepsLog = isFounder && (how.fromStore() ? hasTheCopy : !start.isBehind(log));
        replica.loseStanding();
        if (!keepsLog && !isEmpty) {
            replica.restartAt(0);
        }
        election.startOver(election.state().in(next, isFounder ? DiskState.INTACT : DiskState.LOST), nowNs);
        peers.enter(next);
        founding = how;
        awaitsStanding = isFounder;
        historyIsUnknown = false;
        knownEnd = 0;
        stuckSinceNs = NOT_YET;
        announcer.announceSoon();
    }

    private void report(History next, Founding how, long endOnceReached) {
        History old = election.state().history();
        List<Integer> absent = absent(how.founders());
        LOG.warn(
                "The loss is accepted. The longest copy within reach{} has {} messages, and ends at position {}. Whatever was"
                        + " sequenced after that is lost, revocations of keys included: {}.{} A new history goes on from"
                        + " position {}",
                how.fromStore() ? ", the cold tier's," : "",
                next.jumps().getLast().messages(),
                old.positionOf(next.start()),
                endOnceReached > next.start()
                        ? "the stream is known to have reached position " + old.positionOf(endOnceReached)
                        : "nothing within reach shows how much that was",
                absent.isEmpty() ? "" : " Nodes " + absent + " were absent, and can come back only with empty disks.",
                next.id());
    }

    private void setAccepts(boolean doesAccept) {
        accepts = doesAccept;
        election.abstain(doesAccept);
    }

    private static List<Integer> absent(List<Long> incarnations) {
        return IntStream.range(0, incarnations.size())
                .filter(id -> incarnations.get(id) == 0)
                .boxed()
                .toList();
    }
}
