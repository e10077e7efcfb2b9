package io.kestrel.service;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.os.ClusterFile;
import io.kestrel.client.os.KeyFile;
import io.kestrel.transport.Address;
import io.kestrel.transport.Key;
import io.kestrel.transport.Network;
import io.kestrel.transport.Socket;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ServiceRunnerTest {
    private static final int FORMER_IP = 0x7F000002;

    @TempDir
    Path folder;

    @Test
    void copyFollowsAHostNameThatOnlyItsOutputsClusterHas() {
        Path key = folder.resolve("key");
        KeyFile.write(key, Key.found(1, new SplittableRandom(1)));
        ServiceCopy.Setup setup = ServiceRunner.builder(clusterOn("127.0.0.1"), key, 900, folder)
                .outputsTo(clusterOn("localhost"), key)
                .setup();
        int name = Address.nameNumber(setup.outputs().cluster().nodes().getFirst());

        try (Network network = setup.inputs().host().networks().get()) {
            Socket socket = network.open(0);
            socket.send(
                    Address.named(name, FORMER_IP, Address.port(socket.address())),
                    new UnsafeBuffer(new byte[1]),
                    0,
                    1);
            socket.flush();
            network.await(TimeUnit.SECONDS.toNanos(10));

            assertThat(socket.receive((_, _, _, _) -> {})).isOne();
        }
    }

    private Path clusterOn(String host) {
        Path file = folder.resolve(host + ".toml");
        ClusterFile.write(file, 1, List.of(host + ":7000", host + ":7100", host + ":7200"), List.of(), Map.of());
        return file;
    }
}
