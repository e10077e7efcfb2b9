package io.kestrel.client;

import io.kestrel.log.FilterTable;
import java.util.Arrays;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;

/**
 * The members that a {@link GroupReader} has admitted, by slot. What a delivery needs of them is in arrays, as hundreds of
 * members' own objects would not stay in the nearest cache. See journal/groups.md.
 */
final class MemberSlots {
    /** Has the members that take some of the messages. */
    final FilterTable table = new FilterTable();

    /** The members whose starting times have yet to come. They move with the reader, and are given no entry. */
    final Queue<GroupMember> early = new PriorityQueue<>(Comparator.comparingLong(member -> member.place.notBeforeNs));

    /** Null for a free slot. */
    GroupMember[] members = {};

    /** Null too for a member that is {@link #early}. */
    GroupMember.Handler[] handlers = {};
    /** Each member's {@link Mark}. */
    long[] marks = {};

    /** These two are replaced and never changed, since members leave during a walk. */
    int[] unfiltered = {};

    int[] ofBlocks = {};
    int count;

    void add(GroupMember member) {
        int slot = count < members.length && members[count] == null
                ? count
                : Arrays.asList(members).indexOf(null);
        slot = slot < 0 ? grow() : slot;
        members[slot] = member;
        if (member.place.awaitsTime()) {
            early.add(member);
        } else {
            handlers[slot] = member.handler;
        }
        member.slot = slot;
        member.mark = member.mark.copyTo(marks, slot * Mark.WORDS);
        count++;
        if (member.blockHandler != null) {
            ofBlocks = with(ofBlocks, slot);
        } else if (member.filter.passesAllMessages()) {
            unfiltered = with(unfiltered, slot);
        } else {
            table.add(slot, member.filter);
        }
    }

    /** The entry at that position, which is about to be handed over, has that stamp. */
    void reachTime(long timeNs, long position) {
        while (!early.isEmpty() && early.peek().place.notBeforeNs <= timeNs) {
            GroupMember member = early.remove();
            member.place.onTimeReached(position);
            handlers[member.slot] = member.handler;
        }
    }

    void remove(GroupMember member) {
        int slot = member.slot;
        if (member.place.awaitsTime()) {
            early.remove(member);
        }
        if (member.blockHandler != null) {
            ofBlocks = without(ofBlocks, slot);
        } else if (member.filter.passesAllMessages()) {
            unfiltered = without(unfiltered, slot);
        } else {
            table.remove(slot);
        }
        members[slot] = null;
        handlers[slot] = null;
        member.slot = -1;
        member.mark = member.mark.copyTo(new long[Mark.WORDS], 0);
        count--;
    }

    /** Every slot is taken. Returns the first new one. */
    private int grow() {
        members = Arrays.copyOf(members, 2 * count + 1);
        handlers = Arrays.copyOf(handlers, members.length);
        marks = new long[members.length * Mark.WORDS];
        for (int slot = 0; slot < count; slot++) {
            members[slot].mark = members[slot].mark.copyTo(marks, slot * Mark.WORDS);
        }
        return count;
    }

    private static int[] with(int[] slots, int added) {
        int[] more = Arrays.copyOf(slots, slots.length + 1);
        more[slots.length] = added;
        return more;
    }

    private static int[] without(int[] slots, int gone) {
        return Arrays.stream(slots).filter(slot -> slot != gone).toArray();
    }
}
