package io.kestrel.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.transport.Host;
import io.kestrel.transport.Network;
import io.kestrel.transport.Socket;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Set;
import org.junit.jupiter.api.Test;

class GatewayWorkerTest {
    private static final class WithoutDescriptors implements Network {
        boolean isClosed;

        @Override
        public Socket open(long address) {
            throw new UncheckedIOException(new IOException("Too many open files"));
        }

        @Override
        public void select() {}

        @Override
        public void await(long timeoutNs) {}

        @Override
        public void wake() {}

        @Override
        public void close() {
            isClosed = true;
        }
    }

    @Test
    void networkIsClosedIfNoSocketCanBeOpened() {
        WithoutDescriptors network = new WithoutDescriptors();
        Host host = new Host(System::nanoTime, System::nanoTime, null, null, () -> network);

        assertThatThrownBy(() -> new GatewayWorker(host, null, null, Kestrel.Options.DEFAULTS, Set.of()))
                .hasMessageContaining("Too many open files");

        assertThat(network.isClosed).isTrue();
    }
}
