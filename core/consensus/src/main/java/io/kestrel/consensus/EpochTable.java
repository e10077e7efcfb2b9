package io.kestrel.consensus;

import java.util.Arrays;

/** Where each of a run of epochs starts. It is immutable, so any thread may use it. */
public final class EpochTable {
    public static final EpochTable EMPTY = new EpochTable(new int[0], new long[0]);

    private final int[] epochs;
    private final long[] starts;

    EpochTable(int[] epochs, long[] starts) {
        this.epochs = epochs;
        this.starts = starts;
    }

    public boolean isEmpty() {
        return epochs.length == 0;
    }

    /** The first position of which it knows; {@link Long#MAX_VALUE} if it is empty. */
    public long start() {
        return isEmpty() ? Long.MAX_VALUE : starts[0];
    }

    /** The epoch of the byte at that position, which must not be before {@link #start}. */
    public int at(long position) {
        return epochs[countBefore(position + 1) - 1];
    }

    /** Where the last epoch that starts before that position does; 0 if there is none. */
    public long lastStartBefore(long position) {
        int count = countBefore(position);
        return count == 0 ? 0 : starts[count - 1];
    }

    /** With one more batch at its end. */
    public EpochTable then(int epoch, long position) {
        boolean goesOn = !isEmpty() && epochs[epochs.length - 1] == epoch;
        return goesOn ? this : new EpochTable(new int[] {epoch}, new long[] {position}).after(this);
    }

    /** With what the other knows of the positions before this one's start. */
    public EpochTable after(EpochTable earlier) {
        int count = earlier.countBefore(start());
        int[] allEpochs = Arrays.copyOf(earlier.epochs, count + epochs.length);
        long[] allStarts = Arrays.copyOf(earlier.starts, count + starts.length);
        System.arraycopy(epochs, 0, allEpochs, count, epochs.length);
        System.arraycopy(starts, 0, allStarts, count, starts.length);
        return new EpochTable(allEpochs, allStarts);
    }

    boolean has(int[] sameEpochs, long[] sameStarts) {
        return Arrays.equals(epochs, sameEpochs) && Arrays.equals(starts, sameStarts);
    }

    private int countBefore(long position) {
        int found = Arrays.binarySearch(starts, position);
        return found >= 0 ? found : -found - 1;
    }
}
