package io.kestrel.server.integrity;

import io.kestrel.archive.Segments;
import io.kestrel.client.KestrelException;
import io.kestrel.log.Counter;
import io.kestrel.log.Counters;
import io.kestrel.server.replica.NodeStorage;
import io.kestrel.server.runtime.NodeContext;
import java.util.ArrayList;
import java.util.List;

/**
 * Puts to a {@link RangeVote} what a start has loaded that no keyed hash covers. That is usually nothing or the last 10 ms before a
 * crash, but all that was loaded after an upgrade or a change of key. Such bytes are not served until the vote accepts them.
 * If the node leads, it replicates nothing until then, so a forged tail can neither gain a second copy nor shape an answer. If the
 * vote finds the bytes forged, the node stops, and its next start drops the segment.
 *
 * <p>It belongs to the prover's thread.
 */
final class TailCheck {
    private final NodeStorage storage;
    private final Counters counters;
    private final Segments segments;
    private final RangeVote vote;
    private final int resets;
    /** The open votes. One that has accepted its range while peers were silent stays open, as they may yet outvote it. */
    private final List<RangeVote.Tally> tallies = new ArrayList<>();

    private long history;

    /** All before this position is proven or accepted. */
    private long position;

    /** The vote on the range from that position on, or null. */
    private RangeVote.Tally next;

    /** Whether the open votes have been hurried for this node's first leadership. */
    private boolean hasLed;

    TailCheck(NodeContext node, NodeStorage storage, RangeVote vote) {
        this.storage = storage;
        this.counters = node.counters();
        this.segments = storage.segments;
        this.vote = vote;
        this.history = storage.history().id();
        this.resets = segments.resets();
        this.position = node.cluster().size() == 1
                ? storage.loadedEnd()
                : segments.forgeries().loaded().provenEnd();
        publish();
    }

    boolean isIdle() {
        return isOver() && tallies.isEmpty();
    }

    /** Takes one step, and returns whether another may follow at once. */
    boolean poll() {
        long before = position;
        if (history != storage.history().id()) {
            history = storage.history().id();
            vote.onNewHistory();
        }
        if (!hasLed && storage.clearance.isReplicationWanted()) {
            hasLed = true;
            tallies.forEach(RangeVote.Tally::hurry);
        }
        if (next != null && !next.isUrgent() && isAwaited()) {
            next.hurry();
        }
        if (next != null && next.verdict() == RangeVote.Verdict.ACCEPTED) {
            position = next.end;
            next = null;
        }
        if (!tallies.isEmpty() && tallies.removeIf(this::conclude) && !tallies.contains(next)) {
            next = null;
        }
        if (next == null && !isOver()) {
            openNext();
        }
        publish();
        return position > before;
    }

    /** Whether nothing is left to withhold. */
    private boolean isOver() {
        return position >= storage.loadedEnd() || isAnotherLog();
    }

    /** Whether readers or followers wait for the next range. */
    private boolean isAwaited() {
        return hasLed || position < storage.knownCommit();
    }

    /** A log that has been set aside is no longer the one that was loaded. One that is kept in a new history still is. */
    private boolean isAnotherLog() {
        return segments.resets() != resets;
    }

    /** A stride that has left memory and cannot be read is passed over. Its segment has no hashes, and so is still unproven. */
    private void openNext() {
        long commit = storage.knownCommit();
        long end = Math.min(storage.loadedEnd(), segments.geometry().strideEnd(position));
        if (end <= position) {
            return;
        }
        next = vote.openOnFirstEpoch(position, position < commit ? Math.min(commit, end) : end, isAwaited());
        if (next != null) {
            tallies.add(next);
        } else if (position < storage.terms.floor()) {
            position = end;
        }
    }

    /** Returns whether the vote is over. */
    private boolean conclude(RangeVote.Tally tally) {
        // The verdict comes first, as it says nothing about a range that a truncation has reached meanwhile.
        RangeVote.Verdict verdict = tally.verdict();
        boolean isGone = isAnotherLog()
                || tally.end > storage.loadedEnd()
                || tally.from < Math.min(segments.oldest(), storage.terms.floor());
        if (isGone || (verdict == RangeVote.Verdict.ACCEPTED && tally.isConfirmed())) {
            tally.close();
            return true;
        }
        // One peer's proof stops no follower, which the majority may need. A leader would hold up the whole cluster.
        if (verdict == RangeVote.Verdict.FORGED || (verdict == RangeVote.Verdict.DISPROVED && hasLed)) {
            segments.forgeries().rejectAtNextStart(history, tally.from);
            throw new KestrelException("The log between positions " + tally.from + " and " + tally.end
                    + " was changed on this node's disk, as its peers' copies show; find out who can write there,"
                    + " and start the node again to copy it from them.");
        }
        if (hasLed && tally.isOutweighed()) {
            storage.clearance.onOutweighed(history);
        }
        return false;
    }

    /** What was accepted only because peers were silent is served, but gets no keyed hash while it is in memory. */
    private void publish() {
        long servableEnd = isOver() ? Long.MAX_VALUE : position;
        long confirmedEnd = servableEnd;
        boolean mayReplicate = servableEnd == Long.MAX_VALUE;
        for (int i = 0; i < tallies.size(); i++) {
            RangeVote.Tally tally = tallies.get(i);
            mayReplicate &= hasLed && tally.verdict() == RangeVote.Verdict.ACCEPTED;
            if (tally.from >= storage.terms.floor()) {
                confirmedEnd = Math.min(confirmedEnd, tally.from);
            }
        }
        counters.set(Counter.UNPROVEN_BYTES, Math.max(0, storage.loadedEnd() - servableEnd));
        storage.clearance.set(servableEnd, confirmedEnd, mayReplicate);
    }
}
