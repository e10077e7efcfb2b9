package io.kestrel.consensus;

import io.kestrel.log.Appender;
import io.kestrel.log.Batch;
import io.kestrel.log.Departure;
import io.kestrel.log.Frame;
import io.kestrel.log.Section;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/**
 * Which gateways the log has reported as closed or silent, so that no later leader reports them again. The section has a bit for each
 * client, in the order of the {@link ClientTable}, without trailing zero bytes.
 *
 * <p>A departure is tied to the client's generation and last number. So the next fence or message ends it, with no work on a message's path.
 */
public final class Departures implements LogState {
    private final ClientTable clients;

    Departures(ClientTable clients) {
        this.clients = clients;
    }

    public static void append(Appender appender, ClientRecord client, boolean isClosed) {
        long position = appender.claim(Frame.GATEWAY_EVENT, client.id, client.lastSeq, Departure.PAYLOAD_BYTES);
        Departure.write(
                appender.buffer(),
                appender.payloadOffset(position),
                isClosed,
                client.departedGeneration,
                client.departedSeq);
        setDeparted(client, isClosed);
    }

    @Override
    public Section section() {
        return Section.DEPARTURES;
    }

    @Override
    public void apply(Batch record) {
        if (record.type() == Frame.GATEWAY_EVENT) {
            setDeparted(clients.get(record.client()), Departure.isClosed(record));
        }
    }

    @Override
    public void undo(Batch record) {
        ClientRecord client = record.type() == Frame.GATEWAY_EVENT ? clients.get(record.client()) : null;
        if (client == null) {
            return;
        }
        client.isDepartureClosing = false;
        // Records are undone oldest first, and the oldest names the earliest departure.
        int generation = Departure.previousGeneration(record);
        long seq = Departure.previousSeq(record);
        if (generation < client.departedGeneration
                || (generation == client.departedGeneration && seq < client.departedSeq)) {
            client.departedGeneration = generation;
            client.departedSeq = seq;
        }
    }

    @Override
    public void clear() {}

    @Override
    public int sectionBytes() {
        int count = clients.size();
        while (count > 0 && !clients.at(count - 1).hasDeparted()) {
            count--;
        }
        return Math.ceilDiv(count, Byte.SIZE);
    }

    @Override
    public void writeSection(MutableDirectBuffer buffer, int offset) {
        buffer.setMemory(offset, sectionBytes(), (byte) 0);
        for (int i = 0; i < clients.size(); i++) {
            if (clients.at(i).hasDeparted()) {
                int at = offset + i / Byte.SIZE;
                buffer.putByte(at, (byte) (buffer.getByte(at) | bit(i)));
            }
        }
    }

    @Override
    public void readSection(DirectBuffer buffer, int offset, int bytes) {
        for (int i = 0; i < Math.min(clients.size(), bytes * Byte.SIZE); i++) {
            if ((buffer.getByte(offset + i / Byte.SIZE) & bit(i)) != 0) {
                setDeparted(clients.at(i), false);
            }
        }
    }

    private static int bit(int index) {
        return 1 << (index % Byte.SIZE);
    }

    private static void setDeparted(ClientRecord client, boolean isClosed) {
        client.isDepartureClosing = isClosed;
        client.departedGeneration = client.generation;
        client.departedSeq = client.lastSeq;
    }
}
