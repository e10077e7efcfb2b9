package io.kestrel.s3;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;
import software.amazon.awssdk.http.ExecutableHttpRequest;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.SdkHttpClient;

/**
 * Sends a request's body only as fast as a pacer allows. This is the one place where that can be done, as the SDK also reads
 * the body to sign it.
 *
 * @param pacers gives the calling thread's pacer, which waits until it can allow some of the bytes that it is asked for
 */
record PacedHttpClient(SdkHttpClient client, Supplier<IntUnaryOperator> pacers) implements SdkHttpClient {
    private static final int ASKED_BYTES = 256 << 10;

    @Override
    public ExecutableHttpRequest prepareRequest(HttpExecuteRequest request) {
        HttpExecuteRequest.Builder paced = HttpExecuteRequest.builder().request(request.httpRequest());
        request.contentStreamProvider()
                .ifPresent(body -> paced.contentStreamProvider(() -> new PacedBody(body.newStream(), pacers.get())));
        return client.prepareRequest(paced.build());
    }

    @Override
    public void close() {
        client.close();
    }

    private static final class PacedBody extends FilterInputStream {
        private final IntUnaryOperator pacer;
        private int allowedBytes;

        PacedBody(InputStream body, IntUnaryOperator pacer) {
            super(body);
            this.pacer = pacer;
        }

        @Override
        public int read(byte[] into, int offset, int length) throws IOException {
            // The first read is free, so that a small object never waits.
            int count = in.read(into, offset, length);
            while (count > 0 && allowedBytes < 0) {
                allowedBytes += pacer.applyAsInt(ASKED_BYTES);
            }
            allowedBytes -= Math.max(0, count);
            return count;
        }
    }
}
