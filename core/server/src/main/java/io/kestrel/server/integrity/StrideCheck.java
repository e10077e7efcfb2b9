package io.kestrel.server.integrity;

import io.kestrel.archive.Segments;
import io.kestrel.server.replica.NodeStorage;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Puts the readable strides of an unproven segment to a {@link RangeVote} one by one, when lasting damage keeps the segment from being
 * hashed whole. An accepted stride is served, and a forged one is replaced. It belongs to the prover's thread.
 */
final class StrideCheck {
    private final NodeStorage storage;
    private final Segments segments;
    private final RangeVote vote;
    /** The open votes, by stride. */
    private final NavigableMap<Long, RangeVote.Tally> tallies = new TreeMap<>();

    private long history;
    private int resets;

    StrideCheck(NodeStorage storage, RangeVote vote) {
        this.storage = storage;
        this.segments = storage.segments;
        this.vote = vote;
    }

    /** Reads the stride and opens a vote on it, unless that has been done. */
    void begin(long stride) {
        if (!segments.unproven().isWaived(stride)) {
            tallies.computeIfAbsent(stride, _ -> vote.openOnStride(stride));
        }
    }

    /** Acts on the votes that have been decided. Those on a log that has since been set aside, or has changed its history, are dropped. */
    void poll() {
        if (resets != segments.resets() || history != storage.history().id()) {
            resets = segments.resets();
            history = storage.history().id();
            forget(0, Long.MAX_VALUE);
        }
        if (!tallies.isEmpty()) {
            tallies.values().removeIf(this::conclude);
        }
    }

    /** Ends the votes and the waivers of the strides in that range. */
    void forget(long from, long end) {
        Map<Long, RangeVote.Tally> ended = tallies.subMap(from, end);
        ended.values().forEach(RangeVote.Tally::close);
        ended.clear();
        segments.unproven().endWaivers(from, end);
    }

    /** Returns whether the vote is over. */
    private boolean conclude(RangeVote.Tally tally) {
        switch (tally.verdict()) {
            case PENDING, DISPUTED, DISPROVED -> {
                return false;
            }
            case ACCEPTED -> segments.unproven().waive(tally.from);
            case FORGED -> segments.forgeries().condemnStride(tally.from, resets);
        }
        tally.close();
        return true;
    }
}
