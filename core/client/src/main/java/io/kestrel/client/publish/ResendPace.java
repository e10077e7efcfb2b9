package io.kestrel.client.publish;

/**
 * Slow start for resends that the leader may turn down one and all. One goes as a probe, and each success lets several
 * more go. A failure starts that over, after a pause.
 */
public final class ResendPace {
    private static final int GROWTH = 3;

    private int onTheirWay;
    private long allowed = 1;
    private long pausedUntilNs = Long.MIN_VALUE;

    public int onTheirWay() {
        return onTheirWay;
    }

    public long pausedUntilNs() {
        return pausedUntilNs;
    }

    public boolean allows(long nowNs) {
        return onTheirWay < allowed && nowNs >= pausedUntilNs;
    }

    public void onSent() {
        onTheirWay++;
    }

    public void onAnswered(boolean isSuccess) {
        onTheirWay--;
        allowed += isSuccess ? GROWTH : 0;
    }

    public void startOverAt(long untilNs) {
        allowed = 1;
        pausedUntilNs = untilNs;
    }
}
