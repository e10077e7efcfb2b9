package io.kestrel.server.freshness;

import io.kestrel.log.CommitTimes;

/**
 * Looks up {@link CommitTimes} for one thread, which may ask for every datagram, and seldom has to search. It
 * remembers two things: from where on the stream is so new that the newest sample will do, and the last older sample.
 */
public final class CommitTimeCache {
    private final CommitTimes times;
    private final CommitTimes.Sample answer = new CommitTimes.Sample();

    private long generation;

    private long newFrom = Long.MAX_VALUE;
    private long newSinceNs;

    private long oldFrom;
    private long oldEnd;
    private long oldTimeNs;

    public CommitTimeCache(CommitTimes times) {
        this.times = times;
    }

    /** A sample that covers the position, which must have been published. It is valid until the next call. */
    public CommitTimes.Sample covering(long position) {
        if (generation != times.generation()) {
            generation = times.generation();
            newFrom = Long.MAX_VALUE;
            oldEnd = 0;
        }
        if (position >= oldFrom && position < oldEnd) {
            return answer(oldEnd, oldTimeNs);
        }
        long end = times.end();
        long newestNs = times.newestNs();
        boolean isKnownNew = position >= newFrom && newestNs - newSinceNs < CommitTimes.RESOLUTION_NS;
        if (isKnownNew || !times.find(position, answer)) {
            return answer(Math.max(end, position + 1), newestNs);
        }
        if (newestNs - answer.timeNs < CommitTimes.RESOLUTION_NS) {
            newFrom = position;
            newSinceNs = answer.timeNs;
            return answer(end, newestNs);
        }
        oldFrom = position;
        oldEnd = answer.end;
        oldTimeNs = answer.timeNs;
        return answer;
    }

    private CommitTimes.Sample answer(long end, long timeNs) {
        answer.end = end;
        answer.timeNs = timeNs;
        return answer;
    }
}
