package io.kestrel.moldudp64;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.transport.Address;
import io.kestrel.transport.Socket;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** A line and its request server under a clock of the test's own. Every packet that they send is parsed, and each of its messages is checked. */
final class LineRig implements Socket {
    static final long GROUP = Address.parse("239.1.1.1:5000");
    static final long RECEIVER = Address.parse("10.1.2.3:6000");
    static final int PACKET_BYTES = 1472;
    static final int SLOTS = 4096;
    static final byte[] SESSION = "NSESSION01".getBytes(StandardCharsets.US_ASCII);

    /** From this number on, every third message is longer than a usual packet. */
    static final long LONG_NUMBERS = 1L << 40;

    private static final Sessions SESSIONS = new Sessions(new String(SESSION, StandardCharsets.US_ASCII));

    record Sent(long to, long first, int count, long sessionStart) {
        Sent(long to, long first, int count) {
            this(to, first, count, 1);
        }
    }

    record Load(long first, CompletableFuture<Optional<PacketRing>> result) {}

    private record Asked(long from, byte[] bytes) {}

    final List<Sent> sent = new ArrayList<>();
    final List<Load> loads = new ArrayList<>();
    final Line line;
    long nowNs = -1_000_000;
    boolean isCurrent = true;

    private final Queue<Asked> asked = new ArrayDeque<>();
    private final RequestServer server;
    private long next;

    LineRig(long firstNumber) {
        next = firstNumber;
        line = new Line(ring(SLOTS, firstNumber), SESSIONS, 1, this, GROUP, nowNs);
        Counts counts = new Counts();
        Backfill backfill = new Backfill(
                (first, _) -> {
                    loads.add(new Load(first, new CompletableFuture<>()));
                    return loads.getLast().result;
                },
                counts);
        server = new RequestServer(line, this, List.of(Subnet.parse("10.1.0.0/16")), backfill, counts, nowNs);
    }

    /** From 1 byte to as many as fit, and mostly short. */
    static byte[] message(long number) {
        SplittableRandom random = new SplittableRandom(number);
        boolean isLong = number >= LONG_NUMBERS && number % 3 == 0;
        int length = isLong ? Math.min(65_485, random.nextInt(1451, 70_000)) : random.nextInt(1, 200);
        byte[] bytes = new byte[number % 97 == 0 ? 1450 : length];
        random.nextBytes(bytes);
        return bytes;
    }

    /** With one message in each packet. */
    static PacketRing chunk(long first, int count) {
        PacketRing chunk = ring(count + 1, first);
        for (long number = first; number < first + count; number++) {
            chunk.append(number, new UnsafeBuffer(message(number)), 0, message(number).length);
            chunk.closePacket();
        }
        return chunk;
    }

    /** Hands the line that many messages as one batch, within a poll. */
    void read(int count) {
        for (int i = 0; i < count; i++, next++) {
            line.onMessage(next, i == 0, new UnsafeBuffer(message(next)), 0, message(next).length);
        }
    }

    /** The next message is one that no packet can carry. */
    void passOver() {
        assertThat(line.onUnsendable(next++, "empty")).isTrue();
    }

    /** Sends that many packets of one message, and forgets all that has been sent. */
    void sendPackets(int count) {
        for (int i = 0; i < count; i++) {
            read(1);
        }
        cycle();
        sent.clear();
    }

    void ask(long from, long first, int count) {
        ask(from, 1, first, count);
    }

    void ask(long from, long sessionStart, long first, int count) {
        ask(
                from,
                ByteBuffer.allocate(20)
                        .put(SESSIONS.name(sessionStart))
                        .putLong(first)
                        .putShort((short) count)
                        .array());
    }

    void ask(long from, byte[] request) {
        asked.add(new Asked(from, request));
    }

    /** Until no more requests are taken. */
    void cycle() {
        do {
            line.endCycle(isCurrent, nowNs);
        } while (server.poll(nowNs) > 0);
    }

    /** Without heartbeats. */
    List<Sent> data() {
        return sent.stream().filter(packet -> packet.count != 0).toList();
    }

    @Override
    public int receive(Listener listener) {
        Asked request = asked.poll();
        if (request != null) {
            listener.onDatagram(request.from, new UnsafeBuffer(request.bytes), 0, request.bytes.length);
        }
        return request == null ? 0 : 1;
    }

    @Override
    public void send(long to, DirectBuffer buffer, int offset, int length) {
        byte[] bytes = new byte[length];
        buffer.getBytes(offset, bytes);
        ByteBuffer packet = ByteBuffer.wrap(bytes);
        long start = SESSIONS.startOf(buffer, offset);
        assertThat(take(packet, SESSION.length)).isEqualTo(SESSIONS.name(start));
        Sent header = new Sent(to, packet.getLong(), packet.getChar(), start);
        assertThat(length).isLessThanOrEqualTo(header.count == 1 ? Packet.MAX_BYTES : PACKET_BYTES);
        for (int i = 0; i < header.count && header.count != 0xFFFF; i++) {
            assertThat(take(packet, packet.getChar())).isEqualTo(message(header.first + i));
        }
        assertThat(packet.remaining()).isZero();
        sent.add(header);
    }

    @Override
    public void flush() {}

    @Override
    public long address() {
        return 0;
    }

    @Override
    public void close() {}

    private static PacketRing ring(int slots, long first) {
        return new PacketRing(new UnsafeBuffer(new byte[slots * PACKET_BYTES]), PACKET_BYTES, SESSION, first);
    }

    private static byte[] take(ByteBuffer packet, int length) {
        byte[] bytes = new byte[length];
        packet.get(bytes);
        return bytes;
    }
}
