package io.kestrel.server.ingress;

import io.kestrel.client.Settings;
import io.kestrel.log.Memory;
import io.kestrel.log.Ring;
import io.kestrel.server.runtime.Leadership;
import io.kestrel.transport.Answer;
import io.kestrel.transport.MemoryPipe;
import io.kestrel.transport.Network;
import io.kestrel.transport.Pipe;
import io.kestrel.transport.Request;
import org.agrona.BitUtil;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The pipe between one lane and the sequencer. The lane writes {@link Envelope}s. The sequencer writes replies, each an
 * {@link Answer} with its <i>hold</i>: the position that must be committed before it may leave. A denial has the time of its
 * ruling as well.
 */
public final class SequencerPipe {
    private static final int ANSWER = 16;
    private static final int HOLD = ANSWER + Answer.BYTES;
    private static final int RULED_NS = HOLD + Long.BYTES;
    public static final int REPLY_BYTES = RULED_NS + Long.BYTES;

    /** The lane's end. */
    final Pipe lane;
    /** The sequencer's end. */
    public final Pipe sequencer;
    /** An envelope holds no more than this, unless it holds a single request. */
    final int quantumBytes;

    public final Network laneNetwork;

    /** The same for all lanes. */
    public final LaneDirectory directory;
    /** Set by the consensus thread; null unless this node leads. */
    public volatile Leadership leadership;
    /** Set by the lane. */
    public volatile boolean isLaneSaturated;

    public final SocketProgress progress = new SocketProgress();

    final ConnectedKeys keys = new ConnectedKeys();

    private final int index;
    private final Memory memory;
    private final int queueBytes;
    /** By slot. The lane makes each before it writes the first envelope that names it. */
    private final SessionQueue[] queues;

    public SequencerPipe(int index, Memory memory, Settings settings, Network laneNetwork, LaneDirectory directory) {
        int windowBytes = settings.sessionWindowBytes();
        int ringBytes = Math.max(2 * windowBytes, WideWindows.wideBytes(windowBytes));
        UnsafeBuffer region = memory.allocate(MemoryPipe.regionBytes(ringBytes, 2 * windowBytes));
        int largestBytes =
                Math.min(windowBytes, Request.bytes(settings.geometry().maxPayloadBytes()));
        this.lane = MemoryPipe.asking(region, ringBytes);
        this.sequencer = MemoryPipe.answering(region, ringBytes);
        this.quantumBytes = Math.min(windowBytes / 16, settings.geometry().strideBytes() / 4);
        this.laneNetwork = laneNetwork;
        this.directory = directory;
        this.index = index;
        this.memory = memory;
        this.queueBytes =
                Math.max(windowBytes / 2, BitUtil.findNextPositivePowerOfTwo(Envelope.HEADER_BYTES + largestBytes));
        this.queues =
                new SessionQueue[Math.ceilDiv(settings.maxSessions(), settings.lanes()) + LaneDirectory.KEPT_PLACES];
    }

    /** For the lane, when that slot gets a new session. */
    SessionAccount openAccount(int slot) {
        if (queues[slot] == null) {
            queues[slot] = new SessionQueue(index, memory, queueBytes);
        }
        queues[slot].account.setCredit(SessionAccount.UNLIMITED);
        queues[slot].account.clientTags.onSessionOpened();
        return queues[slot].account;
    }

    SessionQueue queue(int slot) {
        return queues[slot];
    }

    public static long answer(long reply) {
        return reply + ANSWER;
    }

    /**
     * A denial also waits until a majority has followed this leader since the ruling, as a read does with Raft's read index.
     * The commit of anything that was appended later shows that too, so no acknowledgment waits behind a denial.
     */
    static boolean mayLeave(Ring ring, long reply, long commit, long confirmedNs) {
        long hold = ring.getLong(reply + HOLD);
        return hold < commit
                || (hold == commit
                        && (!Answer.kind(ring, answer(reply)).isDenial()
                                || ring.getLong(reply + RULED_NS) < confirmedNs));
    }

    public static void putRuledNs(Ring ring, long reply, long nowNs) {
        ring.putLong(reply + RULED_NS, nowNs);
    }

    public static void putHold(Ring ring, long reply, long hold) {
        ring.putLong(reply + HOLD, hold);
    }
}
