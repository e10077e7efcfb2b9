package io.kestrel.transport;

/**
 * Finds how much of the stream one datagram may carry on a path that silently drops long ones. This is packetization-layer path MTU
 * discovery (RFC 4821), with the stream's own datagrams as probes, so the receiver needs to know nothing of it.
 *
 * <p>There is no limit until a gap resists repair. The limit then falls to what every path carries, and a binary search raises it.
 * Every other probe has the full size, so a false alarm on a lossy path ends within a few round trips.
 */
final class PathMtu {
    /** More than the headers and the tag of any datagram that carries the stream. */
    private static final int OVERHEAD_BYTES = 108;

    private static final int LEAST_BYTES = Wire.MIN_DATAGRAM_BYTES - OVERHEAD_BYTES;
    private static final int UNLIMITED = Integer.MAX_VALUE;
    private static final int ASKS_TO_SUSPECT = 6;
    private static final int PRECISION_BYTES = 16;

    /** Once the search has ended, one datagram in so many tries the full size, in case the path has been mended. */
    private static final int DATAGRAMS_PER_RETRY = 4096;

    private int fullBytes = Wire.USUAL_DATAGRAM_BYTES;
    private int limitBytes = UNLIMITED;
    private int lostBytes;
    private boolean triesFullNext;
    private int datagramsUntilProbe;
    private long probePosition;

    /** 0 unless a probe is under way. */
    private int probeBytes;

    private boolean isProbeFull;

    void setFullBytes(int bytes) {
        fullBytes = bytes;
    }

    /** A repair is never a probe. */
    int repair(SendWindow.Source source, long position, int wantedBytes) {
        return source.send(position, Math.min(wantedBytes, limitBytes));
    }

    /** Sends new bytes, within the limit or as a probe. */
    int send(SendWindow.Source source, long position, int wantedBytes) {
        if (wantedBytes <= limitBytes || probeBytes > 0 || datagramsUntilProbe-- > 0) {
            return repair(source, position, wantedBytes);
        }
        int triedBytes = Math.min(wantedBytes, triesFullNext ? fullBytes : (limitBytes + lostBytes) / 2);
        int bytes = source.send(position, triedBytes);
        datagramsUntilProbe = 0;
        if (bytes > limitBytes) {
            probePosition = position;
            probeBytes = bytes;
            isProbeFull = triedBytes == fullBytes && bytes >= fullBytes - OVERHEAD_BYTES;
        }
        return bytes;
    }

    /** The receiver has asked so many times for its first gap. */
    void onFirstGap(int asks, long gapBytes) {
        if (asks >= ASKS_TO_SUSPECT && gapBytes > LEAST_BYTES) {
            limitBytes = LEAST_BYTES;
            lostBytes = fullBytes;
            triesFullNext = true;
            datagramsUntilProbe = 0;
            cancelProbe();
        }
    }

    void onGap(long from, long to) {
        if (probeBytes > 0 && from < probePosition + probeBytes && to > probePosition) {
            lostBytes = Math.min(lostBytes, probeBytes);
            endProbe();
        }
    }

    void onAcknowledged(long position) {
        if (probeBytes > 0 && position >= probePosition + probeBytes) {
            limitBytes = isProbeFull ? UNLIMITED : probeBytes;
            lostBytes = probeBytes < lostBytes ? lostBytes : fullBytes;
            endProbe();
        }
    }

    void cancelProbe() {
        probeBytes = 0;
    }

    private void endProbe() {
        boolean isFound = lostBytes - limitBytes <= PRECISION_BYTES;
        triesFullNext = isFound || !triesFullNext;
        datagramsUntilProbe = isFound ? DATAGRAMS_PER_RETRY : 0;
        cancelProbe();
    }
}
