package io.kestrel.moldudp64;

import io.kestrel.log.Invariant;
import io.kestrel.transport.Socket;
import java.nio.ByteOrder;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The latest packets of a line, ready to send. Their messages have consecutive numbers, and a message that cannot be sent has an End of
 * Session in its place. Packets are counted from 0. Each takes one slot of memory, but a message that is longer than a usual packet is alone
 * in one that takes several. Room is always kept for the packet that is being filled.
 */
final class PacketRing {
    final int packetBytes;

    private final UnsafeBuffer memory;
    private final int[] lengths;
    /** Each packet's first slot, counted without wrapping. */
    private final long[] firstSlots;

    /** For the packets that are closed from now on. */
    private byte[] session;

    private long oldest;
    private long closed;
    /** The number of the open packet's first message. */
    private long endNumber;

    private long openSlot;
    private int openAt;
    private int openBytes = Packet.HEADER_BYTES;
    private int openCount;

    PacketRing(UnsafeBuffer memory, int packetBytes, byte[] session, long firstNumber) {
        this.memory = memory;
        this.packetBytes = packetBytes;
        this.session = session;
        this.lengths = new int[memory.capacity() / packetBytes];
        this.firstSlots = new long[lengths.length];
        this.endNumber = firstNumber;
    }

    byte[] session() {
        return session;
    }

    void rename(byte[] name) {
        session = name;
    }

    int slots() {
        return lengths.length;
    }

    /** No two packets in the ring have the same index, which is below {@link #slots}. */
    int indexOf(long packet) {
        return (int) (packet % lengths.length);
    }

    /** How many slots so many bytes take. That is also about how many IP packets they make. */
    int slotsFor(int bytes) {
        return Math.ceilDiv(bytes, packetBytes);
    }

    /** How many slots that packet and all later closed ones take. */
    long slotsFrom(long packet) {
        return packet == closed ? 0 : openSlot - firstSlots[indexOf(packet)];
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
        return closed == 0 ? endNumber : firstNumberOf(oldest);
    }

    boolean holds(long number) {
        return number >= oldestNumber() && number < endNumber;
    }

    /** Whether the message with that number, which the ring must hold, could not be sent. */
    boolean endsSessionAt(long number) {
        return isEnd(packetOf(number));
    }

    boolean hasRoomFor(int messageBytes) {
        return openBytes + Packet.LENGTH_BYTES + messageBytes <= packetBytes;
    }

    /** The open packet must have room for the message, or be empty. */
    void append(long number, DirectBuffer buffer, int offset, int length) {
        Invariant.requireEqual(number, endNumber + openCount, "a packet's messages have consecutive numbers");
        if (!hasRoomFor(length)) {
            Invariant.requireEqual(openCount, 0, "a long message is alone in its packet");
            reserve(slotsFor(openBytes + Packet.LENGTH_BYTES + length));
        }
        memory.putChar(openAt + openBytes, (char) length, ByteOrder.BIG_ENDIAN);
        memory.putBytes(openAt + openBytes + Packet.LENGTH_BYTES, buffer, offset, length);
        openBytes += Packet.LENGTH_BYTES + length;
        openCount++;
    }

    /** Closes an End of Session in the place of the next message. The open packet must be empty. */
    void appendEnd(long number) {
        Invariant.requireEqual(number, endNumber, "an End of Session follows the last closed packet");
        close(Packet.END_OF_SESSION, 1);
    }

    /** Returns false, and does nothing, if the open packet has no message. */
    boolean closePacket() {
        if (openCount == 0) {
            return false;
        }
        close(openCount, openCount);
        return true;
    }

    /** The packet with that message, which the ring must hold. */
    long packetOf(long number) {
        long low = oldest;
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
        socket.send(to, memory, startOf(packet), lengths[indexOf(packet)]);
    }

    /**
     * Writes a packet with the message of that number, which the ring must hold, and as many of the next as are wanted and fit. It is an End of
     * Session if that message could not be sent. Returns its length.
     */
    int copy(byte[] name, long first, int wanted, MutableDirectBuffer reply) {
        int bytes = Packet.HEADER_BYTES;
        int count = 0;
        long packet = packetOf(first);
        int at = startOf(packet) + Packet.HEADER_BYTES;
        for (long number = firstNumberOf(packet); number < endNumber && count < wanted; number++) {
            if (!isEnd(packet) && at == startOf(packet) + lengths[indexOf(packet)]) {
                at = startOf(++packet) + Packet.HEADER_BYTES;
            }
            if (isEnd(packet)) {
                break;
            }
            int blockBytes = Packet.blockBytes(memory, at);
            if (number >= first) {
                if (count > 0 && bytes + blockBytes > packetBytes) {
                    break;
                }
                reply.putBytes(bytes, memory, at, blockBytes);
                bytes += blockBytes;
                count++;
            }
            at += blockBytes;
        }
        Packet.putHeader(reply, 0, name, first, count == 0 ? Packet.END_OF_SESSION : count);
        return bytes;
    }

    private void close(int count, int numbers) {
        Packet.putHeader(memory, openAt, session, endNumber, count);
        int index = indexOf(closed++);
        lengths[index] = openBytes;
        firstSlots[index] = openSlot;
        endNumber += numbers;
        openSlot += openBytes <= packetBytes ? 1 : slotsFor(openBytes);
        openBytes = Packet.HEADER_BYTES;
        openCount = 0;
        reserve(1);
    }

    /** Gives the open packet, which is empty, so many adjacent slots, and forgets the packets that were there. */
    private void reserve(int slots) {
        int slot = (int) (openSlot % lengths.length);
        if (slot + slots > lengths.length) {
            openSlot += lengths.length - slot;
            slot = 0;
        }
        openAt = slot * packetBytes;
        while (oldest < closed && firstSlots[indexOf(oldest)] < openSlot + slots - lengths.length) {
            oldest++;
        }
    }

    private boolean isEnd(long packet) {
        return lengths[indexOf(packet)] == Packet.HEADER_BYTES;
    }

    private int startOf(long packet) {
        return (int) (firstSlots[indexOf(packet)] % lengths.length) * packetBytes;
    }

    private long firstNumberOf(long packet) {
        return Packet.number(memory, startOf(packet));
    }
}
