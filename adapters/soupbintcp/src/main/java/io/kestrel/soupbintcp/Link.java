package io.kestrel.soupbintcp;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ProtocolException;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.Locale;
import java.util.concurrent.TimeUnit;

/** One TCP connection's packets. One thread receives, and one sends. It has no buffers until it is {@link #admit}ted. */
final class Link implements AutoCloseable {
    /** The length field has 16 bits, and counts the type. */
    static final int MAX_PAYLOAD_BYTES = 0xFFFF - 1;

    static final int HEADER_BYTES = 3;

    static final int DEBUG = '+';
    static final int LOGIN_ACCEPTED = 'A';
    static final int LOGIN_REJECTED = 'J';
    static final int SEQUENCED_DATA = 'S';
    static final int SERVER_HEARTBEAT = 'H';
    static final int LOGIN_REQUEST = 'L';
    static final int UNSEQUENCED_DATA = 'U';
    static final int CLIENT_HEARTBEAT = 'R';
    static final int LOGOUT_REQUEST = 'O';

    private static final int SILENCE_MS = 15_000;
    private static final int BUFFER_BYTES = 16 << 10;
    /**
     * Left to itself, the kernel takes megabytes, and then wakes a writer only when a third of them have gone. Until then a slow
     * client looks hung, and a reader that has stalled looks live.
     */
    private static final int KERNEL_BUFFER_BYTES = 64 << 10;

    /** Enough for TCP to resend a lost packet a few times. */
    private static final long PARTING_NS = TimeUnit.SECONDS.toNanos(3);

    private static final long HEARTBEAT_NS = TimeUnit.SECONDS.toNanos(1);

    record Packet(int type, byte[] payload) {}

    private final Socket socket;
    private DataInputStream in;
    private DataOutputStream out;
    private long sentNs;
    private volatile long heardNs = System.nanoTime();
    private volatile boolean isWriting;
    private volatile long writingSinceNs;

    Link(Socket socket) throws IOException {
        this.socket = socket;
        this.in = new DataInputStream(socket.getInputStream());
        this.out = new DataOutputStream(new TimedOutput(socket.getOutputStream()));
        socket.setSoTimeout(SILENCE_MS);
        socket.setTcpNoDelay(true);
        socket.setSendBufferSize(KERNEL_BUFFER_BYTES);
    }

    InetAddress address() {
        return socket.getInetAddress();
    }

    void admit() {
        in = new DataInputStream(new BufferedInputStream(in, BUFFER_BYTES));
        out = new DataOutputStream(new BufferedOutputStream(out, BUFFER_BYTES));
    }

    /** The next packet that is no Debug packet. Those may come at any time and have any length, and are skipped. */
    Packet receive(int maxPayloadBytes) throws IOException {
        while (true) {
            int length = in.readUnsignedShort();
            int type = length == 0 ? 0 : in.readUnsignedByte();
            if (type == DEBUG) {
                in.skipNBytes(length - 1);
                heardNs = System.nanoTime();
                continue;
            }
            if (length == 0 || length - 1 > maxPayloadBytes) {
                throw new ProtocolException("A packet of " + length + " bytes is not valid here.");
            }
            Packet packet = new Packet(type, new byte[length - 1]);
            in.readFully(packet.payload);
            heardNs = System.nanoTime();
            return packet;
        }
    }

    /** Closing a socket that has unread input resets it, and the client might never see the last packets. */
    void discardInput() throws IOException {
        byte[] ignored = new byte[1 << 10];
        while (in.read(ignored) >= 0) {
            heardNs = System.nanoTime();
        }
    }

    /**
     * For any thread: whether the client has long taken nothing of a write, and nothing has been read from it either. The read timeout
     * misses that, as the receiver may have met the end of the input, or be waiting for the sender.
     */
    boolean isHung(long nowNs) {
        long silenceNs = TimeUnit.MILLISECONDS.toNanos(SILENCE_MS);
        return isWriting && nowNs - writingSinceNs > silenceNs && nowNs - heardNs > silenceNs;
    }

    /** Waits for as long as the client takes nothing, so a slow client costs no memory. */
    void send(int type, byte[] payload) throws IOException {
        out.writeShort(1 + payload.length);
        out.writeByte(type);
        out.write(payload);
        sentNs = System.nanoTime();
    }

    /** As {@link #send}, for whole packets. */
    void sendPackets(byte[] packets, int length) throws IOException {
        out.write(packets, 0, length);
        sentNs = System.nanoTime();
    }

    void send(int type, String text) throws IOException {
        send(type, text.getBytes(StandardCharsets.US_ASCII));
    }

    void sendLoginAccepted(String session, long number) throws IOException {
        send(LOGIN_ACCEPTED, String.format(Locale.ROOT, "%10s%20d", session, number));
    }

    /** For when there is nothing more to send just now. */
    void flush() throws IOException {
        if (System.nanoTime() - sentNs >= HEARTBEAT_NS) {
            send(SERVER_HEARTBEAT, "");
        }
        out.flush();
    }

    void finishSending() throws IOException {
        out.flush();
        socket.shutdownOutput();
    }

    /** Ends a connection that had no session. The client is given a moment to close first, for the reason at {@link #discardInput}. */
    void part() throws IOException {
        finishSending();
        byte[] ignored = new byte[1 << 10];
        long deadlineNs = System.nanoTime() + PARTING_NS;
        try {
            do {
                socket.setSoTimeout((int) Math.max(1, TimeUnit.NANOSECONDS.toMillis(deadlineNs - System.nanoTime())));
            } while (in.read(ignored) >= 0 && System.nanoTime() - deadlineNs < 0);
        } catch (IOException _) {
            // It has had its moment, or has gone.
        }
    }

    /** For any thread. */
    @Override
    public void close() {
        try {
            socket.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public String toString() {
        return String.valueOf(socket.getRemoteSocketAddress());
    }

    private final class TimedOutput extends FilterOutputStream {
        TimedOutput(OutputStream socketOutput) {
            super(socketOutput);
        }

        @Override
        public void write(byte[] bytes, int offset, int length) throws IOException {
            writingSinceNs = System.nanoTime();
            isWriting = true;
            try {
                this.out.write(bytes, offset, length);
            } finally {
                isWriting = false;
            }
        }
    }
}
