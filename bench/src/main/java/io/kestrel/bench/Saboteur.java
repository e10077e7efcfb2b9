package io.kestrel.bench;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.kestrel.client.Connection;
import io.kestrel.client.KestrelException;
import io.kestrel.client.status.NodeState;
import io.kestrel.harness.Program;
import io.kestrel.log.Frame;
import io.kestrel.transport.Network;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;

/** Injects a plan's faults on time. Each has a thread, so that none waits for another. */
final class Saboteur implements AutoCloseable {
    /** The victim is picked this much ahead, so that asking who leads does not make the fault late. */
    private static final long AIM_NS = TimeUnit.MILLISECONDS.toNanos(80);

    private static final long VICTIM_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(5);
    private static final long MAX_SLEEP_NS = TimeUnit.MILLISECONDS.toNanos(2);

    /** The stretch that is dropped starts this far ahead in the stream, so that no subscriber has it yet. */
    private static final long LOSS_LEAD_NS = TimeUnit.MILLISECONDS.toNanos(2);

    /** Long enough that a commit which waited for it would show as a gap, and that at peak the node falls far behind. */
    private static final long SLOW_SYNC_NS = TimeUnit.MILLISECONDS.toNanos(50);

    /**
     * A fault as it happened.
     *
     * @param overNs when it had been undone and its victims were level again, or the wait for that had ended
     * @param node the victim, or -1
     */
    record Strike(Fault fault, long atNs, long overNs, int node, Sequel sequel) {
        /** A relay that is not started again is missed for the rest of the run. */
        boolean isFeltAt(long ns) {
            boolean isForGood = fault.kind() == Fault.Kind.KILL_RELAY && fault.forNs() == Fault.UNSAID;
            return ns >= atNs && (ns <= overNs || isForGood);
        }
    }

    /** Adds what came of a fault to its entry in the result. */
    interface Sequel {
        Sequel NONE = (_, _) -> {};

        void writeTo(ObjectNode json, Latencies acks);
    }

    private final Rig rig;
    private final LocalCluster local;
    private final Subscribers subscribers;
    /** Null unless the plan has a service. */
    private final ServiceCopies services;

    private final Consumer<String> progress;
    private final Queue<Strike> strikes = new ConcurrentLinkedQueue<>();
    private final Set<Integer> victims = new ConcurrentSkipListSet<>();
    private final List<Thread> threads;

