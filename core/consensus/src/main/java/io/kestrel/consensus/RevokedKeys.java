package io.kestrel.consensus;

import java.util.Arrays;
import java.util.function.LongUnaryOperator;

/**
 * The keys that this process knows to be revoked, for any thread. Most are in its log. The rest are <em>remembered</em>: they were
 * committed to a log that has been given up, here or elsewhere. They count just the same, and a leader appends them again. So a
 * revocation outlives an accepted loss as long as one record of it does.
 */
public final class RevokedKeys {
    // Sorted, and replaced rather than changed, so that readers need no lock.
    private volatile long[] all = {};
    private volatile long[] forGood = {};
    private volatile long[] unlogged = {};

    private volatile long[] serials = {};
    private volatile long[] serialsForGood = {};
    private volatile LongUnaryOperator serialOf = LongUnaryOperator.identity();
    private volatile LongUnaryOperator hashedRenewalOf = LongUnaryOperator.identity();

    /**
     * From now on an ID counts as revoked if any ID of the same key does. The lists still hold only the IDs that were named.
     *
     * @param serialOfId the part of an ID that its renewals keep
     * @param hashedRenewalOfId the ID that release 0.2.0 may have renewed it to, or else the ID itself
     */
    public synchronized void followRenewals(LongUnaryOperator serialOfId, LongUnaryOperator hashedRenewalOfId) {
        serialOf = serialOfId;
        hashedRenewalOf = hashedRenewalOfId;
        serials = withSerials(new long[0], all);
        serialsForGood = withSerials(new long[0], forGood);
    }

    public boolean contains(long keyId) {
        return hasKey(serials, keyId);
    }

    /** Whether no new leader can undo the key's revocation, so that its holder may be told. */
    public boolean containsForGood(long keyId) {
        return hasKey(serialsForGood, keyId);
    }

    /** Whether the log has a revocation of that very ID. */
    public boolean isLogged(long keyId) {
        return has(all, keyId) && !isUnlogged(keyId);
    }

    public boolean isUnlogged(long keyId) {
        return has(unlogged, keyId);
    }

    /** The caller must not change this array, or the next two. */
    public long[] all() {
        return all;
    }

    public long[] forGood() {
        return forGood;
    }

    /** Those that the log lacks. */
    public long[] unlogged() {
        return unlogged;
    }

    /** The caller has proof that those were revoked. The nodes' own key, whose ID is 0, never is. */
    public synchronized void remember(long... keyIds) {
        long[] news = Arrays.stream(keyIds)
                .filter(key -> key != 0 && !has(forGood, key))
                .toArray();
        if (news.length > 0) {
            long[] lacking = without(news, all);
            add(news);
            onCommitted(news);
            unlogged = with(unlogged, lacking);
        }
    }

    synchronized void onLogged(long... keyIds) {
        add(keyIds);
        unlogged = without(unlogged, with(new long[0], keyIds));
    }

    synchronized void onCommitted(long... keyIds) {
        forGood = with(forGood, keyIds);
        serialsForGood = withSerials(serialsForGood, keyIds);
    }

    /** The log no longer has them. */
    synchronized void onDropped(long... keyIds) {
        long[] sorted = with(new long[0], keyIds);
        long[] undone = without(sorted, forGood);
        all = without(all, undone);
        serials = Arrays.stream(all).map(serialOf).sorted().toArray();
        unlogged = with(unlogged, without(sorted, undone));
    }

    private void add(long[] keyIds) {
        all = with(all, keyIds);
        serials = withSerials(serials, keyIds);
    }

    private long[] withSerials(long[] sorted, long[] keyIds) {
        return with(sorted, Arrays.stream(keyIds).map(serialOf).toArray());
    }

    /** Merges from the end, so that adding one key to thousands is little more than a copy. */
    private static long[] with(long[] sorted, long[] keys) {
        long[] added = Arrays.stream(keys)
                .filter(key -> !has(sorted, key))
                .distinct()
                .sorted()
                .toArray();
        long[] merged = Arrays.copyOf(sorted, sorted.length + added.length);
        for (int i = added.length - 1, end = sorted.length; i >= 0; i--) {
            int at = -Arrays.binarySearch(sorted, added[i]) - 1;
            System.arraycopy(sorted, at, merged, at + i + 1, end - at);
            merged[at + i] = added[i];
            end = at;
        }
        return merged;
    }

    private static long[] without(long[] keys, long[] sorted) {
        return Arrays.stream(keys).filter(key -> !has(sorted, key)).toArray();
    }

    private boolean hasKey(long[] sortedSerials, long keyId) {
        if (sortedSerials.length == 0) {
            return false;
        }
        long serial = serialOf.applyAsLong(keyId);
        long renewal = hashedRenewalOf.applyAsLong(keyId);
        return (serial != 0 && has(sortedSerials, serial))
                || (renewal != keyId && has(sortedSerials, serialOf.applyAsLong(renewal)));
    }

    private static boolean has(long[] sorted, long keyId) {
        return Arrays.binarySearch(sorted, keyId) >= 0;
    }
}
