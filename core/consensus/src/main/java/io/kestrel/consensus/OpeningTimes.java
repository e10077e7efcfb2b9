package io.kestrel.consensus;

import io.kestrel.log.Section;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/**
 * Saves each client's {@link ClientRecord#beganNs}, in the order of the {@link ClientTable}, which owns the values. The section has the
 * latest of the times, and then how long before it each one is. A full table leaves 4 bytes for that, so it is a float, rounded
 * up: a holder may look older by one part in 8 million, and never newer.
 */
record OpeningTimes(ClientTable clients, CheckpointLimits limits) implements LogState {
    static final int ENTRY_BYTES = Float.BYTES;

    @Override
    public Section section() {
        return Section.OPENING_TIMES;
    }

    @Override
    public void clear() {}

    @Override
    public int sectionBytes() {
        return Long.BYTES + entries() * ENTRY_BYTES;
    }

    @Override
    public void writeSection(MutableDirectBuffer buffer, int offset) {
        long latestNs = ClientRecord.LONG_AGO;
        for (int i = 0; i < clients.size(); i++) {
            latestNs = Math.max(latestNs, clients.at(i).beganNs);
        }
        buffer.putLong(offset, latestNs);
        for (int i = 0, count = entries(); i < count; i++) {
            long beganNs = clients.at(i).beganNs;
            float earlierNs = beganNs == ClientRecord.LONG_AGO ? Float.POSITIVE_INFINITY : roundUp(latestNs - beganNs);
            buffer.putFloat(offset + Long.BYTES + i * ENTRY_BYTES, earlierNs);
        }
    }

    @Override
    public void readSection(DirectBuffer buffer, int offset, int bytes) {
        long latestNs = buffer.getLong(offset);
        for (int i = 0; i < (bytes - Long.BYTES) / ENTRY_BYTES; i++) {
            float earlierNs = buffer.getFloat(offset + Long.BYTES + i * ENTRY_BYTES);
            clients.at(i).beganNs = Float.isInfinite(earlierNs) ? ClientRecord.LONG_AGO : latestNs - (long) earlierNs;
        }
    }

    /** Format 1 allowed more clients in small strides. The last ones of such a table have no room here. */
    private int entries() {
        int roomBytes = limits.clientsBytes() - clients.sectionBytes();
        return Math.clamp(roomBytes / ENTRY_BYTES, 0, clients.size());
    }

    private static float roundUp(long value) {
        float nearest = (float) value;
        return (long) nearest < value ? Math.nextUp(nearest) : nearest;
    }
}
