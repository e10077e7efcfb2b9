package io.kestrel.chaos;

import io.kestrel.chaos.clients.Venue;
import io.kestrel.client.status.NodeState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * What one episode works with.
 *
 * @param leader as it was when the episode began
 * @param tally counts something that is worth knowing, but is no promise
 */
record Scene(Rig rig, Trial trial, RandomGenerator random, NodeState leader, Consumer<String> tally) {
    /** Every node in random order, with the leader first half of the time. */
    List<Integer> victims() {
        List<Integer> nodes = followers();
        nodes.add(random.nextBoolean() ? 0 : nodes.size(), leader.node());
        return nodes;
    }

    /** In random order. */
    List<Integer> followers() {
        List<Integer> nodes = new ArrayList<>(allBut(List.of(leader.node())));
        Collections.shuffle(nodes, random);
        return nodes;
    }

    /** The largest that there is. */
    List<Integer> minority() {
        return named(victims().subList(0, minoritySize()));
    }

    List<Integer> majority() {
        return named(victims().subList(0, minoritySize() + 1));
    }

    List<Integer> allBut(List<Integer> some) {
        return rig.everyNode().stream().filter(node -> !some.contains(node)).toList();
    }

    /** Notes in the record whom the episode strikes. */
    List<Integer> named(List<Integer> nodes) {
        trial.note("  on " + nodes);
        return nodes;
    }

    void linger(int maxMs) {
        Venue.sleep(random.nextInt(maxMs));
    }

    <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    boolean leaderChanged() {
        return trial.leader().epoch() != leader.epoch();
    }

    /** A node that has not started yet cannot be tempted to vote. */
    void restartAndAwaitAnswer(int node) {
        rig.start(node);
        if (trial.watch
                .await(Trial.PATIENCE_NS, view -> view.nodes().get(node).isPresent())
                .isEmpty()) {
            throw trial.stuck(6, "node " + node + " does not answer after a restart");
        }
    }

    private int minoritySize() {
        return rig.cluster.size() / 2;
    }
}
