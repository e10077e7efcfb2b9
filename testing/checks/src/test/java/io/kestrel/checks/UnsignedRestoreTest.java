package io.kestrel.checks;

import static io.kestrel.checks.Disaster.SEGMENT_BYTES;
import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.archive.Checksum;
import io.kestrel.archive.Hash;
import io.kestrel.archive.cold.StoreIdentity;
import io.kestrel.archive.cold.StoredTail;
import io.kestrel.archive.cold.UnsignedException;
import io.kestrel.checks.Disaster.Site;
import io.kestrel.checks.Disaster.Writer;
import io.kestrel.log.Geometry;
import io.kestrel.log.History;
import io.kestrel.server.audit.Audit;
import io.kestrel.server.audit.Finding;
import io.kestrel.server.audit.Head;
import io.kestrel.server.backup.Restore;
import io.kestrel.server.backup.RestoreSource;
import io.kestrel.server.ownership.ColdAccess;
import io.kestrel.server.replica.StartMode;
import io.kestrel.sim.world.Bucket;
import io.kestrel.sim.world.ObjectDamage;
import io.kestrel.sim.world.Program;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Secret;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

/** A restore takes only what the nodes' key, a kept head or the operator vouches for. */
class UnsignedRestoreTest {
    private final Disaster cluster = new Disaster(13, 3, true);
    private final Recoveries operator = new Recoveries(cluster);
    private final Writer writer = cluster.writer(1);
    private final Site first = cluster.sites.getFirst();
    private final Geometry geometry = cluster.cluster.settings().geometry();

    @Test
    void nodeThatAcceptsALossRefusesAForgedPieceThatNamesAnotherKey() {
        sealAndLoseEveryDisk(70);
        forgeLastPiece(cluster.bucket, StoredTail.FOLDER);

        requireNodeToRefuse();
    }

    @Test
    void restoreRefusesAForgedPieceWithAnEarlierHeadOrTheLastOrNone() {
        writer.publish(30);
        Head earlier = operator.seal();
        Head last = sealAndLoseEveryDisk(40);
        forgeLastPiece(cluster.bucket, StoredTail.FOLDER);

        assertThatThrownBy(() -> restore(cluster.bucket, null)).isInstanceOf(UnsignedException.class);
        assertThatThrownBy(() -> restore(cluster.bucket, earlier)).isInstanceOf(UnsignedException.class);
        assertThatThrownBy(() -> restore(cluster.bucket, last)).isInstanceOf(Finding.class);
    }

    @Test
    void forgerWhoLeavesOnlyWholeSegmentsWithoutSignaturesIsRefusedToo() {
        sealAndLoseEveryDisk(300);
        cluster.bucket.objects().keySet().removeIf(name -> name.startsWith(StoredTail.FOLDER));
        cluster.bucket.damage(ObjectDamage.FORGED_AND_RECHAINED, SEGMENT_BYTES + 2000, SEGMENT_BYTES);

        assertThatThrownBy(() -> restore(cluster.bucket, null)).isInstanceOf(UnsignedException.class);
        requireNodeToRefuse();
    }

    @Test
    void restoreRefusesAnUnsignedSegmentThatReplacesThePiecesOnceTheyHaveBeenChecked() {
        assertThatThrownBy(() -> restoreWhileTheFirstSegmentIsFinished(
                        position -> cluster.bucket.damage(ObjectDamage.FORGED_AND_RECHAINED, position, SEGMENT_BYTES)))
                .isInstanceOf(Finding.class);
    }

    @Test
    void restoreTakesASignedSegmentThatReplacesThePiecesOnceTheyHaveBeenChecked() {
        assertThat(restoreWhileTheFirstSegmentIsFinished(_ -> {}).messages()).isEqualTo(2);
    }

