package io.kestrel.chost;

import static io.kestrel.transport.HolderQuery.Kind.GATEWAY;
import static io.kestrel.transport.HolderQuery.Kind.NOBODY;
import static io.kestrel.transport.HolderQuery.Kind.RESUMED_GATEWAY;
import static io.kestrel.transport.HolderQuery.Kind.TWINS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.kestrel.client.Holder;
import io.kestrel.transport.HolderQuery;
import org.junit.jupiter.api.Test;

class ResumptionTest {
    private static final Holder SAVED = holder(GATEWAY, 5, 77, 100);
    private static final Holder SAVED_TWIN = holder(TWINS, 5, 0, 100);

    @Test
    void resumeThatADyingRelayCouldNotReportIsStillTheSameGateway() {
        assertThat(Resumption.expected(SAVED, holder(RESUMED_GATEWAY, 6, 77, 120)))
                .isEqualTo(holder(RESUMED_GATEWAY, 6, 77, 100));
    }

    @Test
    void successorIsNeverDisplacedWhetherOrNotItHasResumedOrHasTheSameCodeByChance() {
        assertThat(endOf(SAVED, holder(GATEWAY, 6, 78, 100))).isEqualTo(Cause.FENCED);
        assertThat(endOf(SAVED, holder(RESUMED_GATEWAY, 7, 78, 100))).isEqualTo(Cause.FENCED);
        assertThat(endOf(SAVED, holder(GATEWAY, 7, 77, 100))).isEqualTo(Cause.FENCED);
        assertThat(endOf(SAVED, holder(RESUMED_GATEWAY, 7, 77, 100))).isEqualTo(Cause.FENCED);
        assertThat(endOf(SAVED, holder(TWINS, 6, 0, 100))).isEqualTo(Cause.FENCED);
    }

    @Test
    void twinRejoinsOnlyTwins() {
        assertThat(Resumption.expected(SAVED_TWIN, holder(TWINS, 9, 0, 150))).isEqualTo(holder(TWINS, 9, 0, 100));
        assertThat(endOf(SAVED_TWIN, holder(GATEWAY, 5, 0, 100))).isEqualTo(Cause.FENCED);
        assertThat(endOf(SAVED_TWIN, holder(RESUMED_GATEWAY, 7, 0, 100))).isEqualTo(Cause.FENCED);
    }

    @Test
    void clusterThatLacksWhatWasAcknowledgedEndsTheGatewayAsLost() {
        assertThat(endOf(SAVED, new Holder(1, GATEWAY, 4096, 5, 77, 100, 0, false)))
                .isEqualTo(Cause.LOST);
        assertThat(endOf(SAVED, holder(NOBODY, 0, 0, 0))).isEqualTo(Cause.LOST);
        assertThat(endOf(SAVED, holder(GATEWAY, 4, 76, 60))).isEqualTo(Cause.LOST);
        assertThat(endOf(SAVED, holder(GATEWAY, 5, 77, 99))).isEqualTo(Cause.LOST);
        assertThat(endOf(SAVED, holder(GATEWAY, 4, 77, 100))).isEqualTo(Cause.LOST);
    }

    @Test
    void gatewayWithoutMessagesWhoseIdIsGoneIsToldToOpenAgain() {
        assertThat(endOf(holder(GATEWAY, 1, 77, 0), holder(NOBODY, 0, 0, 0))).isEqualTo(Cause.OPEN_AGAIN);
        assertThat(endOf(holder(GATEWAY, 2, 77, 0), holder(GATEWAY, 1, 77, 0))).isEqualTo(Cause.OPEN_AGAIN);
    }

    @Test
    void gatewayFromBeforeTheRaiseIsResumedAsSuchThoughItsHolderIsAskedForAfterwards() {
        Holder early = new Holder(1, GATEWAY, 0, 1, 77, 0, 0, true);

        assertThat(Resumption.expected(early, holder(GATEWAY, 1, 77, 0))).isEqualTo(early);
    }

    private static Cause endOf(Holder saved, Holder present) {
        return catchThrowableOfType(Ending.class, () -> Resumption.expected(saved, present)).why;
    }

    private static Holder holder(HolderQuery.Kind kind, int generation, int resumeCode, long lastSequenced) {
        return new Holder(1, kind, 0, generation, resumeCode, lastSequenced, 0, false);
    }
}
