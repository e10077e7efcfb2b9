package io.kestrel.client;

import io.kestrel.client.GroupMember.State;
import io.kestrel.client.subscribe.ExpiredException;
import io.kestrel.client.subscribe.StalenessTracker;
import io.kestrel.log.Filter;
import io.kestrel.log.Geometry;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.NanoClock;

/**
 * One {@link Subscriber} of a group, and the members among which it shares out what it reads.
 *
 * <p>No member is behind the reader. One that is ahead waits, and is <i>admitted</i> as the reader reaches its position. From then on it
 * is given every entry that passes its filter, and is live exactly when the reader is. A member may leave at any call of a
 * handler, and its position is then exact. So members move between readers with no gap or repeat.
 */
final class GroupReader implements Subscriber.Handler {
    /** Ends a poll early. A subscriber goes on with the next message. */
    private static final class SliceEnded extends RuntimeException {
        private static final long serialVersionUID = 1;

        SliceEnded() {
            super(null, null, false, false);
        }
    }

    /**
     * What all the readers of a group have in common.
     *
     * @param pass as {@link io.kestrel.client.feed.Upstream#pass}, for all of the group's threads
     * @param readable narrows a filter to what the group's key may read
     * @param onLeft takes each member that has ended, or must go to another reader
     */
    record Context(
            Cluster cluster,
            NanoClock clock,
            NanoClock tick,
            Turns turns,
            AtomicLong pass,
            UnaryOperator<Filter> readable,
            Consumer<GroupMember> onLeft) {}

    /** For so long a late member may be made to wait for an earlier one. After that it only goes forward, so that no arrivals can starve it. */
    private static final long GATHERING_NS = TimeUnit.SECONDS.toNanos(2);

    final Subscriber subscriber;
    final SharedFilter filter;
    final long startedNs;
    /** As {@link GroupMember#turnsGivenUp}, of the members with which it started. */
    final int turnsGivenUp;

    long gathersUntilNs;
    /** Its members have waited for a replay in vain, so until then it joins none. */
    long aloneUntilNs = Long.MIN_VALUE;

    /** It has lost its source while members waited for it, and may well do so again. */
    boolean hasKeptOthersWaiting;

    boolean isAside;

    private final SliceEnded sliceEnded = new SliceEnded();
    private final Context context;
    private final Turns turns;
    private final NanoClock tick;
    private final SlowMemberDetector slowMembers;
    private final MemberNotices notices;

    private final Block block;
    /** Blocks are judged by their oldest messages, which the subscriber's own tracker has passed. */
    private final StalenessTracker blockBacklog;

    /** The members that are searching or waiting. */
    private final Queue<GroupMember> waiting =
            new PriorityQueue<>(Comparator.comparingLong(member -> member.place.position));

    private final MemberSlots slots = new MemberSlots();
    /** Members that have been closed, or want to step aside. */
    private final Queue<GroupMember> flagged = new ConcurrentLinkedQueue<>();

    private volatile boolean hasFlagged;
    /** From this position on, an entry may be some member's first. */
    private long nextAdmission = Long.MAX_VALUE;

    /** The members that take messages have been given all before this position. */
    private long passed = MemberPlace.UNPLACED;

    /** Whether it has ever had a member that needs these one by one. */
    private boolean wantsMessages;

    private boolean wantsEvents;

    private boolean hasPolled;
    private boolean wasLive;
    private long seenTick;
    private boolean hasTicked;
    /** The tick has changed since the age of a message was last checked. */
    private boolean mayBeStale;

    /** The subscriber has not been polled, and begins at the earliest of those members' places. */
    GroupReader(Context context, Subscriber subscriber, List<GroupMember> members) {
        this.context = context;
        this.subscriber = subscriber;
        this.turns = context.turns;
        this.tick = context.tick;
        this.startedNs = context.clock.nanoTime();
        this.gathersUntilNs = startedNs + GATHERING_NS;
        this.turnsGivenUp = members.getFirst().turnsGivenUp;
        this.isAside = members.getFirst().isAside;
        this.slowMembers = new SlowMemberDetector(subscriber, context.cluster);
        this.blockBacklog = subscriber.cursor.backlog.downstream();
        this.block = new Block(blockBacklog);
        this.filter = new SharedFilter(subscriber.sources, context.readable, members);
        this.notices = new MemberNotices(this, subscriber);
        subscriber.cursor.tellRunsTo(this::onRun);
        members.forEach(this::add);
    }

    long passed() {
        return passed;
    }

    boolean isEmpty() {
        return slots.count == 0 && waiting.isEmpty();
    }

