import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * A stock handler of one client's feed on loopback, which records its {@link Deliveries}. It speaks SoupBinTCP if it is
 * given the port {@code soup}, and otherwise MoldUDP64. It uses none of Kestrel's code to read. Any command but {@code
 * reopen} ends it, once it has had the client's last message.
 */
public final class RecordedFeed {
    private static final int SESSION_BYTES = 10;
    private static final int HEARTBEAT_MS = 1000;
    private static final int ASK_AGAIN_MS = 50;
    /** The receiver of MoldUDP64 loses one packet in this many. */
    private static final int LOSE_EVERY = 200;

    private final Console console;
    private final Deliveries deliveries;
    private final int client;
    private final byte[] packet = new byte[1 << 16];
    private final UnsafeBuffer packetView = new UnsafeBuffer(packet);
    private volatile long lastNumber = Long.MAX_VALUE;
    private long next = 1;
    private String session;
    /** Logins after the first, or requests for a repair. */
    private long recoveries;

    private RecordedFeed(Console console, Deliveries deliveries) {
        this.console = console;
        this.deliveries = deliveries;
        client = console.number("client");
        session = "M" + client;
    }

    public static void main(String[] arguments) throws IOException, InterruptedException {
        Console console = new Console(arguments);
        try (Deliveries deliveries = new Deliveries(console.path("folder"), console.text("name"))) {
            new RecordedFeed(console, deliveries).run();
        }
        System.exit(0);
    }

    private void run() throws IOException, InterruptedException {
        Console.onCommand(command -> {
            if (!command.equals("reopen")) {
                lastNumber = Deliveries.lastNumberOf(client, console);
            }
        });
        Console.print("{'event':'located'}");
        if (console.has("soup")) {
            while (next <= lastNumber) {
                try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), console.number("soup"))) {
                    readSoup(socket);
                } catch (IOException _) {
                    Thread.sleep(200);
                }
            }
        } else {
            try (DatagramSocket socket = new DatagramSocket(console.number("mold"), InetAddress.getLoopbackAddress())) {
                readMold(socket);
            }
        }
        Console.print("{'event':'closed','recoveries':%d}", recoveries);
    }

    private void readSoup(Socket socket) throws IOException {
        socket.setSoTimeout(15 * HEARTBEAT_MS);
        DataInputStream in = new DataInputStream(new BufferedInputStream(socket.getInputStream(), packet.length));
        DataOutputStream out = new DataOutputStream(socket.getOutputStream());
        String password = Files.readString(console.path("password"));
        // For ASCII, this is the protocol's framing: a length of two bytes, and then the text.
        out.writeUTF("L%-6s%-10s%10s%20d".formatted(console.text("user"), password, session, next));
        long sentMs = System.currentTimeMillis();
        while (next <= lastNumber) {
            int length = in.readUnsignedShort();
            in.readFully(packet, 0, length);
            switch (packet[0]) {
                case 'S' -> deliver(1, length - 1);
                case 'A' -> {
                    recoveries += next > 1 ? 1 : 0;
                    onSession(text(1, SESSION_BYTES));
                    next = Long.parseLong(text(1 + SESSION_BYTES, length - 1 - SESSION_BYTES));
                }
                case '+' -> System.err.println(text(1, length - 1));
                default -> {}
            }
            if (System.currentTimeMillis() - sentMs > HEARTBEAT_MS) {
                out.writeUTF("R");
                sentMs = System.currentTimeMillis();
            }
        }
    }

    /** It drops whatever follows a gap, and asks for one packet at a time. */
    private void readMold(DatagramSocket socket) throws IOException {
        socket.setReceiveBufferSize(4 << 20);
        socket.setSoTimeout(ASK_AGAIN_MS);
        DatagramPacket datagram = new DatagramPacket(packet, packet.length);
        ByteBuffer header = ByteBuffer.wrap(packet);
        long knownEnd = 0;
        long askedFor = 0;
        long askedMs = 0;
        for (long packets = 1; next <= lastNumber; packets++) {
            if (receive(socket, datagram) && packets % LOSE_EVERY != 0) {
                onSession(text(0, SESSION_BYTES));
                long number = header.getLong(SESSION_BYTES);
                int count = header.getChar(SESSION_BYTES + Long.BYTES);
                if (count == 0xFFFF) {
                    throw new IllegalStateException("The session has ended before number " + number);
                }
                knownEnd = Math.max(knownEnd, number + count);
                for (int at = SESSION_BYTES + Long.BYTES + 2; count-- > 0; at += 2 + header.getChar(at)) {
                    if (number++ == next) {
                        deliver(at + 2, header.getChar(at));
                    }
                }
            }
            if (next < knownEnd && (next > askedFor || System.currentTimeMillis() - askedMs >= ASK_AGAIN_MS)) {
                ByteBuffer request = ByteBuffer.allocate(SESSION_BYTES + Long.BYTES + 2)
                        .put(session.getBytes(StandardCharsets.US_ASCII))
                        .putLong(next)
                        .putChar((char) Math.min(knownEnd - next, 0xFFFE));
                socket.send(new DatagramPacket(
                        request.array(), request.limit(), socket.getLocalAddress(), console.number("requests")));
                askedFor = next;
                askedMs = System.currentTimeMillis();
                recoveries++;
            }
        }
    }

    private static boolean receive(DatagramSocket socket, DatagramPacket datagram) throws IOException {
        try {
            socket.receive(datagram);
            return true;
        } catch (SocketTimeoutException _) {
            return false;
        }
    }

    private void onSession(String name) {
        if (!name.equals(session)) {
            session = name;
            Console.print("{'event':'session','name':'%s'}", name);
        }
    }

    private void deliver(int offset, int length) {
        deliveries.addNumbered(client, next++, Hashes.digest(Rows.NO_TOPIC, packetView, offset, length));
    }

    private String text(int offset, int length) {
        return new String(packet, offset, length, StandardCharsets.US_ASCII).strip();
    }
}
