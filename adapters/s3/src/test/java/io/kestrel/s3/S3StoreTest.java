package io.kestrel.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.kestrel.archive.cold.HistoryStore;
import io.kestrel.archive.cold.Index;
import io.kestrel.archive.cold.Store;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URLDecoder;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.http.SdkHttpResponse;

/** The S3 client, against a small server that lists in any order, keeps versions, and locks objects. */
class S3StoreTest {
    private static final String INDEX = Index.name(0);
    private static final String HOLD = "x-amz-object-lock-legal-hold";
    private static final String RETAINED = "x-amz-object-lock-retain-until-date";

    private static final long SEGMENT_BYTES = 64 << 20;

    /** What the server does with a listing's parameter {@code start-after}. */
    enum StartAfter {
        HONOURED,
        /** As SeaweedFS does: honoured, but nothing is listed if it equals the prefix. */
        ENDS_AT_THE_PREFIX,
        IGNORED,
        REFUSED
    }

    private final AtomicInteger requests = new AtomicInteger();

    /** The lock headers of each object, by its name. */
    private final NavigableMap<String, Map<String, String>> objects = new ConcurrentSkipListMap<>();

    private volatile Comparator<String> order = Comparator.naturalOrder();
    private volatile boolean showsLocks = true;
    private volatile boolean describesLocks = true;
    private volatile String version = "1";
    private volatile int keysPerPage = 3;
    private volatile StartAfter startAfter = StartAfter.IGNORED;
    private volatile Duration latency = Duration.ZERO;
    private volatile String undeletable = "";
    private volatile String unreadable = "";
    /** Unless empty, the code of the error 400 with which every question about a lock is answered. */
    private volatile String lockError = "";

    private HttpServer server;
    private Store store;

