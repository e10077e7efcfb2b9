package io.kestrel.consensus;

/** Where a log ends, and the epoch of its last batch. The greater of two is the more up to date. */
public record LogEnd(int epoch, long position) {
    public static final LogEnd EMPTY = new LogEnd(0, 0);

    public boolean isBehind(LogEnd other) {
        return epoch != other.epoch ? epoch < other.epoch : position < other.position;
    }
}
