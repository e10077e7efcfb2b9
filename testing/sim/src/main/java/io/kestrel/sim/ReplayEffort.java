package io.kestrel.sim;

/**
 * A running total of what one node has replayed, against what its setting allows. The setting is a ceiling, which a
 * node does not reach in every period. So a single period may fall short by a tenth, but the total only by a twentieth. No period earns more than the setting allows.
 */
final class ReplayEffort {
    private final long allowedBytesPerPeriod;
    private long allowedBytes;
    private long replayedBytes;
    private boolean hasSlackened;

    ReplayEffort(long allowedBytesPerPeriod) {
        this.allowedBytesPerPeriod = allowedBytesPerPeriod;
    }

    void onPeriod(long bytes) {
        allowedBytes += allowedBytesPerPeriod;
        replayedBytes += Math.min(bytes, allowedBytesPerPeriod);
        hasSlackened |= bytes < allowedBytesPerPeriod - allowedBytesPerPeriod / 10;
    }

    boolean isAtTheLimit() {
        return !hasSlackened && replayedBytes >= allowedBytes - allowedBytes / 20;
    }
}
