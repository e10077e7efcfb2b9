package io.kestrel.s3;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.IntUnaryOperator;
import software.amazon.awssdk.http.ContentStreamProvider;
import software.amazon.awssdk.http.ExecutableHttpRequest;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.HttpExecuteResponse;
import software.amazon.awssdk.http.SdkHttpClient;

/**
 * A request whose body is sent only as fast as a pacer allows. This is the one place where that can be done, as the SDK also reads
 * the body to sign it. A socket's timeout covers only reads, so a watchdog aborts the request if the server stops taking the body.
 */
final class PacedUpload implements ExecutableHttpRequest {
    private static final int ASKED_BYTES = 256 << 10;
    private static final int CHECKS_PER_SILENCE = 4;
    private static final long NOT_WRITING = Long.MIN_VALUE;

    private final IntUnaryOperator pacer;
    private final Duration silence;
    private final ExecutableHttpRequest request;

    private volatile long writingSinceNs = NOT_WRITING;
    private volatile boolean hasStalled;

    /** @param pacer waits until it can allow some of the bytes that it is asked for */
    PacedUpload(SdkHttpClient client, HttpExecuteRequest unpaced, IntUnaryOperator pacer, Duration silence) {
        ContentStreamProvider body = unpaced.contentStreamProvider().orElseThrow();
        this.pacer = pacer;
        this.silence = silence;
        this.request = client.prepareRequest(HttpExecuteRequest.builder()
                .request(unpaced.httpRequest())
                .contentStreamProvider(() -> new PacedBody(body.newStream()))
                .build());
    }

    @Override
    public HttpExecuteResponse call() throws IOException {
        long gapNs = silence.toNanos() / CHECKS_PER_SILENCE;
        Future<?> watchdog = ForkJoinPool.commonPool()
                .scheduleWithFixedDelay(this::abortIfStalled, gapNs, gapNs, TimeUnit.NANOSECONDS);
        try {
            return request.call();
        } catch (IOException e) {
            throw hasStalled ? new IOException("the store took no bytes for " + silence.toSeconds() + " s", e) : e;
        } finally {
            watchdog.cancel(false);
        }
    }

    @Override
    public void abort() {
        request.abort();
    }

    private void abortIfStalled() {
        long sinceNs = writingSinceNs;
        if (sinceNs != NOT_WRITING && System.nanoTime() - sinceNs > silence.toNanos()) {
            hasStalled = true;
            abort();
        }
    }

    /** The HTTP client writes to the socket between two reads of this stream. */
    private final class PacedBody extends FilterInputStream {
        private int allowedBytes;

        PacedBody(InputStream body) {
            super(body);
        }

        @Override
        public int read(byte[] into, int offset, int length) throws IOException {
            writingSinceNs = NOT_WRITING;
            // The first read is free, so that a small object never waits.
            int count = in.read(into, offset, length);
            while (count > 0 && allowedBytes < 0) {
                allowedBytes += pacer.applyAsInt(ASKED_BYTES);
            }
            allowedBytes -= Math.max(0, count);
            writingSinceNs = System.nanoTime();
            return count;
        }
    }
}
