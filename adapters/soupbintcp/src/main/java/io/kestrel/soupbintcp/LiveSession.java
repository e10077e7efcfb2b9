package io.kestrel.soupbintcp;

import io.kestrel.client.Block;
import io.kestrel.client.GroupMember;
import io.kestrel.client.KestrelException;
import io.kestrel.client.Message;
import io.kestrel.client.Subscriber;
import io.kestrel.client.TurnedAwayException;
import io.kestrel.log.Filter;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Rejection;
import java.nio.ByteOrder;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * A reading session's member of the {@link Broadcast}. It makes the session's packets, which the session's own thread writes to the socket.
 * If too many wait, it steps aside and only then blocks, so a slow client holds nobody back.
 *
 * <p>The session's own subscription {@linkplain #claim claims} each number before it is sent. This starts no later, and takes over at the first
 * number that it reaches before that, so each is sent once.
 */
final class LiveSession implements GroupMember.BlockHandler, AutoCloseable {
    /** A chunk's age is judged as it is written, and a write may block, so this much can grow stale untold. */
    private static final int CHUNK_BYTES = 16 << 10;
    /** About 2 ms of the stream at its peak. */
    private static final int MAX_WAITING_BYTES = 512 << 10;

    /** A member that has been reading from a node may be a little ahead of the relay. */
    private static final long RELAY_WAIT_NS = TimeUnit.MILLISECONDS.toNanos(1);

    private static final long NOT_BEGUN = Long.MAX_VALUE;

    /** Whole packets. */
    static final class Chunk {
        final UnsafeBuffer packets = new UnsafeBuffer(new byte[0]);
        int bytes;
        private long endPosition;
        private boolean wasStale;
        private long staleAtNs;

        boolean isStale() {
            return wasStale || System.nanoTime() - staleAtNs > 0;
        }
    }

    private final Filter readable;
    private final long keyId;
    private final Revocations revocations;
    private final boolean isTimed;
    private final long behindAfterNs;
    private final long streamId;
    private final Subscriber.Handler encoder = this::encode;
    private final Queue<Chunk> waiting = new ArrayDeque<>();

    private GroupMember member;
    /** The last of {@link #waiting} if that has room, and otherwise null. */
    private Chunk open;

    private Chunk taken;
    private Chunk spare;
    private int waitingBytes;
    /** When the present block will be stale. */
    private long staleAtNs;

    /** More was committed beyond the last block. */
    private boolean hasMoreToRead;

    private long first = NOT_BEGUN;
    private long next;
    private RuntimeException failure;
    private boolean isClosed;

    LiveSession(Grant user, Revocations revocations, boolean isTimed, long behindAfterNs, long streamId, long next) {
        this.readable = user.readable();
        this.keyId = user.keyId();
        this.revocations = revocations;
        this.isTimed = isTimed;
        this.behindAfterNs = behindAfterNs;
        this.streamId = streamId;
        this.next = next;
    }

    synchronized void start(Function<GroupMember.Handler, GroupMember> joining) {
        member = joining.apply(this);
    }

    /** Returns whether the caller is to send the message with that number. If not, this has it, and all that follow. */
    synchronized boolean claim(long number) {
        next = first == NOT_BEGUN ? number + 1 : next;
        return number < first;
    }

    /** Whether it has taken over, given that all before that number has been sent. */
    synchronized boolean hasTakenOverAt(long number) {
        return number >= first;
    }

    /** While no packets wait. A member that has never been live is told nothing, so a session that was behind stays so until it has all. */
    synchronized boolean isBehind(boolean wasBehind) {
        return member.isBehind() || (wasBehind && (hasMoreToRead || !waiting.isEmpty()));
    }

    /** The number that follows its last packet. */
    synchronized long nextNumber() {
        return next;
    }

