package io.kestrel.s3;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.Stream;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CommonPrefix;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.S3Object;

/**
 * Lists the names under a prefix in their natural order, whatever order the server uses. Amazon's directory buckets do not sort,
 * and no part of a listing shows whether the rest is sorted. So each folder that is needed is listed to its end, and sorted here.
 */
record BucketListing(S3Client client, String bucket, String prefix) {
    /** As {@link io.kestrel.archive.cold.Store#list(String, int)}. */
    List<String> firstAfter(String after, int limit) {
        List<String> names = new ArrayList<>();
        NavigableSet<String> pending = new TreeSet<>(entriesOf(""));
        while (names.size() < limit && !pending.isEmpty()) {
            String entry = pending.removeFirst();
            boolean isLater = entry.compareTo(after) > 0;
            if (entry.endsWith("/") && (isLater || after.startsWith(entry))) {
                pending.addAll(entriesOf(entry));
            } else if (isLater) {
                names.add(entry);
            }
        }
        return names;
    }

    /** The folder's objects and its subfolders, whose names end with a slash. A page may be short, or empty, and still not be the last. */
    private List<String> entriesOf(String folder) {
        String path = prefix + folder;
        return client
                .listObjectsV2Paginator(
                        request -> request.bucket(bucket).prefix(path).delimiter("/"))
                .stream()
                .flatMap(BucketListing::keysIn)
                .filter(key -> key.startsWith(path) && !key.equals(path))
                .map(key -> key.substring(prefix.length()))
                .toList();
    }

    /** A proxy's own page looks like a success with nothing in it, but only a real listing says whether it is truncated. */
    private static Stream<String> keysIn(ListObjectsV2Response page) {
        if (page.isTruncated() == null || (page.isTruncated() && page.nextContinuationToken() == null)) {
            throw SdkClientException.create("the answer is not a listing");
        }
        return Stream.concat(
                page.contents().stream().map(S3Object::key),
                page.commonPrefixes().stream().map(CommonPrefix::prefix));
    }
}
