package io.kestrel.transport;

import io.kestrel.log.Memory;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The memory that a gateway shares with its host's relay for one session: a few control words, and then a {@link MemoryPipe}. The
 * gateway says where the pipe should lead. The relay answers with the tunnel's name, and then keeps a heartbeat going.
 */
public final class TunnelRegion implements AutoCloseable {
    /** The {@link #name} until the lane has answered. Real names are positive. */
    public static final long UNNAMED = 0;

    /** The {@link #name} once either side has given the tunnel up. */
    public static final long CLOSED = -1;

    private static final int SESSION = 0;
    private static final int NODE = 8;
    private static final int LANE = 12;
    private static final int NAME = 16;
    private static final int HEARTBEAT = 24;
    private static final int CONTROL_BYTES = 128;

    /** Page colouring: each pipe starts at one of this many offsets, or the counters of hundreds would compete for one set of the cache. */
    private static final int COLOURS = 32;

    /** The smallest ring that holds the largest request. The relay empties it at once, and the lane has the session's window. */
    private static final int MAX_REQUEST_RING_BYTES = 128 << 10;

    private static final int MAX_ANSWER_RING_BYTES = 16 << 10;

    private final Memory.Region region;
    private final int windowBytes;

    public TunnelRegion(Memory.Region region, int sessionWindowBytes) {
        this.region = region;
        this.windowBytes = sessionWindowBytes;
    }

    public static int bytes(int sessionWindowBytes) {
        return COLOURS * CONTROL_BYTES + pipeBytes(sessionWindowBytes);
    }

    public MemoryPipe gatewayEnd(long sessionId) {
        return MemoryPipe.asking(pipeOf(sessionId), requestBytes(windowBytes));
    }

    public MemoryPipe relayEnd(long sessionId) {
        return MemoryPipe.answering(pipeOf(sessionId), requestBytes(windowBytes));
    }

    /** For the gateway: asks for a tunnel to its session with that lane of that node. */
    public void request(long sessionId, int node, int lane) {
        region.buffer().putInt(NODE, node);
        region.buffer().putInt(LANE, lane);
        region.buffer().putLongRelease(SESSION, sessionId);
    }

    /** It is 0 until the gateway has made its request. */
    public long sessionId() {
        return region.buffer().getLongVolatile(SESSION);
    }

    public int node() {
        return region.buffer().getInt(NODE);
    }

    public int lane() {
        return region.buffer().getInt(LANE);
    }

    /** The random number by which the gateway claims the tunnel in a handshake with the lane. */
    public long name() {
        return region.buffer().getLongVolatile(NAME);
    }

    public void setName(long name) {
        region.buffer().putLongRelease(NAME, name);
    }

    public long heartbeat() {
        return region.buffer().getLongVolatile(HEARTBEAT);
    }

    public void setHeartbeat(long value) {
        region.buffer().putLongRelease(HEARTBEAT, value);
    }

    /** Tells the other side, and unmaps the region. The pipe must be out of use. */
    @Override
    public void close() {
        setName(CLOSED);
        region.close();
    }

    private static int requestBytes(int sessionWindowBytes) {
        return Math.min(MAX_REQUEST_RING_BYTES, sessionWindowBytes);
    }

    private static int pipeBytes(int sessionWindowBytes) {
        int answerBytes = Math.min(MAX_ANSWER_RING_BYTES, Answer.ringBytes(sessionWindowBytes));
        return MemoryPipe.regionBytes(requestBytes(sessionWindowBytes), answerBytes);
    }

    private UnsafeBuffer pipeOf(long sessionId) {
        int offset = (1 + Math.floorMod(sessionId, COLOURS)) * CONTROL_BYTES;
        return new UnsafeBuffer(region.buffer(), offset, pipeBytes(windowBytes));
    }
}
