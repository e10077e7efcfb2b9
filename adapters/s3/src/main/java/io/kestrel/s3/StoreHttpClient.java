package io.kestrel.s3;

import java.net.ProxySelector;
import java.time.Duration;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;
import org.apache.hc.client5.http.impl.routing.SystemDefaultRoutePlanner;
import software.amazon.awssdk.http.ExecutableHttpRequest;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.http.apache5.ProxyConfiguration;

/**
 * Carries a store's requests, and gives up on a connection that has gone silent in either direction. It uses Apache's client
 * because the JDK's {@code HttpURLConnection} cannot abort a TLS write that is blocked.
 */
final class StoreHttpClient implements SdkHttpClient {
    /** A versioned bucket may take minutes to pass over its delete markers, so the retry of a listing waits this much longer. */
    private static final int LISTING_RETRY_FACTOR = 8;

    private final Duration silence;
    private final Supplier<IntUnaryOperator> pacers;
    private final SdkHttpClient usual;
    private final SdkHttpClient patient;

    /** @param pacers gives the calling thread's pacer, as for {@link PacedUpload} */
    StoreHttpClient(Duration silence, Supplier<IntUnaryOperator> pacers) {
        shareProxyExceptionsWithSocks();
        this.silence = silence;
        this.pacers = pacers;
        this.usual = newClient(silence);
        this.patient = newClient(silence.multipliedBy(LISTING_RETRY_FACTOR));
    }

    @Override
    public ExecutableHttpRequest prepareRequest(HttpExecuteRequest request) {
        if (isRetryOfListing(request.httpRequest())) {
            return patient.prepareRequest(request);
        }
        return request.contentStreamProvider().isPresent()
                ? new PacedUpload(usual, request, pacers.get(), silence)
                : usual.prepareRequest(request);
    }

    @Override
    public void close() {
        usual.close();
        patient.close();
    }

    /** Apache's client leaves SOCKS to the JDK's sockets, which have their own list of the hosts that take no proxy. */
    private static void shareProxyExceptionsWithSocks() {
        String hosts = System.getProperty("http.nonProxyHosts");
        if (hosts != null) {
            System.getProperties().putIfAbsent("socksNonProxyHosts", hosts);
        }
    }

    private static boolean isRetryOfListing(SdkHttpRequest request) {
        return request.rawQueryParameters().containsKey("list-type")
                && !request.firstMatchingHeader("amz-sdk-request").orElse("").contains("attempt=1;");
    }

    private static SdkHttpClient newClient(Duration silence) {
        // The callers' threads already limit the connections, and "Expect: 100-continue" would cost each upload a round
        // trip.
        Apache5HttpClient.Builder builder = Apache5HttpClient.builder()
                .socketTimeout(silence)
                .maxConnections(Integer.MAX_VALUE)
                .expectContinueEnabled(false);
        if (ProxyConfiguration.builder().build().host() == null) {
            // The SDK does not read all of the JDK's settings, such as https.proxyHost.
            builder.httpRoutePlanner(new SystemDefaultRoutePlanner(ProxySelector.getDefault()));
        }
        return builder.build();
    }
}
