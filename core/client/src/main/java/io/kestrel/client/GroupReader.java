package io.kestrel.client;

import io.kestrel.client.subscribe.ExpiredException;
import io.kestrel.client.subscribe.StalenessTracker;
import io.kestrel.log.Filter;
import io.kestrel.log.From;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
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

    final Subscriber subscriber;
    /** When the member that has been here longest began to read, or was set aside. */
    long sinceNs;

    boolean isAside;
    /** Members have left, so the source may be sending more than is wanted. */
    boolean hasShrunk;

    private final SliceEnded sliceEnded = new SliceEnded();
    private final Turns turns;
    private final Consumer<GroupMember> onLeft;
    private final NanoClock tick;
    private final SlowMemberDetector slowMembers;
    private final long segmentBytes;

    private final Block block = new Block();
    /** Blocks are judged by their oldest messages, which the subscriber's own tracker has passed. */
    private final StalenessTracker blockBacklog;

    private final Queue<GroupMember> waiting = new PriorityQueue<>(Comparator.comparingLong(member -> member.position));
    private final MemberSlots slots = new MemberSlots();
    /** Members that have been closed, or want to step aside. */
    private final Queue<GroupMember> flagged = new ConcurrentLinkedQueue<>();

    private volatile boolean hasFlagged;
    private long nextAdmission = Long.MAX_VALUE;

    /** The members that take messages have been given all before this position. */
    private long passed = GroupMember.UNPLACED;
    /** It starts at a time that it has not yet seen pass, so its position does not say where its members start. */
    private boolean awaitsTime;

    /** Whether it has ever had a member that needs these one by one. */
    private boolean wantsMessages;

    private boolean wantsEvents;

    private boolean hasPolled;
    private boolean wasLive;
    private long seenTick;
    private boolean hasTicked;
    /** The tick has changed since the age of a message was last checked. */
    private boolean mayBeStale;

    /** @param onLeft takes each member that has failed, or must go to another reader */
    GroupReader(
            Subscriber subscriber,
            From from,
            Turns turns,
            NanoClock tick,
            Cluster cluster,
            Consumer<GroupMember> onLeft) {
        this.subscriber = subscriber;
        this.awaitsTime = from.kind() == From.Kind.TIME;
        this.turns = turns;
        this.tick = tick;
        this.slowMembers = new SlowMemberDetector(subscriber, slots, cluster);
        this.segmentBytes = cluster.settings().segmentBytes();
        this.onLeft = onLeft;
        this.blockBacklog = subscriber.cursor.backlog.downstream();
        subscriber.cursor.tellRunsTo(this::onRun);
    }

    long passed() {
        return passed;
    }

    boolean isEmpty() {
        return slots.count == 0 && waiting.isEmpty();
    }

    /** Whether members may move to it, or from it. The rest of a batch may have been filtered for those that it has now. */
    boolean mayMerge() {
        return !isEmpty() && !isAside && !awaitsTime && subscriber.isLocated() && !subscriber.cursor.isInBatch();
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

    void add(GroupMember member) {
        member.reader = this;
        waiting.add(member);
        if (member.isClosed || member.wantsAside) {
            flag(member);
        }
        nextAdmission = Math.min(nextAdmission, member.position);
        wantsMessages |= member.blockHandler == null || awaitsTime;
        wantsEvents |= member.filter.passesEvents();
        Filter messages = wantsMessages ? Filter.ALL : Filter.NONE;
        subscriber.cursor.passOnly(wantsEvents ? messages.withEvents() : messages);
    }

    void remove(GroupMember member) {
        member.position = awaitsTime ? GroupMember.UNPLACED : member.position();
        member.waitedNs = subscriber.sourceWatch.waitedNs();
        member.reader = null;
        hasShrunk = true;
        if (member.slot < 0) {
            waiting.remove(member);
        } else {
            member.history = subscriber.cursor.history();
            slots.remove(member);
        }
    }

    /** For any thread. The reader attends to that member before it calls another handler. */
    void flag(GroupMember member) {
        flagged.add(member);
        hasFlagged = true;
    }

    /** Ends the members that needed what it cannot read. Those that are further on go to another reader. */
    void fail(RuntimeException why) {
        // Segments expire whole, and each further reader would take a second to learn the same.
        long restBytes = why instanceof ExpiredException ? ~subscriber.cursor.offset() & segmentBytes - 1 : 0;
        long lastNeeded = restBytes > 0 ? subscriber.position() + restBytes : passed;
        for (GroupMember member : members()) {
            boolean isReached = member.slot >= 0 || member.position <= lastNeeded || !subscriber.isLocated();
            leave(member, isReached && !member.isClosed ? why : null);
        }
    }

    int poll() {
        int work = 1;
        seenTick = tick.nanoTime();
        hasTicked = false;
        turns.useSlots(slots);
        try {
            work = subscriber.poll(this);
            if (work == 0) {
                subscriber.requireKey();
            }
        } catch (SliceEnded _) {
            return work;
        } catch (RuntimeException why) {
            fail(why);
            return work;
        }
        passed = subscriber.position();
        if (subscriber.isLocated()) {
            admitUpTo(passed);
        }
        if (!hasPolled) {
            hasPolled = true;
            members().forEach(this::matchSource);
        }
        if (wasLive != subscriber.isLive()) {
            wasLive = !wasLive;
            members().forEach(this::matchLiveness);
        }
        return work;
    }

    @Override
    public void onMessage(Message message) {
        message.decode();
        reach(message.position());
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
        reach(event.position());
        LastEntry entry = subscriber.cursor.lastEntry;
        for (GroupMember member : slots.members) {
            if (member != null && member.filter.passesEvents()) {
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
            if (member.slot >= 0) {
                tellBehind(member);
            } else if (member.isLive && isServed(member)) {
                // Its own next message may be fresh, and need not wait for a reader that is late.
                leave(member, null);
            }
        }
    }

    @Override
    public void onSourceLost(long position) {
        members().forEach(this::matchSource);
    }

    @Override
    public void onSourceFound(long position) {
        members().forEach(this::matchSource);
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
        if (slots.ofBlocks.length == 0 || awaitsTime) {
            return;
        }
        block.wrap(buffer, offset, length, subscriber.cursor.history());
        blockBacklog.readFrom(subscriber.cursor.backlog.times());
        blockBacklog.onPoll();
        boolean _ = checkTick();
        for (int slot : slots.ofBlocks) {
            GroupMember member = slots.members[slot];
            if (isServed(member) && member.position < end) {
                block.startAt(member.position);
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
            member.position = block.nextPosition();
            endTurn(
                    member,
                    turns.call(member, (handler, given) -> ((GroupMember.BlockHandler) handler).onBlock(given), block));
        }
    }

    /** The reader is about to hand over the entry at that position. */
    private void reach(long position) {
        if (position >= nextAdmission) {
            admitUpTo(position);
        }
        passed = position;
        if (awaitsTime) {
            awaitsTime = false;
            Arrays.stream(slots.ofBlocks).forEach(slot -> slots.members[slot].position = position);
        }
    }

    private void admitUpTo(long position) {
        while (!waiting.isEmpty() && waiting.peek().position <= position) {
            GroupMember member = waiting.peek();
            if (member.position == GroupMember.UNPLACED
                    || subscriber.cursor.history().offsetOf(member.position) >= 0) {
                admit(waiting.remove());
            } else {
                leave(member, null);
            }
        }
        nextAdmission = waiting.isEmpty() ? Long.MAX_VALUE : waiting.peek().position;
    }

    private void admit(GroupMember member) {
        member.position = member.position == GroupMember.UNPLACED ? passed : member.position;
        member.streamId = subscriber.streamId();
        slots.add(member);
        matchSource(member);
        matchLiveness(member);
    }

    private void requireFresh(StalenessTracker backlog, long offset) {
        if (subscriber.isLive() && backlog.isStale(offset)) {
            subscriber.cursor.fallBehind(this);
        }
    }

    private void matchLiveness(GroupMember member) {
        if (!isServed(member) || member.slot < 0) {
            return;
        }
        if (subscriber.isLive()) {
            member.isLive = true;
            if (member.isBehind) {
                member.isBehind = false;
                call(member, handler -> handler.onCaughtUp(member.position()));
            }
        } else if (member.isLive) {
            tellBehind(member);
        }
    }

    private void tellBehind(GroupMember member) {
        if (isServed(member) && !member.isBehind) {
            member.isLive = false;
            member.isBehind = true;
            call(member, handler -> handler.onFellBehind(member.position()));
        }
    }

    private void matchSource(GroupMember member) {
        if (isServed(member) && member.lacksSource != subscriber.lacksSource()) {
            member.lacksSource = subscriber.lacksSource();
            call(member, handler -> {
                if (member.lacksSource) {
                    handler.onSourceLost(member.position());
                } else {
                    handler.onSourceFound(member.position());
                }
            });
        }
    }

    /** For all but messages and blocks, whose calls must not allocate. */
    private void call(GroupMember member, Consumer<GroupMember.Handler> action) {
        if (isServed(member)) {
            endTurn(member, turns.call(member, (handler, given) -> given.accept(handler), action));
        }
    }

    /**
     * Any call of a handler may have closed that member, or let another thread take it over. One that is found closed leaves here and
     * now, so that once anything has been withheld from it, nothing later can reach it.
     */
    private boolean isServed(GroupMember member) {
        if (member != null && member.reader == this && member.isClosed) {
            leave(member, null);
        }
        return member != null && member.reader == this;
    }

    private void endTurn(GroupMember member, Throwable thrown) {
        if (thrown != null) {
            leave(member, GroupMember.asFailure(thrown));
        }
        if (checkTick() && isServed(member)) {
            slowMembers.onTick(member, passed, slots.count + waiting.size() > 1);
        }
        attendToFlagged();
    }

    private void attendToFlagged() {
        if (hasFlagged) {
            hasFlagged = false;
            for (GroupMember member; (member = flagged.poll()) != null; ) {
                if (member.reader == this && (member.isClosed || member.wantsAside)) {
                    member.isAside |= member.wantsAside;
                    member.wantsAside = false;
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
        member.failure = failure;
        onLeft.accept(member);
    }
}
