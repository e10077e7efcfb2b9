package io.kestrel.sim.check;

/** One message of the stream. Its number counts from 1. */
public record Entry(long position, long number, long timeNs, int client, long seq, byte[] payload) {
    /** Where the frame after it starts. */
    public long end() {
        return position + StoredBatch.frameBytes(payload.length);
    }

    @Override
    public String toString() {
        return "message " + client + ":" + seq + " at " + position;
    }
}
