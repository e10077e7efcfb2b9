package io.kestrel.cli;

import com.paritytrading.nassau.soupbintcp.SoupBinTCP;
import com.paritytrading.nassau.soupbintcp.SoupBinTCPClient;
import com.paritytrading.nassau.soupbintcp.SoupBinTCPClientStatusListener;
import com.paritytrading.nassau.soupbintcp.SoupBinTCPException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;

/** Nassau's client, which this project did not write, and a record of what it is told. It reads only when asked to. */
final class SoupClient implements SoupBinTCPClientStatusListener, AutoCloseable {
    final List<byte[]> received = new ArrayList<>();
    String session;
    long first;
    char rejection;

    private final SoupBinTCPClient nassau;
    private boolean disconnected;

    /** Waits for the answer to its login. */
    SoupClient(int port, String user, String password, String requestedSession, long next) throws IOException {
        SocketChannel channel = SocketChannel.open(new InetSocketAddress("127.0.0.1", port));
        channel.configureBlocking(false);
        nassau = new SoupBinTCPClient(channel, 65_534, this::keep, this);
        SoupBinTCP.LoginRequest login = new SoupBinTCP.LoginRequest();
        login.setUsername(user);
        login.setPassword(password);
        login.setRequestedSession(requestedSession);
        login.setRequestedSequenceNumber(next);
        nassau.login(login);
        readUntil("the answer to a login", () -> session != null || disconnected);
    }

    void publish(long seq, String text) throws IOException {
        byte[] bytes = text.getBytes(StandardCharsets.ISO_8859_1);
        nassau.send(ByteBuffer.allocate(Long.BYTES + bytes.length)
                .putLong(seq)
                .put(bytes)
                .flip());
    }

    void keepAlive() throws IOException {
        nassau.keepAlive();
    }

    void logOut() throws IOException {
        nassau.logout();
    }

    SoupClient await(int packets) {
        return readUntil(packets + " packets", () -> received.size() >= packets || disconnected);
    }

    SoupClient awaitEnd() {
        return readUntil("the end of the session", () -> disconnected);
    }

    List<String> texts() {
        return received.stream().map(Entry::text).toList();
    }

    /** Each acknowledgment's number and position. */
    List<List<Long>> acknowledgments() {
        return received.stream()
                .map(ByteBuffer::wrap)
                .map(payload -> List.of(payload.getLong(0), payload.getLong(Long.BYTES)))
                .toList();
    }

    @Override
    public void loginAccepted(SoupBinTCPClient client, SoupBinTCP.LoginAccepted accepted) {
        session = accepted.getSession().strip();
        first = accepted.getSequenceNumber();
    }

    @Override
    public void loginRejected(SoupBinTCPClient client, SoupBinTCP.LoginRejected rejected) {
        rejection = (char) rejected.getRejectReasonCode();
    }

    @Override
    public void heartbeatTimeout(SoupBinTCPClient client) {
        throw new AssertionError("the relay sent no heartbeat");
    }

    @Override
    public void endOfSession(SoupBinTCPClient client) {
        throw new AssertionError("the relay claimed that the stream has ended");
    }

    @Override
    public void close() throws IOException {
        nassau.close();
    }

    private void keep(ByteBuffer payload) {
        byte[] bytes = new byte[payload.remaining()];
        payload.get(bytes);
        received.add(bytes);
    }

    private SoupClient readUntil(String what, BooleanSupplier condition) {
        Run.until(what, () -> {
            read();
            return condition.getAsBoolean();
        });
        return this;
    }

    private void read() {
        try {
            int bytes = 1;
            while (!disconnected && bytes > 0) {
                bytes = nassau.receive();
                disconnected = bytes < 0;
            }
            if (!disconnected && session != null) {
                nassau.keepAlive();
            }
        } catch (SoupBinTCPException e) {
            throw new AssertionError("the relay broke the protocol", e);
        } catch (IOException e) {
            disconnected = true;
        }
    }
}
