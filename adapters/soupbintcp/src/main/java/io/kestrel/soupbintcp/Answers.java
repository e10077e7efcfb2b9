package io.kestrel.soupbintcp;

import io.kestrel.client.Outcome;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/**
 * The outcomes that a publisher has yet to be sent, in order. A client may send a large batch before it reads any answer, so very many
 * can wait, in 8 bytes each, outside the heap. They do not wait in the kernel, where nobody could see whether the client takes them.
 */
final class Answers {
    static final int MAX_WAITING = 1 << 18;

    private static final int FIRST_CAPACITY = 1 << 10;
    private static final long UNSETTLED = -1;

    /** A ring, by sequence number, from {@link #next} to {@link #end}. */
    private LongBuffer positions = allocate(FIRST_CAPACITY);

    private long next;
    private long end;

    /** The first outcome that is no position ends the session, so no later one matters. */
    private Outcome failure;

    private long failedSeq = Long.MAX_VALUE;

    Answers(long firstSeq) {
        this.next = firstSeq;
        this.end = firstSeq;
    }

    /** Waits for room, and keeps a place for the next number. */
    synchronized void expect() throws InterruptedException {
        while (end - next == MAX_WAITING) {
            wait();
        }
        if (end - next == positions.capacity()) {
            LongBuffer larger = allocate(4 * positions.capacity());
            for (long seq = next; seq < end; seq++) {
                larger.put(slot(larger, seq), positions.get(slot(positions, seq)));
            }
            positions = larger;
        }
        positions.put(slot(positions, end++), UNSETTLED);
    }

    /** The last message that was expected could not be published, so it will have no outcome. */
    synchronized void withdrawLast() {
        end--;
    }

    synchronized void settle(long seq, Outcome outcome) {
        if (outcome instanceof Outcome.Sequenced done) {
            positions.put(slot(positions, seq), done.position());
        } else if (seq < failedSeq) {
            failedSeq = seq;
            failure = outcome;
        }
        if (seq == next) {
            notifyAll();
        }
    }

    /** The next outcome, if it is settled in time. Whether it was a duplicate is not kept. */
    synchronized Optional<Outcome> take(Duration patience) throws InterruptedException {
        long deadlineNs = System.nanoTime() + patience.toNanos();
        while (next != failedSeq && (next == end || positions.get(slot(positions, next)) == UNSETTLED)) {
            long leftNs = deadlineNs - System.nanoTime();
            if (leftNs <= 0) {
                return Optional.empty();
            }
            TimeUnit.NANOSECONDS.timedWait(this, leftNs);
        }
        if (next == failedSeq) {
            return Optional.of(failure);
        }
        if (end - next == MAX_WAITING) {
            notifyAll();
        }
        long seq = next++;
        return Optional.of(new Outcome.Sequenced(seq, positions.get(slot(positions, seq)), false));
    }

    synchronized boolean isEmpty() {
        return next == end;
    }

    private static int slot(LongBuffer ring, long seq) {
        return (int) seq & (ring.capacity() - 1);
    }

    private static LongBuffer allocate(int count) {
        return ByteBuffer.allocateDirect(count * Long.BYTES).asLongBuffer();
    }
}
