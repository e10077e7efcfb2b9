package io.kestrel.s3;

import io.kestrel.archive.cold.Store;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.io.DirectBufferInputStream;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.regions.providers.AwsProfileRegionProvider;
import software.amazon.awssdk.regions.providers.AwsRegionProviderChain;
import software.amazon.awssdk.regions.providers.SystemSettingsRegionProvider;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.utils.Md5Utils;

/**
 * Objects under one prefix of a bucket. Credentials and the region come from where the AWS SDK usually looks, so no
 * secret is in the cluster file. The SDK's checksums are off: not every store takes them, and uploads are read back.
 */
public final class S3Store implements Store {
    static final int RANGE_NOT_SATISFIABLE = 416;
    static final int NOT_IMPLEMENTED = 501;
    private static final Pattern ASKS_FOR_MD5 = Pattern.compile("content-md5", Pattern.CASE_INSENSITIVE);
    private static final int CHUNK_BYTES = 64 << 10;
    private static final Pattern CONTENT_RANGE = Pattern.compile("bytes (\\d{1,18})-\\d+/(\\d{1,18})");
    static final Duration SILENCE = Duration.ofSeconds(20);
    private static final Duration ATTEMPT = Duration.ofMinutes(5);
    private static final Pattern DIRECTORY_BUCKET = Pattern.compile(".*--xa?-s3");

    /** What is set up at the first call, so that a mistake in the SDK's settings is a failed call like any other. */
    private record Session(StoreHttpClient http, S3Client client, BucketListing listing, BucketDeleter deleter) {}

    private final String location;
    private final String bucket;
    private final String prefix;
    private final String endpoint;
    private final String profile;

    private final Supplier<IntUnaryOperator> pacers;
    private final Duration silence;
    private volatile Session session;

    /** A bucket with Object Lock refuses a write without an MD5, which costs other buckets' users half a core at peak. */
    private volatile boolean wantsMd5;

    /**
     * @param location {@code s3://BUCKET/PREFIX}
     * @param endpoint empty for Amazon's
     */
    public S3Store(String location, String endpoint) {
        this(location, endpoint, "");
    }

    /** @param profile the AWS profile from which alone the credentials and the region come; or empty */
    public S3Store(String location, String endpoint, String profile) {
        this(location, endpoint, profile, IntUnaryOperator::identity, SILENCE);
    }

    /** The last two are as for {@link StoreHttpClient}. */
    S3Store(String location, String endpoint, String profile, Supplier<IntUnaryOperator> pacers, Duration silence) {
        this.silence = silence;
        this.profile = profile;
        this.pacers = pacers;
        String[] parts = (location.substring("s3://".length()) + "/")
                .replaceAll("/+", "/")
                .split("/", 2);
        this.location = location;
        this.bucket = parts[0];
        this.prefix = parts[1];
        this.endpoint = endpoint;
    }

    @Override
    public void put(String name, UnsafeBuffer from, int length) {
        RequestBody body = RequestBody.fromContentProvider(
                () -> new DirectBufferInputStream(from, 0, length), length, "application/octet-stream");
        String md5 = wantsMd5 ? md5(from, length) : null;
        try {
            client().putObject(
                            request -> request.bucket(bucket).key(prefix + name).contentMD5(md5), body);
        } catch (SdkException e) {
            if (md5 != null
                    || !ASKS_FOR_MD5.matcher(String.valueOf(e.getMessage())).find()) {
                throw failure("write " + name + " in", e);
            }
            wantsMd5 = true;
            put(name, from, length);
        }
    }

    @Override
    public int get(String name, long offset, UnsafeBuffer into, int length) {
        String range = "bytes=" + offset + "-" + (offset + length - 1);
        try {
            // Inside the call, the body too is under the attempt's time limit.
            return client().getObject(
                            request -> request.bucket(bucket).key(prefix + name).range(range),
                            (response, body) -> readBody(body, bytesIn(response.contentRange(), offset, length), into));
        } catch (NoSuchKeyException e) {
            return MISSING;
        } catch (SdkException e) {
            if (e instanceof S3Exception refusal && refusal.statusCode() == RANGE_NOT_SATISFIABLE) {
                return 0;
            }
            throw failure("read " + name + " in", e);
        }
    }

    @Override
    public List<String> list(String after, int limit) {
        try {
            return session().listing.firstAfter(after, limit);
        } catch (SdkException e) {
            throw failure("list", e);
        }
    }

