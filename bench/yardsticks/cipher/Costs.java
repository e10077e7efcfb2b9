import com.sun.management.ThreadMXBean;
import io.kestrel.transport.Encryption;
import io.kestrel.transport.Secret;
import io.kestrel.transport.SessionKey;
import io.kestrel.transport.Socket;
import io.kestrel.transport.VersionRange;
import io.kestrel.transport.Wire;
import io.kestrel.transport.os.Libcrypto;
import io.kestrel.transport.wire.ByeEncoder;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.IntConsumer;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** What a wire takes to protect a session's datagram and to check one, with AES-GCM. See ../README.md. */
final class Costs implements Socket {
    private static final int ROUNDS = 400;
    private static final int DATAGRAMS = 500;

    private final UnsafeBuffer sent = new UnsafeBuffer(ByteBuffer.allocateDirect(1 << 14));
    private final SplittableRandom random = new SplittableRandom(1);
    private final Wire wire =
            new Wire(new Encryption(Libcrypto::newCipher, random::nextLong), 8972, VersionRange.CURRENT);

    void main() {
        System.out.println(Libcrypto.versionInUse().orElse("the JDK's cipher") + "; ns, and bytes allocated");
        for (int pass = 0; pass < 2; pass++) {
            for (int bytes : new int[] {64, 200, 1472, 8972}) {
                String row = measure(bytes);
                System.out.print(pass == 0 ? "" : row);
            }
        }
    }

    private String measure(int bytes) {
        Secret secret = Secret.random(random);
        SessionKey sender = SessionKey.ofGroupSender(wire, secret);
        SessionKey receiver = SessionKey.ofGroupMember(wire, secret, 0);
        wire.begin(new ByeEncoder());
        wire.extend(wire.roomWithin(bytes));
        String sending = time(_ -> wire.send(this, 0, sender));
        IntConsumer check = _ -> {
            wire.open(sent, 0, bytes);
            wire.peek(receiver);
        };
        String checking = time(check);
        sent.putByte(bytes - 1, (byte) ~sent.getByte(bytes - 1));
        String forged = time(check);
        String forgedKey = time(check.andThen(i -> sent.putShort(13, (short) i)));
        return "%4d B: send %s, check %s, forged %s, with a new generation %s%n"
                .formatted(bytes, sending, checking, forged, forgedKey);
    }

    /** The fifth percentile of the rounds, which leaves out those that were interrupted. */
    private static String time(IntConsumer action) {
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long[] timesNs = new long[ROUNDS];
        long allocated = threads.getCurrentThreadAllocatedBytes();
        for (int round = 0; round < ROUNDS; round++) {
            long startNs = System.nanoTime();
            for (int i = 0; i < DATAGRAMS; i++) {
                action.accept(i);
            }
            timesNs[round] = System.nanoTime() - startNs;
        }
        allocated = threads.getCurrentThreadAllocatedBytes() - allocated;
        Arrays.sort(timesNs);
        return "%4d (%d)".formatted(timesNs[ROUNDS / 20] / DATAGRAMS, allocated / ROUNDS / DATAGRAMS);
    }

    @Override
    public void send(long to, DirectBuffer buffer, int offset, int length) {
        sent.putBytes(0, buffer, offset, length);
    }

    @Override
    public int receive(Listener listener) {
        return 0;
    }

    @Override
    public void flush() {}

    @Override
    public long address() {
        return 0;
    }

    @Override
    public void close() {}
}
