package io.kestrel.bench;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Cluster;
import io.kestrel.client.Settings;
import io.kestrel.client.Via;
import io.kestrel.transport.Address;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Two subscribers, each in a process and behind a relay of its own. The first relay is the one to die, and the last process the one to freeze. */
class SeatingTest {
    private static final long SECOND_NS = 1_000_000_000;
    private static final int BEHIND_FIRST_RELAY = 0;
    private static final int FROZEN = 1;

    @Test
    void faultExcusesItsOwnVictimsUntilTheyAreLevel() {
        assertThat(undisturbedFalls("10s:pause-readers:2s", FROZEN, 12, 14)).isZero();
        assertThat(undisturbedFalls("10s:kill-relay:0s", BEHIND_FIRST_RELAY, 11))
                .isZero();
    }

    @Test
    void faultExcusesNobodyElse() {
        assertThat(undisturbedFalls("10s:pause-readers:2s", BEHIND_FIRST_RELAY, 12))
                .isOne();
        assertThat(undisturbedFalls("10s:kill-leader", FROZEN, 12)).isOne();
    }

    @Test
    void faultExcusesNoFallBeforeItStrikes() {
        assertThat(undisturbedFalls("10s:pause-readers:2s", FROZEN, -3, 9, 12)).isEqualTo(2);
    }

    @Test
    void faultExcusesNoFallAfterItsVictimsAreLevel() {
        assertThat(undisturbedFalls("10s:kill-relay:0s", BEHIND_FIRST_RELAY, 11, 45))
                .isOne();
    }

    @Test
    void relayThatStaysDeadExcusesItsReadersToTheEnd() {
        assertThat(undisturbedFalls("10s:kill-relay", BEHIND_FIRST_RELAY, 9, 45))
                .isOne();
    }

    /** The fault's victims are level after five seconds. */
    private static long undisturbedFalls(String faultText, int subscriber, int... fellAtSeconds) {
        Fault fault = Fault.parse(faultText);
        Plan plan = new Plan(
                new Plan.Own(3, new Plan.Relays(2, 2, 1, 0), null, null, Map.of(), null),
                new Plan.Load(new PoissonTraffic(1000, 1, 120, 0, 60 * SECOND_NS), 1, Via.UDP, 1, false),
                new Plan.Audience(
                        2, Via.SHM, Plan.Sources.LEAVES, new Plan.Interests(2, 0, false), new Plan.Housing(2, 2, 0, 0)),
                List.of(fault));
        Cluster cluster = new Cluster(1, addresses(1000, 2000, 3000), addresses(4000, 5000), Settings.defaults(3));
        Seating seating = new Seating(plan, cluster, 0, 1);
        Seating.Place place = seating.rows.get(subscriber).places().getFirst();
        List<Long> fellNs = Arrays.stream(fellAtSeconds)
                .mapToObj(seconds -> seconds * SECOND_NS)
                .toList();
        return seating.undisturbedFalls(
                List.of(new Receipt(place, 0, 0, 0, 0, null, fellNs, 0)),
                List.of(new Saboteur.Strike(
                        fault, fault.atNs(), fault.atNs() + 5 * SECOND_NS, -1, Saboteur.Sequel.NONE)));
    }

    private static List<Long> addresses(int... ports) {
        return Arrays.stream(ports)
                .mapToObj(port -> Address.parse("127.0.0.1:" + port))
                .toList();
    }
}
