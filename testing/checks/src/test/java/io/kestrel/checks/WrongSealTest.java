package io.kestrel.checks;

import static io.kestrel.checks.Disaster.SEGMENT_BYTES;
import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.archive.DigestCatalog;
import io.kestrel.archive.Hash;
import io.kestrel.archive.SegmentDigest;
import io.kestrel.checks.Disaster.Site;
import io.kestrel.log.From;
import io.kestrel.sim.world.Program;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The last full segment is sound, but its seal has another hash under a right checksum. */
class WrongSealTest extends LossScenario {
    private static final Pattern ADVICE = Pattern.compile("the seal at byte (\\d+) of (\\S+)");

    @BeforeEach
    void publish() {
        begin(1, false);
        writer.publish(300);
        cluster.world.runFor(SECOND);
    }

    @Test
    void oneNodeIsPutRightByItsPeers() {
        restartWithWrongSeal(site(0));

        cluster.awaitHealthy();

        requireWholeStream();
    }

    @Test
    void nothingIsGivenUpIfEveryNodeHasAWrongSeal() {
        cluster.sites.forEach(this::restartWithWrongSeal);
        requireThatNoLossIsAccepted();

        cluster.sites.forEach(this::cutSealsAsAdvised);
        flag(0);
        cluster.awaitHealthy();

        requireWholeStream();
    }

    @Test
    void nothingIsGivenUpIfTheLastCopyHasAWrongSeal() {
        site(1).wipe();
        site(2).wipe();
        site(1).start();
        site(2).start();
        restartWithWrongSeal(site(0));
        requireThatNoLossIsAccepted();

        cutSealsAsAdvised(site(0));
        flag(0);
        cluster.awaitHealthy();

        requireWholeStream();
    }

    private void restartWithWrongSeal(Site site) {
        site.kill();
        Program tool = site.host.start("tool");
        DigestCatalog catalog = new DigestCatalog(
                site.drive.mount(tool),
                tool.host().memory(),
                cluster.cluster.settings().geometry());
        SegmentDigest seal = catalog.get((writer.acknowledged.lastKey() & -SEGMENT_BYTES) - SEGMENT_BYTES);
        catalog.put(new SegmentDigest(seal.segment(), seal.end(), seal.previous(), Hash.ORIGIN));
        tool.kill();
        site.start();
    }

    private void requireThatNoLossIsAccepted() {
        flag(0);
        cluster.requireNoLeaderForAWhile();
        cluster.await("the node with the flag stops", () -> !site(0).runs());
        assertThat(site(0).lastWords).contains("The only copy of the stream is damaged");
    }

    private void cutSealsAsAdvised(Site site) {
        Matcher advice = ADVICE.matcher(String.join("\n", cluster.trace));
        assertThat(advice.find()).as("the log names the seal").isTrue();
        site.kill();
        site.drive.folder().truncate(advice.group(2), Integer.parseInt(advice.group(1)));
        site.start();
    }

    private void requireWholeStream() {
        long last = cluster.writer(2).publish(100).acknowledged.lastKey();
        cluster.world.runFor(5 * SECOND);
        for (Disaster.Reader reader : cluster.readersOnEveryPath(From.START)) {
            assertThat(reader.awaitOrError(last).delivered.values()).containsAll(writer.acknowledged.values());
        }
    }
}
