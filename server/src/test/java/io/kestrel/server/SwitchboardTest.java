package io.kestrel.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Settings;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Host;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A subscriber and a peer each replay as much as they may, for one second of made-up time. */
class SwitchboardTest {
    private static final Grant PEER = new Grant(0, Grant.Role.NODE, 0, 0);
    private static final Grant SUBSCRIBER = new Grant(1, Grant.Role.SUBSCRIBE, 0, 0);
    private static final Settings SETTINGS = Settings.defaults(2);
    private static final Host HOST = new Host(() -> 0, () -> 0, new SplittableRandom(1), null, null);
    private static final long RATE = SETTINGS.replayBytesPerSecond();
    private static final int TURN_BYTES = 62_000;

    private final Switchboard switchboard = new Switchboard(HOST, SETTINGS, List.of(1L));
    private long toPeer;
    private long toSubscriber;

    @Test
    void onAFollowerEachHasTheWholeRate() {
        replay(false);
        assertThat(List.of(toPeer, toSubscriber))
                .allSatisfy(it -> assertThat(it).isBetween(RATE, RATE + RATE / 100));
    }

    @Test
    void onTheLeaderTheSubscriberGivesWayButStillMoves() {
        replay(true);
        assertThat(toPeer).isGreaterThanOrEqualTo(RATE);
        assertThat(toSubscriber).isBetween(RATE / 64, RATE / 16);
    }

    @Test
    void newReaderPassesOverABusyFeedUnlessAllAreBusy() {
        Switchboard ofTwo = new Switchboard(HOST, SETTINGS, List.of(1L, 2L));
        assertThat(ofTwo.assignPort()).isEqualTo(1);
        ofTwo.setBusy(1, true);
        assertThat(ofTwo.assignPort()).isEqualTo(2);
        ofTwo.setBusy(2, true);
        assertThat(IntStream.range(0, 128).map(_ -> ofTwo.assignPort()).filter(port -> port == 1))
                .hasSize(64);
    }

    private void replay(boolean leads) {
        for (long nowNs = 0; nowNs < 1_000_000_000; nowNs += 10_000) {
            toPeer += takeTurn(PEER, leads, nowNs);
            toSubscriber += takeTurn(SUBSCRIBER, leads, nowNs);
        }
    }

    private int takeTurn(Grant grant, boolean leads, long nowNs) {
        int bytes = switchboard.mayReplay(grant, nowNs) ? TURN_BYTES : 0;
        switchboard.onReplayed(grant, bytes, leads, nowNs);
        return bytes;
    }
}
