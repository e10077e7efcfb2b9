package io.kestrel.s3;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.util.concurrent.ThreadFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class AgentTest {
    /** The listener is left open, as an agent ends its process when that fails. */
    @Test
    @Timeout(30)
    void callThatGetsNoThreadFailsAndTheNextIsAccepted(@TempDir Path folder) throws IOException {
        UnixDomainSocketAddress address = UnixDomainSocketAddress.of(folder.resolve("socket"));
        ServerSocketChannel server =
                ServerSocketChannel.open(StandardProtocolFamily.UNIX).bind(address);
        ThreadFactory none = _ -> {
            throw new OutOfMemoryError("unable to create native thread");
        };
        Thread.ofPlatform().daemon().start(() -> Agent.accept(server, null, none));

        for (int call = 0; call < 2; call++) {
            try (SocketChannel channel = SocketChannel.open(address)) {
                assertThat(channel.read(ByteBuffer.allocate(1))).isNegative();
            }
        }
    }
}
