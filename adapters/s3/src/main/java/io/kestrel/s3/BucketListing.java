package io.kestrel.s3;

import static software.amazon.awssdk.http.HttpStatusCode.BAD_REQUEST;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CommonPrefix;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;
import software.amazon.awssdk.utils.StringUtils;

/**
 * Lists the names under a prefix in their natural order, whatever order the server uses. Amazon's directory buckets do not sort,
 * and no part of a listing shows whether the rest is sorted. So each folder that is needed is listed to its end and sorted here,
 * until a whole listing of several pages has shown that this server sorts. It is safe for any thread.
 */
final class BucketListing {
    /** So many names beyond the first page do not all sort after the earlier pages by chance. */
    private static final int NAMES_TO_SHOW_ORDER = 32;

    /** A server may sort the objects of a folder and not the folders, so each level has to show its order. */
    private enum Level {
        TOP,
        FOLDER
    }

    private final S3Client client;
    private final String bucket;
    private final String prefix;
    private final Set<Level> sortedLevels = ConcurrentHashMap.newKeySet();

    private volatile boolean refusesStartAfter;

    /** @param isKnownToSort whether the service documents that it does */
    BucketListing(S3Client client, String bucket, String prefix, boolean isKnownToSort) {
        this.client = client;
        this.bucket = bucket;
        this.prefix = prefix;
        if (isKnownToSort) {
            sortedLevels.addAll(List.of(Level.values()));
        }
    }

    /** As {@link io.kestrel.archive.cold.Store#list(String, int)}. */
    List<String> firstAfter(String after, int limit) {
        boolean skips = !refusesStartAfter && !after.isEmpty();
        try {
            return namesIn("", after, limit, skips);
        } catch (S3Exception e) {
            if (!skips || (e.statusCode() != BAD_REQUEST && e.statusCode() != S3Store.NOT_IMPLEMENTED)) {
                throw e;
            }
            List<String> names = namesIn("", after, limit, false);
            refusesStartAfter = true;
            return names;
        }
    }

    /** A page may be short, or empty, and still not be the last. */
    private List<String> namesIn(String folder, String after, int limit, boolean skips) {
        Level level = folder.isEmpty() ? Level.TOP : Level.FOLDER;
        boolean isSorted = sortedLevels.contains(level);
        String startAfter = skips ? startAfter(folder, after) : null;
        List<String> names = new ArrayList<>();
        NavigableSet<String> pending = new TreeSet<>();
        boolean ascends = true;
        int laterNames = 0;
        for (ListObjectsV2Response page : client.listObjectsV2Paginator(request ->
                request.bucket(bucket).prefix(prefix + folder).delimiter("/").startAfter(startAfter))) {
            List<String> entries = entriesIn(page, folder);
            if (!pending.isEmpty()) {
                ascends &= entries.stream().allMatch(entry -> entry.compareTo(pending.last()) > 0);
                laterNames += entries.size();
            }
            pending.addAll(entries);
            while ((isSorted || !page.isTruncated()) && names.size() < limit && !pending.isEmpty()) {
                String entry = pending.removeFirst();
                boolean isLater = entry.compareTo(after) > 0;
                if (entry.endsWith("/") && (isLater || after.startsWith(entry))) {
                    names.addAll(namesIn(entry, after, limit - names.size(), skips));
                } else if (isLater) {
                    names.add(entry);
                }
            }
            if (names.size() >= limit || !page.isTruncated()) {
                break;
            }
        }
        if (ascends && laterNames >= NAMES_TO_SHOW_ORDER) {
            sortedLevels.add(level);
        }
        return names;
    }

    /**
     * Servers differ on whether they list a subfolder that the start lies in, so this starts just before that subfolder. It is null if it
     * would exclude nothing, as SeaweedFS lists nothing after the folder's own name.
     */
    private String startAfter(String folder, String after) {
        int slash = after.indexOf('/', folder.length());
        int length = slash < 0 ? after.length() : slash - 1;
        return after.startsWith(folder) && length > folder.length() ? prefix + after.substring(0, length) : null;
    }

    /**
     * The folder's objects and its subfolders, whose names end with a slash. A proxy's own page looks like a success with nothing in
     * it, but only a real listing says whether it is truncated.
     */
    private List<String> entriesIn(ListObjectsV2Response page, String folder) {
        if (page.isTruncated() == null || (page.isTruncated() && StringUtils.isEmpty(page.nextContinuationToken()))) {
            throw SdkClientException.create("the answer is not a listing");
        }
        String path = prefix + folder;
        return Stream.concat(
                        page.contents().stream().map(S3Object::key),
                        page.commonPrefixes().stream().map(CommonPrefix::prefix))
                .filter(key -> key.startsWith(path) && !key.equals(path))
                .map(key -> key.substring(prefix.length()))
                .toList();
    }
}