    /** Whether members may move to it, or from it. The rest of a batch may have been filtered for those that it has now. */
    boolean mayMerge() {
        return !isEmpty() && !isAside && !isSearching() && !subscriber.lacksSource() && !subscriber.cursor.isInBatch();
    }

    boolean hasWaiting() {
        return !waiting.isEmpty();
    }

    boolean isSearching() {
        return !subscriber.isLocated();
    }

    boolean isStuck() {
        return subscriber.lacksSource() || isDeclined();
    }

    /** Whether the nodes have said that they cannot supply its place, and not because that has expired. */
    boolean isDeclined() {
        return subscriber.sources.isUnsupplied() && !subscriber.sources.awaitsVerdict();
    }

    /** Whether it is polled before the others, and for as long as it likes. */
    boolean isUrgent() {
        return subscriber.isLive() && !isAside;
    }

    /** A reader whose handler has just returned from a long call still counts as live, so that alone is not enough. */
    boolean isLevel() {
        return subscriber.isLive() && subscriber.hasCurrentSource() && subscriber.lagNs() <= slowMembers.harmfulLagNs;
    }

    List<GroupMember> members() {
        return Stream.concat(Arrays.stream(slots.members).filter(Objects::nonNull), waiting.stream())
                .toList();
    }

    /** That reader is not behind this one. */
    void takeMembersOf(GroupReader other) {
        gathersUntilNs = Math.min(gathersUntilNs, other.gathersUntilNs);
        for (GroupMember member : other.members()) {
            other.remove(member);
            add(member);
        }
    }

    /** Its members go to the back of the queue, and it is then closed. */
    void giveUpTurn() {
        int turnsInARow = isStuck() ? turnsGivenUp + 1 : 1;
        for (GroupMember member : members()) {
            remove(member);
            member.turnsGivenUp = turnsInARow;
            context.onLeft.accept(member);
        }
    }

    /** While it has no source: lets go of the members that do not need what it lacks. They may gather again once it has one. */
    void releaseThoseAhead(long nowNs) {
        gathersUntilNs = nowNs + GATHERING_NS;
        for (GroupMember member : List.copyOf(waiting)) {
            if (isInALaterStride(member)) {
                hasKeptOthersWaiting = true;
                leave(member, null);
            }
        }
    }

    /** A reader of that member's own would begin at the start of its stride. So only one in a later stride can do without what this one needs next. */
    private boolean isInALaterStride(GroupMember member) {
        Geometry geometry = context.cluster.settings().geometry();
        return member.state == State.WAITING && member.place.strideStart(geometry) > subscriber.cursor.offset();
    }

    /** Tells the members that have waited for it for too long, and returns them in the order of their positions. */
    List<GroupMember> tellOverdue(long nowNs) {
        List<GroupMember> overdue = waiting.stream()
                .filter(member -> member.state == State.WAITING && member.isOverdue(nowNs))
                .sorted(Comparator.comparingLong(member -> member.place.position))
                .toList();
        overdue.forEach(notices::tellSourceLost);
        return overdue.stream().filter(this::isHere).toList();
    }

    private void add(GroupMember member) {
        member.enter(member.place.isFound() ? State.WAITING : State.SEARCHING, this);
        waiting.add(member);
        if (member.isClosed || member.wantsAside) {
            flag(member);
        }
        nextAdmission = Math.min(nextAdmission, member.place.position);
        wantsMessages |= member.blockHandler == null || member.place.awaitsTime();
        wantsEvents |= member.filter.passesEvents();
        Filter messages = wantsMessages ? Filter.ALL : Filter.NONE;
        subscriber.cursor.passOnly(wantsEvents ? messages.withEvents() : messages);
    }

    /** The member is then queued, and its place has all that another reader needs. */
    void remove(GroupMember member) {
        member.place.position = member.position();
        member.place.waitedNs = subscriber.sourceWatch.waitedNs();
        member.turnsGivenUp = 0;
        filter.onMemberLeft();
        if (member.state == State.SERVED) {
            member.place.history = subscriber.cursor.history();
            member.waitsSinceNs = context.clock.nanoTime();
            slots.remove(member);
        } else {
            waiting.remove(member);
        }
        member.enter(State.QUEUED, null);
    }

    /** For any thread. The reader attends to that member before it calls another handler. */
    void flag(GroupMember member) {
        flagged.add(member);
        hasFlagged = true;
    }

