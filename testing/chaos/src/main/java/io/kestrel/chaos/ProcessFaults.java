package io.kestrel.chaos;

import io.kestrel.chaos.clients.Venue;
import io.kestrel.client.os.Hosts;
import io.kestrel.harness.Program;
import java.util.List;
import org.agrona.IoUtil;

/** Nodes die, lose their shared memory, stand still or hand over. */
record ProcessFaults(Scene scene, Rig rig, Trial trial) {
    ProcessFaults(Scene scene) {
        this(scene, scene.rig(), scene.trial());
    }

    void killLeader() {
        rig.kill(List.of(scene.leader().node()));
        trial.demandService("with the leader dead");
    }

    void killMinority() {
        rig.kill(scene.minority());
        trial.demandService("with a minority dead");
        scene.linger(3000);
    }

    void killMajority() {
        List<Integer> victims = scene.majority();
        rig.kill(victims);
        trial.forbidService("with a majority dead");
        rig.start(scene.pick(victims));
        trial.demandService("with one of a dead majority restarted");
    }

    void killAll() {
        rig.kill(rig.everyNode());
        scene.majority().forEach(rig::start);
        trial.demandService("with all killed, and a majority restarted");
    }

    void rebootMinority() {
        rig.reboot(scene.minority());
        scene.linger(500);
    }

    void rebootWhileOthersAreDown() {
        List<Integer> victims = scene.majority();
        rig.kill(victims);
        rig.reboot(victims.subList(0, 1));
        scene.restartAndAwaitAnswer(victims.getFirst());
        trial.forbidService("with a majority only by counting a rebooted node");
    }

    void rebootAll() {
        rig.kill(rig.everyNode());
        rig.killRelay();
        IoUtil.delete(Hosts.sharedMemoryFolder(rig.cluster).toFile(), true);
    }

    void pauseLeader() {
        Program leader = rig.node(scene.leader().node());
        leader.pause();
        Venue.sleep(300);
        leader.resume();
        scene.tally().accept("leaders paused for 300 ms and " + (scene.leaderChanged() ? "voted out" : "kept"));
    }

    void pauseMinority() {
        scene.minority().forEach(node -> rig.node(node).pause());
        trial.demandService("with a minority paused");
        scene.linger(3000);
    }

    void pauseMajority() {
        scene.majority().forEach(node -> rig.node(node).pause());
        trial.forbidService("with a majority paused");
    }

    void stopLeader() {
        Program leader = rig.node(scene.leader().node());
        leader.terminate();
        if (!Venue.await(Trial.PATIENCE_NS, () -> !leader.isAlive())) {
            throw trial.stuck(5, "the leader ignores SIGTERM");
        }
        trial.demandService("with the leader stopped");
    }

    void stepDown() {
        Program command = rig.launch("step-down", "step-down", "--to", scene.pick(scene.followers()));
        scene.tally().accept("step-downs that " + (command.succeeds() ? "succeeded" : "reported failure"));
    }
}
