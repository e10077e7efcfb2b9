package io.kestrel.server;

import io.kestrel.log.CommitTimes;

/**
 * How old the end of the log is when a new leader first commits it. Its predecessor may have committed and acknowledged those messages
 * without anybody else hearing of it, and no node can tell whether it did. So they count as committed from when this node got them.
 * It belongs to the core's thread.
 */
final class InheritedAge {
    private static final long NOTHING = Long.MAX_VALUE;

    /** When the messages before the last came. A follower that loses heartbeats may have seconds' worth that no commit has dated. */
    private final CommitTimes receipts = new CommitTimes();

    private final CommitTimes.Sample sample = new CommitTimes.Sample();

    /** When the last message came from another node; {@link #NOTHING} if this node has led since. */
    private long receivedNs;

    /** The log's end then. What this node appends as a leader that never commits has been committed by nobody. */
    private long receivedEnd;

    /** The log's last timestamp at this process's start, until the monotonic clock can tell the age of its end; then {@link #NOTHING}. */
    private long recoveredStampNs;

    InheritedAge(long end, long lastStampNs, long nowNs) {
        this.receivedEnd = end;
        this.receivedNs = nowNs;
        this.recoveredStampNs = lastStampNs > 0 ? lastStampNs : NOTHING;
    }

    /** The marker of a leader that then fails makes the messages before it no younger. */
    void onReceived(long end, boolean hasMessages, long nowNs) {
        if (hasMessages || receivedNs == NOTHING) {
            receivedEnd = end;
            receivedNs = nowNs;
            recoveredStampNs = NOTHING;
            receipts.record(end, nowNs);
        }
    }

    /** Other bytes may now come at the same positions. */
    void onCut() {
        receipts.clear();
    }

    /** The log may have been cut since it was received. */
    void onElected(long end) {
        receivedEnd = Math.min(receivedEnd, end);
    }

    /**
     * A leader's heartbeats tell of the commit on its disk from the start, and its own first commit may be a whole catch-up away. So that
     * part is dated at once, as {@link #date} will date the rest.
     */
    void dateRecovered(CommitTimes times, long commit, long stampNs, long nowNs) {
        if (recoveredStampNs != NOTHING) {
            times.record(Math.min(commit, receivedEnd), Math.min(receivedNs, nowNs - (stampNs - recoveredStampNs)));
        }
    }

    /** A leader that knows better has told this node the ages. */
    void onTold() {
        recoveredStampNs = NOTHING;
    }

    /**
     * This node leads, and has just committed the log that it inherited. No monotonic clock outlasts a restart, so
     * the age of what was found on the disk is taken from the timestamps, of which {@code stampNs} is this leader's latest.
     */
    void date(CommitTimes times, long stampNs, long nowNs) {
        if (recoveredStampNs != NOTHING) {
            dateRecovered(times, receivedEnd, stampNs, nowNs);
        } else if (receivedNs != NOTHING && receivedEnd > times.end()) {
            // A sample speaks for all before it, so it must not be older than the last commit that is known.
            long knownNs = times.end() > 0 ? times.newestNs() : Long.MIN_VALUE;
            for (long at = times.end(); receipts.find(at, sample) && sample.end < receivedEnd; at = sample.end) {
                times.record(sample.end, Math.max(sample.timeNs, knownNs));
            }
            times.record(receivedEnd, Math.max(receivedNs, knownNs));
        }
        receivedNs = NOTHING;
        recoveredStampNs = NOTHING;
    }
}
