package io.kestrel.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.log.Appender;
import io.kestrel.log.Batch;
import io.kestrel.log.Chain;
import io.kestrel.log.Geometry;
import io.kestrel.log.TermBuffers;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.stream.IntStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Each resource is the start of a segment as the named release wrote it; 9013643 has the format of 8b953cb. Before the checkpoint,
 * clients 1 to 3 opened with keys 501 to 503, and key 77 was revoked. The second batch reopens client 1, has its third message, and opens client 4.
 */
class Format1Test {
    private static final Geometry GEOMETRY = Geometry.of(4096);

    @ParameterizedTest
    @ValueSource(strings = {"8b953cb", "20dc3a8", "6fb37ca6"})
    void checkpointAndFencesOfEachReleaseAreAppliedAndUndone(String release) throws IOException {
        UnsafeBuffer segment = segmentOf(release);
        Batch batch = new Batch().wrap(segment, 0);
        int second = batch.length();
        ReplicatedState replicatedState = new ReplicatedState(42, GEOMETRY);

        replicatedState.apply(batch);
        replicatedState.apply(batch.wrap(segment, second));
        assertThat(lines(replicatedState)).containsExactly("1 2 -12 3", "2 1 -21 0", "3 1 -31 1", "4 1 -41 0");
        assertThat(replicatedState.isRevokedForGood(77)).isTrue();

        replicatedState.undo(batch.wrap(segment, second));
        assertThat(lines(replicatedState)).containsExactly("1 1 -11 2", "2 1 -21 0", "3 1 -31 1");

        assertThat(batch.wrap(segment, 0).nextFrame()).isTrue();
        assertThat(ReplicatedState.lastSeqAt(batch, 3)).isOne();
        assertThat(ReplicatedState.epochsAt(batch).at(0)).isOne();
        assertThat(ReplicatedState.epochsAt(batch).at(4000)).isEqualTo(3);
    }

    @ParameterizedTest
    @CsvSource({"8b953cb, 9, true", "20dc3a8, 9, true", "6fb37ca6, 9, false", "6fb37ca6, 502, true"})
    void unusedIdIsFreedByTheSameKeysAfterANewCheckpoint(String release, long keyId, boolean isFreed)
            throws IOException {
        ReplicatedState upgraded = new ReplicatedState(42, GEOMETRY);
        upgraded.apply(new Batch().wrap(segmentOf(release), 0));
        ReplicatedState restored = throughCheckpoint(upgraded, GEOMETRY);

        restored.clients().freeIds(keyId, 0);

        assertThat(restored.clients().size()).isEqualTo(isFreed ? 2 : 3);
        assertThat(restored.clients().get(2) == null).isEqualTo(isFreed);
    }

    @ParameterizedTest
    @ValueSource(ints = {1 << 20, 2 << 20, 4 << 20})
    void fullestTablesThatFormat1AllowedFitInANewCheckpoint(int segmentBytes) {
        Geometry geometry = Geometry.of(segmentBytes);
        ReplicatedState full = new ReplicatedState(42, geometry);
        for (int id = 0; id < geometry.strideBytes() / 32; id++) {
            full.clients().setHolder(id, 1, new Holder(-1 - id, 1 + id, 5, 0));
        }
        int keys = geometry.strideBytes() / 128 * 3 / 2;
        IntStream.rangeClosed(1, keys).forEach(key -> full.onRevocation(key, 0));
        IntStream.rangeClosed(1, 1024).forEach(epoch -> full.onBatch(epoch, 8L * epoch));

        ReplicatedState restored = throughCheckpoint(full, geometry);

        assertThat(lines(restored)).isEqualTo(lines(full));
        assertThat(restored.revokedKeys().all()).hasSize(keys);
    }

    private static ReplicatedState throughCheckpoint(ReplicatedState replicatedState, Geometry geometry) {
        int bytes = geometry.segmentBytes();
        TermBuffers terms = TermBuffers.create(new UnsafeBuffer(new byte[TermBuffers.regionBytes(bytes, 1)]), bytes);
        Chain chain = new Chain(geometry);
        int epoch = replicatedState.epochs().last();
        replicatedState.appendMarker(
                new Appender(geometry, terms, chain, replicatedState, () -> 0, epoch), epoch, (_, _) -> 0);
        ReplicatedState restored = new ReplicatedState(42, geometry);
        restored.apply(new Batch().wrap(terms.ring().buffer(), 0));
        return restored;
    }

    /** Each client's ID, generation, token and last number. */
    private static List<String> lines(ReplicatedState replicatedState) {
        return IntStream.range(0, replicatedState.clients().size())
                .mapToObj(replicatedState.clients()::at)
                .map(client -> client.id + " " + client.generation + " " + client.token + " " + client.lastSeq)
                .toList();
    }

    private static UnsafeBuffer segmentOf(String release) throws IOException {
        try (InputStream in = Format1Test.class.getResourceAsStream("/format1/" + release + ".segment")) {
            return new UnsafeBuffer(in.readAllBytes());
        }
    }
}
