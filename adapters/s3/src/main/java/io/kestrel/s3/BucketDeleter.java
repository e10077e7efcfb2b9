package io.kestrel.s3;

import static software.amazon.awssdk.http.HttpStatusCode.FORBIDDEN;
import static software.amazon.awssdk.http.HttpStatusCode.METHOD_NOT_ALLOWED;
import static software.amazon.awssdk.http.HttpStatusCode.NOT_FOUND;
import static software.amazon.awssdk.utils.CompletableFutureUtils.joinLikeSync;

import io.kestrel.archive.cold.HistoryStore;
import io.kestrel.archive.cold.Index;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.apache.hc.client5.http.utils.DateUtils;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.http.SdkHttpResponse;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.GetObjectLegalHoldResponse;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;
import software.amazon.awssdk.services.s3.model.ObjectLockLegalHoldStatus;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** Deletes objects under one prefix of a bucket, except a segment's objects that are locked. It is safe for any thread. */
final class BucketDeleter {
    /** Few, because a lock that is set after its check is not seen. */
    private static final int LOCK_CHECKS_AHEAD = 8;

    private static final List<Integer> NO_LOCKS_STATUSES =
            List.of(NOT_FOUND, METHOD_NOT_ALLOWED, S3Store.NOT_IMPLEMENTED);
    private static final Pattern NO_LOCKS_CODES = Pattern.compile("InvalidRequest|InvalidArgument|.*ObjectLock.*");

    private final S3Client client;
    private final String bucket;
    private final String prefix;

    BucketDeleter(S3Client client, String bucket, String prefix) {
        this.client = client;
        this.bucket = bucket;
        this.prefix = prefix;
    }

    void delete(String name) {
        requireUnlocked(name);
        deleteUnlocked(name);
    }

    /**
     * A pipeline that takes one round trip for each segment: locks are checked ahead, and an index is deleted together with the next
     * segment's data. No more can overlap, since any deletion may be refused, and what follows that must stay readable.
     */
    void deleteInOrder(List<String> names) {
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            List<CompletableFuture<Void>> checks = new ArrayList<>();
            CompletableFuture<Void> lastIndex = CompletableFuture.completedFuture(null);
            for (int i = 0; i < names.size(); i++) {
                int segmentEnd = endOfSegment(names, i);
                for (String later :
                        names.subList(checks.size(), Math.min(names.size(), segmentEnd + LOCK_CHECKS_AHEAD))) {
                    checks.add(CompletableFuture.runAsync(() -> requireUnlocked(later), threads));
                }
                String name = names.get(i);
                // A lock on any object of a segment keeps them all.
                checks.subList(i, segmentEnd).forEach(check -> joinLikeSync(check));
                if (name.endsWith(Index.OBJECT_SUFFIX)) {
                    deleteUnlocked(name);
                } else {
                    joinLikeSync(lastIndex);
                    lastIndex = CompletableFuture.runAsync(() -> deleteUnlocked(name), threads);
                }
            }
            joinLikeSync(lastIndex);
        }
    }

    private static int endOfSegment(List<String> names, int from) {
        long segment = HistoryStore.segmentOf(names.get(from));
        int end = from + 1;
        while (end < names.size() && HistoryStore.segmentOf(names.get(end)) == segment) {
            end++;
        }
        return end;
    }

    private void deleteUnlocked(String name) {
        client.deleteObject(request -> request.bucket(bucket).key(prefix + name));
    }

    /**
     * A versioned bucket accepts the deletion of a locked object, and hides the object behind a delete marker. So the lock has to be
     * looked for first, and a refusal to answer keeps the object.
     */
    void requireUnlocked(String name) {
        if (HistoryStore.segmentOf(name) < 0) {
            return;
        }
        HeadObjectResponse object;
        try {
            // Unlike GET, HEAD also answers for an object that is empty, or in an archival storage class.
            object = client.headObject(request -> request.bucket(bucket).key(prefix + name));
        } catch (S3Exception e) {
            if (e.statusCode() == NOT_FOUND) {
                return;
            }
            throw e.statusCode() == FORBIDDEN
                    ? SdkClientException.create(
                            "the store refuses to say whether it is locked (403); allow the nodes s3:GetObject, and check their credentials",
                            e)
                    : e;
        }
        requireNotHeld(object.objectLockLegalHoldStatus());
        requireEnded(object.objectLockRetainUntilDate(), object.sdkHttpResponse());
        if (object.versionId() != null) {
            // A description silently leaves out the locks that the caller may not see, and a policy may change at any
            // time. So the only proof that this object has no lock is an answer about that very lock.
            String key = prefix + name;
            askForLock(() -> client.getObjectLegalHold(
                            request -> request.bucket(bucket).key(key)))
                    .map(GetObjectLegalHoldResponse::legalHold)
                    .ifPresent(hold -> requireNotHeld(hold.status()));
            askForLock(() -> client.getObjectRetention(
                            request -> request.bucket(bucket).key(key)))
                    .filter(answer -> answer.retention() != null)
                    .ifPresent(answer -> requireEnded(answer.retention().retainUntilDate(), answer.sdkHttpResponse()));
        }
    }

    private static void requireNotHeld(ObjectLockLegalHoldStatus hold) {
        if (hold == ObjectLockLegalHoldStatus.ON) {
            throw SdkClientException.create("it is under a legal hold");
        }
    }

    /**
     * A lock ends by the store's clock, which dates every answer. This host's clock may be wrong by any amount.
     *
     * @param lockedUntil null if the answer names no lock
     */
    static void requireEnded(Instant lockedUntil, SdkHttpResponse answer) {
        if (lockedUntil == null) {
            return;
        }
        Instant storesTime = answer.firstMatchingHeader("Date")
                .map(DateUtils::parseStandardDate)
                .orElseThrow(() -> SdkClientException.create(
                        "its lock ends at " + lockedUntil + ", and the store does not say what time it is"));
        if (lockedUntil.isAfter(storesTime)) {
            throw SdkClientException.create("it is locked until " + lockedUntil);
        }
    }

    /** Empty if the object, the bucket or the server has no such lock. Only a few errors say that; an expired token's 400 does not. */
    private static <T> Optional<T> askForLock(Supplier<T> request) {
        try {
            return Optional.of(request.get());
        } catch (S3Exception e) {
            if (e.statusCode() == FORBIDDEN) {
                throw SdkClientException.create(
                        "the bucket keeps versions, and does not say whether this one is locked; allow the nodes"
                                + " s3:GetObjectLegalHold and s3:GetObjectRetention",
                        e);
            }
            if (NO_LOCKS_STATUSES.contains(e.statusCode())
                    || NO_LOCKS_CODES
                            .matcher(String.valueOf(e.awsErrorDetails().errorCode()))
                            .matches()) {
                return Optional.empty();
            }
            throw e;
        }
    }
}