    @BeforeEach
    void start() throws IOException {
        System.setProperty("aws.accessKeyId", "test");
        System.setProperty("aws.secretAccessKey", "test");
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", this::answer);
        server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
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
    void heldSegmentStaysOnceTheRightToSeeLocksHasBeenWithdrawn() {
        store.deleteInOrder(addSegments(0, 2, SEGMENT_BYTES));
        objects.put(INDEX, Map.of(HOLD, "ON"));
        showsLocks = false;

        assertThatThrownBy(() -> store.delete(INDEX)).hasMessageContaining("s3:GetObjectLegalHold");
        assertThat(objects).containsKey(INDEX);
    }

    @Test
    void heldSegmentStaysIfTheRightToSeeLocksReturnsJustAfterItWasDescribed() {
        objects.put(INDEX, Map.of(HOLD, "ON"));
        describesLocks = false;
        assertThatThrownBy(() -> store.delete(INDEX)).hasMessageContaining("legal hold");

        objects.put(INDEX, Map.of(RETAINED, "2999-01-01T00:00:00Z"));
        assertThatThrownBy(() -> store.delete(INDEX)).hasMessageContaining("locked until 2999");
        assertThat(objects).containsKey(INDEX);
    }

    @Test
    void objectFromBeforeTheBucketKeptVersionsMayBeLockedToo() {
        objects.put(INDEX, Map.of(HOLD, "ON"));
        version = "null";
        showsLocks = false;

        assertThatThrownBy(() -> store.delete(INDEX)).hasMessageContaining("s3:GetObjectLegalHold");
        assertThat(objects).containsKey(INDEX);
    }

    @Test
    void lockEndsByTheStoresClockAndNotByTheNodes() {
        Instant past = Instant.parse("2001-01-01T00:00:00Z");
        Instant future = Instant.parse("2999-01-01T00:00:00Z");

        assertThatThrownBy(() -> BucketDeleter.requireEnded(past, answerDated("Sun, 31 Dec 2000 23:59:59 GMT")))
                .hasMessageContaining("locked until 2001");
        assertThatCode(() -> BucketDeleter.requireEnded(future, answerDated("Tue, 01 Jan 2999 00:00:01 GMT")))
                .doesNotThrowAnyException();
        assertThatThrownBy(() -> BucketDeleter.requireEnded(past, answerDated("yesterday")))
                .hasMessageContaining("does not say what time it is");
    }

    private static SdkHttpResponse answerDated(String date) {
        return SdkHttpResponse.builder().putHeader("Date", date).build();
    }

    @Test
    void segmentStaysWhileTheStoreRefusesToDescribeIt() {
        objects.put(INDEX, Map.of(HOLD, "ON"));
        unreadable = INDEX;

        assertThatThrownBy(() -> store.delete(INDEX)).hasMessageContaining("whether it is locked");
        assertThatThrownBy(() -> store.deleteInOrder(List.of(INDEX))).hasMessageContaining("whether it is locked");
        assertThat(objects).containsKey(INDEX);
    }

    @Test
    void expiredTokenIsNoProofThatTheBucketHasNoLocks() {
        objects.put(INDEX, Map.of(HOLD, "ON"));
        showsLocks = false;
        lockError = "ExpiredToken";

        assertThatThrownBy(() -> store.delete(INDEX)).hasMessageContaining("400");
        assertThat(objects).containsKey(INDEX);
    }

    @Test
    void versionedBucketWithoutObjectLockLetsASegmentGo() {
        objects.put(INDEX, Map.of());
        lockError = "InvalidRequest";

        store.delete(INDEX);

        assertThat(objects).isEmpty();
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

    @ParameterizedTest
    @EnumSource
    void everyListingIsRightWhateverTheServerHasShownOfItsOrder(StartAfter treatment) {
        startAfter = treatment;
        keysPerPage = 20;
        addSegments(0, 30, SEGMENT_BYTES);
        addSegments(1L << 36, 60, 1L << 36);
        objects.put("identity", Map.of());
        List<String> places =
                List.of("", Index.stem(0), Index.name(29 * SEGMENT_BYTES), Index.stem(32L << 36), "h", "");

        for (Comparator<String> serversOrder : orders().toList()) {
            order = serversOrder;
            try (Store fresh = newStore(S3Store.SILENCE)) {
                for (String after : places) {
                    assertThat(fresh.list(after, 5))
                            .isEqualTo(objects.tailMap(after, false).keySet().stream()
                                    .limit(5)
                                    .toList());
                }
            }
        }
    }

    /** Every folder is there, and those that are looked into are full. */
    @ParameterizedTest
    @ValueSource(longs = {3 << 20, 10 << 20})
    void listingTakesAsFewRequestsWithTenMillionSegmentsAsWithFewer(long segments) {
        startAfter = StartAfter.HONOURED;
        keysPerPage = 1000;
        long end = segments * SEGMENT_BYTES;
        addSegments(0, segments / 1024, 1024 * SEGMENT_BYTES);
        addSegments(0, 1024, SEGMENT_BYTES);
        addSegments(end / 2, 1024, SEGMENT_BYTES);

        assertThat(store.list(Index.stem(end), 64)).isEmpty();
        assertThat(requests.getAndSet(0))
                .as("requests for what a node's start asks")
                .isEqualTo(1);
        assertThat(store.list(2)).endsWith(INDEX);
        requests.set(0);

        assertThat(store.list(512)).hasSize(512).contains(INDEX);
        assertThat(requests.getAndSet(0))
                .as("requests for a round of expiry, after the first")
                .isEqualTo(2);
        assertThat(store.list(Index.stem(end / 2), 2)).endsWith(Index.name(end / 2));
        assertThat(requests.get()).as("requests for a listing in the middle").isEqualTo(2);
    }

    @Test
    void listingThatOutlastsTheUsualTimeoutSucceeds() {
        objects.put("identity", Map.of());
        latency = Duration.ofMillis(1500);
        try (Store impatient = newStore(Duration.ofSeconds(1))) {
            assertThat(impatient.list(1)).containsExactly("identity");
        }
    }

    @Test
    void deletionKeepsUpWithTwiceThePeakAtATenthOfASecondForEachRequest() {
        store.deleteInOrder(addSegments(0, 20, SEGMENT_BYTES));
        List<String> names = addSegments(0, 64, SEGMENT_BYTES);
        latency = Duration.ofMillis(100);
        long startNs = System.nanoTime();

        store.deleteInOrder(names);

        assertThat(64e9 / (System.nanoTime() - startNs)).as("segments a second").isGreaterThan(8);
        assertThat(objects).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void batchLeavesAnObjectThatIsLockedOrRefusedAndAllThatFollowsIt(boolean isLocked) {
        List<String> names = addSegments(0, 20, SEGMENT_BYTES);
        if (isLocked) {
            objects.put(names.get(10), Map.of(HOLD, "ON"));
        } else {
            undeletable = names.get(10);
        }

        assertThatThrownBy(() -> store.deleteInOrder(names)).isInstanceOf(UncheckedIOException.class);

        assertThat(objects.keySet()).containsExactlyElementsOf(names.subList(10, 40));
    }

    @Test
    void refusedIndexCostsAtMostTheNextSegmentsDataHoweverOftenTheBatchIsTried() {
        List<String> names = addSegments(0, 20, SEGMENT_BYTES);
        undeletable = names.get(11);

        for (int round = 0; round < 3; round++) {
            assertThatThrownBy(() -> store.deleteInOrder(List.copyOf(objects.keySet())))
                    .isInstanceOf(UncheckedIOException.class);
        }

        assertThat(objects.keySet()).contains(undeletable).containsAll(names.subList(13, 40));
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 7L << 40})
    void holdOnAnIndexKeepsItsSegmentsDataInAnyHistory(long history) {
        List<String> names = addSegments(0, 20, SEGMENT_BYTES).stream()
                .map(name -> HistoryStore.nameIn(history, name))
                .toList();
        objects.clear();
        names.forEach(name -> objects.put(name, Map.of()));
        objects.put(names.get(11), Map.of(HOLD, "ON"));
        assertThatThrownBy(() -> store.deleteInOrder(names)).hasMessageContaining("legal hold");
        assertThat(objects.keySet()).containsExactlyElementsOf(names.subList(10, 40));
    }

    private Store newStore(Duration silence) {
        return new S3Store(
                "s3://bucket",
                "http://127.0.0.1:" + server.getAddress().getPort(),
                "",
                IntUnaryOperator::identity,
                silence);
    }

    private List<String> addSegments(long first, long count, long stepBytes) {
        List<String> names = LongStream.range(0, count)
                .mapToObj(i -> first + i * stepBytes)
                .flatMap(segment -> Stream.of(Index.objectName(segment, 0), Index.name(segment)))
                .toList();
        names.forEach(name -> objects.put(name, Map.of()));
        return names;
    }

    private void answer(HttpExchange call) throws IOException {
        String name = call.getRequestURI().getPath().replaceFirst("/bucket/?", "");
        Map<String, String> query = Arrays.stream(
                        String.valueOf(call.getRequestURI().getRawQuery()).split("&"))
                .map(pair -> (pair + "=").split("=", -1))
                .collect(Collectors.toMap(pair -> pair[0], pair -> URLDecoder.decode(pair[1], UTF_8)));
        String md5 = call.getRequestHeaders().getFirst("Content-MD5");
        call.getRequestBody().readAllBytes();
        requests.incrementAndGet();
        LockSupport.parkNanos(latency.toNanos());
        Map<String, String> locks = objects.getOrDefault(name, Map.of());
        if (query.containsKey("start-after") && startAfter == StartAfter.REFUSED) {
            reply(call, 501, "<Error><Code>NotImplemented</Code></Error>");
        } else if (call.getRequestMethod().equals("DELETE") && name.equals(undeletable)) {
            reply(call, 403, "<Error><Code>AccessDenied</Code></Error>");
        } else if (query.containsKey("list-type")) {
            reply(call, 200, page(query));
        } else if (query.containsKey("legal-hold") && showsLocks && locks.containsKey(HOLD)) {
            reply(call, 200, "<LegalHold><Status>" + locks.get(HOLD) + "</Status></LegalHold>");
        } else if (query.containsKey("retention") && showsLocks && locks.containsKey(RETAINED)) {
            reply(call, 200, "<Retention><RetainUntilDate>" + locks.get(RETAINED) + "</RetainUntilDate></Retention>");
        } else if (query.containsKey("legal-hold") || query.containsKey("retention")) {
            reply(
                    call,
                    !lockError.isEmpty() ? 400 : showsLocks ? 404 : 403,
                    "<Error><Code>" + lockError + "</Code></Error>");
        } else if (call.getRequestMethod().equals("PUT") && md5 == null) {
            reply(call, 400, "<Error><Code>InvalidRequest</Code><Message>Send Content-MD5</Message></Error>");
        } else if (call.getRequestMethod().equals("PUT")) {
            objects.put(name, Map.of("md5", md5));
            reply(call, 200, "");
        } else if (call.getRequestMethod().equals("DELETE")) {
            objects.remove(name);
            reply(call, 204, "");
        } else if (name.equals(unreadable)) {
            reply(call, 403, "<Error><Code>AccessDenied</Code></Error>");
        } else if (objects.containsKey(name)) {
            if (showsLocks && describesLocks) {
                locks.forEach(call.getResponseHeaders()::add);
            }
            call.getResponseHeaders().add("x-amz-version-id", version);
            reply(call, 206, "x");
        } else {
            reply(call, 404, "<Error><Code>NoSuchKey</Code></Error>");
        }
    }

    private String page(Map<String, String> query) {
        String prefix = query.getOrDefault("prefix", "");
        String after = startAfter == StartAfter.IGNORED ? "" : query.getOrDefault("start-after", "");
        boolean listsNothing = startAfter == StartAfter.ENDS_AT_THE_PREFIX && prefix.equals(query.get("start-after"));
        List<String> keys = objects.tailMap(after, false).keySet().stream()
                .filter(key -> key.startsWith(prefix) && !listsNothing)
                .map(key -> query.containsKey("delimiter") && prefix.isEmpty() ? key.replaceFirst("/.*", "/") : key)
                .distinct()
                .sorted(order)
                .toList();
        int start = Integer.parseInt(query.getOrDefault("continuation-token", "0"));
        int end = Math.min(keys.size(), start + keysPerPage);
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
            boolean hasBody = !body.isEmpty() && !call.getRequestMethod().equals("HEAD");
            call.sendResponseHeaders(status, hasBody ? body.length() : -1);
            if (hasBody) {
                call.getResponseBody().write(body.getBytes(UTF_8));
            }
        }
    }
}