    /** Ends the members that needed what it cannot read. Those that are further on go to another reader. */
    private void fail(RuntimeException why) {
        // Segments expire whole, and each further reader would take a second to learn the same.
        long segmentBytes = context.cluster.settings().segmentBytes();
        long restBytes = why instanceof ExpiredException ? ~subscriber.cursor.offset() & segmentBytes - 1 : 0;
        long lastNeeded = restBytes > 0 ? subscriber.position() + restBytes : passed;
        // Another reader that needs the same missing bytes would take three seconds more to say so.
        boolean isMissing = subscriber.sources.isMissing();
        for (GroupMember member : members()) {
            boolean isReached = member.state == State.SERVED || member.place.position <= lastNeeded || isSearching();
            boolean sharesTheFault = isReached || (isMissing && !isInALaterStride(member));
            leave(member, sharesTheFault && !member.isClosed ? why : null);
        }
    }

    int poll() {
        attendToFlagged();
        if (isEmpty() || subscriber.cursor.isClosed()) {
            return 0;
        }
        int work = 1;
        seenTick = tick.nanoTime();
        hasTicked = false;
        turns.useSlots(slots);
        try {
            work = pollSubscriber();
        } catch (SliceEnded _) {
            return work;
        } catch (RuntimeException | Error e) {
            fail(e instanceof RuntimeException why ? why : new KestrelException("The reader failed: " + e + ".", e));
            return work;
        } finally {
            subscriber.sources.sharePass(context.pass);
        }
        passed = subscriber.position();
        if (subscriber.isLocated()) {
            admitUpTo(passed);
        }
        if (!hasPolled) {
            hasPolled = true;
            members().forEach(notices::matchSource);
        }
        if (wasLive != subscriber.isLive()) {
            wasLive = !wasLive;
            members().forEach(notices::matchLiveness);
        }
        return work;
    }

    /** A subscriber outlives the want of a socket, so its members are only told that they have no source. */
    private int pollSubscriber() {
        try {
            int work = subscriber.poll(this);
            if (work == 0) {
                subscriber.requireKey();
            }
            return work;
        } catch (KestrelException e) {
            if (!(e.getCause() instanceof UncheckedIOException) || !subscriber.sources.isAdrift()) {
                throw e;
            }
            subscriber.sourceWatch.poll(this, false, context.clock.nanoTime());
            return 0;
        }
    }

    @Override
    public void onMessage(Message message) {
        message.decode();
        if (message.position() >= nextAdmission) {
            admitFor(message.position(), message.timeNs());
        }
        passed = message.position();
        if (slots.count > slots.ofBlocks.length) {
            boolean _ = checkTick();
            attendToFlagged();
            if (slots.unfiltered.length > 0) {
                deliver(message, slots.unfiltered, slots.unfiltered.length);
            }
            int count = slots.table.match(message.client(), message.topic());
            deliver(message, slots.table.matches(), count);
            endSliceIfDue();
        }
    }

    @Override
    public void onEvent(Event event) {
        admitFor(event.position(), event.timeNs());
        passed = event.position();
        LastEntry entry = subscriber.cursor.lastEntry;
        for (GroupMember member : slots.members) {
            if (member != null && member.filter.passesEvents() && !member.place.awaitsTime()) {
                requireFresh(subscriber.cursor.backlog, entry.batchOffset());
                call(member, handler -> {
                    member.mark.set(entry);
                    handler.onEvent(event);
                });
            }
        }
    }

    @Override
    public void onFellBehind(long position) {
        wasLive = false;
        for (GroupMember member : members()) {
            if (isServed(member)) {
                notices.tellBehind(member);
            } else if (isHere(member) && member.place.isLive) {
                // Its own next message may be fresh, and need not wait for a reader that is late.
                leave(member, null);
            }
        }
    }

    @Override
    public void onSourceLost(long position) {
        members().forEach(notices::matchSource);
    }

    @Override
    public void onSourceFound(long position) {
        members().forEach(notices::matchSource);
    }

    /** A host may make hundreds of millions of these calls a second, so the loop holds all that is usual, and the compiler can inline the handler in it. */
    private void deliver(Message message, int[] to, int count) {
        LastEntry entry = subscriber.cursor.lastEntry;
        long end = message.nextPosition();
        long batch = entry.batchPosition();
        long checksum = entry.checksum();
        GroupMember.Handler[] handlers = slots.handlers;
        long[] marks = slots.marks;
        for (int i = 0; i < count; i++) {
            if (mayBeStale) {
                mayBeStale = false;
                requireFresh(subscriber.cursor.backlog, entry.batchOffset());
            }
            int slot = to[i];
            GroupMember.Handler handler = handlers[slot];
            if (handler != null) {
                Mark.set(marks, slot * Mark.WORDS, end, batch, checksum);
                Throwable thrown = turns.call(slot, handler, GroupMember.Handler::onMessage, message);
                if (thrown != null || hasFlagged || tick.nanoTime() != seenTick) {
                    endTurn(slots.members[slot], thrown);
                }
            }
        }
    }

