package io.kestrel.server.tiering;

/** Successive segments that the {@link RecyclingCheck} has found in every store with this node's seals, since its log was last reset. */
record FoundRun(long from, long end, int resets) {
    static final FoundRun NONE = new FoundRun(0, 0, -1);

    /** One that does not adjoin this run begins another. */
    FoundRun with(long segment, long segmentEnd, int presentResets) {
        return presentResets == resets && segment >= from && segment <= end
                ? new FoundRun(from, Math.max(end, segmentEnd), resets)
                : new FoundRun(segment, segmentEnd, presentResets);
    }

    boolean covers(long first, long last, int presentResets) {
        return presentResets == resets && first >= from && last < end;
    }
}
