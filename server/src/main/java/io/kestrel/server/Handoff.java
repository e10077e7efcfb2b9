package io.kestrel.server;

import io.kestrel.client.Settings;
import io.kestrel.log.Memory;
import io.kestrel.log.Ring;
import io.kestrel.transport.Answer;
import io.kestrel.transport.Depth;
import io.kestrel.transport.MemoryPipe;
import io.kestrel.transport.Network;
import io.kestrel.transport.Pipe;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The pipe between one lane and the sequencer. The lane writes envelopes, each with whole requests of one session. The
 * sequencer writes replies, each an {@link Answer} with its <i>hold</i>: the position that must be committed before it
 * may leave.
 */
final class Handoff {
    private static final int HEAD_BYTES = 16;

    static final int ENVELOPE_BYTES = HEAD_BYTES + Long.BYTES;
    static final int REPLY_BYTES = HEAD_BYTES + Answer.BYTES + Long.BYTES;

    private static final long SPAN_NS = TimeUnit.MILLISECONDS.toNanos(50);

    private static final int SLOT = 0;
    private static final int TICKET = 4;
    private static final int EPOCH = 8;
    private static final int REQUEST_BYTES = 12;
    private static final int KEY_ID = HEAD_BYTES;
    private static final int HOLD = HEAD_BYTES + Answer.BYTES;

    /** The lane's end. */
    final Pipe lane;
    /** The sequencer's end. */
    final Pipe sequencer;
    /** An envelope holds no more than this, unless it holds a single request. */
    final int quantumBytes;

    final Network laneNetwork;

    /** The lane's. While the sequencer is held to a slow pace, requests wait in their sessions, which take turns. */
    private final Depth depth;

    /** Set by the core; null unless this node leads. */
    volatile Reign reign;

    Handoff(Memory memory, Settings settings, Network laneNetwork, long nowNs) {
        int ringBytes = 2 * settings.sessionWindowBytes();
        UnsafeBuffer region = memory.allocate(MemoryPipe.regionBytes(ringBytes, ringBytes));
        this.lane = MemoryPipe.asking(region, ringBytes);
        this.sequencer = MemoryPipe.answering(region, ringBytes);
        this.quantumBytes =
                Math.min(settings.sessionWindowBytes() / 16, settings.geometry().strideBytes() / 4);
        this.laneNetwork = laneNetwork;
        this.depth = new Depth(nowNs);
    }

    /** For the lane. */
    void measure(long nowNs) {
        int waitingBytes = lane.out().capacity() - lane.writable();
        depth.update(lane.written() - waitingBytes, lane.written(), SPAN_NS, nowNs);
    }

    /** For the lane: whether what is waiting will keep the sequencer busy for long enough. */
    boolean isDeep() {
        return depth.roomBytes(lane.written()) <= 0;
    }

    /** Of an envelope or a reply. {@code slot} and {@code ticket} name a session and its attempt. */
    static void putHead(Ring ring, long at, int slot, int ticket, int epoch, int requestBytes) {
        ring.putInt(at + SLOT, slot);
        ring.putInt(at + TICKET, ticket);
        ring.putInt(at + EPOCH, epoch);
        ring.putInt(at + REQUEST_BYTES, requestBytes);
    }

    static int slot(Ring ring, long at) {
        return ring.getInt(at + SLOT);
    }

    static int ticket(Ring ring, long at) {
        return ring.getInt(at + TICKET);
    }

    static int epoch(Ring ring, long at) {
        return ring.getInt(at + EPOCH);
    }

    static int requestBytes(Ring ring, long at) {
        return ring.getInt(at + REQUEST_BYTES);
    }

    static long keyId(Ring ring, long envelope) {
        return ring.getLong(envelope + KEY_ID);
    }

    static void putKeyId(Ring ring, long envelope, long keyId) {
        ring.putLong(envelope + KEY_ID, keyId);
    }

    static long answer(long reply) {
        return reply + HEAD_BYTES;
    }

    static long hold(Ring ring, long reply) {
        return ring.getLong(reply + HOLD);
    }

    static void putHold(Ring ring, long reply, long hold) {
        ring.putLong(reply + HOLD, hold);
    }
}
