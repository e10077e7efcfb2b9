package io.kestrel.server.integrity;

import io.kestrel.archive.Segments;
import io.kestrel.client.KestrelException;
import io.kestrel.server.replica.NodeStorage;
import io.kestrel.server.runtime.NodeContext;
import java.util.ArrayList;
import java.util.List;

/**
 * Puts to a {@link RangeVote} what a start has loaded that no keyed hash covers. That is usually nothing or the last 10 ms before a
 * crash, but all that was loaded after an upgrade or a change of key. Once such bytes are committed, they do not leave this node until
 * the vote accepts them. If a majority has others, the node stops, and its next start drops the segment.
 *
 * <p>It belongs to the prover's thread.
 */
final class TailCheck {
    private final NodeStorage storage;
    private final Segments segments;
    private final RangeVote vote;
    private final long history;
    private final int resets;
    /** The open votes. One that has accepted its range while peers were silent stays open, as they may yet outvote it. */
    private final List<RangeVote.Tally> tallies = new ArrayList<>();

    /** All before this position is proven or accepted. */
    private long position;

    /** The vote on the range from that position on, or null. */
    private RangeVote.Tally next;

    TailCheck(NodeContext node, NodeStorage storage, RangeVote vote) {
        this.storage = storage;
        this.segments = storage.segments;
        this.vote = vote;
        this.history = storage.history().id();
        this.resets = segments.resets();
        this.position = node.cluster().size() == 1
                ? storage.loadedEnd()
                : segments.loaded().provenEnd();
        updateServableEnd();
    }

    /** Whether nothing is left to withhold. */
    boolean isOver() {
        return position >= storage.loadedEnd() || isAnotherLog();
    }

    /** Takes one step, and returns whether another may follow at once. */
    boolean poll() {
        long before = position;
        if (!tallies.isEmpty()) {
            tallies.removeIf(this::conclude);
        }
        if (next != null && (next.verdict() == RangeVote.Verdict.ACCEPTED || !tallies.contains(next))) {
            position = next.end;
            next = null;
        }
        if (next == null && !isOver()) {
            openNext();
        }
        updateServableEnd();
        return position > before;
    }

    /** A log that has been set aside, or has entered another history, is no longer the one that was loaded. */
    private boolean isAnotherLog() {
        return segments.resets() != resets || storage.history().id() != history;
    }

    /** A stride that has left memory and cannot be read is passed over. Its segment has no hashes, and so is still unproven. */
    private void openNext() {
        long committed = Math.min(storage.knownCommit(), storage.loadedEnd());
        long end = Math.min(committed, segments.geometry().strideEnd(position));
        if (end <= position) {
            return;
        }
        next = vote.open(position, end);
        if (next != null) {
            tallies.add(next);
        } else if (position < storage.terms.floor()) {
            position = end;
        }
    }

    /** Returns whether the vote is over. */
    private boolean conclude(RangeVote.Tally tally) {
        if (isAnotherLog() || tally.isConfirmed() || tally.from < Math.min(segments.oldest(), storage.terms.floor())) {
            tally.close();
            return true;
        }
        if (tally.verdict() == RangeVote.Verdict.FORGED) {
            segments.rejectAtNextStart(history, tally.from);
            throw new KestrelException("The log between positions " + tally.from + " and " + tally.end
                    + " was changed on this node's disk, as a majority has other bytes; find out who can write there,"
                    + " and start the node again to copy it from them.");
        }
        return false;
    }

    private void updateServableEnd() {
        storage.setServableEnd(isOver() ? Long.MAX_VALUE : position);
    }
}
