package io.kestrel.log;

import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * What all the sessions of one process may take of its heap and its descriptors. Any thread may use it.
 *
 * <p>The heap has three parts. A quarter stays free, so that a concurrent collector can finish before the heap is full. Five eighths
 * are <i>reserved</i>: a session is let in only once it has reserved the most that it needs to go on at all. An eighth is <i>lent</i>
 * to windows, which make a session faster, and which it can always do without. Windows therefore never keep a newcomer out, and a
 * full process still has windows. See journal/one-budget.md.
 */
public final class Budget {
    private static final int EIGHTHS = 8;
    private static final int RESERVED_EIGHTHS = 5;

    private final long lendableBytes;
    private final AtomicLong unlentBytes;
    private long unreservedBytes;
    private LongSupplier descriptors = () -> Long.MAX_VALUE;
    private long reservedDescriptors;

    /** The most that one session, or one part of a server, holds apart from its loans. */
    public record Need(long heapBytes, int descriptors) {
        public static Need ofHeap(long bytes) {
            return new Need(bytes, 0);
        }
    }

    public Budget(long heapBytes) {
        this.lendableBytes = heapBytes / EIGHTHS;
        this.unlentBytes = new AtomicLong(lendableBytes);
        this.unreservedBytes = heapBytes / EIGHTHS * RESERVED_EIGHTHS;
    }

    /** The least heap in which so much can be reserved. */
    public static long heapBytesFor(long reservedBytes) {
        return Math.ceilDiv(reservedBytes, RESERVED_EIGHTHS) * EIGHTHS;
    }

    /** For a server that has opened its own descriptors: how many its limit, which may be raised, leaves for sessions. Until then any number will do. */
    public synchronized void limitDescriptors(LongSupplier forSessions) {
        descriptors = forSessions;
    }

    public synchronized long unreservedBytes() {
        return unreservedBytes;
    }

    public long lentBytes() {
        return lendableBytes - unlentBytes.get();
    }

    /** Reserves all of it, or else nothing, and then returns what is lacking and the remedy, as the end of a sentence about the process. */
    public synchronized Optional<String> reserve(Need need) {
        if (need.heapBytes > unreservedBytes) {
            return Optional.of("has as many sessions as its heap holds; raise -Xmx in its KESTREL_JAVA_OPTS.");
        }
        if (need.descriptors > 0 && reservedDescriptors + need.descriptors > descriptors.getAsLong()) {
            return Optional.of(
                    "has as many sessions as its descriptors allow; raise its limit, as with `prlimit --nofile`.");
        }
        unreservedBytes -= need.heapBytes;
        reservedDescriptors += need.descriptors;
        return Optional.empty();
    }

    public synchronized void release(Need need) {
        unreservedBytes += need.heapBytes;
        reservedDescriptors -= need.descriptors;
    }

    /** It starts empty. */
    public Loan newLoan() {
        return new Loan();
    }

    /**
     * One window's memory, which belongs to one thread. As with dynamic thresholds in a switch's buffer, a window may hold no more than
     * would stay free. A lone one thus gets half of all that is lent, and a crowd that keeps to its {@link #fairBytes} ends with equal shares.
     */
    public final class Loan {
        private long bytes;

        private Loan() {}

        public long bytes() {
            return bytes;
        }

        /** The most that it may hold at present. A holder that has more must give that back as it drains. */
        public long fairBytes() {
            return (unlentBytes.get() + bytes) / 2;
        }

        /** The most that it may hold for a need that has yet to arise. Such loans leave half of all that is lent for present needs. */
        public long spareBytes() {
            return Math.max(0, unlentBytes.get() + bytes - lendableBytes / 2);
        }

        /** Returns whether it now holds exactly so much. It can always shrink. */
        public boolean resize(long newBytes) {
            for (long unlent; newBytes != bytes; ) {
                unlent = unlentBytes.get();
                long left = unlent + bytes - newBytes;
                if (newBytes > bytes && newBytes > left) {
                    return false;
                }
                if (unlentBytes.compareAndSet(unlent, left)) {
                    bytes = newBytes;
                }
            }
            return true;
        }
    }
}