    @Override
    public String location() {
        return describe(location, endpoint);
    }

    @Override
    public void delete(String name) {
        try {
            session().deleter.delete(name);
        } catch (SdkException e) {
            throw failure("delete " + name + " in", e);
        }
    }

    @Override
    public void requireUnlocked(String name) {
        try {
            session().deleter.requireUnlocked(name);
        } catch (SdkException e) {
            throw failure("expire " + name + " in", e);
        }
    }

    @Override
    public void deleteInOrder(List<String> names) {
        try {
            session().deleter.deleteInOrder(names);
        } catch (SdkException e) {
            throw failure("delete all of " + names.size() + " objects in", e);
        }
    }

    @Override
    public synchronized void close() {
        if (session != null) {
            session.client.close();
            session.http.close();
        }
    }

    /** Two services may have buckets of the same name. */
    static String describe(String location, String endpoint) {
        return endpoint.isEmpty() ? location : location + " at " + endpoint;
    }

    /** A connection that breaks in the headers, or a proxy's own page, looks like a success with nothing in it. */
    private static int bytesIn(String contentRange, long offset, int length) throws IOException {
        Matcher range = CONTENT_RANGE.matcher(String.valueOf(contentRange));
        if (!range.matches() || Long.parseLong(range.group(1)) != offset) {
            throw new IOException("the answer is not the part that was asked for");
        }
        return Math.clamp(Long.parseLong(range.group(2)) - offset, 0, length);
    }

    private static int readBody(InputStream body, int length, UnsafeBuffer into) throws IOException {
        byte[] chunk = new byte[Math.min(length, CHUNK_BYTES)];
        for (int done = 0; done < length; ) {
            int count = body.read(chunk, 0, Math.min(chunk.length, length - done));
            if (count <= 0) {
                throw new IOException("the answer broke off");
            }
            into.putBytes(done, chunk, 0, count);
            done += count;
        }
        return length;
    }

    private static String md5(UnsafeBuffer from, int length) {
        try {
            return Md5Utils.md5AsBase64(new DirectBufferInputStream(from, 0, length));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private S3Client client() {
        return session().client;
    }

    /** The search for credentials may be slow to fail, so it holds no lock. */
    private Session session() {
        Session known = session;
        return known != null ? known : session(Credentials.find(profile));
    }

    private synchronized Session session(AwsCredentialsProvider credentials) {
        if (session == null) {
            S3ClientBuilder builder = S3Client.builder()
                    .credentialsProvider(credentials)
                    .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                    .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
                    .serviceConfiguration(service -> service.chunkedEncodingEnabled(false))
                    .overrideConfiguration(limits -> limits.apiCallAttemptTimeout(ATTEMPT));
            if (!endpoint.isEmpty()) {
                // The SDK's own chain would go on to ask EC2, and then fail. Most other stores take any region.
                AwsRegionProviderChain regions = new AwsRegionProviderChain(
                        new SystemSettingsRegionProvider(), new AwsProfileRegionProvider(), () -> Region.US_EAST_1);
                builder.endpointOverride(URI.create(endpoint))
                        .forcePathStyle(true)
                        .region(regions.getRegion());
            }
            if (!profile.isEmpty()) {
                builder.region(new AwsRegionProviderChain(
                                new AwsProfileRegionProvider(ProfileFile::defaultProfileFile, profile),
                                () -> Region.US_EAST_1)
                        .getRegion());
            }
            session = open(builder);
        }
        return session;
    }

    private Session open(S3ClientBuilder builder) {
        StoreHttpClient http = new StoreHttpClient(silence, pacers);
        try {
            S3Client client = builder.httpClient(http).build();
            boolean isKnownToSort =
                    client.serviceClientConfiguration().endpointOverride().isEmpty()
                            && !DIRECTORY_BUCKET.matcher(bucket).matches();
            return new Session(
                    http,
                    client,
                    new BucketListing(client, bucket, prefix, isKnownToSort),
                    new BucketDeleter(client, bucket, prefix));
        } catch (RuntimeException e) {
            http.close();
            throw e;
        }
    }

    private UncheckedIOException failure(String action, Exception cause) {
        return new UncheckedIOException(
                "cannot " + action + " " + location + ": " + cause.getMessage(), new IOException(cause));
    }
}
