package io.kestrel.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.kestrel.archive.cold.Store;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.time.Duration;
import java.util.Properties;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntUnaryOperator;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** No call waits for ever, here against an HTTPS server on loopback. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class StalledCallTest {
    /** More than the sockets' buffers hold. */
    private static final int OBJECT_BYTES = 32 << 20;

    private static final Duration SILENCE = Duration.ofSeconds(3);
    private static final String PASSWORD = "secret";

    private final Properties usualProperties =
            (Properties) System.getProperties().clone();
    private final AtomicInteger uploads = new AtomicInteger();

    @TempDir
    Path folder;

    private volatile int stalledUploads;
    private volatile long storedBytes;
    private HttpsServer server;

    @BeforeEach
    void start() throws Exception {
        Path keys = folder.resolve("keys");
        new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "keytool")
                                .toString(),
                        "-genkeypair",
                        "-keyalg",
                        "EC",
                        "-dname",
                        "CN=store",
                        "-ext",
                        "san=ip:127.0.0.1",
                        "-storepass",
                        PASSWORD,
                        "-keystore",
                        keys.toString())
                .start()
                .waitFor();
        KeyManagerFactory managers = KeyManagerFactory.getInstance("PKIX");
        managers.init(KeyStore.getInstance(keys.toFile(), PASSWORD.toCharArray()), PASSWORD.toCharArray());
        SSLContext tls = SSLContext.getInstance("TLS");
        tls.init(managers.getKeyManagers(), null, null);
        server = HttpsServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", this::answer);
        server.setHttpsConfigurator(new HttpsConfigurator(tls));
        server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
        server.start();
        System.setProperty("javax.net.ssl.trustStore", keys.toString());
        System.setProperty("javax.net.ssl.trustStorePassword", PASSWORD);
        System.setProperty("aws.accessKeyId", "test");
        System.setProperty("aws.secretAccessKey", "test");
    }

    @AfterEach
    void stop() {
        System.setProperties(usualProperties);
        server.stop(0);
    }

    @Test
    void uploadThatTheServerStopsReadingIsAbortedAndSentAgain() {
        stalledUploads = 1;

        upload(IntUnaryOperator.identity());

        assertThat(uploads).hasValue(2);
        assertThat(storedBytes).isEqualTo(OBJECT_BYTES);
    }

    @Test
    void uploadThatWaitsForItsPacerIsNotAborted() {
        upload(_ -> {
            LockSupport.parkNanos(SILENCE.toNanos() * 3 / 2);
            return OBJECT_BYTES;
        });

        assertThat(uploads).hasValue(1);
        assertThat(storedBytes).isEqualTo(OBJECT_BYTES);
    }

    @Test
    void nodesCallFailsIfItsCredentialProcessHangs() throws IOException {
        Path config = Files.writeString(folder.resolve("config"), "[profile hung]\ncredential_process = sleep 100\n");
        System.setProperty("aws.configFile", config.toString());

        try (Store store = new AgentStore("s3://bucket", endpoint(), "hung", Duration.ofSeconds(5))) {
            assertThatThrownBy(() -> store.delete("scratch"))
                    .hasMessageContaining("the process that runs the S3 client");
        }
    }

    private void upload(IntUnaryOperator pacer) {
        try (Store store = new S3Store("s3://bucket", endpoint(), "", () -> pacer, SILENCE)) {
            store.put("object", new UnsafeBuffer(new byte[OBJECT_BYTES]), OBJECT_BYTES);
        }
    }

    private String endpoint() {
        return "https://127.0.0.1:" + server.getAddress().getPort();
    }

    private void answer(HttpExchange call) throws IOException {
        if (uploads.incrementAndGet() > stalledUploads) {
            storedBytes = call.getRequestBody().transferTo(OutputStream.nullOutputStream());
            call.sendResponseHeaders(200, -1);
            call.close();
        }
    }
}
