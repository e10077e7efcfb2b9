package io.kestrel.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.kestrel.archive.cold.Index;
import io.kestrel.archive.cold.Store;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URLDecoder;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The S3 client, against a small server that lists in any order, keeps versions, and locks objects. */
class S3StoreTest {
    private static final int KEYS_PER_PAGE = 3;
    private static final String INDEX = Index.name(0);
    private static final String HOLD = "x-amz-object-lock-legal-hold";
    private static final String RETAINED = "x-amz-object-lock-retain-until-date";

    /** The lock headers of each object, by its name. */
    private final NavigableMap<String, Map<String, String>> objects = new ConcurrentSkipListMap<>();

    private volatile Comparator<String> order = Comparator.naturalOrder();
    private volatile boolean showsLocks = true;
    private HttpServer server;
    private Store store;

    @BeforeEach
    void start() throws IOException {
        System.setProperty("aws.accessKeyId", "test");
        System.setProperty("aws.secretAccessKey", "test");
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", this::answer);
        server.start();
        store = new S3Store(
                "s3://bucket", "http://127.0.0.1:" + server.getAddress().getPort());
    }

    @AfterEach
    void stop() {
        store.close();
        server.stop(0);
        System.clearProperty("aws.accessKeyId");
        System.clearProperty("aws.secretAccessKey");
    }

    /** In the last order every page ascends, so only the whole listing shows that it is unsorted. */
    static Stream<Comparator<String>> orders() {
        return Stream.of(
                Comparator.naturalOrder(),
                Comparator.reverseOrder(),
                Comparator.comparing(name -> Integer.reverse(name.hashCode())),
                Comparator.comparing((String name) -> name.substring(0, 7)).reversed());
    }

    @ParameterizedTest
    @MethodSource("orders")
    void listingGivesTheFirstNamesWhateverTheServersOrder(Comparator<String> serversOrder) {
        List<String> names =
                LongStream.range(0, 20).mapToObj(i -> Index.name(i << 34)).toList();
        names.forEach(name -> objects.put(name, Map.of()));
        objects.put("identity", Map.of());
        order = serversOrder;

        assertThat(store.list(2)).isEqualTo(names.subList(0, 2));
        assertThat(store.list(names.get(5), 9)).isEqualTo(names.subList(6, 15));
        assertThat(store.list(names.get(18), 9)).containsExactly(names.getLast(), "identity");
    }

    @Test
    void lockedSegmentIsNotHiddenBehindADeleteMarker() {
        objects.put(INDEX, Map.of(HOLD, "ON"));
        assertThatThrownBy(() -> store.delete(INDEX)).hasMessageContaining("legal hold");

        objects.put(INDEX, Map.of(HOLD, "OFF", RETAINED, "2999-01-01T00:00:00Z"));
        assertThatThrownBy(() -> store.delete(INDEX)).hasMessageContaining("locked until 2999");
        assertThat(objects).containsKey(INDEX);

        objects.put(INDEX, Map.of(HOLD, "OFF", RETAINED, "2001-01-01T00:00:00Z"));
        store.delete(INDEX);
        store.delete(INDEX);
        assertThat(objects).isEmpty();
    }

    @Test
    void segmentStaysIfTheNodeMayNotSeeWhetherItIsLocked() {
        objects.put(INDEX, Map.of(HOLD, "ON"));
        showsLocks = false;

        assertThatThrownBy(() -> store.delete(INDEX)).hasMessageContaining("s3:GetObjectLegalHold");
        assertThat(objects).containsKey(INDEX);
    }

    @Test
    void scratchObjectIsDeletedThoughTheBucketLocksEverything() {
        objects.put("trial.0.zst", Map.of(RETAINED, "2999-01-01T00:00:00Z"));

        store.delete("trial.0.zst");

        assertThat(objects).isEmpty();
    }

    @Test
    void bucketWithObjectLockIsSentTheChecksumThatItDemands() {
        store.put(INDEX, new UnsafeBuffer("abcdef".getBytes(UTF_8)), 3);

        assertThat(objects.get(INDEX)).containsEntry("md5", "kAFQmDzST7DWlj99KOF/cg==");
    }

    private void answer(HttpExchange call) throws IOException {
        String name = call.getRequestURI().getPath().replaceFirst("/bucket/?", "");
        Map<String, String> query = Arrays.stream(
                        String.valueOf(call.getRequestURI().getRawQuery()).split("&"))
                .map(pair -> (pair + "=").split("=", -1))
                .collect(Collectors.toMap(pair -> pair[0], pair -> URLDecoder.decode(pair[1], UTF_8)));
        String md5 = call.getRequestHeaders().getFirst("Content-MD5");
        call.getRequestBody().readAllBytes();
        if (query.containsKey("list-type")) {
            reply(call, 200, page(query));
        } else if (query.containsKey("legal-hold") || query.containsKey("retention")) {
            reply(call, showsLocks ? 404 : 403, "<Error/>");
        } else if (call.getRequestMethod().equals("PUT") && md5 == null) {
            reply(call, 400, "<Error><Code>InvalidRequest</Code><Message>Send Content-MD5</Message></Error>");
        } else if (call.getRequestMethod().equals("PUT")) {
            objects.put(name, Map.of("md5", md5));
            reply(call, 200, "");
        } else if (call.getRequestMethod().equals("DELETE")) {
            objects.remove(name);
            reply(call, 204, "");
        } else if (objects.containsKey(name)) {
            if (showsLocks) {
                objects.get(name).forEach(call.getResponseHeaders()::add);
            }
            call.getResponseHeaders().add("x-amz-version-id", "1");
            reply(call, 206, "x");
        } else {
            reply(call, 404, "<Error><Code>NoSuchKey</Code></Error>");
        }
    }

    private String page(Map<String, String> query) {
        String prefix = query.getOrDefault("prefix", "");
        List<String> keys = objects.keySet().stream()
                .filter(key -> key.startsWith(prefix))
                .map(key -> query.containsKey("delimiter") && prefix.isEmpty() ? key.replaceFirst("/.*", "/") : key)
                .distinct()
                .sorted(order)
                .toList();
        int start = Integer.parseInt(query.getOrDefault("continuation-token", "0"));
        int end = Math.min(keys.size(), start + KEYS_PER_PAGE);
        return keys.subList(start, end).stream()
                .map(key -> key.endsWith("/")
                        ? "<CommonPrefixes><Prefix>" + key + "</Prefix></CommonPrefixes>"
                        : "<Contents><Key>" + key + "</Key></Contents>")
                .collect(Collectors.joining(
                        "",
                        "<ListBucketResult><IsTruncated>" + (end < keys.size()) + "</IsTruncated>",
                        (end < keys.size() ? "<NextContinuationToken>" + end + "</NextContinuationToken>" : "")
                                + "</ListBucketResult>"));
    }

    private static void reply(HttpExchange call, int status, String body) throws IOException {
        try (call) {
            call.sendResponseHeaders(status, body.isEmpty() ? -1 : body.length());
            if (!body.isEmpty()) {
                call.getResponseBody().write(body.getBytes(UTF_8));
            }
        }
    }
}