    /** The subscriber has handed over the last entry of those verified batches. */
    private void onRun(DirectBuffer buffer, int offset, int length) {
        long end = subscriber.position();
        admitUpTo(end);
        passed = end;
        if (slots.ofBlocks.length == 0) {
            return;
        }
        block.wrap(buffer, offset, length, subscriber.cursor.history());
        blockBacklog.readFrom(subscriber.cursor.backlog.times());
        blockBacklog.onPoll();
        boolean _ = checkTick();
        for (int slot : slots.ofBlocks) {
            GroupMember member = slots.members[slot];
            if (!isServed(member) || member.place.position >= end) {
                continue;
            }
            if (member.place.awaitsTime()) {
                member.place.position = end;
            } else {
                block.startAt(member.place.position);
                deliverBlock(member);
            }
        }
        endSliceIfDue();
    }

    private void deliverBlock(GroupMember member) {
        if (block.messages() > 0) {
            requireFresh(blockBacklog, block.firstMessage());
        }
        if (isServed(member)) {
            if (block.messages() > 0) {
                member.mark.set(block.lastEntry);
            }
            member.place.position = block.nextPosition();
            endTurn(
                    member,
                    turns.call(member, (handler, given) -> ((GroupMember.BlockHandler) handler).onBlock(given), block));
        }
    }

    /** The reader is about to hand over the entry at that position, which has that stamp. */
    private void admitFor(long position, long timeNs) {
        admitUpTo(position);
        slots.reachTime(timeNs, position);
    }

    private void admitUpTo(long position) {
        while (!waiting.isEmpty() && waiting.peek().place.position <= position) {
            GroupMember member = waiting.peek();
            if (!member.place.isFound() || subscriber.cursor.history().offsetOf(member.place.position) >= 0) {
                admit(waiting.remove());
            } else {
                leave(member, null);
            }
        }
        long nextPosition = waiting.isEmpty() ? Long.MAX_VALUE : waiting.peek().place.position;
        nextAdmission = slots.early.isEmpty() ? nextPosition : position;
    }

    private void admit(GroupMember member) {
        member.place.position = member.place.isFound() ? member.place.position : passed;
        member.place.streamId = subscriber.streamId();
        member.account = new SlowMemberDetector.Account();
        slots.add(member);
        member.enter(State.SERVED, this);
        notices.matchSource(member);
        notices.matchLiveness(member);
    }

    private void requireFresh(StalenessTracker backlog, long offset) {
        if (subscriber.isLive() && backlog.isStale(offset)) {
            subscriber.cursor.fallBehind(this);
        }
    }

    /** For all but messages and blocks, whose calls must not allocate. */
    void call(GroupMember member, Consumer<GroupMember.Handler> action) {
        if (isHere(member)) {
            endTurn(member, turns.call(member, (handler, given) -> given.accept(handler), action));
        }
    }

    /**
     * Any call of a handler may have closed that member, or let another thread take it over. One that is found closed leaves here and
     * now, so that once anything has been withheld from it, nothing later can reach it.
     */
    boolean isHere(GroupMember member) {
        if (member != null && member.reader == this && member.isClosed) {
            leave(member, null);
        }
        return member != null && member.reader == this;
    }

    boolean isServed(GroupMember member) {
        return isHere(member) && member.state == State.SERVED;
    }

    private void endTurn(GroupMember member, Throwable thrown) {
        if (thrown != null) {
            leave(member, GroupMember.asFailure(thrown));
        }
        long tickBefore = seenTick;
        boolean hasNeighbours = slots.count + waiting.size() > 1;
        if (checkTick()
                && isServed(member)
                && !member.isAside
                && slowMembers.charge(member.account, seenTick - tickBefore, passed, hasNeighbours)) {
            member.wantsAside = true;
            flag(member);
        }
        attendToFlagged();
    }

    private void attendToFlagged() {
        if (hasFlagged) {
            hasFlagged = false;
            for (GroupMember member; (member = flagged.poll()) != null; ) {
                if (member.reader == this && (member.isClosed || member.wantsAside)) {
                    if (member.wantsAside) {
                        member.setAside(context.clock.nanoTime());
                    }
                    leave(member, null);
                }
            }
        }
    }

    private boolean checkTick() {
        long presentTick = tick.nanoTime();
        if (presentTick == seenTick) {
            return false;
        }
        seenTick = presentTick;
        hasTicked = true;
        mayBeStale = true;
        return true;
    }

    private void endSliceIfDue() {
        if (hasTicked && !isUrgent()) {
            throw sliceEnded;
        }
    }

    /** @param failure null if it is to go on elsewhere */
    void leave(GroupMember member, RuntimeException failure) {
        remove(member);
        if (failure != null || member.isClosed) {
            member.end(failure);
        }
        context.onLeft.accept(member);
    }
}
