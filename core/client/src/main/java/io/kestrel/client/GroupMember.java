package io.kestrel.client;

import io.kestrel.log.Filter;
import io.kestrel.log.Invariant;
import java.lang.invoke.VarHandle;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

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

    /** Sharing a reader only saves work, so no state but the last may keep a member from its entries for long, or untold. */
    enum State {
        /** It has no reader, and gets one in its turn. It is told at its {@linkplain #isOverdue deadline}, or when the readers in its way are stuck. */
        QUEUED,
        /** Its reader looks for its place, and tells it if that takes {@code behind_after}. A search that is stuck gives up its turn. */
        SEARCHING,
        /** Its reader is behind it. At its deadline, or when that reader loses its source, it is told and goes to another. */
        WAITING,
        /** It has a slot in its reader, and is given and told whatever that is. */
        SERVED,
        ENDED
    }

    /** As long as a lone subscriber may wait for a sweep. */
    static final long PATIENCE_NS = TimeUnit.SECONDS.toNanos(5);

    final MemberPlace place;
    final Filter filter;
    final Handler handler;
    /** The same handler if it takes blocks, and otherwise null. */
    final BlockHandler blockHandler;

    State state = State.QUEUED;
    /** Null if it is queued or has ended. */
    volatile GroupReader reader;
    /** Its number in its reader's table while it is served. */
    int slot = -1;
    /** When it joined, was last served, or was last given a reader because it was overdue. */
    long waitsSinceNs;
    /** How many readers in a row have made way for those of other members. */
    int turnsGivenUp;

    RuntimeException failure;
    SlowMemberDetector.Account account;

    /** These two are what it was last told. */
    volatile boolean isBehind;

    volatile boolean lacksSource;
    volatile boolean isClosed;

    /** Whether it has held its neighbours up, and so must have a reader to itself. */
    volatile boolean isAside;

    long asideSinceNs;
    boolean wantsAside;
    /** Its handler has said that it is about to block, so it needs a thread however many the group has. */
    boolean expectsToBlock;

    /** Another member may be given its words once it has moved, so a reader on another thread checks that this is still the same. */
    volatile Mark mark = Mark.unset();

    private long closedAt;

    GroupMember(MemberPlace place, Filter filter, Handler handler, long nowNs) {
        this.place = place;
        this.waitsSinceNs = nowNs;
        this.filter = filter;
        this.handler = handler;
        this.blockHandler = handler instanceof BlockHandler ofBlocks ? ofBlocks : null;
        if (blockHandler != null && !filter.equals(Filter.ALL)) {
            throw new KestrelException("Blocks hold the whole stream, and this member would read " + filter
                    + "; take single messages, or use Filter.ALL and a key that may read everything.");
        }
    }

    /** The only way in which its state and its reader change. */
    void enter(State next, GroupReader itsReader) {
        boolean hasReader = next != State.QUEUED && next != State.ENDED;
        boolean isSound =
                state != State.ENDED && hasReader == (itsReader != null) && (next == State.SERVED) == (slot >= 0);
        Invariant.requireEqual(isSound ? 1 : 0, 1, "a member has the reader and slot of its state, and ends for good");
        state = next;
        reader = itsReader;
    }

    /** @param why null if it was closed */
    void end(RuntimeException why) {
        failure = why;
        enter(State.ENDED, null);
    }

    boolean hasEnded() {
        return state == State.ENDED || isClosed;
    }

    /** Whether it has been queued or waiting for too long. */
    boolean isOverdue(long nowNs) {
        return nowNs - waitsSinceNs >= PATIENCE_NS;
    }

    void setAside(long nowNs) {
        isAside = true;
        wantsAside = false;
        asideSinceNs = nowNs;
    }

    /** A handler in another language can throw a checked exception too. */
    static RuntimeException asFailure(Throwable thrown) {
        return thrown instanceof RuntimeException e
                ? e
                : new KestrelException("The handler threw " + thrown + ".", thrown);
    }

    /** Whether its starting place has been found. Any thread may ask. */
    public boolean isLocated() {
        return position() != MemberPlace.UNPLACED;
    }

    /** As {@link Subscriber#position}; negative until it is located. Another thread may ask, to show progress. */
    public long position() {
        GroupReader own = reader;
        Mark marked = mark;
        long markedPosition = marked.position();
        long passed =
                own == null || state != State.SERVED || blockHandler != null ? MemberPlace.UNPLACED : own.passed();
        // A reader goes on without the members that have left it.
        VarHandle.acquireFence();
        passed = isClosed ? closedAt : own == reader ? passed : MemberPlace.UNPLACED;
        return marked == mark ? Math.max(Math.max(place.position, passed), markedPosition) : position();
    }

    /** As {@link Subscriber#bookmark}. After a block, it follows that block's last message. It is still there when the member has ended. */
    public Optional<Bookmark> bookmark() {
        Mark marked = mark;
        Bookmark last = marked.toBookmark(place.streamId);
        VarHandle.acquireFence();
        if (marked != mark) {
            return bookmark();
        }
        return last == null ? Optional.ofNullable(place.resumedFrom).filter(_ -> isLocated()) : Optional.of(last);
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
        expectsToBlock = true;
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
