package io.kestrel.cli.doctor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.cli.cluster.Diagnosis.Level;
import io.kestrel.client.os.Endpoint;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AddressCheckTest {
    private static final String OWN = "10.0.0.1";

    @Test
    void nodeOnLoopbackIsRefusedOnlyIfAnotherNodeIsOnAnotherHost() {
        AddressCheck spread = check("127.0.1.1", "10.0.0.2", "10.0.0.3");

        assertThatThrownBy(spread.ofNode(0)::require).hasMessageContainingAll("127.0.1.1", "loopback", "/etc/hosts");
        assertThat(spread.ofAllNodes().level()).isEqualTo(Level.FAIL);
        assertThat(check("127.0.1.1", "127.0.0.1", OWN).ofAllNodes().level()).isEqualTo(Level.OK);
    }

    @Test
    void relayMayAskForLoopbackButNotGetItThroughItsHostsName() {
        AddressCheck check = check(OWN, "10.0.0.2", "10.0.0.3");

        assertThat(Stream.of("127.0.0.1", "localhost", "rack7"))
                .map(host -> check.ofRelay(new Endpoint(host, 7400), address("127.0.0.1"))
                        .level())
                .containsExactly(Level.OK, Level.OK, Level.FAIL);
    }

    @Test
    void nodesWhoseNamesShareAnAddressAreWarnedOfAndMayStart() {
        assertThat(check(OWN, "10.0.0.2", OWN).ofNode(0)).satisfies(diagnosis -> {
            assertThat(diagnosis.level()).isEqualTo(Level.WARN);
            assertThat(diagnosis.seen()).contains("nodes 0 and 2 would share ports");
        });
    }

    @Test
    void multicastAndBroadcastAddressesAreRefused() {
        assertThat(Stream.of(0, 1, 2))
                .map(id -> check(OWN, "239.1.1.1", "255.255.255.255").ofNode(id).level())
                .containsExactly(Level.OK, Level.FAIL, Level.FAIL);
    }

    private static AddressCheck check(String... hosts) {
        return new AddressCheck(Stream.of(hosts).map(AddressCheckTest::address).toList(), at -> at == address(OWN));
    }

    private static long address(String host) {
        return new Endpoint(host, 7400).resolve();
    }
}
