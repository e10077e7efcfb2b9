package io.kestrel.cli;

import io.kestrel.log.os.LibcFunction;
import io.kestrel.transport.Wire;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.agrona.concurrent.UnsafeBuffer;

/** Looks for a text in every IP packet of this network namespace, which must be the test's own. */
final class PacketCapture {
    private static final LibcFunction SOCKET = LibcFunction.named("socket");
    private static final LibcFunction SETSOCKOPT = LibcFunction.named("setsockopt");
    private static final LibcFunction RECV = LibcFunction.named("recv");
    private static final int AF_PACKET = 17;
    private static final int SOCK_DGRAM = 2;
    private static final int ETH_P_IP = Short.reverseBytes((short) 0x0800);
    private static final int SOL_SOCKET = 1;
    private static final int SO_RCVBUF = 8;
    private static final int UDP = 17;
    private static final int IP_AND_UDP_HEADER_BYTES = 28;

    /** Which messages have been seen, by their template IDs. */
    final Set<Integer> types = ConcurrentHashMap.newKeySet();

    final Set<Integer> typesWithOldTag = ConcurrentHashMap.newKeySet();
    final AtomicLong multicastPackets = new AtomicLong();
    final AtomicLong finds = new AtomicLong();

    private final UnsafeBuffer packet = new UnsafeBuffer(ByteBuffer.allocateDirect(1 << 17));
    private final String text;

    /** It runs until this process ends. */
    PacketCapture(String text) {
        this.text = text;
        int socket = LibcFunction.require(SOCKET.attempt(AF_PACKET, SOCK_DGRAM, ETH_P_IP), "capture packets");
        packet.putInt(0, 32 << 20);
        int _ = SETSOCKOPT.call(socket, SOL_SOCKET, SO_RCVBUF, packet.addressOffset(), Integer.BYTES, 0);
        Thread.ofPlatform().daemon().start(() -> {
            while (true) {
                onPacket(Math.max(0, RECV.call(socket, packet.addressOffset(), packet.capacity())));
            }
        });
    }

    /** A packet may hold a run of datagrams. All are searched, and the first is classified. */
    private void onPacket(int length) {
        byte[] bytes = new byte[length];
        packet.getBytes(0, bytes);
        finds.addAndGet(new String(bytes, StandardCharsets.ISO_8859_1).contains(text) ? 1 : 0);
        if (length >= IP_AND_UDP_HEADER_BYTES + Wire.HEADER_BYTES && bytes[9] == UDP) {
            int type = packet.getShort(IP_AND_UDP_HEADER_BYTES + Short.BYTES);
            boolean isVersionProbe = packet.getShort(IP_AND_UDP_HEADER_BYTES) == 0;
            types.add(type);
            if (bytes[IP_AND_UDP_HEADER_BYTES + Wire.HEADER_BYTES - 1] >= 0 && !isVersionProbe) {
                typesWithOldTag.add(type);
            }
            multicastPackets.addAndGet(bytes[16] == (byte) 239 ? 1 : 0);
        }
    }
}