    @Test
    void backupWhoseManifestWasMadeToMatchAForgedPieceIsRefused() {
        publishPadded(1);
        Bucket vault = new Bucket(cluster.world, 0);
        Head head = operator.backUp(vault, cluster.key(Grant.Role.SUBSCRIBE, 0), Audit.Progress.NONE)
                .manifest()
                .head();
        cluster.sites.forEach(Site::wipe);
        Map<String, byte[]> genuine = new HashMap<>(vault.objects());
        UnsafeBuffer stride = forgeLastPiece(vault, "unfinished/");
        assertThatThrownBy(() -> restore(vault, null)).isInstanceOf(Finding.class);

        Hash forged = Head.hashAt(head.position(), Hash.ORIGIN, geometry, stride, (_, _) -> (int) head.position());
        UnsafeBuffer manifest = new UnsafeBuffer(vault.objects().get("manifest"));
        int at = IntStream.range(0, manifest.capacity())
                .filter(i -> manifest.getLong(i) == head.hash().first())
                .findFirst()
                .orElseThrow();
        for (long word : new long[] {forged.first(), forged.second(), forged.third(), forged.fourth()}) {
            manifest.putLong(at, word);
            at += Long.BYTES;
        }
        new Checksum().append(manifest, 0, manifest.capacity() - Checksum.BYTES);

        assertThatThrownBy(() -> restore(vault, null)).isInstanceOf(UnsignedException.class);

        // The forger shows the true piece while the kept head is confirmed, and the forged one once copying has begun.
        Map<String, byte[]> forgery = Map.copyOf(vault.objects());
        genuine.remove("manifest");
        vault.objects().putAll(genuine);
        assertThatThrownBy(() -> operator.restore(
                        first, vault, head, (_, _, _) -> vault.objects().putAll(forgery)))
                .isInstanceOf(Finding.class);
    }

    @Test
    void restoreHoldsItsCopyToAnEarlierHeadThoughTheSourceChangesMeanwhile() {
        publishPadded(1);
        Head earlier = operator.seal();
        cluster.writer(2).publish(1).program.kill();
        Bucket vault = new Bucket(cluster.world, 0);
        Head head = operator.backUp(vault, cluster.key(Grant.Role.SUBSCRIBE, 0), Audit.Progress.NONE)
                .manifest()
                .head();
        assertThat(earlier.position())
                .isGreaterThan(writer.acknowledged.lastKey() + 200)
                .isLessThan(head.position());
        cluster.sites.forEach(Site::wipe);
        Map<String, byte[]> genuine = new HashMap<>(vault.objects());
        UnsafeBuffer stride = forgeLastPiece(vault, "unfinished/");
        Hash forged = Head.hashAt(head.position(), Hash.ORIGIN, geometry, stride, (_, _) -> (int) head.position());
        UnsafeBuffer manifest = new UnsafeBuffer(vault.objects().get("manifest"));
        int at = IntStream.range(0, manifest.capacity())
                .filter(i -> manifest.getLong(i) == head.hash().first())
                .findFirst()
                .orElseThrow();
        for (long word : new long[] {forged.first(), forged.second(), forged.third(), forged.fourth()}) {
            manifest.putLong(at, word);
            at += Long.BYTES;
        }
        new Checksum().append(manifest, 0, manifest.capacity() - Checksum.BYTES);
        Map<String, byte[]> forgery = Map.copyOf(vault.objects());
        genuine.remove("manifest");
        vault.objects().putAll(genuine);

        // No proof is asked for, as with --trust-unsigned.
        Program tool = first.host.start("restore");
        RestoreSource source = RestoreSource.open(
                tool.host(), cluster.cluster, vault.connect(tool), false, () -> List.of(cluster.nodeKey()));
        assertThatThrownBy(() -> new Restore(cluster.cluster, source, first.smallFiles(tool))
                        .run(0, earlier, (_, _, _) -> vault.objects().putAll(forgery), Audit.Progress.NONE))
                .isInstanceOf(Finding.class);
    }

    @Test
    void honestSourceIsRestoredWithAHeadFromBeforeOrWithinTheCopy() {
        List<Head> heads = new ArrayList<>();
        for (int client = 1; client <= 12; client++) {
            cluster.writer(client).publish(40).program.kill();
            heads.add(operator.seal());
        }
        cluster.sites.forEach(Site::wipe);

        for (Head kept : heads) {
            Restore.Result result = operator.restore(first, cluster.bucket, kept, Audit.Progress.NONE);
            assertThat(result.start())
                    .isBetween(heads.getFirst().position() + 1, heads.get(10).position());
            first.wipe();
        }
    }

