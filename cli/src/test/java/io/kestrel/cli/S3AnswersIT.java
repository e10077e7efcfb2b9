package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.archive.cold.Store;
import io.kestrel.s3.AgentStore;
import io.kestrel.s3.S3Store;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The S3 client, against a server that gives one fixed answer and hangs up. */
@OneAtATime
class S3AnswersIT {
    private final List<String> requestLines = new CopyOnWriteArrayList<>();

    @ParameterizedTest
    @ValueSource(
            strings = {
                "HTTP/1.1 200 OK\r\nServ",
                "HTTP/1.1 200 OK\r\nContent-Length: 17\r\n\r\n<html>busy</html>",
                "HTTP/1.1 206 Partial Content\r\nContent-Range: bytes 0-99/100\r\nContent-Le"
            })
    void answerThatIsBrokenOrNotTheStoresIsAnErrorAndNoAbsence(String answer) throws IOException {
        try (ServerSocket server = serve(answer);
                Store store = new S3Store("s3://archive/orders", "http://127.0.0.1:" + server.getLocalPort())) {
            UnsafeBuffer bytes = new UnsafeBuffer(ByteBuffer.allocateDirect(100));

            assertThatThrownBy(() -> store.get("0/object", 0, bytes, 100)).isInstanceOf(UncheckedIOException.class);
            assertThatThrownBy(() -> store.list(10)).isInstanceOf(UncheckedIOException.class);
        }
    }

    @Test
    void credentialsThatAreGivenAsPropertiesReachANodesClient() throws IOException {
        System.setProperty("aws.accessKeyId", "given-as-a-property");
        System.setProperty("aws.secretAccessKey", "secret");
        try (ServerSocket server = serve("HTTP/1.1 204 No Content\r\n\r\n");
                Store store = new AgentStore("s3://archive/orders", "http://127.0.0.1:" + server.getLocalPort())) {
            store.delete("0/object");

            assertThat(requestLines).anyMatch(line -> line.contains("Credential=given-as-a-property"));
        } finally {
            System.clearProperty("aws.accessKeyId");
            System.clearProperty("aws.secretAccessKey");
        }
    }

    @Test
    void socksProxyThatIsGivenAsPropertiesReachesANodesClient() throws IOException {
        String endpoint = "cold_endpoint=http://127.0.0.1:" + ProcessCluster.freePorts(1);
        try (ServerSocket proxy = new ServerSocket(0, 8, InetAddress.getLoopbackAddress());
                ProcessCluster cluster = ProcessCluster.planned(3, "cold_store=s3://archive/orders", endpoint)) {
            ProcessBuilder node = Run.launcher("node", "--cluster", cluster.file, "--id=0", "--data", cluster.data(0));
            // Without the last, the JDK takes no proxy to loopback.
            String properties = " -DsocksProxyHost=127.0.0.1 -DsocksProxyPort=%d -Dhttp.nonProxyHosts="
                    .formatted(proxy.getLocalPort());
            node.environment().merge("KESTREL_JAVA_OPTS", properties, String::concat);
            proxy.setSoTimeout((int) Run.PATIENCE.toMillis());

            try (Run _ = new Run(cluster.folder, node);
                    Socket client = proxy.accept()) {
                assertThat(client.getInputStream().read())
                        .as("the SOCKS version")
                        .isEqualTo(5);
            }
        }
    }

    @Test
    void regionOfTheProfileIsUsedWithAnEndpointToo(@TempDir Path folder) throws IOException {
        Path config = Files.writeString(folder.resolve("config"), "[default]\nregion = eu-north-1\n");

        assertThat(firstRequestOfANodeWith("AWS_CONFIG_FILE", config.toString()))
                .contains("/eu-north-1/s3/");
    }

    @Test
    void debuggersPortInTheNodesEnvironmentDoesNotKeepItsClientFromStarting() throws IOException {
        String debugger = "-agentlib:jdwp=transport=dt_socket,server=y,suspend=n,address=127.0.0.1:"
                + ProcessCluster.freePorts(1);

        assertThat(firstRequestOfANodeWith("JAVA_TOOL_OPTIONS", debugger)).contains("/s3/");
    }

    /** Its Authorization header. */
    private String firstRequestOfANodeWith(String variable, String value) throws IOException {
        try (ServerSocket server = serve("HTTP/1.1 503 Busy\r\nContent-Length: 0\r\n\r\n");
                ProcessCluster cluster = ProcessCluster.planned(
                        3,
                        "cold_store=s3://archive/orders",
                        "cold_endpoint=http://127.0.0.1:" + server.getLocalPort())) {
            ProcessBuilder node = Run.launcher("node", "--cluster", cluster.file, "--id=0", "--data", cluster.data(0));
            node.environment().keySet().removeAll(List.of("AWS_REGION", "AWS_PROFILE"));
            node.environment().put(variable, value);
            Predicate<String> isSignature = line -> line.contains("Credential=");
            try (Run _ = new Run(cluster.folder, node)) {
                Run.until("a request", () -> requestLines.stream().anyMatch(isSignature));
            }
            return requestLines.stream().filter(isSignature).findFirst().orElseThrow();
        }
    }

    private ServerSocket serve(String answer) throws IOException {
        ServerSocket server = new ServerSocket(0, 8, InetAddress.getLoopbackAddress());
        Thread.ofPlatform().daemon().start(() -> {
            while (!server.isClosed()) {
                try (Socket client = server.accept()) {
                    new BufferedReader(new InputStreamReader(client.getInputStream(), StandardCharsets.US_ASCII))
                            .lines()
                            .takeWhile(line -> !line.isEmpty())
                            .forEach(requestLines::add);
                    client.getOutputStream().write(answer.getBytes(StandardCharsets.US_ASCII));
                } catch (IOException | UncheckedIOException _) {
                    // The test is over, or the client has hung up.
                }
            }
        });
        return server;
    }
}
