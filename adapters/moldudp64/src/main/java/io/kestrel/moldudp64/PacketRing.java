package io.kestrel.moldudp64;

import io.kestrel.log.Invariant;
import io.kestrel.transport.Socket;
import java.nio.ByteOrder;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The latest packets of one session, ready to send. Their messages have consecutive numbers. Packets are counted from 0,
 * and one slot is always kept for the packet that is being filled.
 */
final class PacketRing {
    final byte[] session;
    final int packetBytes;

    private final UnsafeBuffer memory;
    private final int[] lengths;
    private long closed;
    /** The number of the open packet's first message. */
    private long endNumber;

    private int openAt;
    private int openBytes = Packet.HEADER_BYTES;
    private int openCount;

    PacketRing(UnsafeBuffer memory, int packetBytes, byte[] session, long firstNumber) {
        this.memory = memory;
        this.packetBytes = packetBytes;
        this.session = session;
        this.lengths = new int[memory.capacity() / packetBytes];
        this.endNumber = firstNumber;
    }

    int slots() {
        return lengths.length;
    }

    int slotOf(long packet) {
        return (int) (packet % lengths.length);
    }

    /** How many packets have ever been closed. */
    long end() {
        return closed;
    }

    /** The number that follows the last closed packet's messages. */
    long endNumber() {
        return endNumber;
    }

    long oldestNumber() {
        return closed == 0 ? endNumber : firstNumberOf(oldest());
    }

    boolean holds(long number) {
        return number >= oldestNumber() && number < endNumber;
    }

    boolean hasRoomFor(int messageBytes) {
        return openBytes + Packet.LENGTH_BYTES + messageBytes <= packetBytes;
    }

    void append(long number, DirectBuffer buffer, int offset, int length) {
        Invariant.requireEqual(number, endNumber + openCount, "a packet's messages have consecutive numbers");
        Invariant.requireAtMost(openBytes + Packet.LENGTH_BYTES + length, packetBytes, "a message fits its packet");
        memory.putChar(openAt + openBytes, (char) length, ByteOrder.BIG_ENDIAN);
        memory.putBytes(openAt + openBytes + Packet.LENGTH_BYTES, buffer, offset, length);
        openBytes += Packet.LENGTH_BYTES + length;
        openCount++;
    }

    /** Returns false, and does nothing, if the open packet has no message. */
    boolean closePacket() {
        if (openCount == 0) {
            return false;
        }
        Packet.putHeader(memory, openAt, session, endNumber, openCount);
        lengths[slotOf(closed++)] = openBytes;
        endNumber += openCount;
        openAt = startOf(closed);
        openBytes = Packet.HEADER_BYTES;
        openCount = 0;
        return true;
    }

    /** The packet with that message, which the ring must hold. */
    long packetOf(long number) {
        long low = oldest();
        long high = closed - 1;
        while (low < high) {
            long middle = high - (high - low) / 2;
            if (firstNumberOf(middle) <= number) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        return low;
    }

    void send(long packet, Socket socket, long to) {
        socket.send(to, memory, startOf(packet), lengths[slotOf(packet)]);
    }

    /** Writes a packet with the message of that number, which the ring must hold, and as many of the next as are wanted and fit. Returns its length. */
    int copy(long first, int wanted, MutableDirectBuffer reply) {
        int bytes = Packet.HEADER_BYTES;
        int count = 0;
        long packet = packetOf(first);
        int at = startOf(packet) + Packet.HEADER_BYTES;
        for (long number = firstNumberOf(packet); number < endNumber && count < wanted; number++) {
            if (at == startOf(packet) + lengths[slotOf(packet)]) {
                at = startOf(++packet) + Packet.HEADER_BYTES;
            }
            int blockBytes = Packet.blockBytes(memory, at);
            if (number >= first) {
                if (bytes + blockBytes > packetBytes) {
                    break;
                }
                reply.putBytes(bytes, memory, at, blockBytes);
                bytes += blockBytes;
                count++;
            }
            at += blockBytes;
        }
        Packet.putHeader(reply, 0, session, first, count);
        return bytes;
    }

    private long oldest() {
        return Math.max(0, closed - (lengths.length - 1));
    }

    private int startOf(long packet) {
        return slotOf(packet) * packetBytes;
    }

    private long firstNumberOf(long packet) {
        return Packet.number(memory, startOf(packet));
    }
}
