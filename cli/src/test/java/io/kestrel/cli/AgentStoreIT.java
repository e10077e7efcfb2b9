package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.archive.cold.Index;
import io.kestrel.archive.cold.Store;
import io.kestrel.s3.AgentStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@OneAtATime
class AgentStoreIT {
    @Test
    void agentUsesTheNodesTemporaryFolder(@TempDir Path folder, @TempDir Path temporary) throws IOException {
        String usual = System.setProperty("java.io.tmpdir", temporary.toString());
        try (S3Proxy s3 = new S3Proxy(folder);
                Store store = new AgentStore("s3://archive/orders", s3.endpoint())) {
            store.delete("0/object");

            assertThat(temporary).isDirectoryContaining("glob:**/kestrel-s3-*");
        } finally {
            System.setProperty("java.io.tmpdir", usual);
        }
    }

    @Test
    void unlockedSegmentIsDeletedAndThenDeletedAgainWithoutAnError(@TempDir Path folder) throws IOException {
        String name = Index.name(0);
        try (S3Proxy s3 = new S3Proxy(folder);
                Store store = new AgentStore("s3://archive/orders", s3.endpoint())) {
            store.put(name, new UnsafeBuffer(ByteBuffer.allocateDirect(3)), 3);
            assertThat(store.list(9)).containsExactly(name);

            store.delete(name);
            store.delete(name);

            assertThat(store.list(9)).isEmpty();
        }
    }

    @Test
    void agentThatIsKilledLeavesNoFolder(@TempDir Path folder) throws IOException, ReflectiveOperationException {
        Path socket;
        try (S3Proxy s3 = new S3Proxy(folder);
                Store store = new AgentStore("s3://archive/orders", s3.endpoint())) {
            store.delete("0/object");
            socket = (Path) field(store, "socket");

            ((Process) field(store, "agent")).destroyForcibly().onExit().join();
        }

        assertThat(socket.getParent()).doesNotExist();
    }

    @Test
    void storeIsReachedAgainAfterItsSocketIsSweptAway(@TempDir Path folder)
            throws IOException, ReflectiveOperationException {
        try (S3Proxy s3 = new S3Proxy(folder);
                Store store = new AgentStore("s3://archive/orders", s3.endpoint())) {
            UnsafeBuffer bytes = new UnsafeBuffer(ByteBuffer.allocateDirect(8));
            store.put("0/object", bytes, 8);

            Files.delete((Path) field(store, "socket"));

            assertThat(CompletableFuture.supplyAsync(() -> store.get("0/object", 0, bytes, 8))
                            .join())
                    .as("what a thread that had not yet connected gets")
                    .isEqualTo(8);
        }
    }

    /** Other clusters on this host have agents too, so only the store can say which is its own. */
    private static Object field(Store store, String name) throws ReflectiveOperationException {
        var field = AgentStore.class.getDeclaredField(name);
        field.setAccessible(true);
        return field.get(store);
    }
}
