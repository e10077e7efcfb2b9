package io.kestrel.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.log.Appender;
import io.kestrel.log.Batch;
import io.kestrel.log.Chain;
import io.kestrel.log.Frame;
import io.kestrel.log.Geometry;
import io.kestrel.log.TermBuffers;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReplicatedStateTest {
    private static final Geometry GEOMETRY = Geometry.of(4096);
    private static final int CLIENTS = 5;

    @Property(tries = 200)
    void undoingATailLeavesWhatNeverApplyingItWould(@ForAll long seed, @ForAll @IntRange(max = 99) int keptPercent) {
        History history = new History(seed);
        long cut = history.starts.get(history.starts.size() * keptPercent / 100);
        ReplicatedState undone = history.replay(0, Long.MAX_VALUE);

        history.starts.stream().filter(at -> at >= cut).forEach(at -> undone.undo(history.batchAt(at)));

        ReplicatedState untouched = history.replay(0, cut);
        assertThat(describe(undone, history)).isEqualTo(describe(untouched, history));
        for (int id = 0; id < CLIENTS; id++) {
            for (long seq = 1;
                    undone.clients().get(id) != null
                            && seq <= undone.clients().get(id).lastSeq() + 1;
                    seq++) {
                assertThat(undone.clients().get(id).positionOf(seq))
                        .isEqualTo(untouched.clients().get(id).positionOf(seq));
            }
        }
    }

    @Property(tries = 100)
    void startingAtAnyCheckpointGivesTheLeadersOwnTable(@ForAll long seed, @ForAll @IntRange(max = 4) int segment) {
        History history = new History(seed);

        ReplicatedState restored = history.replay((long) segment * GEOMETRY.segmentBytes(), Long.MAX_VALUE);

        assertThat(describe(restored, history)).isEqualTo(describe(history.leader, history));
    }

    @Property(tries = 200)
    void bitThatFlipsInAClientsLineIsNeitherUsedNorWrittenDown(
            @ForAll @IntRange(max = 2) int field, @ForAll @IntRange(max = 63) int bit) {
        ReplicatedState replicatedState = new ReplicatedState(42, GEOMETRY);
        ClientRecord client = replicatedState.clients().setHolder(1, 1, new Holder(-7, 0, 0, 0));
        replicatedState.clients().onMessage(client, 1, 64);

        switch (field) {
            case 0 -> client.lastSeq ^= 1L << bit;
            case 1 -> client.token ^= 1L << bit;
            default -> client.generation ^= 1 << bit;
        }

        assertThatThrownBy(() -> replicatedState.clients().get(1))
                .hasMessageContaining("has changed in this node's memory");
        assertThatThrownBy(() -> replicatedState.writeCheckpoint(new UnsafeBuffer(new byte[1024]), 0))
                .hasMessageContaining("has changed in this node's memory");
    }

    @Test
    void capCountsOnlyOnceCommittedIsUndoneByACutAndOutlivesItsSegment() {
        TermBuffers terms = TermBuffers.create(new UnsafeBuffer(new byte[TermBuffers.regionBytes(4096, 4)]), 4096);
        ReplicatedState leader = new ReplicatedState(42, GEOMETRY);
        ReplicatedState follower = new ReplicatedState(42, GEOMETRY);
        Chain chain = new Chain(GEOMETRY);
        Appender appender = new Appender(GEOMETRY, terms, chain, leader, () -> 0, 1);
        for (int key = 1; key <= 2; key++) {
            follower.onCommit(chain.position());
            leader.keyCaps().append(appender, key, 1000 * key);
            appender.flush();
            follower.apply(chain.batch());
            assertThat(follower.keyCaps().inForce().of(key)).isZero();
        }
        follower.undo(
                new Batch().wrap(terms.ring().buffer(), (int) chain.batch().position()));
        follower.onCommit(chain.position());
        while (chain.position() <= GEOMETRY.segmentBytes()) {
            leader.appendMarker(appender, 1, (_, _) -> 0);
        }
        ReplicatedState restored = new ReplicatedState(42, GEOMETRY);
        restored.apply(new Batch().wrap(terms.ring().buffer(), GEOMETRY.segmentBytes()));

        assertThat(follower.keyCaps().inForce().bytesPerSecondByKey()).isEqualTo(Map.of(1L, 1000));
        assertThat(restored.keyCaps().inForce().bytesPerSecondByKey()).isEqualTo(Map.of(1L, 1000, 2L, 2000));
    }

    @Test
    void expiryCountsOnlyOnceCommittedIsUndoneByACutAndOutlivesItsSegment() {
        TermBuffers terms = TermBuffers.create(new UnsafeBuffer(new byte[TermBuffers.regionBytes(4096, 4)]), 4096);
        ReplicatedState leader = new ReplicatedState(42, GEOMETRY);
        ReplicatedState follower = new ReplicatedState(42, GEOMETRY);
        Chain chain = new Chain(GEOMETRY);
        Appender appender = new Appender(GEOMETRY, terms, chain, leader, () -> 0, 1);
        LoggedExpiry.State first = new LoggedExpiry.State(7, 1024, 2048, Map.of(0, 12, 11, 0));
        LoggedExpiry.State second = new LoggedExpiry.State(7, 3072, 3072, Map.of(0, 30));
        for (LoggedExpiry.State state : List.of(first, second)) {
            leader.onCommit(chain.position());
            follower.onCommit(chain.position());
            leader.expiry().append(appender, state);
            appender.flush();
            follower.apply(chain.batch());
            assertThat(follower.expiry().inForce()).isNotEqualTo(state);
        }
        follower.undo(
                new Batch().wrap(terms.ring().buffer(), (int) chain.batch().position()));
        follower.onCommit(chain.position());
        while (chain.position() <= GEOMETRY.segmentBytes()) {
            leader.appendMarker(appender, 1, (_, _) -> 0);
        }
        leader.onCommit(chain.position());
        ReplicatedState restored = new ReplicatedState(42, GEOMETRY);
        restored.apply(new Batch().wrap(terms.ring().buffer(), GEOMETRY.segmentBytes()));

        assertThat(follower.expiry().inForce()).isEqualTo(first);
        assertThat(restored.expiry().inForce()).isEqualTo(second);
        assertThatThrownBy(() -> leader.expiry().append(appender, first)).hasMessageContaining("cannot follow");
    }

    @Test
    void checkpointKnowsOfAnEpochThatStartsWithThePaddingJustBeforeIt() {
        TermBuffers terms = TermBuffers.create(new UnsafeBuffer(new byte[TermBuffers.regionBytes(4096, 4)]), 4096);
        ReplicatedState leader = new ReplicatedState(42, GEOMETRY);
        Chain chain = new Chain(GEOMETRY);
        int tooLateForAMarker = GEOMETRY.segmentBytes() - Batch.HEADER_BYTES;
        chain.startAt(tooLateForAMarker);
        leader.onBatch(1, 0);

        leader.appendMarker(new Appender(GEOMETRY, terms, chain, leader, () -> 0, 2), 2, (_, _) -> 0);

        ReplicatedState restored = new ReplicatedState(42, GEOMETRY);
        restored.apply(new Batch().wrap(terms.ring().buffer(), GEOMETRY.segmentBytes()));
        assertThat(restored.epochs().through(1, chain.position())).isEqualTo(new LogEnd(1, tooLateForAMarker));
    }

    @Property(tries = 200)
    void twinsMessageHasItsRecordInItsOwnSegment(@ForAll @IntRange(min = 1, max = 200) int payloadBytes) {
        TermBuffers terms = TermBuffers.create(new UnsafeBuffer(new byte[TermBuffers.regionBytes(4096, 4)]), 4096);
        ReplicatedState leader = new ReplicatedState(42, GEOMETRY);
        Chain chain = new Chain(GEOMETRY);
        Appender appender = new Appender(GEOMETRY, terms, chain, leader, () -> 0, 1);
        leader.appendMarker(appender, 1, (_, _) -> 0);
        ClientRecord client = leader.clients().appendFence(appender, 1, 1, 0, 0, 0);
        long position = 0;
        while (position < GEOMETRY.segmentBytes()) {
            leader.clients().appendTwin(appender, client, 1, 1, payloadBytes);
            position = appender.claim(Frame.MESSAGE, 1, client.lastSeq() + 1, payloadBytes);
            leader.clients().onMessage(client, client.lastSeq() + 1, position);
        }
        appender.flush();

        ReplicatedState restored = new ReplicatedState(42, GEOMETRY);
        restored.apply(new Batch().wrap(terms.ring().buffer(), GEOMETRY.segmentBytes()));

        assertThat(restored.clients().get(1).twinOf(client.lastSeq())).isOne();
    }

    @Test
    void positionIsRightOrForgottenAndTheLatestAreRemembered() {
        ReplicatedState replicatedState = new ReplicatedState(42, GEOMETRY);
        ClientRecord client = replicatedState.clients().setHolder(1, 1, new Holder(9, 0, 0, 0));
        for (long seq = 1; seq <= 20_000; seq++) {
            replicatedState.clients().onMessage(client, seq, 8 * seq);
        }

        for (long seq = 1; seq <= 20_000; seq++) {
            assertThat(client.positionOf(seq)).isEqualTo(seq > 20_000 - 8192 ? 8 * seq : ClientRecord.FORGOTTEN);
        }
    }

    /** Few messages and few keys, so that revocations free many IDs. */
    @Property(tries = 300)
    void freeingIdsIsUndoneAndRestoredLikeAllElse(
            @ForAll long seed,
            @ForAll @IntRange(max = 99) int keptPercent,
            @ForAll @IntRange(min = 8, max = 9) int version) {
        History history = new History(seed, true, version);
        List<Long> uncommitted = history.starts.stream()
                .filter(at -> at >= history.leader.commit())
                .toList();
        long cut = uncommitted.get(uncommitted.size() * keptPercent / 100);
        ReplicatedState undone = history.replay(0, Long.MAX_VALUE);
        ReplicatedState restored = history.replay(2L * GEOMETRY.segmentBytes(), cut);
        assertThat(describe(undone, history)).isEqualTo(describe(history.leader, history));

        uncommitted.stream().filter(at -> at >= cut).forEach(at -> undone.undo(history.batchAt(at)));

        ReplicatedState untouched = history.replay(0, cut);
        assertThat(describe(undone, history)).isEqualTo(describe(untouched, history));
        assertThat(describe(restored, history)).isEqualTo(describe(untouched, history));
    }

    @Test
    void revocationFreesTheUnusedIdsOfAnEarlierReleaseUnlessThatWroteIt() {
        TermBuffers terms = TermBuffers.create(new UnsafeBuffer(new byte[TermBuffers.regionBytes(4096, 4)]), 4096);
        ReplicatedState leader = new ReplicatedState(42, GEOMETRY);
        Chain chain = new Chain(GEOMETRY);
        Appender appender = new Appender(GEOMETRY, terms, chain, leader, () -> 1L << 60, 1);
        for (int id = 1; id <= 3; id++) {
            int payload = appender.payloadOffset(appender.claim(Frame.FENCE, id, 1, 32));
            appender.buffer().setMemory(payload, 32, (byte) 1);
        }
        appender.claim(Frame.REVOCATION, 0, 77, 0);
        appender.claim(Frame.MESSAGE, 1, 1, 1);
        appender.flush();
        leader.apply(chain.batch());
        leader.clients().appendFence(appender, 2, -1, 0, 5, 0);
        crowd(leader, appender);
        while (appender.position() < GEOMETRY.segmentBytes()) {
            leader.appendMarker(appender, 1, (_, _) -> 0);
        }
        leader.appendRevocation(appender, 78);
        appender.flush();

        ReplicatedState restored = new ReplicatedState(42, GEOMETRY);
        for (long at = GEOMETRY.segmentBytes(); at < chain.position(); ) {
            Batch batch = new Batch().wrap(terms.ring().buffer(), terms.ring().offset(at));
            restored.apply(batch);
            at = batch.end();
        }
        assertThat(List.of(leader, restored))
                .allMatch(replicatedState -> replicatedState.clients().get(1) != null
                        && replicatedState.clients().get(2) != null
                        && replicatedState.clients().get(3) == null);
    }

    @Test
    void defaultGeometryHoldsAllItsClientsOnceTheyHaveHadMessages() {
        ReplicatedState replicatedState = new ReplicatedState(42, Geometry.of(64 << 20));
        int count = 0;
        while (replicatedState.clients().hasRoom(true)) {
            replicatedState
                    .clients()
                    .onMessage(replicatedState.clients().setHolder(++count, 1, new Holder(-1, 0, 1, 0)), 1, count);
        }

        assertThat(count).isEqualTo(32_768);
    }

    /** The size of a checkpoint is capped, so only restoring shows that nothing was left out. */
    @ParameterizedTest
    @CsvSource({"14, 0", "14, 50", "14, 100", "17, 0", "17, 30", "20, 100", "22, 0", "22, 10", "22, 100"})
    void fullestCheckpointFitsInOneStride(int segmentBits, int percentWithMessages) {
        Geometry geometry = Geometry.of(1 << segmentBits);
        ReplicatedState replicatedState = new ReplicatedState(42, geometry);
        long nowNs = 6_700_000_000L << 28;
        int clients = 0;
        while (replicatedState.clients().hasRoom(true)) {
            int id = ++clients;
            ClientRecord client =
                    replicatedState.clients().setHolder(id, id, new Holder(-id, nowNs - ((long) id << 28), -id, 0));
            if (id % 100 < percentWithMessages) {
                replicatedState.clients().onMessage(client, 1, id);
            }
        }
        int keys = 0;
        while (replicatedState.hasRoomForRevocation(true)) {
            replicatedState.onRevocation(++keys, 0);
        }
        int lastEpoch = 2_000;
        for (int epoch = 1; epoch <= lastEpoch; epoch++) {
            replicatedState.onCommit(8L * epoch);
            replicatedState.onBatch(epoch, 8L * epoch);
        }
        TermBuffers terms = TermBuffers.create(
                new UnsafeBuffer(new byte[TermBuffers.regionBytes(geometry.segmentBytes(), 4)]),
                geometry.segmentBytes());
        Chain chain = new Chain(geometry);
        chain.startAt(geometry.segmentBytes());
        Appender appender = new Appender(geometry, terms, chain, replicatedState, () -> nowNs, lastEpoch);

        appender.claim(Frame.MARKER, 0, 0, 0);
        appender.flush();

        Batch first = new Batch().wrap(terms.ring().buffer(), geometry.segmentBytes());
        assertThat(first.end() - first.position())
                .isBetween(geometry.strideBytes() * 9L / 10, (long) geometry.strideBytes());
        ReplicatedState restored = new ReplicatedState(42, geometry);
        restored.apply(first);
        for (int id = 1; id <= clients; id++) {
            ClientRecord client = restored.clients().get(id);
            boolean hasMessage = id % 100 < percentWithMessages;
            assertThat(new long[] {client.generation, client.token, client.lastSeq, client.beganNs, client.opener})
                    .containsExactly(id, -id, hasMessage ? 1 : 0, nowNs - ((long) id << 28), hasMessage ? 0 : -id);
        }
        assertThat(LongStream.rangeClosed(1, keys)).allMatch(restored::isRevoked);
        assertThat(restored.epochs().checkpointEntries())
                .isEqualTo(replicatedState.epochs().checkpointEntries());
    }

    @Test
    void fullTableKeepsOutEveryShutOutTwinButNotTheSurvivorThroughCheckpointAndTruncation() {
        Geometry geometry = Geometry.of(16 << 10);
        TermBuffers terms =
                TermBuffers.create(new UnsafeBuffer(new byte[TermBuffers.regionBytes(16 << 10, 4)]), 16 << 10);
        ReplicatedState leader = new ReplicatedState(42, geometry);
        Chain chain = new Chain(geometry);
        Appender appender = new Appender(geometry, terms, chain, leader, () -> 0, 1);
        IntStream.rangeClosed(3, 20)
                .forEach(generation ->
                        leader.shutOutTwins().append(appender, new ShutOutTwins.ShutOut(7, generation, 1), 2));
        while (appender.position() <= geometry.segmentBytes()) {
            leader.appendMarker(appender, 1, (_, _) -> 0);
        }
        long tail = chain.position();
        leader.shutOutTwins().append(appender, new ShutOutTwins.ShutOut(7, 2, 1), 21);
        appender.flush();
        ReplicatedState restored = new ReplicatedState(42, geometry);
        IntPredicate mayPublish = generation -> !restored.shutOutTwins().keepsOut(7, generation);

        restored.apply(new Batch().wrap(terms.ring().buffer(), geometry.segmentBytes()));
        restored.apply(new Batch().wrap(terms.ring().buffer(), (int) tail));
        assertThat(IntStream.rangeClosed(1, 21).filter(mayPublish)).containsExactly(21);

        restored.undo(new Batch().wrap(terms.ring().buffer(), (int) tail));
        assertThat(IntStream.rangeClosed(1, 21).filter(mayPublish)).containsExactly(2, 21);
    }

    /** With IDs that no revocation frees. */
    private static void crowd(ReplicatedState leader, Appender appender) {
        for (int id = 100; !leader.clients().isCrowded(); id++) {
            leader.clients().appendFence(appender, id, -1, 0, 0, 0);
        }
    }

    private static List<Object> describe(ReplicatedState replicatedState, History history) {
        List<Object> all = new ArrayList<>(List.of(replicatedState.checkpointBytes()));
        all.add(replicatedState.clients().loggedFreedGeneration());
        all.add(history.everRevoked.stream().filter(replicatedState::isRevoked).toList());
        for (int id = 0; id < CLIENTS; id++) {
            ClientRecord client = replicatedState.clients().get(id);
            all.add(
                    client == null
                            ? "none"
                            : List.of(client.generation(), client.token(), client.lastSeq(), client.hasDeparted()));
            all.add(client == null || client.lastSeq() > 0 ? 0 : client.opener);
        }
        for (int epoch = 0; epoch <= replicatedState.epochs().last(); epoch++) {
            all.add(replicatedState.epochs().through(epoch, Long.MAX_VALUE));
        }
        return all;
    }

    /** Five segments of random messages, fences, departures, revocations and epochs, appended as a leader would. */
    private static final class History {
        final ReplicatedState leader = new ReplicatedState(42, GEOMETRY);
        final List<Long> starts = new ArrayList<>();
        final List<Long> everRevoked = new ArrayList<>();
        private final TermBuffers terms =
                TermBuffers.create(new UnsafeBuffer(new byte[TermBuffers.regionBytes(4096, 8)]), 4096);

        private final boolean freesIds;
        private long firstLiveKey = 1;

        History(long seed) {
            this(seed, false, 8);
        }

        History(long seed, boolean freesIds, int version) {
            this.freesIds = freesIds;
            SplittableRandom random = new SplittableRandom(seed);
            Chain chain = new Chain(GEOMETRY);
            if (freesIds) {
                leader.version().found(version);
            }
            for (int epoch = 1; chain.position() < 5L * GEOMETRY.segmentBytes(); epoch += 1 + random.nextInt(2)) {
                Appender appender = new Appender(GEOMETRY, terms, chain, leader, () -> 0, epoch);
                leader.appendMarker(appender, epoch, (_, _) -> 0);
                if (freesIds) {
                    crowd(leader, appender);
                }
                // Few enough epochs for a checkpoint of this size to hold them all.
                for (int i = 0; i < 130; i++) {
                    append(appender, random);
                }
                appender.flush();
            }
            for (long at = 0; at < chain.position(); at = batchAt(at).end()) {
                starts.add(at);
            }
        }

        Batch batchAt(long position) {
            return new Batch().wrap(terms.ring().buffer(), terms.ring().offset(position));
        }

        ReplicatedState replay(long from, long to) {
            ReplicatedState replicatedState = new ReplicatedState(42, GEOMETRY);
            replicatedState.clear(from);
            starts.stream().filter(at -> at >= from && at < to).forEach(at -> replicatedState.apply(batchAt(at)));
            return replicatedState;
        }

        private void appendToFree(Appender appender, SplittableRandom random, int id) {
            ClientRecord client = leader.clients().get(id);
            int dice = random.nextInt(100);
            if (dice < 3 && leader.hasRoomForRevocation(true)) {
                leader.appendRevocation(appender, firstLiveKey);
                everRevoked.add(firstLiveKey++);
            } else if (dice < 4 && client != null) {
                long seq = client.lastSeq() + 1;
                leader.clients().onMessage(client, seq, appender.claim(Frame.MESSAGE, id, seq, 1));
            } else if (dice < 10 && !leader.clients().isBeingFreed(id)) {
                leader.clients()
                        .appendFence(appender, id, random.nextLong(), 0, firstLiveKey + random.nextInt(8) / 7, 0);
            } else {
                appender.claim(Frame.MARKER, 0, 0, 48);
            }
        }

        private void append(Appender appender, SplittableRandom random) {
            int id = random.nextInt(CLIENTS);
            ClientRecord client = leader.clients().get(id);
            int dice = random.nextInt(100);
            long word = random.nextLong();
            if (dice < 20) {
                appender.flush();
                if (freesIds && appender.position() < 3L * GEOMETRY.segmentBytes()) {
                    leader.onCommit(appender.position());
                    leader.appendMarker(appender, leader.epochs().last(), (_, _) -> 0);
                }
            } else if (freesIds) {
                appendToFree(appender, random, id);
            } else if (dice < 22 && leader.hasRoomForRevocation(true)) {
                leader.appendRevocation(appender, word);
                everRevoked.add(word);
            } else if (dice < 30) {
                leader.clients().appendFence(appender, id, word, 0, 1, 0);
            } else if (dice < 42 && client != null && !client.hasDeparted()) {
                Departures.append(appender, client, word < 0);
            } else if (client != null) {
                long seq = client.lastSeq() + 1;
                leader.clients().onMessage(client, seq, appender.claim(Frame.MESSAGE, id, seq, 1 + random.nextInt(40)));
            }
        }
    }
}
