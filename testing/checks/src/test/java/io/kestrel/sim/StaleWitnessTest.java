package io.kestrel.sim;

import static io.kestrel.sim.world.World.SECOND;

import io.kestrel.client.Cluster;
import io.kestrel.sim.world.Folder;
import io.kestrel.sim.world.Program;
import org.junit.jupiter.api.Test;

/** A node is moved to a new host at the same address, and later back to the old one, which was never rebooted. */
class StaleWitnessTest {
    @Test
    void theOldHostReturnsWithItsOldDiskAndItsOldWitness() {
        Stage stage = new Stage(3);
        Member leader = stage.leader();
        Member moved = stage.followers().getFirst();
        Member third = stage.followers().getLast();

        moved.kill();
        Folder oldDisk = moved.drive.folder().copy();
        Program look = moved.machine.start("look");
        byte[] oldWitness = new byte[256];
        look.host().memory().open(Cluster.witnessName(moved.id), false).buffer().getBytes(0, oldWitness);

        stage.damage.wipe(moved, true); // the runbook's "Replace a dead host", at the old address
        moved.start();
        stage.await("the new host is in good standing", moved::hasStanding);
        third.kill();
        stage.awaitService();
        leader.kill();

        stage.damage.wipe(moved, true); // back to the old host
        moved.drive.replace(oldDisk);
        moved.machine
                .start("put")
                .host()
                .memory()
                .create(Cluster.witnessName(moved.id), 256)
                .buffer()
                .putBytes(0, oldWitness);
        moved.start();
        third.start();
        stage.world.runFor(SECOND);
        stage.finish();
    }

    /** The backup knows of the new host's admission, and the old witness asks for less than the backup has. */
    @Test
    void theOldHostReturnsAndIsGivenAStaleBackupOfTheNewOne() {
        Stage stage = new Stage(3);
        SpareHosts hosts = new SpareHosts(stage.venue, stage.damage);
        Member leader = stage.leader();
        Member moved = stage.followers().getFirst();
        Member third = stage.followers().getLast();
        hosts.swap(moved);
        moved.start();
        stage.await("the new host has caught up", () -> !moved.holder.isFaulty());
        stage.damage.backUp(moved);
        third.kill();
        stage.awaitService();
        leader.kill();

        hosts.swap(moved);
        stage.damage.restore(moved, false);
        moved.start();
        third.start();
        stage.world.runFor(SECOND);
        stage.finish();
    }
}
