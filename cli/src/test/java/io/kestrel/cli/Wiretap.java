package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Cluster;
import io.kestrel.client.os.Hosts;
import io.kestrel.sim.world.CipherAudit;
import io.kestrel.transport.Encryption;
import io.kestrel.transport.Host;
import io.kestrel.transport.Network;
import io.kestrel.transport.Socket;
import io.kestrel.transport.Wire;
import io.kestrel.transport.os.ForwardingNetwork;
import io.kestrel.transport.os.ForwardingSocket;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageDecoderFlyweight;

/** An attacker on the path of one client: it sees every datagram, can hold them back, and can send in the client's name. */
final class Wiretap implements AutoCloseable {
    /** {@code peer} is the node's address. {@code plain} has the plain text of what the client sent, which only the test knows. */
    record Datagram(long peer, byte[] bytes, byte[] plain) {
        Datagram(long peer, byte[] bytes) {
            this(peer, bytes, bytes);
        }

        int type() {
            return new Wire(1 << 16).open(new UnsafeBuffer(bytes), 0, bytes.length);
        }

        long session() {
            return new UnsafeBuffer(bytes).getLong(Wire.HEADER_BYTES);
        }

        void readWith(MessageDecoderFlyweight decoder) {
            Wire wire = new Wire(1 << 16);
            wire.open(new UnsafeBuffer(bytes), 0, bytes.length);
            assertThat(wire.read(decoder)).isTrue();
        }

        boolean carries(String text) {
            return Entry.text(plain).contains(text);
        }

        /** One for each byte, with a bit of that byte changed. */
        List<Datagram> alterations() {
            return IntStream.range(0, bytes.length)
                    .mapToObj(at -> {
                        byte[] altered = bytes.clone();
                        altered[at] ^= 1;
                        return new Datagram(peer, altered);
                    })
                    .toList();
        }
    }

    final Host host;
    final Network network;
    final List<Datagram> sent = new ArrayList<>();
    final List<Datagram> received = new ArrayList<>();
    /** What the client will be handed next, as if from the node. */
    final Queue<Datagram> injected = new ArrayDeque<>();

    Predicate<Datagram> letsOut = _ -> true;
    Predicate<Datagram> letsIn = _ -> true;

    private final CipherAudit ciphers = new CipherAudit();
    private final Network real;
    private Socket socket;

    Wiretap(Cluster cluster) {
        Host plain = Hosts.of(cluster);
        this.host = plain.with(new Encryption(ciphers::newCipher, plain.random()::nextLong));
        this.real = host.networks().get();
        this.network = ForwardingNetwork.wrapping(real, this::tap);
    }

    long address() {
        return socket.address();
    }

    /** From the client's own address. */
    void send(Datagram datagram) {
        socket.send(datagram.peer, new UnsafeBuffer(datagram.bytes), 0, datagram.bytes.length);
        socket.flush();
    }

    @Override
    public void close() {
        real.close();
    }

    private Socket tap(Socket opened) {
        socket = opened;
        return new ForwardingSocket(opened) {
            @Override
            public void send(long to, DirectBuffer buffer, int offset, int length) {
                sent.add(copy(to, buffer, offset, length));
                if (letsOut.test(sent.getLast())) {
                    super.send(to, buffer, offset, length);
                }
            }

            @Override
            public int receive(Listener listener) {
                int forged = injected.size();
                for (Datagram next = injected.poll(); next != null; next = injected.poll()) {
                    listener.onDatagram(next.peer, new UnsafeBuffer(next.bytes), 0, next.bytes.length);
                }
                return forged
                        + super.receive((from, buffer, offset, length) -> {
                            received.add(copy(from, buffer, offset, length));
                            if (letsIn.test(received.getLast())) {
                                listener.onDatagram(from, buffer, offset, length);
                            }
                        });
            }
        };
    }

    private Datagram copy(long peer, DirectBuffer buffer, int offset, int length) {
        byte[] bytes = new byte[length];
        buffer.getBytes(offset, bytes);
        return new Datagram(peer, bytes, ciphers.plainTextOf(bytes, buffer));
    }
}
