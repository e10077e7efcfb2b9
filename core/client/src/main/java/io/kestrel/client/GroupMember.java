package io.kestrel.client;

import io.kestrel.log.Filter;
import io.kestrel.log.From;
import io.kestrel.log.History;
import java.lang.invoke.VarHandle;
import java.util.Optional;

/**
 * One subscriber in a {@link SubscriberGroup} or a {@link SubscriptionGroup}. It is promised all that a lone {@link Subscriber} is. Its handler
 * is called by one thread at a time, though not always the same one. Unless a method says otherwise, it is for that thread.
 */
public final class GroupMember implements AutoCloseable {
    /** A handler may close any member, join new ones, and close the group. What it is given is shared, so it must not write to it. */
    @FunctionalInterface
    public interface Handler extends Subscriber.Handler {
        /**
         * The member has ended, because its handler threw or for a reason that {@link Subscriber#poll} would throw. The others go on.
         * What this throws comes out of the group's poll, or goes to its thread's handler of uncaught exceptions.
         */
        default void onFailure(RuntimeException why) {
            throw why;
        }
    }

    /** Takes the whole stream in blocks, and no single messages. */
    public interface BlockHandler extends Handler {
        void onBlock(Block block);

        @Override
        default void onMessage(Message message) {}
    }

    static final long UNPLACED = -1;

    final From from;
    /** Null unless it resumes from one. */
    final Bookmark resumedFrom;

    final Filter filter;
    final Handler handler;
    /** The same handler if it takes blocks, and otherwise null. */
    final BlockHandler blockHandler;

    /** Null while it waits for one. */
    volatile GroupReader reader;
    /** Its number in its reader's table; negative until the reader has reached its position. */
    int slot = -1;
    /** Everything before this has been handled or was not wanted. While it has a slot, {@link #position()} may be further on. */
    long position = UNPLACED;

    long streamId;
    /** The history in which it last had a slot, and so in which its position is valid. */
    History history;

    /** For how long its last reader had had no source when it left. */
    long waitedNs;

    boolean isLive;
    volatile boolean isBehind;
    volatile boolean lacksSource;
    volatile boolean isClosed;
    RuntimeException failure;
    /** Whether it has held its neighbours up, and so must have a reader to itself. */
    volatile boolean isAside;

    boolean wantsAside;
    /** Another member may be given its words once it has moved, so a reader on another thread checks that this is still the same. */
    volatile Mark mark = Mark.unset();

    int strikes;

    private long closedAt;

    GroupMember(From from, Bookmark resumedFrom, Filter filter, Handler handler) {
        this.from = from;
        this.resumedFrom = resumedFrom;
        this.filter = filter;
        this.handler = handler;
        this.blockHandler = handler instanceof BlockHandler ofBlocks ? ofBlocks : null;
        if (blockHandler != null && !filter.equals(Filter.ALL)) {
            throw new KestrelException("Blocks hold the whole stream, and this member would read " + filter
                    + "; take single messages, or use Filter.ALL and a key that may read everything.");
        }
    }

    /** A handler in another language can throw a checked exception too. */
    static RuntimeException asFailure(Throwable thrown) {
        return thrown instanceof RuntimeException e
                ? e
                : new KestrelException("The handler threw " + thrown + ".", thrown);
    }

    /** Whether its starting place has been found. Any thread may ask. */
    public boolean isLocated() {
        return position() != UNPLACED;
    }

    /** As {@link Subscriber#position}; negative until it is located. Another thread may ask, to show progress. */
    public long position() {
        GroupReader own = reader;
        Mark marked = mark;
        long markedPosition = marked.position();
        long passed = own == null || slot < 0 || blockHandler != null ? UNPLACED : own.passed();
        // A reader goes on without the members that have left it.
        VarHandle.acquireFence();
        passed = isClosed ? closedAt : own == reader ? passed : UNPLACED;
        return marked == mark ? Math.max(Math.max(position, passed), markedPosition) : position();
    }

    /** As {@link Subscriber#bookmark}. After a block, it follows that block's last message. It is still there when the member has ended. */
    public Optional<Bookmark> bookmark() {
        Mark marked = mark;
        Bookmark last = marked.toBookmark(streamId);
        VarHandle.acquireFence();
        if (marked != mark) {
            return bookmark();
        }
        return last == null ? Optional.ofNullable(resumedFrom).filter(_ -> isLocated()) : Optional.of(last);
    }

    /** As {@link Subscriber#lagBytes}, of the reader that it shares. */
    public long lagBytes() {
        GroupReader own = reader;
        return own == null ? 0 : own.subscriber.lagBytes();
    }

    /** As {@link Subscriber#lagNs}, of the reader that it shares. */
    public long lagNs() {
        GroupReader own = reader;
        return own == null ? 0 : own.subscriber.lagNs();
    }

    /** Whether it has been told that it fell behind or lost its source, and not yet the opposite. Any thread may ask. */
    public boolean isBehind() {
        return isBehind || lacksSource;
    }

    /**
     * For a handler that is about to be slow: from its next call on it has a reader to itself, and in a {@link SubscriptionGroup} a thread too. The
     * group does that by itself, but only once the neighbours have waited for an eighth of {@code behind_after}.
     */
    public void stepAside() {
        wantsAside = !isAside;
        askForAttention();
    }

    /** Whether it has been set aside. It comes back once it is live, after five seconds at the earliest. */
    public boolean isAside() {
        return isAside;
    }

    /** Leaves the group. If another thread than the handler's calls this, one last call of the handler may be under way. */
    @Override
    public void close() {
        closedAt = position();
        isClosed = true;
        askForAttention();
    }

    /** A reader that takes it later looks for itself. */
    private void askForAttention() {
        GroupReader own = reader;
        if (own != null) {
            own.flag(this);
        }
    }
}
