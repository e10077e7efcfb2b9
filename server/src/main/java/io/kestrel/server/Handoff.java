package io.kestrel.server;

import io.kestrel.client.Settings;
import io.kestrel.log.Memory;
import io.kestrel.log.Ring;
import io.kestrel.server.ingress.Envelope;
import io.kestrel.server.ingress.SessionQueue;
import io.kestrel.transport.Answer;
import io.kestrel.transport.MemoryPipe;
import io.kestrel.transport.Network;
import io.kestrel.transport.Pipe;
import io.kestrel.transport.Request;
import java.util.concurrent.TimeUnit;
import org.agrona.BitUtil;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The pipe between one lane and the sequencer. The lane writes {@link Envelope}s. The sequencer writes replies, each an
 * {@link Answer} with its <i>hold</i>: the position that must be committed before it may leave.
 */
final class Handoff {
    private static final int ANSWER = 16;
    private static final int HOLD = ANSWER + Answer.BYTES;
    static final int REPLY_BYTES = HOLD + Long.BYTES;

    /** In the slot's place in a reply that is {@link Answer#TAKEN_OVER}. */
    static final int EVERY_SLOT = -1;

    /** Three keep-alives. */
    static final long IN_TOUCH_NS = TimeUnit.MILLISECONDS.toNanos(1500);

    /** The lane's end. */
    final Pipe lane;
    /** The sequencer's end. */
    final Pipe sequencer;
    /** An envelope holds no more than this, unless it holds a single request. */
    final int quantumBytes;

    final Network laneNetwork;
    /** Set by the core; null unless this node leads. */
    volatile Reign reign;
    /** Set by the lane. */
    volatile boolean isLaneSaturated;

    /** Set by the lane: a bit, chosen by hash, for each key that has a session in touch with it; and when it last looked. */
    volatile long keyBits;

    volatile long keysSeenNs = Long.MIN_VALUE;

    private final int index;
    private final Memory memory;
    private final int queueBytes;
    /** By slot. The lane makes each before it writes the first envelope that names it. */
    private final SessionQueue[] queues;

    Handoff(int index, Memory memory, Settings settings, Network laneNetwork) {
        int windowBytes = settings.sessionWindowBytes();
        int ringBytes = 2 * windowBytes;
        UnsafeBuffer region = memory.allocate(MemoryPipe.regionBytes(ringBytes, ringBytes));
        int largestBytes =
                Math.min(windowBytes, Request.bytes(settings.geometry().maxPayloadBytes()));
        this.lane = MemoryPipe.asking(region, ringBytes);
        this.sequencer = MemoryPipe.answering(region, ringBytes);
        this.quantumBytes = Math.min(windowBytes / 16, settings.geometry().strideBytes() / 4);
        this.laneNetwork = laneNetwork;
        this.index = index;
        this.memory = memory;
        this.queueBytes =
                Math.max(windowBytes / 2, BitUtil.findNextPositivePowerOfTwo(Envelope.HEADER_BYTES + largestBytes));
        this.queues = new SessionQueue[Math.ceilDiv(settings.maxSessions(), settings.lanes())];
    }

    /** For the lane, when that slot gets a new session. */
    SessionQueue openQueue(int slot) {
        if (queues[slot] == null) {
            queues[slot] = new SessionQueue(index, memory, queueBytes);
        }
        queues[slot].liftCredit();
        return queues[slot];
    }

    SessionQueue queue(int slot) {
        return queues[slot];
    }

    /** About how many publishers' keys are in touch with any of those lanes; at most 64. */
    static int keysInTouch(Handoff[] handoffs, long nowNs) {
        long bits = 0;
        for (Handoff handoff : handoffs) {
            bits |= handoff.keysSeenNs > nowNs - IN_TOUCH_NS ? handoff.keyBits : 0;
        }
        return Long.bitCount(bits);
    }

    static long answer(long reply) {
        return reply + ANSWER;
    }

    static long hold(Ring ring, long reply) {
        return ring.getLong(reply + HOLD);
    }

    static void putHold(Ring ring, long reply, long hold) {
        ring.putLong(reply + HOLD, hold);
    }
}
