package io.kestrel.log;

import java.lang.invoke.VarHandle;
import org.agrona.BitUtil;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The recent end of the stream, in a shared region of rotating terms. One thread writes. Readers, in any process, are
 * never waited for: they copy committed bytes and then check that the writer has not lapped them.
 */
public final class TermBuffers {
    private static final int HEADER_BYTES = 4096;
    private static final long MAGIC_AND_VERSION = 0x4B45_5354_5452_0003L;
    private static final int MAGIC = 0;
    private static final int TERM_BYTES = 8;
    private static final int FLOOR = 128;
    private static final int COMMIT = 256;
    private static final int CURRENT_UNTIL = 384;
    private static final int SERVED_UNTIL = 392;
    private static final int CONFIRMED_TIME = 400;
    private static final int CONFIRMED_END = 408;
    private static final int PULSE_DUE = 416;
    private static final int RESTARTS = 424;
    private static final int STREAM_ID = 504;
    private static final int HISTORY_ID = 512;
    private static final int HISTORY = 520;
    private static final int COMMIT_TIMES = 960;
    private static final long BEING_CHANGED = -1;
    /** A floor beyond any stream. */
    private static final long GIVEN_UP = Long.MAX_VALUE / 2;

    private final UnsafeBuffer header;
    private final Ring ring;
    private final CommitTimes commitTimes;
    private final int termBytes;

    private TermBuffers(UnsafeBuffer region, int termBytes) {
        this.header = new UnsafeBuffer(region, 0, HEADER_BYTES);
        this.ring = new Ring(new UnsafeBuffer(region, HEADER_BYTES, region.capacity() - HEADER_BYTES));
        this.commitTimes = new CommitTimes(new UnsafeBuffer(region, COMMIT_TIMES, CommitTimes.BYTES));
        this.termBytes = termBytes;
    }

    public static int regionBytes(int termBytes, int terms) {
        return HEADER_BYTES + termBytes * terms;
    }

    /** Becomes the writer of a fresh region. */
    public static TermBuffers create(UnsafeBuffer region, int termBytes) {
        TermBuffers buffers = new TermBuffers(region, termBytes);
        buffers.markCurrentUntil(Long.MIN_VALUE);
        buffers.markServedUntil(Long.MIN_VALUE);
        buffers.forgetConfirmation();
        region.putInt(TERM_BYTES, termBytes);
        region.putLongRelease(MAGIC, MAGIC_AND_VERSION);
        return buffers;
    }

    /** Becomes a reader; returns null unless a writer of this version has set the region up. */
    public static TermBuffers attach(UnsafeBuffer region) {
        boolean ready = region.capacity() > HEADER_BYTES
                && BitUtil.isPowerOfTwo(region.capacity() - HEADER_BYTES)
                && region.getLongVolatile(MAGIC) == MAGIC_AND_VERSION;
        return ready ? new TermBuffers(region, region.getInt(TERM_BYTES)) : null;
    }

    /**
     * For a region whose writer has stopped. A reader that is stalled keeps it mapped, and would keep its memory from the next
     * writer. Readers check the floor after each copy, so they take nothing from the hole.
     */
    public static void giveUp(Memory.Region region) {
        TermBuffers buffers = attach(region.buffer());
        if (buffers != null) {
            buffers.markServedUntil(Long.MIN_VALUE);
            buffers.restartAt(GIVEN_UP);
            region.discardFrom(HEADER_BYTES);
        }
    }

    public Ring ring() {
        return ring;
    }

    /** The writer records a commit here before it calls {@link #publish}. */
    public CommitTimes commitTimes() {
        return commitTimes;
    }

    /** The oldest position that is still here. */
    public long floor() {
        return header.getLongVolatile(FLOOR);
    }

    /** Whether the stream has moved on past that position, which a writer that merely stops has not done. */
    public boolean hasLapped(long position) {
        long floor = floor();
        return position < floor && floor != GIVEN_UP;
    }

    public boolean isGivenUp() {
        return floor() == GIVEN_UP;
    }

    /** The floor goes back only with a {@link #restartAt}. So a reader that reads this before the commit and after its copy knows that it has not. */
    public long restarts() {
        return header.getLongVolatile(RESTARTS);
    }

    /** Everything before this may be delivered. */
    public long commit() {
        return header.getLongVolatile(COMMIT);
    }

    /** Whether the writer is alive and has what a leader had committed when a majority confirmed it moments ago, by this host's monotonic clock. */
    public boolean isCurrent(long nowNs) {
        return nowNs < header.getLongVolatile(CURRENT_UNTIL);
    }

