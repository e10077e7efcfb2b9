package io.kestrel.checks;

import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Connection;
import io.kestrel.client.Holder;
import io.kestrel.client.Outcome;
import io.kestrel.client.PlainClient;
import io.kestrel.client.PlainClient.Caller;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Host;
import io.kestrel.transport.Impairment;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Until version 9, a client ID that a revocation has freed counts its generations from 1 again. */
class ResumeAcrossTheRaiseTest {
    private final Rig rig = new Rig(Rig.settings(Long.MAX_VALUE, 16, Rig.SEGMENT_BYTES, 1 << 30).toBuilder()
            .impairment(Impairment.foundingAt(8))
            .build());
    private final Desk first = new Desk(rig, SECOND);
    private final Desk second = new Desk(rig, SECOND);
    private final Caller early = first.awaitOpen(first.client.gateway(1));

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void holderOfAnIdThatWasFreedFencesNoLaterOneOfItsGenerationAndCode(boolean laterHasPublished) {
        Holder saved = early.holder();
        PlainClient crowd =
                new PlainClient(rig.outside.start("crowd"), rig.cluster, rig.key(Grant.Role.PUBLISH, 10, 999), SECOND);
        IntStream.range(10, 110).mapToObj(crowd::gateway).toList().forEach(first::awaitOpen);
        rig.revoke(first.key);
        Caller later = second.awaitOpen(second.client.gateway(1));
        assertThat(later.holder().generation()).isEqualTo(saved.generation());
        rig.raiseVersion();
        if (laterHasPublished) {
            second.publish(later, "one");
        }
        // As happens by chance once in 524,288 times.
        Holder alike = new Holder(
                1, saved.kind(), saved.history(), saved.generation(), later.resumeCode(), 0, 0, saved.predatesRaise());

        Desk third = new Desk(rig, SECOND);
        assertThat(third.publish(third.client.resume(alike), "stale"))
                .isInstanceOfSatisfying(
                        Outcome.Refused.class, no -> assertThat(no.reason()).contains("may have freed"));
        assertThat(second.publish(later, "fresh")).isInstanceOf(Outcome.Sequenced.class);
    }

    @Test
    void holderResumesAfterTheRaiseIfNoKeyHasBeenRevoked() {
        rig.raiseVersion();

        requireResumed(early.holder());
    }

    @Test
    void holderThatHadAMessageResumesAfterTheRaise() {
        first.publish(early, "one");
        rig.revoke(first.key);
        rig.raiseVersion();

        requireResumed(early.holder());
    }

    @Test
    void holderResumesWithANewKeyBeforeTheRaise() {
        rig.revoke(first.key);

        requireResumed(early.holder());
    }

    @Test
    void holderThatOpenedAfterTheRaiseResumesWithANewKey() {
        rig.raiseVersion();
        Holder saved = first.awaitOpen(first.client.gateway(1)).holder();
        rig.revoke(first.key);

        requireResumed(saved);
    }

    /** A SoupBinTCP relay resumes so. */
    @Test
    void holderThatIsAskedForAfterTheRaiseResumesWithANewKey() {
        assertThat(askForHolder().predatesRaise()).isTrue();
        rig.revoke(first.key);
        rig.raiseVersion();

        requireResumed(askForHolder());
    }

    private Holder askForHolder() {
        Host host = rig.outside.start("asker").host();
        Connection connection =
                new Connection(host, host.networks().get(), rig.cluster, second.key, Connection.Options.DEFAULTS);
        CompletableFuture<Holder> holder = connection.askHolder(1);
        rig.await("the holder is told", () -> connection.poll() >= 0 && holder.isDone());
        return holder.join();
    }

    private void requireResumed(Holder holder) {
        assertThat(second.publish(second.client.resume(holder), "resumed")).isInstanceOf(Outcome.Sequenced.class);
    }
}
