package io.kestrel.chaos;

import io.kestrel.client.status.NodeState;
import java.util.List;

/** Faults on top of each other, too fast for the cluster to settle. Only one minority's disks are ever wiped. */
record Mayhem(Scene scene) {
    private static final int STEPS = 25;

    void run() {
        Rig rig = scene.rig();
        List<Integer> wipeable = scene.minority();
        for (int i = 0; i < STEPS; i++) {
            // Whoever leads just now is the most telling victim.
            int any = scene.pick(rig.everyNode());
            int leader =
                    scene.trial().watch.latest().leader().map(NodeState::node).orElse(any);
            scene.trial().note("  " + strike(rig, scene.random().nextBoolean() ? leader : any, wipeable));
            scene.linger(500);
        }
    }

    private String strike(Rig rig, int node, List<Integer> wipeable) {
        List<Integer> one = List.of(node);
        switch (scene.random().nextInt(10)) {
            case 0 -> {
                rig.kill(one);
                rig.start(node);
                return "restart " + node;
            }
            case 1 -> {
                rig.reboot(one);
                rig.start(node);
                return "reboot " + node;
            }
            case 2 -> {
                int wiped = scene.pick(wipeable);
                rig.kill(List.of(wiped));
                rig.wipe(wiped);
                rig.start(wiped);
                return "wipe " + wiped;
            }
            case 3 -> {
                rig.node(node).pause();
                return "pause " + node;
            }
            case 4 -> {
                rig.partition(one, rig.everyNode());
                return "partition " + node;
            }
            case 5, 6 -> {
                int other = scene.pick(scene.allBut(one));
                rig.sever(one, List.of(other));
                return "sever " + node + " to " + other;
            }
            default -> {
                rig.restore();
                return "restore";
            }
        }
    }
}
