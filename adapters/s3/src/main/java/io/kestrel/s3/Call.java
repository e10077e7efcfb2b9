package io.kestrel.s3;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.nio.charset.StandardCharsets;

/**
 * One request or answer between a node and its {@link Agent}: a kind, two numbers, a text, and then any bytes. It
 * belongs to one connection.
 */
final class Call {
    enum Kind {
        PUT,
        GET,
        LIST,
        DELETE,
        DELETE_IN_ORDER,
        REQUIRE_UNLOCKED,
        DONE,
        FAILED,
        /** From the agent, during a put: how much may it send now? */
        PERMIT
    }

    private static final Kind[] KINDS = Kind.values();

    final SocketChannel channel;
    Kind kind;
    long offset;
    int length;
    String text;

    private final ByteBuffer head = ByteBuffer.allocateDirect(20);

    Call(SocketChannel channel) {
        this.channel = channel;
    }

    void send(Kind newKind, long newOffset, int newLength, String newText) throws IOException {
        byte[] bytes = newText.getBytes(StandardCharsets.UTF_8);
        write(head.clear()
                .putInt(newKind.ordinal())
                .putLong(newOffset)
                .putInt(newLength)
                .putInt(bytes.length)
                .flip());
        write(ByteBuffer.wrap(bytes));
    }

    void receive() throws IOException {
        read(head.clear());
        kind = KINDS[head.flip().getInt()];
        offset = head.getLong();
        length = head.getInt();
        byte[] bytes = new byte[head.getInt()];
        read(ByteBuffer.wrap(bytes));
        text = new String(bytes, StandardCharsets.UTF_8);
    }

    void write(ByteBuffer bytes) throws IOException {
        while (bytes.hasRemaining()) {
            channel.write(bytes);
        }
    }

    void read(ByteBuffer into) throws IOException {
        while (into.hasRemaining()) {
            if (channel.read(into) < 0) {
                throw new EOFException("the other end has gone");
            }
        }
    }
}
