package io.kestrel.bench;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.kestrel.client.status.NodeState;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongSupplier;

/** How a node or a subscriber that was held up got back to the live stream, as seen from outside. */
final class Comeback {
    private static final long GLANCE_NS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long OVERTIME_NS = TimeUnit.SECONDS.toNanos(15);
    private static final long BASELINE_NS = TimeUnit.SECONDS.toNanos(5);

    /** Where the latecomer is, and whether it would count if it were up to date. */
    private record Sighting(long position, boolean counts, boolean tellsTimeLeft) {
        static Sighting of(NodeState node) {
            return new Sighting(node.durable(), node.role() != NodeState.Role.RECOVERING, node.catchUpNs() > 0);
        }
    }

    private long startNs;
    private long endNs;
    private long firstPosition = -1;
    private long lastPosition;
    private long behindBytes;
    private boolean wentBack;
    private boolean toldTimeLeft;
    private boolean arrived;

    private Comeback() {}

    /** Returns once the node is in good standing and has synced what was committed a moment before. */
    static Comeback ofNode(Rig rig, int node) throws InterruptedException {
        return new Comeback().watch(rig, census -> census.node(node).map(Sighting::of));
    }

    static Comeback ofSubscriber(Rig rig, LongSupplier position) throws InterruptedException {
        return new Comeback().watch(rig, _ -> Optional.of(new Sighting(position.getAsLong(), true, false)));
    }

    void writeTo(ObjectNode json, Latencies acks) {
        json.put("behind_bytes", behindBytes).put("went_back", wentBack).put("told_time_left", toldTimeLeft);
        json.put("caught_up_ms", Scorecard.rounded(arrived ? (endNs - startNs) / 1e6 : Double.NaN, 0));
        json.put(
                "copied_mb_per_s",
                Scorecard.rounded(
                        endNs > startNs ? (lastPosition - firstPosition) * 1e3 / (endNs - startNs) : Double.NaN, 0));
        json.putObject("catch_up_p99_us")
                .put("before", Scorecard.microseconds(acks.between(startNs - BASELINE_NS, startNs), 99))
                .put("during", Scorecard.microseconds(acks.between(startNs, endNs), 99));
    }

    private Comeback watch(Rig rig, Function<Census, Optional<Sighting>> sight) throws InterruptedException {
        long commit = Long.MAX_VALUE;
        while (!arrived && rig.clock().nowNs() < rig.traffic().durationNs() + OVERTIME_NS) {
            long nextNs = rig.clock().nowNs() + GLANCE_NS;
            Census census = Census.take(
                    rig,
                    GLANCE_NS,
                    taken -> taken.leader().isPresent() && sight.apply(taken).isPresent());
            long earlierCommit = commit;
            commit = census.leader().map(NodeState::commit).orElse(commit);
            Optional<Sighting> sighting = sight.apply(census);
            if (sighting.isPresent() && commit != Long.MAX_VALUE) {
                note(sighting.get(), commit, rig.clock().nowNs());
                arrived = sighting.get().counts && lastPosition >= earlierCommit;
            }
            rig.clock().sleepUntil(nextNs);
        }
        return this;
    }

    private void note(Sighting sighting, long commit, long nowNs) {
        // An empty node starts at 0, and then leaps to the oldest position that is kept.
        if (firstPosition <= 0) {
            firstPosition = sighting.position;
            behindBytes = Math.max(0, commit - sighting.position);
            startNs = nowNs;
        }
        wentBack |= sighting.position < lastPosition;
        toldTimeLeft |= sighting.tellsTimeLeft;
        lastPosition = sighting.position;
        endNs = nowNs;
    }
}
