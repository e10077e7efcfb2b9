package io.kestrel.bench;

import io.kestrel.client.KestrelException;
import io.kestrel.client.NodeState;
import io.kestrel.log.Frame;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;

/** Injects a plan's faults on time. Each has a thread, so that none waits for another. */
final class Saboteur implements AutoCloseable {
    /** The victim is picked this much ahead, so that asking who leads does not make the fault late. */
    private static final long AIM_NS = TimeUnit.MILLISECONDS.toNanos(80);

    private static final long VICTIM_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(5);
    private static final long LOSS_LEAD_NS = TimeUnit.MILLISECONDS.toNanos(2);

    /**
     * A fault as it happened.
     *
     * @param node the victim, or -1
     * @param hole what the subscribers lost, or null
     */
    record Strike(Fault fault, long atNs, int node, CommonLoss.Hole hole) {}

    private final Rig rig;
    private final LocalCluster local;
    private final Subscribers subscribers;
    private final Consumer<String> progress;
    private final Queue<Strike> strikes = new ConcurrentLinkedQueue<>();
    private final Set<Integer> victims = new ConcurrentSkipListSet<>();
    private final List<Thread> threads;

    /** The clock must have started. {@code local} is null if the nodes are not the run's own. */
    Saboteur(Rig rig, LocalCluster local, Subscribers subscribers, Consumer<String> progress) {
        this.rig = rig;
        this.local = local;
        this.subscribers = subscribers;
        this.progress = progress;
        this.threads = rig.plan().faults().stream()
                .map(fault -> Thread.ofPlatform().name(fault.toString()).start(() -> inject(fault)))
                .toList();
    }

    /** Waits until every fault has been injected and undone. */
    List<Strike> finish() throws InterruptedException {
        for (Thread thread : threads) {
            thread.join();
        }
        return strikes.stream().sorted(Comparator.comparingLong(Strike::atNs)).toList();
    }

    @Override
    public void close() {
        threads.forEach(Thread::interrupt);
    }

    private void inject(Fault fault) {
        try {
            rig.clock().sleepUntil(fault.atNs() - AIM_NS);
            int node = fault.kind().strikesNode() ? pickVictim(fault) : -1;
            rig.clock().sleepUntil(fault.atNs());
            strike(fault, node);
            victims.remove(node);
        } catch (InterruptedException _) {
            // The run is over.
        } catch (RuntimeException e) {
            rig.mishaps().add(fault + " failed: " + e.getMessage());
        }
    }

    private void strike(Fault fault, int node) throws InterruptedException {
        long atNs = rig.clock().nowNs();
        Program victim = node < 0 ? null : local.nodes().get(node);
        CommonLoss.Hole hole = null;
        Runnable undo = () -> {};
        switch (fault.kind()) {
            case KILL_LEADER, KILL_FOLLOWER -> {
                victim.kill();
                undo = fault.forNs() == Fault.UNSAID ? undo : () -> local.restart(node);
            }
            case WIPE_FOLLOWER -> {
                victim.kill();
                local.wipe(node);
                undo = () -> local.restart(node);
            }
            case PAUSE_LEADER, PAUSE_FOLLOWER -> {
                victim.pause();
                undo = victim::resume;
            }
            case ISOLATE_LEADER -> {
                local.isolation().isolate(victim.pid());
                undo = () -> local.isolation().heal(victim.pid());
            }
            case STALL_SUBSCRIBER -> {
                subscribers.stallOne(true);
                undo = () -> subscribers.stallOne(false);
            }
            case DROP_FOR_ALL_SUBSCRIBERS ->
                hole = subscribers.commonLoss.open(streamBytes(LOSS_LEAD_NS), Math.max(1, streamBytes(fault.forNs())));
        }
        strikes.add(new Strike(fault, atNs, node, hole));
        progress.accept("fault " + fault + (node < 0 ? "" : " on node " + node));
        rig.clock().sleepUntil(undoneNs(fault, atNs));
        undo.run();
    }

    /** No fault outlasts the measured time, so that the run can finish its checks. */
    private long undoneNs(Fault fault, long atNs) {
        long leftNs = rig.traffic().durationNs() - atNs;
        long usualNs = fault.kind() == Fault.Kind.WIPE_FOLLOWER ? 0 : leftNs;
        return atNs + Math.min(leftNs, fault.forNs() == Fault.UNSAID ? usualNs : fault.forNs());
    }

    private long streamBytes(long durationNs) {
        return (long) (rig.traffic().rate() * Frame.bytes(rig.traffic().meanBytes()) * durationNs / 1e9);
    }

    private int pickVictim(Fault fault) {
        Function<Census, List<Integer>> candidates = census -> fault.kind().strikesLeader()
                ? census.leader().stream().map(NodeState::node).toList()
                : census.followers();
        Census census = Census.take(rig, VICTIM_TIMEOUT_NS, taken -> !victims.containsAll(candidates.apply(taken)));
        for (int node : candidates.apply(census)) {
            if (victims.add(node)) {
                return node;
            }
        }
        throw new KestrelException("no such node was there to strike");
    }
}
