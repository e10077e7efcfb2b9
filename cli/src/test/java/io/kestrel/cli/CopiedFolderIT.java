package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.kestrel.client.Bookmark;
import io.kestrel.client.Kestrel;
import io.kestrel.client.Subscription;
import io.kestrel.client.Via;
import io.kestrel.log.DiskState;
import io.kestrel.log.Filter;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What real tools do to data folders on a real file system. Each script is given a node's folder as $0. */
class CopiedFolderIT {
    @ParameterizedTest
    @ValueSource(strings = {"rm -r $0 && cp -a $0.old $0", "cp -a $0.old/. $0", "tar c -C $0.old . | tar x -C $0"})
    void backupsThatArePutBackOnRebootedHostsAreRecognised(String restore) throws Exception {
        try (ProcessCluster cluster = ProcessCluster.started(3)) {
            cluster.publish(1, "kept\n");
            rebootAll(cluster, "cp -a $0 $0.old");
            cluster.awaitHealthy();
            cluster.publish(1, "missing from the backups\n");

            rebootAll(cluster, restore);

            awaitCopies(cluster);
        }
    }

    /** The old bytes go back into the same files, beside the present anchor, so nothing marks a folder as a copy. */
    @Test
    @AsInProduction
    void subscriberRevealsARollbackThatTheFoldersDoNotShow() throws Exception {
        try (ProcessCluster cluster = ProcessCluster.started(3)) {
            cluster.publish(1, "kept\n");
            rebootAll(cluster, "cp -a $0 $0.old && rm $0.old/anchor-*");
            cluster.awaitHealthy();
            cluster.publish(1, "rolled back\n");
            try (Run subscriber = cluster.run("sub", "--from", "start", "--via", "udp")) {
                Run.until("it has read all", () -> subscriber.stdout().contains("rolled back"));

                rebootAll(cluster, "cp -r $0.old/. $0");

                cluster.await(
                        "most disks are known to be old",
                        answers -> answers.nodes().stream()
                                        .filter(node ->
                                                node.isPresent() && node.get().disk() == DiskState.LOST)
                                        .count()
                                >= 2);
                assertThat(cluster.ids())
                        .anyMatch(id -> cluster.node(id).stderr().contains("has proven"));
            }
        }
    }

    /** No reader runs during the rollback, so the nodes go on, and use the same positions again. */
    @Test
    void bookmarksRevealARollbackThatHasGoneOnPastThem() throws Exception {
        try (ProcessCluster cluster = ProcessCluster.started(3)) {
            cluster.publish(1, "kept\n");
            rebootAll(cluster, "cp -a $0 $0.old && rm $0.old/anchor-*");
            cluster.awaitHealthy();
            cluster.publish(1, "rolled back\n");
            List<String> marks = cluster.run("sub", "--from", "start", "--to-end", "--bookmarks")
                    .succeeds()
                    .stdout()
                    .lines()
                    .map(line -> line.split(" ", 2)[0])
                    .toList();
            Bookmark kept = Bookmark.parse(marks.getFirst());
            try (Kestrel kestrel = cluster.connect(Via.AUTO);
                    Subscription resumed = kestrel.subscribe(kept)) {
                assertThat(resumed.bookmark()).contains(kept);
                assertThat(resumed.iterator().next().bytes()).asString().isEqualTo("rolled back");
                assertThat(resumed.bookmark().map(Bookmark::toString)).contains(marks.getLast());
            }

            rebootAll(cluster, "cp -r $0.old/. $0");
            cluster.awaitHealthy();
            cluster.publish(1, "another one\n".repeat(100));

            assertThat(cluster.run("sub", "--after", marks.getFirst(), "--to-end", "--client", "1", "--via", "udp")
                            .succeeds()
                            .stdout()
                            .lines())
                    .hasSize(100);
            Run refused = cluster.run("sub", "--after", marks.getLast(), "--to-end");
            refused.failsWith(1, "does not contain what was read");
            assertThat(refused.stdout()).isEmpty();
            try (Kestrel kestrel = cluster.connect(Via.AUTO)) {
                assertThatThrownBy(() -> kestrel.subscribe(Bookmark.parse(marks.getLast()), Filter.client(1)))
                        .hasMessageContaining("does not contain what was read");
            }
        }
    }

    @Test
    void movedFoldersWaitAsStatusExplainsAndGoOnWithoutAJumpOnTheOperatorsWord() throws Exception {
        try (ProcessCluster cluster = ProcessCluster.started(3)) {
            long before = cluster.publish(1, "before\n");
            rebootAll(cluster, "mv $0 $0.old && cp -a $0.old $0");
            awaitCopies(cluster);
            assertThat(cluster.run("status").succeeds().stdout()).contains("is a copy", "--moved", "--accept-loss");

            cluster.kill(cluster.ids());
            cluster.ids().forEach(id -> cluster.start(id, "--moved"));
            cluster.awaitHealthy();

            assertThat(cluster.publish(1, "after\n") - before).isBetween(1L, 1L << 20);
            assertThat(cluster.replay()).map(Entry::payload).containsExactly("before", "after");
        }
    }

    @Test
    void foldersThatWereOnlyRenamedOrGivenOtherPermissionsNeedNoOperator() throws Exception {
        try (ProcessCluster cluster = ProcessCluster.started(3)) {
            cluster.publish(1, "before\n");

            rebootAll(cluster, "mv $0 $0.old && mkdir $0 && mv $0.old/* $0 && chmod -R g+w $0 && chown -R $(id -u) $0");

            cluster.awaitHealthy();
            assertThat(cluster.node(0).stderr()).doesNotContain("is a copy");
        }
    }

    /** Ext4 with small inodes keeps no birth times, and gives a new file the inode of the one that was just deleted. */
    @Test
    void copyThatGetsTheOriginalsInodesIsRecognisedWithoutBirthTimes() {
        try (ProcessCluster cluster = ProcessCluster.planned(3)) {
            String script = """
                    mkdir disk && mkfs.ext4 -q -I 128 image 200M >&2 && mount -o loop image disk && echo mounted || exit
                    "$0" format --cluster "$1" --id 0 --data disk/data
                    mv disk/data/ballot backup && cp backup disk/data/ballot
                    KESTREL_STOP_AT_EOF=1 exec "$0" node --cluster "$1" --id 0 --data disk/data </dev/null
                    """;
            ProcessBuilder builder = Run.launcher(cluster.file).directory(cluster.folder.toFile());
            List<String> command = new ArrayList<>(List.of("env", "unshare", "-m", "sh", "-c", script));
            command.addAll(builder.command());

            try (Run node = new Run(cluster.folder, builder.command(command))) {
                node.exitCode();
                assumeTrue(node.stdout().startsWith("mounted"), "needs the right to mount a file system");
                assertThat(node.stderr()).contains("is a copy");
            }
        }
    }

    private static void rebootAll(ProcessCluster cluster, String script) throws Exception {
        cluster.kill(cluster.ids());
        for (int id : cluster.ids()) {
            ProcessBuilder shell = new ProcessBuilder(
                    "sh", "-c", script, cluster.data(id).getFileName().toString());
            assertThat(shell.directory(cluster.folder.toFile()).start().waitFor())
                    .isZero();
            cluster.forgetWitness(id);
        }
        cluster.ids().forEach(cluster::start);
    }

    private static void awaitCopies(ProcessCluster cluster) {
        cluster.await(
                "every folder is known for a copy",
                answers -> answers.nodes().stream()
                        .allMatch(node -> node.filter(state -> state.disk() == DiskState.COPIED)
                                .isPresent()));
    }
}
