package io.kestrel.examples.venue;

import static org.assertj.core.api.Assertions.assertThat;

import org.apache.mina.core.session.DummySession;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class FixConnectionTest {
    @Test
    @Timeout(30)
    void fullQueueStopsItsOwnSocketAndNotTheThreadThatOthersShare() {
        FixConnection connection = new FixConnection(new DummySession());
        for (int i = 0; i < 20_000; i++) {
            connection.add("order");
        }
        connection.readOnIfEmpty();
        assertThat(connection.socket.isReadSuspended()).isTrue();

        connection.arrivals.clear();
        connection.readOnIfEmpty();

        assertThat(connection.socket.isReadSuspended()).isFalse();
    }
}
