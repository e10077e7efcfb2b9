package io.kestrel.service;

import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Decides which snapshots of one version a folder or a store may delete.
 *
 * <p>After a restore, a snapshot is of use only if it lies between the stream's start and the end that was restored. A runner cannot know
 * that end, as a cold store or a backup may lag by any time. But if any snapshot lies in that range, then so does the oldest one that has
 * not expired, so that one always stays. Others stay at ages that double, which keeps the replay after a restore to a few times what the
 * restore lost, and provides a successor for when the oldest expires.
 */
final class SnapshotRetention {
    /** The newest few stay whatever their age, in case one is damaged or another copy is loading it. */
    static final int NEWEST_KEPT = 3;

    /** A snapshot, whose name sorts by its position in the inputs. */
    record Saved(String name, long position, long timeNs) {}

    private final long retentionNs;
    private volatile long inputsStart;

    SnapshotRetention(long retentionNs) {
        this.retentionNs = retentionNs;
    }

    /** The inputs before this position are known to have expired. For any thread. */
    long inputsStart() {
        return inputsStart;
    }

    void onInputsStart(long position) {
        inputsStart = position;
    }

    /**
     * Tells by their names which snapshots may go, whether or not they are whole enough to be listed.
     *
     * @param own the one that the caller has just saved. Later ones are left alone and do not count, because they may be of a part of the
     *     stream that was lost. The copy that saved them prunes them otherwise.
     */
    Predicate<String> obsolete(List<Saved> listed, Saved own) {
        List<Saved> oldestFirst = listed.stream()
                .filter(saved -> saved.name.compareTo(own.name) <= 0)
                .sorted(Comparator.comparing(Saved::name))
                .toList();
        if (oldestFirst.size() < NEWEST_KEPT) {
            return _ -> false;
        }
        String oldestOfNewest = oldestFirst.get(oldestFirst.size() - NEWEST_KEPT).name;
        Set<String> kept = new HashSet<>();
        keepFirst(oldestFirst, saved -> saved.position >= inputsStart, kept);
        List<Saved> young = oldestFirst.stream()
                .filter(saved -> own.timeNs - saved.timeNs <= retentionNs)
                .toList();
        // Time is cut into windows of each power of two, and the first snapshot in the last two windows of each size
        // stays. The windows
        // are fixed, so copies that prune at once agree, and none deletes what a later pruning would have kept.
        for (int bits = 0; bits < Long.SIZE; bits++) {
            int shift = bits;
            long present = own.timeNs >> shift;
            keepFirst(young, saved -> saved.timeNs >> shift >= present - 1, kept);
            keepFirst(young, saved -> saved.timeNs >> shift >= present, kept);
        }
        return name -> name.compareTo(oldestOfNewest) < 0 && !kept.contains(name);
    }

    private static void keepFirst(List<Saved> oldestFirst, Predicate<Saved> test, Set<String> kept) {
        oldestFirst.stream().filter(test).findFirst().ifPresent(saved -> kept.add(saved.name));
    }
}
