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

    private volatile LongUnaryOperator renewalOf = LongUnaryOperator.identity();

    /** From now on an ID counts as revoked if its renewal does. The lists still hold only the IDs that were named. */
    public void followRenewals(LongUnaryOperator renewals) {
        renewalOf = renewals;
    }

    public boolean contains(long keyId) {
        return hasEitherId(all, keyId);
    }

    /** Whether no new leader can undo the key's revocation, so that its holder may be told. */
    public boolean containsForGood(long keyId) {
        return hasEitherId(forGood, keyId);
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
            all = with(all, news);
            forGood = with(forGood, news);
            unlogged = with(unlogged, lacking);
        }
    }

    synchronized void onLogged(long... keyIds) {
        all = with(all, keyIds);
        unlogged = without(unlogged, with(new long[0], keyIds));
    }

    synchronized void onCommitted(long... keyIds) {
        forGood = with(forGood, keyIds);
    }

    /** The log no longer has them. */
    synchronized void onDropped(long... keyIds) {
        long[] sorted = with(new long[0], keyIds);
        long[] undone = without(sorted, forGood);
        all = without(all, undone);
        unlogged = with(unlogged, without(sorted, undone));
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

    private boolean hasEitherId(long[] sorted, long keyId) {
        long renewal = sorted.length == 0 ? keyId : renewalOf.applyAsLong(keyId);
        return has(sorted, keyId) || (renewal != keyId && has(sorted, renewal));
    }

    private static boolean has(long[] sorted, long keyId) {
        return Arrays.binarySearch(sorted, keyId) >= 0;
    }
}
