package io.kestrel.transport;

/** A token bucket of bytes. It may be overdrawn, so that a caller need not know a size in advance. */
public final class TokenBucket {
    private long burstBytes;
    private double bytesPerNs;

    private double bytes;
    private long refilledNs;

    public TokenBucket(long bytesPerSecond, long burstBytes, long nowNs) {
        this.bytesPerNs = bytesPerSecond / 1e9;
        this.burstBytes = burstBytes;
        this.bytes = (double) burstBytes;
        this.refilledNs = nowNs;
    }

    public int available(long nowNs) {
        bytes = Math.min((double) burstBytes, bytes + (nowNs - refilledNs) * bytesPerNs);
        refilledNs = nowNs;
        return (int) Math.max(0, bytes);
    }

    void setRate(long bytesPerSecond, long nowNs) {
        int _ = available(nowNs);
        bytesPerNs = bytesPerSecond / 1e9;
    }

    /** Changes how much can be saved up, and adds nothing to what has been. */
    public void setBurst(long newBurstBytes) {
        burstBytes = newBurstBytes;
    }

    public void spend(long spentBytes) {
        bytes -= (double) spentBytes;
    }
}
