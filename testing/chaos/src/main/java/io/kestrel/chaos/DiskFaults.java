package io.kestrel.chaos;

import io.kestrel.client.Settings;
import io.kestrel.log.From;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** A minority's disks lose, forget or garble what they held. Each episode sees the harm repaired before it ends. */
record DiskFaults(Scene scene, Rig rig, Trial trial) {
    /** So that retention does not take a segment while its repair is being checked. */
    private static final int NEWEST_SEGMENTS_IF_EXPIRING = 24;

    DiskFaults(Scene scene) {
        this(scene, scene.rig(), scene.trial());
    }

    void wipe() {
        List<Integer> victims = scene.minority();
        stop(victims);
        victims.forEach(rig::wipe);
    }

    void oldCopy() {
        int node = victim();
        Path copy = copy(node);
        trial.demandHealth("after a copy was taken");
        scene.linger(2000);
        stop(List.of(node));
        putBack(copy, node);
    }

    /** A bare majority sequences; then one of them forgets, and is offered a majority with those who never knew. */
    void forgetWhileHoldersAreAway() {
        List<Integer> holders = scene.majority();
        int forgetful = holders.getFirst();
        Path copy = scene.random().nextBoolean() ? copy(forgetful) : null;
        trial.demandHealth("before a node forgets");
        rig.partition(holders, scene.allBut(holders));
        trial.demandService("with a minority partitioned off");
        rig.kill(holders);
        stop(List.of(forgetful));
        rig.wipe(forgetful);
        if (copy != null) {
            putBack(copy, forgetful);
        }
        rig.mend();
        scene.restartAndAwaitAnswer(forgetful);
        trial.forbidService("with a majority only by counting a node that has forgotten");
    }

    void killInRecovery() {
        int node = victim();
        stop(List.of(node));
        rig.wipe(node);
        for (int i = 0; i < 3; i++) {
            scene.restartAndAwaitAnswer(node);
            scene.linger(100);
            trial.watch
                    .latest()
                    .nodes()
                    .get(node)
                    .ifPresent(state -> scene.tally().accept("wiped nodes killed as " + state.role()));
            stop(List.of(node));
        }
    }

    /** Hits what the node has acknowledged, in a place where a torn write could also be. */
    void damageTail() {
        int node = victim();
        long commit = trial.leader().commit();
        stop(List.of(node));
        long segment = rig.cluster.settings().geometry().segmentStart(commit - 1);
        damage(node, segment, commit - segment);
        rig.start(node);
        awaitRepair(node, segment);
    }

    /** Hits a segment that has left memory, half of the time under a running node. */
    void damageArchive() {
        Settings settings = rig.cluster.settings();
        long newest = trial.leader().commit() / settings.segmentBytes() - settings.terms() - 1;
        if (newest < 0) {
            damageTail();
            return;
        }
        long oldest = settings.expireBySize() ? Math.max(0, newest - NEWEST_SEGMENTS_IF_EXPIRING) : 0;
        long segment = scene.random().nextLong(oldest, newest + 1) * settings.segmentBytes();
        List<Integer> victims = scene.minority();
        if (scene.random().nextBoolean()) {
            stop(victims);
        }
        victims.forEach(node -> damage(node, segment, settings.segmentBytes()));
        victims.forEach(rig::start);
        victims.forEach(node -> awaitRepair(node, segment));
    }

    /** Now and then it hits the start record instead. */
    void damageBallot() {
        int node = victim();
        stop(List.of(node));
        Path file = rig.data(node).resolve(scene.pick(List.of("ballot", "ballot", "start")));
        trial.note("  " + scene.pick(List.of(Damage.values())).inflict(file, Long.MAX_VALUE, scene.random()));
    }

    private int victim() {
        return scene.named(scene.victims().subList(0, 1)).getFirst();
    }

    private void stop(List<Integer> victims) {
        boolean reboots = scene.random().nextBoolean();
        trial.note("  " + (reboots ? "reboot " : "kill ") + victims);
        if (reboots) {
            rig.reboot(victims);
        } else {
            rig.kill(victims);
        }
    }

    private void damage(int node, long segment, long usedBytes) {
        Damage damage = scene.pick(List.of(Damage.values()));
        trial.note("  " + damage.inflict(Damage.segment(rig.data(node), segment), usedBytes, scene.random()));
    }

    private void awaitRepair(int node, long segment) {
        trial.demandHealth("after damage to a segment");
        Long landmark = trial.venue.landmarks.floor(segment);
        From from = landmark == null ? From.START : From.position(landmark);
        long to = Math.min(
                trial.leader().commit(), segment + rig.cluster.settings().segmentBytes());
        trial.audience.replay(node, from, to).join();
    }

    private Path copy(int node) {
        Path copy = rig.folder.resolve("copy");
        rig.kill(List.of(node));
        Damage.copyFolder(rig.data(node), copy);
        rig.start(node);
        return copy;
    }

    private void putBack(Path copy, int node) {
        trial.note("  an old copy is put back");
        rig.wipe(node);
        try {
            Files.move(copy, rig.data(node));
        } catch (IOException e) {
            throw new UncheckedIOException("cannot put back " + copy, e);
        }
    }
}