    /** The clock must have started. {@code local} is null if the nodes are not the run's own. */
    Saboteur(Rig rig, LocalCluster local, Subscribers subscribers, ServiceCopies services, Consumer<String> progress) {
        this.rig = rig;
        this.local = local;
        this.subscribers = subscribers;
        this.services = services;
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
            if (fault.kind() == Fault.Kind.STEP_DOWN) {
                stepDown(fault);
                return;
            }
            rig.clock().sleepUntil(fault.atNs() - AIM_NS);
            int node = fault.kind().strikesNode() ? pickVictim(fault) : -1;
            rig.clock().sleepUntil(fault.atNs());
            long atNs = rig.clock().nowNs();
            progress.accept("fault " + fault + (node < 0 ? "" : " on node " + node));
            Sequel sequel = node < 0 ? strikeFanOut(fault, atNs) : strikeNode(fault, node, atNs);
            strikes.add(new Strike(fault, atNs, rig.clock().nowNs(), node, sequel));
        } catch (InterruptedException _) {
            // The run is over.
        } catch (RuntimeException e) {
            rig.mishaps().add(fault + " failed: " + e.getMessage());
        }
    }

    /** No fault at all, but measured like one. The operator's sessions are open before the time comes. */
    private void stepDown(Fault fault) throws InterruptedException {
        rig.clock().sleepUntil(fault.atNs() - 4 * AIM_NS);
        NodeState leader = Census.findLeader(rig, VICTIM_TIMEOUT_NS)
                .orElseThrow(() -> new KestrelException("no leader was there to ask"));
        try (Network network = rig.host().networks().get();
                Connection operator =
                        new Connection(rig.host(), network, rig.cluster(), rig.key(), Connection.Options.DEFAULTS)) {
            pollUntil(operator, network, () -> rig.clock().nowNs() >= fault.atNs());
            long atNs = rig.clock().nowNs();
            progress.accept("fault " + fault + " on node " + leader.node());
            CompletableFuture<Void> asked = operator.stepDown(leader.epoch(), -1);
            pollUntil(operator, network, () -> asked.isDone() || rig.clock().nowNs() - atNs > VICTIM_TIMEOUT_NS);
            // The answer proves nothing: a leader also says "done" when it has no successor, or is of a later epoch.
            Predicate<Census> happened = census -> census.showsHandoverBy(leader);
            if (!happened.test(Census.take(rig, VICTIM_TIMEOUT_NS, happened))) {
                throw new KestrelException("node " + leader.node() + " did not hand over");
            }
            strikes.add(new Strike(fault, atNs, rig.clock().nowNs(), leader.node(), Sequel.NONE));
        }
    }

    private static void pollUntil(Connection connection, Network network, BooleanSupplier done) {
        while (!done.getAsBoolean()) {
            if (connection.poll() == 0) {
                network.await(Math.min(connection.patienceNs(), MAX_SLEEP_NS));
            }
        }
    }

    private Sequel strikeNode(Fault fault, int node, long atNs) throws InterruptedException {
        Program victim = local.nodes().get(node);
        Runnable undo = switch (fault.kind()) {
            case PAUSE_LEADER, PAUSE_FOLLOWER -> {
                victim.pause();
                yield victim::resume;
            }
            case ISOLATE_LEADER -> {
                local.isolation().isolate(victim.pid());
                yield () -> local.isolation().heal(victim.pid());
            }
            case SLOW_FOLLOWER_DISK -> {
                local.isolation().slowDisk(victim.pid(), SLOW_SYNC_NS);
                yield () -> local.isolation().slowDisk(victim.pid(), 0);
            }
            case WIPE_FOLLOWER -> {
                victim.kill().awaitEnd();
                local.wipe(node);
                yield () -> local.restart(node);
            }
            case KILL_LEADER, KILL_FOLLOWER -> {
                victim.kill().awaitEnd();
                yield fault.forNs() == Fault.UNSAID ? null : () -> local.restart(node);
            }
            default -> throw new IllegalArgumentException("it strikes no node");
        };
        if (undo == null) {
            return Sequel.NONE;
        }
        rig.clock().sleepUntil(undoneNs(fault, atNs));
        undo.run();
        victims.remove(node);
        return fault.kind().strikesLeader() ? Sequel.NONE : Comeback.ofNode(rig, node)::writeTo;
    }

    private Sequel strikeFanOut(Fault fault, long atNs) throws InterruptedException {
        long undoneNs = undoneNs(fault, atNs);
        switch (fault.kind()) {
            case KILL_SERVICE -> {
                services.killPublisher();
                if (fault.forNs() != Fault.UNSAID) {
                    rig.clock().sleepUntil(undoneNs);
                    services.startPublisher();
                }
                return Sequel.NONE;
            }
            case KILL_RELAY -> {
                local.relays().getFirst().kill().awaitEnd();
                if (fault.forNs() == Fault.UNSAID) {
                    return Sequel.NONE;
                }
                rig.clock().sleepUntil(undoneNs);
                local.restartRelay(0);
                return awaitComeback(fault);
            }
            case PAUSE_READERS, PAUSE_RELAYS -> {
                List<Program> frozen = fault.kind() == Fault.Kind.PAUSE_RELAYS
                        ? local.relays()
                        : List.of(subscribers.programs().get(subscribers.seating.processToPause()));
                frozen.forEach(Program::pause);
                rig.clock().sleepUntil(undoneNs);
                frozen.forEach(Program::resume);
                return awaitComeback(fault);
            }
            case SCATTER_SUBSCRIBERS -> {
                // They leave one after another and return together, so each must replay from a place of its own.
                int count = rig.plan().audience().subscribers();
                for (int absent = 1; absent <= count; absent++) {
                    subscribers.board.setAbsent(absent);
                    rig.clock().sleepUntil(atNs + (undoneNs - atNs) / count * absent);
                }
                subscribers.board.setAbsent(0);
                return awaitComeback(fault);
            }
            case DROP_FOR_ALL_SUBSCRIBERS -> {
                CommonLoss.Hole hole =
                        subscribers.commonLoss.open(streamBytes(LOSS_LEAD_NS), Math.max(1, streamBytes(fault.forNs())));
                return (json, _) -> hole.writeTo(json);
            }
            case NAK_WITHOUT_END -> {
                try (Nagger nagger = new Nagger(rig, subscribers.seating.busiestFeed())) {
                    nagger.nagUntil(undoneNs);
                    return (json, _) -> nagger.writeTo(json);
                }
            }
            case STALL_SUBSCRIBER, SLOW_SUBSCRIBER -> {
                boolean slow = fault.kind() == Fault.Kind.SLOW_SUBSCRIBER;
                // A slow one reads at half the stream's rate.
                subscribers.board.setDawdleNs(slow ? (long) (2e9 / rig.traffic().rate()) : Long.MAX_VALUE);
                rig.clock().sleepUntil(undoneNs);
                subscribers.board.setDawdleNs(0);
                return awaitComeback(fault);
            }
            default -> throw new IllegalArgumentException("it strikes no relay, feed or subscriber");
        }
    }

    private Sequel awaitComeback(Fault fault) throws InterruptedException {
        return Comeback.ofSubscriber(rig, () -> subscribers.slowestPosition(fault.kind()))::writeTo;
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