    @Test
    void restoreUnderANewNodeKeyKeepsTheTailOnTheOperatorsWord() {
        Head head = sealAndLoseEveryDisk(70);
        cluster.replaceNodeKey();
        requireNodeToRefuse();

        first.start(cluster.cluster, StartMode.ACCEPT_LOSS.trustingUnsigned());

        cluster.awaitHealthy();
        requireEveryMessage(head);
    }

    @Test
    void restoreUnderANewNodeKeyNeedsOnlyTheLastHead() {
        Head head = sealAndLoseEveryDisk(70);
        cluster.replaceNodeKey();

        restore(cluster.bucket, head);

        operator.acceptLoss();
        requireEveryMessage(head);
    }

    @Test
    void restoreInTheMiddleOfAChangeOfKeyTakesWhatTheOlderSecretSigned() {
        Head head = sealAndLoseEveryDisk(70);
        cluster.switchNodeKey();

        operator.acceptLoss();

        requireEveryMessage(head);
    }

    private Head sealAndLoseEveryDisk(int messages) {
        publishPadded(messages);
        cluster.world.runFor(SECOND);
        Head head = operator.seal();
        cluster.sites.forEach(Site::wipe);
        return head;
    }

    /** Publishes that many, and then one that is long enough to be changed in its middle. */
    private void publishPadded(int messages) {
        writer.publish(messages).send(1, 300);
        writer.publish(0).program.kill();
    }

    /** Changes the last message under its checksum, and signs its piece with a key of the forger's. Returns the stride. */
    private UnsafeBuffer forgeLastPiece(Bucket bucket, String folder) {
        Program forger = cluster.outside.start("forger");
        long streamId = StoreIdentity.readFrom(
                        cluster.bucket.connect(forger), forger.host().memory())
                .streamId();
        var signer = ColdAccess.signer(Secret.random(cluster.world.random()), () -> streamId);
        StoredTail tail = new StoredTail(
                        bucket.connect(forger), folder, geometry, forger.host().memory(), signer)
                .list(streamId, History.ORIGINAL);
        long start = geometry.strideStart(writer.acknowledged.lastKey());
        long end = tail.piecesOf(start).getFirst().end();
        UnsafeBuffer stride = forger.host().memory().allocate(geometry.strideBytes());
        assertThat(tail.read(start, end, stride, null)).isTrue();
        int at = (int) (writer.acknowledged.lastKey() - start) + 100;
        stride.putLong(at, stride.getLong(at) ^ ObjectDamage.POLYNOMIAL);
        tail.write(end, stride);
        return stride;
    }

    /** The store has two messages while its signatures are checked. It then gets whole segments in place of its pieces, and that change. */
    private Restore.Result restoreWhileTheFirstSegmentIsFinished(LongConsumer change) {
        writer.publish(1).send(1, 300);
        writer.publish(0);
        long inSecondMessage = writer.acknowledged.lastKey() + 100;
        operator.seal();
        Map<String, byte[]> objects = cluster.bucket.objects();
        Map<String, byte[]> early = Map.copyOf(objects);
        sealAndLoseEveryDisk(300);
        Map<String, byte[]> late = Map.copyOf(objects);
        objects.clear();
        objects.putAll(early);

        Program tool = first.host.start("restore");
        RestoreSource source = RestoreSource.open(
                tool.host(), cluster.cluster, cluster.bucket.connect(tool), false, () -> List.of(cluster.nodeKey()));
        source.requireProof(null);
        objects.clear();
        objects.putAll(late);
        change.accept(inSecondMessage);
        return new Restore(cluster.cluster, source, first.smallFiles(tool))
                .run(0, null, Audit.Progress.NONE, Audit.Progress.NONE);
    }

    private void restore(Bucket from, Head kept) {
        operator.restore(first, from, kept, Audit.Progress.NONE);
    }

    private void requireNodeToRefuse() {
        first.diskMayFail = true;
        operator.startAcceptingLoss();
        cluster.requireNoLeaderForAWhile();
        assertThat(first.lastWords).contains("--trust-unsigned");
    }

    private void requireEveryMessage(Head head) {
        assertThat(operator.replay(2)).isEqualTo(writer.acknowledged);
        operator.verify(head);
    }
}