    /**
     * The next packets, which stay as they are until the next call; null if none came in time.
     *
     * @throws KestrelException if the key has been revoked, or there will be no more
     */
    synchronized Chunk take(Duration patience) throws InterruptedException {
        spare = taken == null ? spare : taken;
        taken = null;
        if (waiting.isEmpty() && failure == null) {
            TimeUnit.NANOSECONDS.timedWait(this, patience.toNanos());
        }
        if (waiting.isEmpty() || !revocations.allows(keyId, waiting.peek().endPosition)) {
            if (revocations.isRevoked().test(keyId)) {
                throw new KestrelException("This key has been revoked; ask the operator for a new one.");
            }
            if (waiting.isEmpty() && failure != null) {
                throw failure;
            }
            TimeUnit.NANOSECONDS.timedWait(this, waiting.isEmpty() ? 0 : Math.min(patience.toNanos(), RELAY_WAIT_NS));
            return null;
        }
        taken = waiting.remove();
        open = taken == open ? null : open;
        waitingBytes -= taken.bytes;
        notifyAll();
        return taken;
    }

    /** Waking a session's thread costs more than encoding a block, so a group that has more to read does that seldom. */
    @Override
    public synchronized void onBlock(Block block) {
        if (block.messages() > 0) {
            staleAtNs = System.nanoTime() + behindAfterNs - block.ageNs();
            if (waitingBytes >= MAX_WAITING_BYTES) {
                awaitRoom();
            }
            block.forEach(encoder);
        }
        long lagBytes = member.lagBytes();
        hasMoreToRead = lagBytes > 0;
        if (waitingBytes >= MAX_WAITING_BYTES / 4 || (waitingBytes > 0 && lagBytes < CHUNK_BYTES)) {
            notifyAll();
        }
    }

    private void encode(Message message) {
        if (first == NOT_BEGUN && !beginAt(message)) {
            return;
        }
        Reading.requireNoLoss(next, message.number());
        boolean isShown = readable.passes(message.client(), message.topic());
        if (isShown) {
            Reading.requireFit(isTimed, message.length(), next, message.position());
        }
        append(message, isShown);
        next++;
    }

    @Override
    public synchronized void onFailure(RuntimeException why) {
        // The broadcast reads with the relay's key, so the user's own may be good.
        failure = why instanceof TurnedAwayException away && away.rejection() == Rejection.REVOKED
                ? new KestrelException("This relay's key has been revoked; log in at another relay.", why)
                : why;
        notifyAll();
    }

    @Override
    public synchronized void close() {
        isClosed = true;
        if (member != null) {
            member.close();
        }
        notifyAll();
    }

    private boolean beginAt(Message message) {
        if (message.number() == next && member.bookmark().orElseThrow().streamId() == streamId) {
            first = next;
        }
        return first != NOT_BEGUN;
    }

    private void awaitRoom() {
        member.stepAside();
        try {
            while (member.isAside() && waitingBytes >= MAX_WAITING_BYTES && !isClosed) {
                wait();
            }
        } catch (InterruptedException e) {
            throw new KestrelException("The relay is stopping.", e);
        }
    }

    private void append(Message message, boolean isShown) {
        if (open == null || open.bytes >= CHUNK_BYTES || open.wasStale != member.isBehind()) {
            open = spare == null ? new Chunk() : spare;
            spare = null;
            open.bytes = 0;
            open.wasStale = member.isBehind();
            open.staleAtNs = staleAtNs;
            waiting.add(open);
        }
        int timeBytes = isShown && isTimed ? Long.BYTES : 0;
        int length = isShown ? message.length() : 0;
        int at = open.bytes;
        int end = at + Link.HEADER_BYTES + timeBytes + length;
        if (end > open.packets.capacity()) {
            open.packets.wrap(Arrays.copyOf(
                    open.packets.byteArray(), Math.max(end, Math.min(2 * end, CHUNK_BYTES + CHUNK_BYTES / 4))));
        }
        open.packets.putShort(at, (short) (1 + timeBytes + length), ByteOrder.BIG_ENDIAN);
        open.packets.putByte(at + Short.BYTES, (byte) Link.SEQUENCED_DATA);
        if (timeBytes > 0) {
            open.packets.putLong(at + Link.HEADER_BYTES, message.timeNs(), ByteOrder.BIG_ENDIAN);
        }
        open.packets.putBytes(at + Link.HEADER_BYTES + timeBytes, message.buffer(), message.offset(), length);
        open.endPosition = message.nextPosition();
        open.bytes = end;
        waitingBytes += end - at;
    }
}
