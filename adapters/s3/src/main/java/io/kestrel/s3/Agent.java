package io.kestrel.s3;

import io.kestrel.archive.cold.Store;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ThreadFactory;
import java.util.function.IntUnaryOperator;
import org.agrona.concurrent.UnsafeBuffer;

/** The process in which the S3 client runs for an {@link AgentStore}. It ends when its stdin does. */
final class Agent {
    private static final ScopedValue<IntUnaryOperator> PACER = ScopedValue.newInstance();

    private final Store store;
    private final Call call;

    private ByteBuffer bytes = ByteBuffer.allocateDirect(0);

    private Agent(Store store, SocketChannel channel) {
        this.store = store;
        this.call = new Call(channel);
    }

    /** Takes the store's location, endpoint and profile, reads system properties, and prints where it listens: in a folder that only its user can enter. */
    public static void main(String[] args) throws IOException {
        DataInputStream properties = new DataInputStream(System.in);
        for (String name = properties.readUTF(); !name.isEmpty(); name = properties.readUTF()) {
            System.setProperty(name, properties.readUTF());
        }
        Path folder = Files.createTempDirectory("kestrel-s3-");
        Path socket = folder.resolve("socket");
        folder.toFile().deleteOnExit();
        socket.toFile().deleteOnExit();
        ServerSocketChannel server = ServerSocketChannel.open(StandardProtocolFamily.UNIX);
        server.bind(UnixDomainSocketAddress.of(socket));
        Store store = new S3Store(
                args[0], args[1], args[2], () -> PACER.orElse(IntUnaryOperator.identity()), S3Store.SILENCE);
        Thread.ofPlatform()
                .daemon()
                .start(() -> accept(server, store, Thread.ofPlatform().daemon().factory()));
        System.out.println(socket);
        System.out.close();
        System.in.transferTo(OutputStream.nullOutputStream());
        System.exit(0);
    }

    static void accept(ServerSocketChannel server, Store store, ThreadFactory threads) {
        try {
            while (true) {
                SocketChannel channel = server.accept();
                try {
                    threads.newThread(new Agent(store, channel)::serve).start();
                } catch (OutOfMemoryError noThread) {
                    // The node sees a call that has failed, and makes it again.
                    channel.close();
                }
            }
        } catch (IOException e) {
            System.exit(1);
        }
    }

    private void serve() {
        try (SocketChannel _ = call.channel) {
            while (true) {
                call.receive();
                try {
                    answer();
                } catch (RuntimeException e) {
                    call.send(
                            Call.Kind.FAILED, 0, 0, e instanceof UncheckedIOException ? e.getMessage() : e.toString());
                }
            }
        } catch (IOException _) {
            // The node has hung up, and will connect again if it has more to ask.
        }
    }

    private void answer() throws IOException {
        int length = 0;
        String text = "";
        switch (call.kind) {
            case PUT -> {
                call.read(room().slice(0, call.length));
                ScopedValue.where(PACER, this::askToSend)
                        .run(() -> store.put(call.text, new UnsafeBuffer(bytes), call.length));
            }
            case GET -> length = store.get(call.text, call.offset, new UnsafeBuffer(room()), call.length);
            case LIST -> text = String.join("\n", store.list(call.text, call.length));
            case DELETE -> store.delete(call.text);
            case DELETE_IN_ORDER -> store.deleteInOrder(call.text.lines().toList());
            case REQUIRE_UNLOCKED -> store.requireUnlocked(call.text);
            case DONE, FAILED, PERMIT -> throw new IOException("that is no request");
        }
        call.send(Call.Kind.DONE, 0, length, text);
        call.write(bytes.slice(0, Math.max(0, length)));
    }

    private int askToSend(int wantedBytes) {
        try {
            call.send(Call.Kind.PERMIT, 0, wantedBytes, "");
            call.receive();
            return call.length;
        } catch (IOException e) {
            throw new UncheckedIOException("the node has hung up", e);
        }
    }

    /** With some to spare, as objects differ a little in size. */
    private ByteBuffer room() {
        if (bytes.capacity() < call.length) {
            bytes = ByteBuffer.allocateDirect(call.length + call.length / 4);
        }
        return bytes;
    }
}
