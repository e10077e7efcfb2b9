package io.kestrel.chaos;

import java.util.List;

/** Links between nodes die. Unless a node is isolated, clients still reach it, and so can be misled by it. */
record NetworkFaults(Scene scene, Rig rig, Trial trial) {
    NetworkFaults(Scene scene) {
        this(scene, scene.rig(), scene.trial());
    }

    void isolateLeader() {
        rig.isolate(scene.leader().node());
        endure("with the leader isolated");
    }

    void partition() {
        List<Integer> few = scene.minority();
        rig.partition(few, scene.allBut(few));
        endure("with a minority partitioned off");
    }

    void oneWay() {
        List<Integer> few = scene.minority();
        if (scene.random().nextBoolean()) {
            rig.sever(few, rig.everyNode());
            endure("with a minority that nobody hears");
        } else {
            rig.sever(rig.everyNode(), few);
            endure("with a minority that hears nobody");
        }
    }

    /** The leader keeps at least one follower, and the followers keep each other. */
    void partial() {
        List<Integer> followers = scene.followers();
        List<Integer> lost = scene.named(followers.subList(0, scene.random().nextInt(1, followers.size())));
        rig.partition(List.of(scene.leader().node()), lost);
        endure("with a leader that only some can reach");
    }

    void splitAll() {
        rig.sever(rig.everyNode(), rig.everyNode());
        trial.forbidService("with every node alone");
    }

    void flap() {
        List<Integer> flapper = scene.named(scene.followers().subList(0, 1));
        for (int i = 0; i < 10; i++) {
            rig.partition(flapper, rig.everyNode());
            scene.linger(300);
            rig.mend();
            scene.linger(100);
        }
        // A busy host can unseat a leader too, so this is counted and not demanded.
        scene.tally().accept("leaders that " + (scene.leaderChanged() ? "fell during" : "outlasted") + " flapping");
    }

    private void endure(String circumstances) {
        trial.demandService(circumstances);
        scene.linger(2500);
        trial.demandService(circumstances);
    }
}
