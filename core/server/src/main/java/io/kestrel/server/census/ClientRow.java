package io.kestrel.server.census;

import io.kestrel.server.runtime.GatewayPath;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;

/**
 * What a leader knows of one client ID.
 *
 * @param hasDeparted its gateway has closed, or fallen silent
 * @param meanPayloadBytes of its latest messages; 0 if those have left memory
 * @param address where its gateway last reported from; 0 if none has reported to this leader, and then its key is unknown too
 * @param capBytesPerSecond 0 if its key has no cap
 * @param heldBackPercent for how much of the time the gateway lately waited for credit, by its own word
 */
public record ClientRow(
        int client,
        boolean hasDeparted,
        long lastSeq,
        int meanPayloadBytes,
        long address,
        long keyId,
        long capBytesPerSecond,
        GatewayPath path,
        int heldBackPercent) {

    public static ClientRow read(DataInput in) throws IOException {
        return new ClientRow(
                in.readInt(),
                in.readBoolean(),
                in.readLong(),
                in.readInt(),
                in.readLong(),
                in.readLong(),
                in.readLong(),
                GatewayPath.values()[in.readByte()],
                in.readByte());
    }

    public void write(DataOutput out) throws IOException {
        out.writeInt(client);
        out.writeBoolean(hasDeparted);
        out.writeLong(lastSeq);
        out.writeInt(meanPayloadBytes);
        out.writeLong(address);
        out.writeLong(keyId);
        out.writeLong(capBytesPerSecond);
        out.writeByte(path.ordinal());
        out.writeByte(heldBackPercent);
    }
}
