package io.kestrel.cli;

import com.paritytrading.nassau.moldudp64.MoldUDP64Client;
import com.paritytrading.nassau.moldudp64.MoldUDP64ClientState;
import com.paritytrading.nassau.moldudp64.MoldUDP64ClientStatusListener;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.StandardProtocolFamily;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Nassau's MoldUDP64 client, which this project did not write, and a record of what it is told. It reads only when asked to. */
final class MoldClient implements MoldUDP64ClientStatusListener, AutoCloseable {
    private static final int HEARTBEAT_BYTES = 20;

    final List<String> texts = new ArrayList<>();
    /** How many messages the line's packets had, by their first numbers. */
    final Map<Long, Integer> packets = new HashMap<>();

    /** If above 0, so many of the line's packets get through between two that are lost. */
    int passedPerLoss;

    /** Not counting heartbeats. */
    int lost;

    boolean hasEnded;

    private final MoldUDP64Client nassau;
    private int passed;
    private boolean isReadingLine;

    MoldClient(InetSocketAddress line, int requestPort, long first) throws IOException {
        DatagramChannel listening = open(line);
        if (line.getAddress().isMulticastAddress()) {
            listening.join(line.getAddress(), NetworkInterface.getByName("lo"));
        }
        nassau = new MoldUDP64Client(
                listening,
                open(new InetSocketAddress("127.0.0.1", 0)),
                new InetSocketAddress("127.0.0.1", requestPort),
                message -> texts.add(StandardCharsets.US_ASCII.decode(message).toString()),
                this,
                first);
    }

    static DatagramChannel open(InetSocketAddress address) throws IOException {
        DatagramChannel channel = DatagramChannel.open(StandardProtocolFamily.INET);
        channel.configureBlocking(false);
        return channel.setOption(StandardSocketOptions.SO_RCVBUF, 4 << 20).bind(address);
    }

    /** Takes all that has come. */
    MoldClient read() {
        try {
            while (readLine() || nassau.receiveResponse()) {}
            return this;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void state(MoldUDP64Client client, MoldUDP64ClientState state) {}

    @Override
    public void downstream(MoldUDP64Client client, long first, int count) {
        if (isReadingLine && count > 0) {
            packets.put(first, count);
        }
    }

    @Override
    public void request(MoldUDP64Client client, long first, int count) {}

    @Override
    public void endOfSession(MoldUDP64Client client) {
        hasEnded = true;
    }

    @Override
    public void close() throws IOException {
        nassau.close();
    }

    private boolean readLine() throws IOException {
        if (passedPerLoss > 0 && passed >= passedPerLoss) {
            ByteBuffer start = ByteBuffer.allocate(HEARTBEAT_BYTES + 1);
            boolean isLost = nassau.getChannel().receive(start) != null;
            lost += start.hasRemaining() ? 0 : 1;
            passed = isLost ? 0 : passed;
            return isLost;
        }
        isReadingLine = true;
        boolean isRead = nassau.receive();
        isReadingLine = false;
        passed += isRead ? 1 : 0;
        return isRead;
    }
}
