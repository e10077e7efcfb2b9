package io.kestrel.server.census;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;

/**
 * What a node or relay knows of one of its readers.
 *
 * @param address where it reads from over UDP; 0 if it reads shared memory
 * @param processId 0 unless it reads shared memory
 * @param relayAddress where it listens; 0 unless it is a relay
 * @param position all before this it has handled, by its own word
 * @param lagNs for how long the next message has been committed; the server knows only of the last eight minutes
 * @param silentNs how long ago it last reported over UDP
 */
public record ReaderRow(
        long keyId,
        long address,
        long processId,
        long relayAddress,
        long position,
        long lagBytes,
        long lagNs,
        long silentNs) {

    public static ReaderRow read(DataInput in) throws IOException {
        return new ReaderRow(
                in.readLong(),
                in.readLong(),
                in.readLong(),
                in.readLong(),
                in.readLong(),
                in.readLong(),
                in.readLong(),
                in.readLong());
    }

    public void write(DataOutput out) throws IOException {
        for (long field : new long[] {keyId, address, processId, relayAddress, position, lagBytes, lagNs, silentNs}) {
            out.writeLong(field);
        }
    }
}