    /** For how much longer it is {@linkplain #isCurrent current}; 0 if it is not. */
    public long currentForNs(long nowNs) {
        return Math.max(nowNs, header.getLongVolatile(CURRENT_UNTIL)) - nowNs;
    }

    /**
     * All that the cluster had committed before this time, by the writer's monotonic clock, is before {@link #confirmedEnd},
     * which must be read after this. A majority has confirmed the leader since then.
     */
    public long confirmedNs() {
        return header.getLongVolatile(CONFIRMED_TIME);
    }

    public long confirmedEnd() {
        return header.getLongVolatile(CONFIRMED_END);
    }

    /** Whether the writer is a relay that is alive and has a source, however far it trails. */
    public boolean isServed(long nowNs) {
        return nowNs < header.getLongVolatile(SERVED_UNTIL);
    }

    /** Whether the writer is a node that has missed its {@linkplain #markNextPulse pulse}, because it has died or is held up. */
    public boolean hasMissedPulse(long nowNs) {
        long dueNs = header.getLongVolatile(PULSE_DUE);
        return dueNs != 0 && nowNs > dueNs;
    }

    /** Which {@link StreamId} the published bytes are of. */
    public long streamId() {
        return header.getLongVolatile(STREAM_ID);
    }

    /** Before the first byte of that stream is published. */
    public void setStreamId(long id) {
        header.putLongVolatile(STREAM_ID, id);
    }

    /** The writer changes this before it publishes a byte of the new history, so readers check it after they copy. */
    public long historyId() {
        return header.getLongVolatile(HISTORY_ID);
    }

    /** Null while it is being changed. The ID serves as a seqlock. */
    public History history() {
        long id = historyId();
        History history = id == 0 ? History.ORIGINAL : History.read(header, HISTORY, History.MAX_BYTES);
        VarHandle.loadLoadFence();
        return history != null && history.id() == id && historyId() == id ? history : null;
    }

    public void setHistory(History history) {
        forgetConfirmation();
        header.putLongVolatile(HISTORY_ID, BEING_CHANGED);
        VarHandle.storeStoreFence();
        history.write(header, HISTORY);
        commitTimes.clear();
        header.putLongVolatile(HISTORY_ID, history.id());
        VarHandle.storeStoreFence();
    }

    /** Returns false, leaving rubbish in {@code into}, if the bytes were overwritten before or during the copy. */
    public boolean copy(long position, MutableDirectBuffer into, int at, int length) {
        if (position < floor()) {
            return false;
        }
        ring.get(position, into, at, length);
        return hasKept(position);
    }

    /** Whether all that this thread has read of the ring from that position on was still there. */
    boolean hasKept(long position) {
        VarHandle.loadLoadFence();
        return position >= floor();
    }

    /** How far the writer may go without overwriting the term that holds {@code needed}. */
    public long limit(long needed) {
        return (needed & -termBytes) + ring.capacity();
    }

    /** The writer calls this before it touches anything below {@code end}. */
    public void reserve(long end) {
        dropBefore((end + termBytes - 1 & -termBytes) - ring.capacity());
    }

    /** Gives up all before that term's start. */
    public void dropBefore(long floor) {
        if (floor > header.getLong(FLOOR)) {
            header.putLongVolatile(FLOOR, floor);
            VarHandle.storeStoreFence();
        }
    }

    /** Forgets the contents. Nothing is deliverable until the next {@link #publish}. */
    public void restartAt(long position) {
        markCurrentUntil(Long.MIN_VALUE);
        forgetConfirmation();
        header.putLongVolatile(COMMIT, 0);
        header.putLongVolatile(FLOOR, position);
        header.putLongVolatile(RESTARTS, restarts() + 1);
        VarHandle.storeStoreFence();
    }

    public void publish(long commit) {
        header.putLongRelease(COMMIT, commit);
    }

    /** The writer is running, and will call this again by that time. Unlike a lease, a pulse goes on through an election. */
    public void markNextPulse(long dueNs) {
        header.putLongRelease(PULSE_DUE, dueNs);
    }

    public void markServedUntil(long deadlineNs) {
        header.putLongRelease(SERVED_UNTIL, deadlineNs);
    }

    public void markCurrentUntil(long deadlineNs) {
        header.putLongRelease(CURRENT_UNTIL, deadlineNs);
    }

    /** What has been published is all that the cluster had committed before that time, or more. */
    public void markConfirmed(long timeNs) {
        if (timeNs > header.getLong(CONFIRMED_TIME)) {
            header.putLongRelease(CONFIRMED_END, commit());
            header.putLongRelease(CONFIRMED_TIME, timeNs);
        }
    }

    private void forgetConfirmation() {
        header.putLongVolatile(CONFIRMED_TIME, Long.MIN_VALUE);
    }
}
