package io.kestrel.bench;

import io.kestrel.client.KestrelException;
import io.kestrel.client.status.NodeState;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Subscribers alone, for a run that is driven from another host. They must be reading before it starts. If their
 * {@code stream_hash} equals that run's, they got exactly the messages that were acknowledged to it.
 */
public final class Gallery {
    private static final long START_NS = TimeUnit.SECONDS.toNanos(30);
    private static final long QUIET_NS = TimeUnit.SECONDS.toNanos(5);
    private static final Duration GLANCE = Duration.ofMillis(50);

    private Gallery() {}

    /** Reads until the run's messages have come and then stopped, but for no longer than the plan's measured time. */
    public static Scorecard watch(Plan plan, Plan.Existing target, Consumer<String> progress)
            throws IOException, InterruptedException {
        Scorecard scorecard = new Scorecard();
        Rig rig = new Rig(plan, target.cluster(), target.key());
        NodeState leader = Census.findLeader(rig, START_NS)
                .orElseThrow(() -> new KestrelException("The cluster has no leader; see why with `kestrel status`."));
        Subscribers subscribers = new Subscribers(rig, null, leader);
        try (subscribers) {
            rig.clock().start(0);
            while (subscribers.slowestPosition() < 0) {
                if (rig.clock().nowNs() > START_NS) {
                    throw new KestrelException("The subscribers did not find the stream; check the key, and --via.");
                }
                Thread.sleep(GLANCE);
            }
            progress.accept("ready: " + plan.audience().subscribers() + " subscribers wait for the publishers");
            rig.clock().start(0);
            if (!awaitEnd(rig, subscribers)) {
                scorecard.complain("the time was up before the publishers had come and gone; raise --seconds");
            }
        }
        requireNoneJoinedLate(subscribers);
        judge(rig, subscribers, scorecard);
        return scorecard;
    }

    /** False if the time was up first. */
    private static boolean awaitEnd(Rig rig, Subscribers subscribers) throws InterruptedException {
        long messages = 0;
        long movedNs = 0;
        while (messages == 0 || rig.clock().nowNs() - movedNs < QUIET_NS) {
            if (rig.clock().nowNs() >= rig.traffic().durationNs()) {
                return false;
            }
            Thread.sleep(GLANCE);
            long earlier = messages;
            messages = subscribers.deliveries();
            movedNs = messages == earlier ? movedNs : rig.clock().nowNs();
        }
        return true;
    }

    /** Subscribers that join a run under way start at different messages, and their hashes would pass for a broken promise. */
    private static void requireNoneJoinedLate(Subscribers subscribers) {
        long firstMessage = subscribers.audits().stream()
                .mapToLong(Audit::firstPosition)
                .min()
                .orElseThrow();
        if (subscribers.receipts().stream().anyMatch(receipt -> receipt.startPosition() > firstMessage)) {
            throw new KestrelException("The publishers began before these subscribers were ready;"
                    + " run this again, and start the publishers once it has printed `ready`.");
        }
    }

    /** With no ledgers here, the subscribers can only be held against the one that got furthest. */
    private static void judge(Rig rig, Subscribers subscribers, Scorecard scorecard) {
        Audit furthest = subscribers.furthest().orElseThrow();
        List<Audit> atEnd = subscribers.audits().stream()
                .filter(audit -> audit.lastPosition() == furthest.lastPosition())
                .toList();
        int complete = subscribers.complete(List.of(), atEnd);
        subscribers.writeTo(scorecard.json(), List.of());
        scorecard
                .json()
                .put("subscribers_complete", complete)
                .put("violations", rig.violations().count());
        scorecard.conclude(rig, 0, complete);
    }
}
