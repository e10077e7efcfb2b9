package io.kestrel.checks;

import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.archive.cold.Store;
import io.kestrel.archive.cold.StoredTail;
import io.kestrel.checks.Disaster.Site;
import io.kestrel.checks.Disaster.Writer;
import io.kestrel.client.Cluster;
import io.kestrel.log.History;
import io.kestrel.server.ownership.ColdAccess;
import io.kestrel.server.ownership.StoreClaims.Heir;
import io.kestrel.server.replica.StartMode;
import io.kestrel.sim.world.Program;
import io.kestrel.transport.Secret;
import java.lang.reflect.Proxy;
import java.util.Map;
import java.util.TreeMap;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What {@code seal} has covered can be restored, though stores were added, emptied or claimed, or the nodes' key was changing. */
class SealTrustTest {
    private Disaster cluster;
    private Recoveries operator;
    private Writer writer;

    @Test
    void sealOfAnIdleStreamLooksAtTheStoreAgain() {
        begin(new Disaster(1, 3, true)).publish(30);
        cluster.world.runFor(45 * SECOND);
        cluster.bucket.objects().keySet().removeIf(name -> name.startsWith(StoredTail.FOLDER));

        operator.seal();

        operator.loseEveryDiskAndGoOn();
        assertThat(operator.replay(2)).isEqualTo(writer.acknowledged);
    }

    @Test
    void sealFailsOnAStoreThatDoesNotListThePiecesThatItTook() {
        begin(new Disaster(1, 3, true)).publish(70);
        cluster.bucket.leaveOutOfListings(name -> name.startsWith(StoredTail.FOLDER));

        assertThatThrownBy(operator::seal).hasMessageContaining("does not yet have");

        assertThat(cluster.trace).anyMatch(line -> line.contains("where a restore would end"));
    }

    @Test
    void sealSucceedsOnceALostStoresSuccessorHasAllThatTheNodesHave() {
        begin(new Disaster(1, 3, true)).publish(1500);
        cluster.world.runFor(SECOND);
        cluster.bucket.objects().clear();
        cluster.storeCommands().claim(true, new Heir(cluster.historyId(), false));
        cluster.world.runFor(20 * SECOND);

        assertThat(operator.seal().position()).isGreaterThan(writer.acknowledged.lastKey());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void sealWaitsUntilAStoreThatWasClaimedEmptyHasBeenFilled(boolean hasHadALoss) {
        begin(Disaster.withMirror(2, Long.MAX_VALUE)).publish(1500);
        operator.seal();
        if (hasHadALoss) {
            operator.loseEveryDiskAndGoOn();
        }
        cluster.mirror.objects().clear();
        cluster.storeCommands().claim(true, new Heir(cluster.historyId(), false));
        Map<Long, String> expected = new TreeMap<>(writer.acknowledged);
        expected.putAll(cluster.writer(2).publish(1).acknowledged);

        operator.seal();

        assertThat(replayFromTheMirrorAlone()).isEqualTo(expected);
    }

    /** The node that is cut off surveys only what it knows of. Its stored end jumps when it copies the log afresh. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void surveyByANodeThatWasFarBehindDoesNotMakeAStoreCountAsFilled(int seed) {
        begin(Disaster.withMirror(seed, Long.MAX_VALUE)).publish(3);
        operator.seal();
        Site behind = cluster.sites.getLast();
        cluster.sites.forEach(site -> cluster.fabric.cut(site.host, behind.host));
        cluster.sites.forEach(site -> cluster.fabric.cut(behind.host, site.host));
        writer.publish(1500);
        cluster.world.runFor(SECOND);
        cluster.mirror.objects().clear();
        cluster.storeCommands().claim(true, new Heir(cluster.historyId(), false));
        cluster.sites.forEach(site -> site.hold("disk-cold-scrub", 25 * SECOND));
        cluster.world.runFor(15 * SECOND);
        cluster.sites.forEach(site -> cluster.fabric.mend(site.host, behind.host));
        cluster.sites.forEach(site -> cluster.fabric.mend(behind.host, site.host));
        cluster.world.runFor(3 * SECOND);

        operator.seal();

        assertThat(replayFromTheMirrorAlone()).isEqualTo(writer.acknowledged);
    }

    private Map<Long, String> replayFromTheMirrorAlone() {
        cluster.sites.forEach(Site::wipe);
        Cluster onlyMirror = cluster.fileWithStores("mirror");
        cluster.sites.forEach(site -> site.start(onlyMirror, site.id == 0 ? StartMode.ACCEPT_LOSS : StartMode.NORMAL));
        cluster.awaitHealthy();
        return operator.replay(3);
    }

    @Test
    void claimForAnEmptyStoreKeepsAnotherThatHasNoFullSegmentYet() {
        begin(Disaster.withMirror(3, Long.MAX_VALUE)).publish(3);
        operator.seal();
        operator.loseEveryDiskAndGoOn();
        cluster.handStoreOver();
        Map<Long, String> expected = new TreeMap<>(writer.acknowledged);
        expected.putAll(cluster.writer(2).publish(3).acknowledged);
        operator.seal();
        cluster.sites.forEach(Site::wipe);
        cluster.mirror.objects().clear();

        cluster.storeCommands().claim(true, Heir.NONE);

        operator.acceptLoss();
        assertThat(operator.replay(3)).isEqualTo(expected);
        assertThatThrownBy(() -> cluster.storeCommands().requireUnused(false)).hasMessageContaining("--accept-loss");
    }

    @Test
    void nodesWithDifferentKeysThatUploadOnePieceAtOnceDoNotDeleteIt() {
        begin(new Disaster(4, 3, true)).publish(3);
        operator.seal();
        cluster.sites.forEach(Site::wipe);
        Program program = cluster.outside.start("uploaders");
        Store store = cluster.bucket.connect(program);
        StoredTail faster = tail(program, store, cluster.nodeKey().root());
        StoredTail.Piece piece = faster.pieces().getFirst();
        UnsafeBuffer stride = program.host()
                .memory()
                .allocate(cluster.cluster.settings().geometry().strideBytes());
        assertThat(faster.read(piece, stride)).isTrue();
        Store overtaken = (Store) Proxy.newProxyInstance(
                Store.class.getClassLoader(), new Class<?>[] {Store.class}, (_, method, arguments) -> {
                    Object result = method.invoke(store, arguments);
                    if (method.getName().equals("put")) {
                        faster.write(piece.end(), stride);
                    }
                    return result;
                });

        tail(program, overtaken, Secret.random(cluster.world.random())).write(piece.end(), stride);

        operator.acceptLoss();
        assertThat(operator.replay(2)).isEqualTo(writer.acknowledged);
    }

    private StoredTail tail(Program program, Store store, Secret root) {
        return new StoredTail(
                        store,
                        StoredTail.FOLDER,
                        cluster.cluster.settings().geometry(),
                        program.host().memory(),
                        ColdAccess.signer(root, () -> 0))
                .list(History.ORIGINAL);
    }

    private Writer begin(Disaster made) {
        cluster = made;
        operator = new Recoveries(cluster);
        writer = cluster.writer(1);
        return writer;
    }
}
