package io.kestrel.checks;

import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.archive.Disk;
import io.kestrel.checks.Disaster.Site;
import io.kestrel.checks.Disaster.Writer;
import io.kestrel.log.From;
import io.kestrel.sim.world.Folder;
import io.kestrel.sim.world.Program;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The common steps of tests in which old copies of the folders go on by themselves, which makes a fork of the stream.
 */
abstract class ForkScenario extends LossScenario {
    void startAllOn(List<Folder> folders) {
        cluster.stopRelayThatWouldRevealARollback();
        cluster.sites.forEach(site -> site.comeBackWith(folders.get(site.id)));
        cluster.sites.forEach(Site::start);
        cluster.awaitHealthy();
        cluster.world.runFor(SECOND);
    }

    void acceptTheLossOn(int flagged) {
        cluster.sites.forEach(Site::kill);
        cluster.bucket.heal();
        cluster.sites.stream().filter(site -> site.id != flagged).forEach(Site::start);
        flag(flagged);
    }

    void requireKept(Writer acknowledged) {
        cluster.world.runFor(15 * SECOND);
        assertThat(cluster.hasLeader()).as(describe()).isTrue();
        long end = cluster.writer(9).publish(1).acknowledged.lastKey();
        assertThat(cluster.reader(From.START).awaitOrError(end).delivered.values())
                .containsAll(acknowledged.acknowledged.values());
    }

    static String textOf(Site site) {
        Program reader = site.host.start("reader");
        Disk disk = site.drive.mount(reader);
        UnsafeBuffer bytes = reader.host().memory().allocate(Disaster.SEGMENT_BYTES);
        StringBuilder text = new StringBuilder();
        for (String name : disk.list()) {
            if (name.endsWith(".aside") || name.endsWith(".segment")) {
                try (Disk.File file = disk.open(name)) {
                    text.append(bytes.getStringWithoutLengthAscii(0, file.read(0, bytes, 0, bytes.capacity())));
                }
            }
        }
        return text.toString();
    }
}
